package step

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Ledger holds an authority's recent saved steps, and the count of all. The zero value is empty. It is for one goroutine at a time.
type Ledger struct {
	Count
	// Board holds the authority's directives, or is nil.
	Board *Board
	steps []*Motion
	// agreed holds the steps with trips for which this voter has voted of late.
	agreed []*Motion
	// opens holds the recent directives that open.
	opens []*Motion
}

// Add takes a saved step that Switch has won, expired or not, in any order and any number of times.
func (l *Ledger) Add(t *Table, m *Motion) {
	at, found := slices.BinarySearchFunc(l.steps, m, func(a, b *Motion) int { return cmp.Compare(a.Slot, b.Slot) })
	if found {
		return
	}
	l.steps = slices.Insert(l.steps, at, m)
	l.hear(t, m.Words)
	l.trip(m)
	newest, highest := l.Newest(), l.highest()
	l.steps = slices.DeleteFunc(l.steps, func(m *Motion) bool { return m != highest && newest.Opened.Sub(m.Opened) > manifest.MaxRotation })
}

// Agree notes a vote for a step. Its opener could keep the tally back until it has the votes for another.
func (l *Ledger) Agree(m *Motion) {
	l.agreed = slices.DeleteFunc(l.agreed, func(earlier *Motion) bool { return earlier.Slot == m.Slot || !earlier.overlaps(m) })
	if len(m.Open) > 0 {
		l.agreed = append(l.agreed, m)
	}
}

func (m *Motion) overlaps(other *Motion) bool {
	return m.Opened.Before(other.Expires) && other.Opened.Before(m.Expires)
}

// countedWith returns the feeders that would count beside a step's own.
func (l *Ledger) countedWith(t *Table, m *Motion) []int {
	count := l.clone()
	count.hear(t, m.Words)
	for _, other := range l.agreed {
		if other.Opener == m.Opener && other.Slot != m.Slot && other.overlaps(m) {
			count.trip(other)
		}
	}
	return slices.DeleteFunc(count.Feeders(), func(at int) bool { return m.Action(at) != Release })
}

// Newest returns the last step. With none it returns an empty one, in slot 0.
func (l *Ledger) Newest() *Motion {
	if len(l.steps) == 0 {
		return &Motion{}
	}
	return l.steps[len(l.steps)-1]
}

func (l *Ledger) highest() *Motion {
	highest := l.Newest()
	for _, m := range l.steps {
		if m.Outranks(highest) {
			highest = m
		}
	}
	return highest
}

// Outlived returns the slots of the steps that were saved while all clocks ran ahead, by the last step that knew one in a later slot.
// Its proposer may lie, but a step that has truly followed it knew it in turn.
func (l *Ledger) Outlived() (slots []uint64) {
	word := &Motion{}
	for _, m := range l.steps {
		if m.After > m.Slot {
			word = m
		}
	}
	after := word.After
	for _, m := range slices.Backward(l.steps) {
		if m.Slot == after && m.Opened.Sub(word.Opened) > farAhead {
			slots, after = append(slots, m.Slot), m.After
		}
	}
	if after >= word.Slot {
		return nil
	}
	return slots
}

// DropFrom forgets the steps from a slot on, which were saved while all clocks ran ahead.
func (l *Ledger) DropFrom(slot uint64) {
	l.steps = slices.DeleteFunc(l.steps, func(m *Motion) bool { return m.Slot >= slot })
	l.opens = slices.DeleteFunc(l.opens, func(m *Motion) bool { return m.Slot >= slot })
	l.dropFrom(slot)
}
