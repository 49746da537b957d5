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

// tellers counts the gateways that have each feeder in some list.
func (d *Desk) tellers(list func(*heard) []int) map[int]int {
	tellers := map[int]int{}
	for _, h := range d.reports {
		for _, at := range list(h) {
			tellers[at]++
		}
	}
	return tellers
}

// heeds reports whether to go by what some gateways count. A few may lie, so those are heeded only once a step has been held.
func (d *Desk) heeds(tellers int) bool { return d.held || 3*tellers > len(d.reports) }

// counted returns the feeders that the voters count. Gateways tell of those from steps that this host never had.
func (d *Desk) counted() map[int]bool {
	feeders := map[int]bool{}
	if 2*d.elders() > len(d.reports) {
		return feeders
	}
	upToDate := func(h *heard) []int {
		return slices.DeleteFunc(slices.Clone(h.counted), func(at int) bool { return h.step < d.carried[at] })
	}
	for at, n := range d.tellers(upToDate) {
		feeders[at] = d.heeds(n)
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

// wordsRide reports whether words may go with any step. Otherwise they get one of their own, and only when room is needed,
// since some gateways may be unable to read it.
func (d *Desk) wordsRide() bool { return d.elders() == 0 && !d.held }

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
	counted, unreleased, words := p.counted(), p.unreleased(), p.words()
	for _, f := range p.feeders {
		switch wordIsDue := f.closer && p.now.Sub(f.turn.over()) < confirmWithin; {
		case !counted[f.at] && !unreleased[f.at] && !f.opened || f.turn.Held || !p.Table.Charges(p.rights, f.at):
		case f.opened, counted[f.at] && !wordIsDue && !p.frees(words, f), unreleased[f.at] && !p.releaseIsIdle(f.at, p.now):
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
	counted, unreleased, riding, words := p.counted(), p.unreleased(), p.step(m).Words, p.words()
	unfreed := where(idle, func(f *feeder) bool { return counted[f.at] && !p.frees(riding, f) })
	recall := where(idle, func(f *feeder) bool { return unreleased[f.at] && !slices.Contains(unfreed, f) })
	batch := recall[:min(len(recall), mostRecalled)]
	switch open := p.fitting(m.open, slices.Concat(unfreed, recall)); {
	case len(open) > 0:
		return moves{open: open}
	case slices.ContainsFunc(unfreed, func(f *feeder) bool { return p.frees(words, f) && !p.frees(p.Standing.Words, f) }):
		return moves{words: true}
	case slices.ContainsFunc(batch, func(f *feeder) bool { return !f.inStep }):
		return moves{recall: batch}
	case p.held && len(batch) > 0 && usualKW(recall...) <= int64(p.rights.LimitKW): // They hold a release in a sag, and then allow twice the limit.
		return moves{open: p.fitting(m.open, unfreed)}
	}
	return moves{release: batch}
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
	counted, words := p.counted(), p.words()
	return slices.ContainsFunc(idle, func(f *feeder) bool { return counted[f.at] && !p.frees(words, f) })
}
