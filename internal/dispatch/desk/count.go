package desk

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// The voters count a tripped feeder against the limit until a step carries its gateway's word. Steps do so as soon as there is one.

// wordsFill is the size up to which a step takes words. The rest is for an ask.
const wordsFill = tally.MaxPayload - 1<<10

// counted returns the feeders that the voters count. Gateways tell of those from steps that this host never had.
// A few may lie, so those are heeded only once a step has been held.
func (d *Desk) counted() map[int]bool {
	feeders, tellers := map[int]bool{}, map[int]int{}
	for _, h := range d.reports {
		for _, at := range h.counted {
			if h.step >= d.carried[at] {
				tellers[at]++
				feeders[at] = d.held || 3*tellers[at] > len(d.reports)
			}
		}
	}
	for at := range d.ledger.Trips {
		feeders[at] = true
	}
	return feeders
}

func (d *Desk) noteWords(m *step.Motion) {
	for _, w := range m.Words {
		for _, at := range w.Feeders {
			if d.Table.Lists(at) {
				d.carried[at] = max(d.carried[at], m.Slot)
			}
		}
	}
}

// words returns those that would end the count of a feeder.
func (d *Desk) words() (words []*step.Word) {
	counted := d.counted()
	for _, gateway := range slices.Sorted(maps.Keys(d.reports)) {
		h := d.reports[gateway]
		if h.word == nil || !slices.ContainsFunc(h.word.Feeders, func(at int) bool { return counted[at] && d.ledger.Ends(h.word, at) }) {
			continue
		}
		if h.judgedBy != d.Table {
			h.judgedBy, h.believed = d.Table, d.Table.Believes(h.word)
		}
		if h.believed {
			words = append(words, h.word)
		}
	}
	return words
}

// wordsRide reports whether words may go with any step. Once one is held, as for its size, they get their own when room is needed.
func (d *Desk) wordsRide() bool { return !d.held }

// owesWords reports whether one more step should follow an order's last. A gateway may be out of reach by the next order.
func (d *Desk) owesWords() bool {
	return d.wordsRide() && slices.ContainsFunc(d.words(), func(w *step.Word) bool {
		return slices.ContainsFunc(w.Feeders, func(at int) bool { return d.ledger.Trips[at].Slot > 0 && d.ledger.Ends(w, at) })
	})
}

// addWords gives a step as many as fit.
func (d *Desk) addWords(s *step.Step) {
	for _, w := range d.words() {
		fitting := s.Words
		if s.Words = append(s.Words, w); len(s.Body()) > wordsFill {
			s.Words = fitting
			return
		}
	}
}

// charged returns the feeders that the voters count, though no order has them off: those whose room can be had, and the others.
func (p *planner) charged() (idle, others []*feeder) {
	counted, words := p.counted(), p.words()
	for _, f := range p.feeders {
		switch wordIsDue := f.closer && p.now.Sub(f.turn.over()) < confirmWithin; {
		case !counted[f.at] && !f.opened || f.turn.Held || !p.Table.Charges(p.rights, f.at):
		case f.opened, !wordIsDue && !p.frees(words, f):
			others = append(others, f)
		default:
			idle = append(idle, f)
		}
	}
	return idle, others
}

func (d *Desk) frees(words []*step.Word, f *feeder) bool {
	return slices.ContainsFunc(words, func(w *step.Word) bool { return slices.Contains(w.Feeders, f.at) && d.ledger.Ends(w, f.at) })
}

// afford puts off the trips for which the voters see no room, and makes that room.
func (p *planner) afford(m moves) moves {
	if len(m.open) == 0 {
		return m
	}
	idle, _ := p.charged()
	riding, words := p.step(m).Words, p.words()
	unfreed := where(idle, func(f *feeder) bool { return !p.frees(riding, f) })
	if open := p.fitting(m.open, unfreed); len(open) > 0 {
		return moves{open: open}
	}
	return moves{words: slices.ContainsFunc(unfreed, func(f *feeder) bool { return p.frees(words, f) && !p.frees(p.Standing.Words, f) })}
}

// fitting returns those of some feeders for which there is room, if some idle ones count too.
func (p *planner) fitting(open, idle []*feeder) []*feeder {
	roomKW := p.roomKW() - usualKW(idle...)
	return where(open, func(f *feeder) bool {
		if f.turn.Held || slices.Contains(idle, f) { // It is counted already.
			return roomKW >= 0
		}
		fits := usualKW(f) <= roomKW
		if fits {
			roomKW -= usualKW(f)
		}
		return fits
	})
}

// awaitsWord reports whether the order is short, and a word that would make room should be on its way.
func (p *planner) awaitsWord() bool {
	if p.shortKW() <= 0 {
		return false
	}
	idle, _ := p.charged()
	words := p.words()
	return slices.ContainsFunc(idle, func(f *feeder) bool { return !p.frees(words, f) })
}
