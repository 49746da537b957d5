package agents

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/blackbox/site"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	readyEvery = 200 * time.Millisecond
	// refilling is in the status of an archiver that is not done yet.
	refilling = "still copying pruned rounds"
)

// AwaitReady waits as the manual tells an operator to between two disks: until a machine's honest hosts can vote, and
// have copied their history.
func AwaitReady(ctx context.Context, s *site.Site, config *tls.Config, machine int) error {
	for i := range s.Hosts {
		if s.Hosts[i].Machine != machine || !s.Hosts[i].Honest() {
			continue
		}
		h := dial(s, i, config)
		why := h.awaitReady(ctx)
		if why == "" {
			why = h.awaitRefill(ctx)
		}
		h.close()
		if why != "" {
			return fmt.Errorf("%s has not caught up: %s: %w", h.Name, why, ctx.Err())
		}
	}
	return nil
}

// awaitReady returns "" once the host can vote, or its last reason when ctx ends. An intruder is asked once.
func (h *host) awaitReady(ctx context.Context) (why string) {
	for {
		reply, err := h.operator().Ready(ctx, connect.NewRequest(&qmeshv1.ReadyRequest{}))
		switch {
		case err == nil && reply.Msg.Ready:
			return ""
		case err == nil:
			why = "not ready: " + strings.Join(reply.Msg.Reasons, "; ")
		case why == "" || ctx.Err() == nil:
			why = err.Error()
		}
		if !h.Honest() || !sleep(ctx, readyEvery) {
			return why
		}
	}
}

// awaitRefill returns "" once the host's status no longer speaks of copying, or what it last said when ctx ends.
func (h *host) awaitRefill(ctx context.Context) (why string) {
	for why = "it gives no status"; ctx.Err() == nil; sleep(ctx, readyEvery) {
		if status, err := call(ctx, h.operator().Status, &qmeshv1.StatusRequest{}); err == nil {
			why = strings.Join(status.Concerns, "; ")
			if !strings.Contains(why, refilling) && !slices.ContainsFunc(status.Authorities, (*qmeshv1.AuthorityView).GetCatchingUp) {
				return ""
			}
		}
	}
	return why
}
