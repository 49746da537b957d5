package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Every round fails, before and after closers can work, and one voter never answers.
func TestBacklogDrainsOnIdleLinksWhileRoundsGoOnFailing(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct{ every, delay time.Duration }{{period, time.Millisecond}, {period / 2, time.Millisecond}, {period / 10, 40 * time.Millisecond}} {
		t.Run(fmt.Sprint(c.every), func(t *testing.T) {
			body := sim.Layout(complete(5))
			body.Authorities[0].Period, body.Authorities[0].Deadline = c.every, period
			w, closing := worldOf(t, sim.Options{Body: body}), false
			w.delayLinks(c.delay)
			w.tap = func(host core.HostID, call *quorum.Call) bool {
				return host != 4 && (call.Kind == quorum.CallMotion || closing && (call.View > 0 || call.Kind != quorum.CallEndorse))
			}
			var old []tally.Slot
			for len(old) < 60 {
				old = append(old, w.keepProposing(1)...)
			}
			closing = true
			for end := w.Now() + 10*period; w.Now() < end; {
				w.keepProposing(1)
			}
			open := 0
			for _, slot := range old {
				if w.held(1, slot).Record == nil {
					open++
				}
			}
			if open > 0 {
				t.Errorf("%d of %d slots are still open", open, len(old))
			}
		})
	}
}
