// Package term knows which of an authority's terms holds each slot, and makes the handovers between them.
// model/terms.pml has the rules.
package term

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// Book holds what a host knows of all authorities' terms. Only the loop may call it.
type Book struct {
	// History must be set before the host starts.
	History *history.History

	env  *core.Env
	desk *quorum.Desk
	// takeUp makes this host follow a slot's authority again, if it voted in that term.
	takeUp func(tally.Slot)
	known  map[manifest.AuthorityID]*Terms
	// firstReading is when this host started, by its clock as it was then.
	firstReading time.Time
	// caughtUpWith is the newest manifest when this host had caught up. No earlier incarnation knew a later one.
	caughtUpWith uint64
	// lostRows is set once damage has cost the store any.
	lostRows bool
}

// NewBook returns the book of env's host.
func NewBook(env *core.Env, desk *quorum.Desk, takeUp func(tally.Slot)) *Book {
	b := &Book{env: env, desk: desk, takeUp: takeUp, known: map[manifest.AuthorityID]*Terms{}}
	env.Started.Watch(func() { b.firstReading = env.Wall().Add(-env.Now()) })
	env.CatchUp.Done.Watch(func() { b.caughtUpWith = env.Manifest().Number })
	env.RowsLost.Watch(func(core.Table) { b.lostRows = true })
	return b
}

// ForHistory returns what package history needs to know of the terms.
func (b *Book) ForHistory() history.Terms { return judgedTerms{b} }

// TakeAnswer takes what a call says about an authority in which this host has no part, if it has asked.
func (b *Book) TakeAnswer(from core.HostID, c *quorum.Call) {
	if t := b.known[c.Slot.Authority]; t != nil && c.Kind == quorum.CallTerms && t.mayAskAt != 0 {
		t.Take(from, c, func(bool) {})
	}
}
