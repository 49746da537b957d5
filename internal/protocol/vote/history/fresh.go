package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A large comparison asks its peers over minutes. Each would show it the rounds that are running, which it follows itself.
// So a peer leaves out those that it first heard of after the comparison began. It could have been asked then, and would not have shown them.

const (
	// longestSpared is how long after its opening a round may be left out, and maxFresh how many of an authority's.
	longestSpared, maxFresh = 10 * time.Second, 16
	// sparedMargin allows for clocks that run at different speeds.
	sparedMargin = time.Second
)

// spared names the rounds that a page need not show: those of a term that the peer has first heard of within some time.
type spared struct {
	term   uint64
	within time.Duration
}

func (s spared) Put(w *wire.Writer) {
	w.Uint(s.term)
	w.Count(int(s.within / time.Second))
}

func readSpared(r *wire.Reader) spared {
	return spared{r.Uint(), time.Duration(r.Below(int(longestSpared/time.Second)+1)) * time.Second}
}

type freshRound struct {
	slot    tally.Slot
	heardAt time.Duration
}

// NoteFresh is called for a running round in a slot in which this host can have signed nothing yet, in any incarnation.
func (l *Log) NoteFresh(slot tally.Slot) {
	held := l.exchange.fresh[l.id]
	l.exchange.fresh[l.id] = append(held[max(0, len(held)+1-maxFresh):], freshRound{slot, l.env.Now()})
}

// spares reports whether a page may leave a slot out. The loop's clock may stand still while a machine sleeps, so the wall clock must agree.
func (l *Log) spares(s spared, number uint64) bool {
	within := s.within - sparedMargin
	return within > 0 && l.env.Wall().Sub(l.spec().SlotStart(number)) < within && slices.ContainsFunc(l.exchange.fresh[l.id], func(r freshRound) bool {
		return r.slot.Number == number && r.slot.Term == s.term && l.env.Now()-r.heardAt < within
	})
}
