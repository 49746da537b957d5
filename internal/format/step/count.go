package step

import (
	"maps"
	"slices"
)

// Count holds the feeders that steps may have off. One counts from a step that trips it until a step carries its gateway's word.
// The zero value is empty. The sequence in which it learns of steps does not matter.
type Count struct {
	// Trips holds the rank that a word must pass for each feeder that counts. A voter keeps it across restarts.
	Trips map[int]Rank `json:"trips,omitempty"`

	// words holds the rank of the newest word on each feeder.
	words map[int]Rank
}

// Feeders returns those that count, in rising order.
func (c *Count) Feeders() []int { return slices.Sorted(maps.Keys(c.Trips)) }

// Ends reports whether a word is newer than all of a feeder's trips that count.
func (c *Count) Ends(w *Word, at int) bool { return w.ends(c.Trips[at]) }

// Recall takes a saved step that is too old for anything but the count. Its words are judged by each of some tables, which may be nil.
func (c *Count) Recall(m *Motion, tables ...*Table) {
	for _, t := range slices.Compact(tables) {
		if t != nil {
			c.hear(t, m.Words)
		}
	}
	c.trip(m)
}

func (c *Count) clone() *Count { return &Count{maps.Clone(c.Trips), maps.Clone(c.words)} }

func (c *Count) trip(m *Motion) {
	if c.Trips == nil {
		c.Trips = map[int]Rank{}
	}
	rank := m.Rank()
	for _, at := range m.Open {
		if last := c.Trips[at]; !c.words[at].ends(rank) {
			c.Trips[at] = Rank{max(last.Began, rank.Began), max(last.Slot, rank.Slot)}
		}
	}
}

// hear passes over a false word. A host's new key makes its earlier ones false, and that must not stop a step.
func (c *Count) hear(t *Table, words []*Word) {
	if c.words == nil {
		c.words = map[int]Rank{}
	}
	for _, w := range words {
		if !t.Believes(w) {
			continue
		}
		for _, at := range w.Feeders {
			if c.Ends(w, at) {
				delete(c.Trips, at)
			}
			if w.ends(c.words[at]) {
				c.words[at] = w.Rank
			}
		}
	}
}

// dropFrom lets any word end the trips from a slot on, and forgets the words from there.
func (c *Count) dropFrom(slot uint64) {
	maps.DeleteFunc(c.words, func(_ int, r Rank) bool { return r.Slot >= slot })
	for at, r := range c.Trips {
		if r.Slot >= slot {
			c.Trips[at] = Rank{}
		}
	}
}
