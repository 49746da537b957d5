package term

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// Slots is what a change of term needs of the rounds.
type Slots interface {
	// Move gives open slots to the new terms that will close them.
	Move()
	// Witnessed reports whether this host has followed a record's round while its term was in force.
	Witnessed(record *tally.Record) bool
	// Sync syncs the disk.
	Sync(done func(error))
}

// Part is the part in an authority's handovers of a host that votes or opens for it.
type Part struct {
	env     *core.Env
	desk    *quorum.Desk
	book    *Book
	id      manifest.AuthorityID
	terms   *Terms
	history *history.Log
	slots   Slots

	promises  promises
	driver    driver
	waiting   waiting
	inherited struct{ atStart, released uint64 }
}

// Join gives this host a part, and reads its promises.
func (t *Terms) Join(slots Slots) *Part {
	t.part = &Part{env: t.env, desk: t.desk, book: t.book, id: t.id, terms: t, history: t.book.History.Log(t.id), slots: slots}
	t.findForced()
	t.part.loadPromises()
	t.part.inheritDoubts()
	return t.part
}

// request is a call as it reached this host, and the way to reply to it.
type request = *gather.Incoming

// OnCall answers a driver's call. It ignores all others.
func (p *Part) OnCall(req *gather.Incoming, c *quorum.Call) {
	switch c.Kind {
	case quorum.CallStop:
		p.onceCaughtUp(req, c, p.onStop)
	case quorum.CallStart:
		p.onceCaughtUp(req, c, p.onStart)
	case quorum.CallMayStop, quorum.CallMayStart, quorum.CallMayVote:
		p.onceCaughtUp(req, c, p.onProbe)
	default:
	}
}

// inheritDoubts takes over the last incarnation's, if this one has forgotten nothing more.
func (p *Part) inheritDoubts() {
	inherit := func(mark uint64) uint64 {
		term, left := p.env.Bequest(MarkTable, core.RowKey(p.id, mark))
		if !left {
			return 0
		}
		p.bequeath(mark, term)
		return term
	}
	p.inherited.atStart, p.inherited.released = inherit(markAtStart), inherit(markReleased)
}

func (p *Part) bequeath(mark, term uint64) { p.env.Bequeath(MarkTable, core.RowKey(p.id, mark), term) }

// noteNewestAtStart goes by the last start at which this host may have forgotten something.
func (p *Part) noteNewestAtStart() {
	p.promises.atStart = p.terms.Spec().Term
	if p.inherited.atStart != 0 && !p.book.lostRows {
		p.promises.atStart, p.waiting.released = p.inherited.atStart, p.inherited.released
	}
	p.bequeath(markAtStart, p.promises.atStart)
	p.bequeath(markReleased, p.waiting.released)
}

// NewestAtStart returns the newest term when this host had caught up, or 0 before that.
func (p *Part) NewestAtStart() uint64 { return p.promises.atStart }

// TookPart reports whether this host's disk shows that it has seen one of the terms in force.
func (t *Terms) TookPart() bool {
	_, seen := t.env.GetNumber(MarkTable, core.RowKey(t.id, markWaiting))
	return seen
}
