package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// newLines returns a world whose links all are what the manifest says.
func newLines(t *testing.T, edges string, line manifest.Line) *world {
	body := sim.Layout(edges)
	for _, link := range body.Links {
		body.Declare(manifest.Between(link.A, link.B), line)
	}
	w := newWorldOf(t, body, 1)
	for _, link := range body.Links {
		w.Link(link.A, link.B).BytesPerSecond, w.Link(link.A, link.B).Delay = int(line.Rate/8), line.Delay
	}
	w.Run(20 * time.Second)
	return w
}

func TestFirstMessageOverSatelliteLinksIsSentOnce(t *testing.T) {
	const size = 800
	w, carried := newLines(t, "a-b b-c", manifest.Line{Rate: 256_000, Delay: 300 * time.Millisecond, HasDelay: true}), 0
	w.drops = func(at core.HostID, p core.Packet) bool {
		if at == w.Host("c").ID {
			carried += len(p.Payload)
		}
		return false
	}
	w.await(10*time.Second, mailbox.Consumed, w.agent("a").send(w.agent("c"), size, 30*time.Second))
	if w.Run(5 * time.Second); carried >= 2*size {
		t.Errorf("%d bytes came for %d", carried, size)
	}
}

// For a moment other flows leave it a fiftieth of the link.
func TestBurstThatFitsTheDeclaredRateIsNotRefusedInABriefSqueeze(t *testing.T) {
	const expiry = 8 * time.Second
	w := newLines(t, "a-b b-c", manifest.Line{Rate: 4_000_000, Delay: 10 * time.Millisecond, HasDelay: true})
	link := w.Link(w.Host("b").ID, w.Host("c").ID)
	w.await(time.Second, mailbox.Consumed, w.agent("a").send(w.agent("c"), 100, expiry))
	link.BytesPerSecond /= 50
	for range 100 {
		w.agent("a").send(w.agent("c"), 1500, expiry)
		w.Run(25 * time.Millisecond)
	}
	link.BytesPerSecond *= 50
	if consumed := wantNoneExpired(w, expiry); consumed < 1 {
		t.Errorf("only %.2f was consumed", consumed)
	}
}
