package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// A flow leaves a relay that delays it, and the next one begins to drop. A third path is sound throughout.
func TestRelayThatDelaysHoldsNoMessageAtADropperForFiveSeconds(t *testing.T) {
	tooltest.Slow(t)
	const expiry = 30 * time.Second
	for _, delay := range []time.Duration{1500 * time.Millisecond, 2400 * time.Millisecond} {
		for pause := time.Duration(0); pause < 7*time.Second; pause += time.Second / 2 {
			w := newWorld(t, diamond+" a-e e-f f-d", 1)
			a, d := w.agent("a"), w.agent("d")
			send := func(count int, gap time.Duration) {
				for range count {
					a.send(d, 100, expiry)
					w.Run(gap)
				}
			}
			var delayer core.HostID
			w.drops = func(at core.HostID, p core.Packet) bool {
				if at == d.host.ID {
					delayer = p.Path[1]
				}
				return false
			}
			send(10, 100*time.Millisecond)
			w.drops, w.Link(delayer, d.host.ID).Delay = nil, delay
			send(3, 300*time.Millisecond)
			w.Run(pause)
			dropper := w.Host("b").ID + w.Host("c").ID - delayer
			w.drops = func(_ core.HostID, p core.Packet) bool { return !p.Flooded && slices.Contains(p.Path, dropper) }
			sent, m := w.Now(), a.send(d, 100, expiry)
			if w.await(expiry, mailbox.Consumed, m); m.delivered-sent > 5*time.Second {
				t.Errorf("with a delay of %v and a pause of %v, the message took %v", delay, pause, m.delivered-sent)
			}
		}
	}
}
