package gateway

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
)

// passing is a host at which another proposal passes the first.
type passing struct{ overdue }

func (h *passing) Propose(_ context.Context, p *client.Proposal) (*client.Opening, error) {
	if h.ids = append(h.ids, p.GetId()); len(h.ids) == 1 {
		return nil, connect.NewError(connect.CodeAborted, errors.New("passed"))
	}
	return &client.Opening{Slot: 2, Deadline: timestamppb.Now()}, nil
}

func TestShedThatAnUrgentQuestionHasPassedIsPutAgainAtOnce(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		host, began := new(passing), time.Now()
		err := b.g.ask(b.t.Context(), host, b.g.questions["shed"])
		if err != nil || len(host.ids) != 2 || host.ids[0] == host.ids[1] || time.Since(began) > time.Second {
			t.Errorf("it proposed %q in %v: %v", host.ids, time.Since(began), err)
		}
	})
}
