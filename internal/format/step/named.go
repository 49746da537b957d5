package step

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// A breaker that is opened by name stands on the board until a directive carries its gateway's word that it is closed.
// A directive to close it is not enough, since an intruder could see to it that none takes.

// byName is the Began of such a word, which ends the count of no step's trip.
const byName = -1

// ClosedWord returns a gateway's unsigned word that a feeder reads closed, and that the directive of a slot can trip it no more.
func ClosedWord(at int, slot uint64) *Word {
	return &Word{Rank: Rank{Began: byName, Slot: slot}, Feeders: []int{at}}
}

// SaysClosed reports whether a word has that form. It may be nil.
func (w *Word) SaysClosed() bool { return w != nil && w.Began == byName && len(w.Feeders) == 1 }

// asStep returns a directive that opens, as the counts take it.
func (d *Directive) asStep() *Motion { return &Motion{Round: d.Round, Step: Step{Open: d.Feeders}} }

// AgreeTo notes a vote for a directive, as Agree does for a step.
func (l *Ledger) AgreeTo(d *Directive) {
	if d.Holds() {
		l.Agree(d.asStep())
	}
}

// AddDirective takes a saved one for the count of recent trips, in any order and any number of times.
func (l *Ledger) AddDirective(d *Directive) {
	if !d.Holds() {
		return
	}
	l.agreed = slices.DeleteFunc(l.agreed, func(m *Motion) bool { return m.Slot == d.Slot })
	l.opens = slices.DeleteFunc(l.opens, func(m *Motion) bool { return m.Slot == d.Slot || d.Opened.Sub(m.Opened) > manifest.MaxRotation })
	l.opens = append(l.opens, d.asStep())
}

// checkOpen is the part of the check that needs only the table.
func (t *Table) checkOpen(d *Directive, g *manifest.Grant) error {
	if err := t.MayOpen(&Order{}, d.Feeders[0]); err != nil {
		return err
	}
	if kw, limit := t.UsualKW(d.Feeders), t.Rights(g, &Order{}).LimitKW; kw > limit {
		return fmt.Errorf("its %s MW are over the %s MW that the dispatcher may have off alone", MW(kw), MW(limit))
	}
	return nil
}

// voteOnOpen counts all that steps and directives may have off.
func (t *Table) voteOnOpen(d *Directive, l *Ledger) error {
	g, _ := t.Grant(d.Proposer) // The check has found it.
	rights, at, opened := t.Rights(g, &Order{}), d.Feeders[0], l.Board.Standing().Opened
	for _, w := range d.Words {
		if t.Believes(w) && w.Slot >= opened[w.Feeders[0]] {
			delete(opened, w.Feeders[0])
		}
	}
	others := slices.Concat(l.countedWith(t, d.asStep()), l.highest().Off(), slices.Collect(maps.Keys(opened)))
	others = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(others))), func(other int) bool { return other == at || !t.Charges(rights, other) })
	switch kw := t.UsualKW(d.Feeders); {
	case l.Board.Spares(at):
		return fmt.Errorf("feeder %q is spared", t.Feeder(at).Name)
	case kw+t.UsualKW(others) > rights.LimitKW:
		return fmt.Errorf("%s MW count as off already, and with its %s MW that is over the %s MW that the dispatcher may have off alone", MW(t.UsualKW(others)), MW(kw), MW(rights.LimitKW))
	case kw > t.TripsLeft(rights, l, d.Opened):
		return fmt.Errorf("over %s MW would be tripped within %v", MW(turnover*rights.LimitKW), rights.Rotation)
	case !opened.hasRoomFor(d.Feeders):
		return fmt.Errorf("at most %d breakers can be open by name at once", MostMarked)
	}
	return nil
}

var errStandsDown = errors.New("nothing is closed while the authority stands down")
