package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The first answer takes many timeouts, and each copy that is sent meanwhile waits in the same queue.
func TestThinLinkCarriesAMessageInLittleMoreThanItsOwnTime(t *testing.T) {
	const size = 20_000
	for _, edges := range []string{"a-c", "a-b b-c"} {
		for _, rate := range []int{2000, 3000, 8000} {
			w := newWorld(t, edges, 1)
			w.Run(10 * time.Second)
			for _, link := range w.Chain.Latest().Links {
				w.Link(link.A, link.B).BytesPerSecond = rate
			}
			m, began := w.agent("a").send(w.agent("c"), size, 30*time.Second), w.Now()
			w.await(30*time.Second, mailbox.Consumed, m)
			if took, least := w.Now()-began, size*time.Second/time.Duration(rate)*time.Duration(len(w.Hosts)-1); took > 3*least/2 {
				t.Errorf("over %s at %d bytes a second it took %v, and needs %v", edges, rate, took, least)
			}
		}
	}
}

// Each flow's share of the short way is too small, and the long one takes over a window at a time.
func TestNoSegmentGoesTwiceIntoOneQueue(t *testing.T) {
	tooltest.Heavy(t)
	for seed := range uint64(8) {
		w, carried := newWorld(t, "a-x b-x c-x e-x x-y y-d x-p p-q q-r r-d", seed), 0
		for _, link := range w.Chain.Latest().Links {
			w.Link(link.A, link.B).BytesPerSecond = 250_000
		}
		w.drops = func(at core.HostID, p core.Packet) bool {
			if at == w.Host("d").ID {
				carried += len(p.Payload)
			}
			return false
		}
		const count, size = 40, 8500
		for range count {
			for _, from := range []string{"a", "b", "c", "e"} {
				w.agent(from).send(w.agent("d"), size, 10*time.Second)
			}
			w.Run(100 * time.Millisecond)
		}
		w.await(10*time.Second, mailbox.Consumed, w.all()...)
		if sent := 4 * count * size; carried > sent*115/100 {
			t.Errorf("%d bytes came for %d", carried, sent)
		}
	}
}
