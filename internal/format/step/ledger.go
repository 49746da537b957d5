package step

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Ledger holds an authority's recent saved steps. The zero value is empty. It is for one goroutine at a time.
type Ledger struct {
	steps []*Motion
	// past covers the steps that are too old to be kept. present covers all, or is nil until it is asked for.
	past    account
	present *account
}

// Add takes a saved step that Switch has won, expired or not, in any order and any number of times.
func (l *Ledger) Add(m *Motion) {
	at, found := slices.BinarySearchFunc(l.steps, m, func(a, b *Motion) int { return cmp.Compare(a.Slot, b.Slot) })
	if found {
		return
	}
	l.steps, l.present = slices.Insert(l.steps, at, m), nil
	newest, highest := l.Newest(), l.highest()
	isOld := func(m *Motion) bool { return newest.Opened.Sub(m.Opened) > manifest.MaxRotation }
	for _, m := range l.steps {
		if isOld(m) {
			l.past.enter(m)
		}
	}
	l.steps = slices.DeleteFunc(l.steps, func(m *Motion) bool { return m != highest && isOld(m) })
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

// DropFrom forgets the steps from a slot on, which were saved while all clocks ran ahead.
func (l *Ledger) DropFrom(slot uint64) {
	l.steps = slices.DeleteFunc(l.steps, func(m *Motion) bool { return m.Slot >= slot })
	if l.present = nil; l.past.last.Slot >= slot {
		l.past.last = Motion{}
	}
}

// Unreleased returns, in rising order, the feeders that a step has dropped without being free to close them, and that none has released since.
// No voter can tell whether they are off. The caller must not change the list.
func (l *Ledger) Unreleased() []int {
	if l.present == nil {
		l.present = new(l.past)
		for _, m := range l.steps {
			l.present.enter(m)
		}
	}
	return l.present.unreleased
}

// account is what the steps up to one have left unreleased.
type account struct {
	last       Motion
	unreleased []int
}

func (a *account) enter(m *Motion) {
	if m.Outranks(&a.last) {
		a.last, a.unreleased = *m, m.leaves(&a.last, a.unreleased)
	}
}

// leaves returns what is unreleased once a step has followed another.
func (m *Motion) leaves(last *Motion, unreleased []int) []int {
	drops := func(at int) bool { return last.Action(at) != Release && m.Action(at) == Release }
	if !m.Withdraws && Knew(m.After, m.Opened, last.Slot, last.Expires) {
		return slices.DeleteFunc(slices.Clone(unreleased), drops)
	}
	return union(unreleased, slices.DeleteFunc(last.Off(), func(at int) bool { return !drops(at) }))
}

func union(a, b []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
