package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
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
