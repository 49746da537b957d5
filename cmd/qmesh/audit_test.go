package main

import (
	"context"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// endlessLog answers for a host that claims a log with no end, and gives a byte of it each second, for a day.
type endlessLog struct {
	qmeshv1connect.AuditServiceClient
	manifests [][]byte
}

func (l endlessLog) ReadLog(ctx context.Context, r *connect.Request[qmeshv1.ReadLogRequest]) (*connect.Response[qmeshv1.ReadLogResponse], error) {
	time.Sleep(time.Second)
	page := &qmeshv1.ReadLogResponse{Position: r.Msg.GetPosition(), End: math.MaxUint64, Manifests: l.manifests}
	if page.GetPosition() < 24*60*60 {
		page.Data = []byte{0}
	}
	return connect.NewResponse(page), ctx.Err()
}

func TestAuditOfAnEndlessLogEndsWithNoVerdict(t *testing.T) {
	liar := endlessLog{manifests: sim.New(sim.Options{Body: sim.Layout("a-b"), Seed: 1, Suite: keys.Standard}).Chain.Files()}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := audit(t.Context(), liar, "a", &logView{remote: true, out: new(output)}, time.Minute)
		if took := time.Since(began); err == nil || !strings.Contains(err.Error(), "no verdict") || took > time.Minute+time.Second {
			t.Errorf("after %v it ended with %v", took, err)
		}
	})
}
