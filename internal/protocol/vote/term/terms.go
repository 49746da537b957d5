package term

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// maxBetween is how many outcomes between two starts of one term are searched for a tally.
const maxBetween = 64

// Terms is what a host knows of which slots each of an authority's terms holds. Any host keeps it, since any may read a slot.
type Terms struct {
	env  *core.Env
	desk *quorum.Desk
	book *Book
	// part is nil unless this host votes or opens.
	part *Part
	id   manifest.AuthorityID
	// certified is the certificate of the newest term that has one, or nil.
	certified *tally.Boundaries
	// inherited holds the handovers with which the first release began terms that are newer still.
	inherited map[uint64]*tally.Handover
	// overrides holds the terms up to looked that the operator forced, and that had no certificate when they were looked at.
	overrides []tally.Agreement
	looked    uint64
	// starts adds the terms that the first release began to certified. It is not signed.
	starts   *tally.Boundaries
	unjudged unjudged
	// mayAskAt paces the questions of a host that takes no part in the rounds.
	mayAskAt time.Duration
}

// Of returns an authority's terms.
func (b *Book) Of(id manifest.AuthorityID) *Terms {
	if b.known[id] != nil {
		return b.known[id]
	}
	t := &Terms{env: b.env, desk: b.desk, book: b, id: id, inherited: map[uint64]*tally.Handover{}}
	t.certified = history.Load(b.env, boundaryTable, id, 0, tally.ReadBoundaries)
	t.loadInherited()
	b.known[id] = t
	return t
}

// Spec returns the authority's entry in the newest manifest.
func (t *Terms) Spec() *manifest.Authority { return &t.env.Manifest().Authorities[t.id] }

// Present returns the slot that this host's clock is in.
func (t *Terms) Present() uint64 { return t.Spec().SlotAt(t.env.Wall()) }

// Agreement returns a slot's agreement, in the term that holds it as far as this host knows.
func (t *Terms) Agreement(number uint64) (tally.Agreement, error) {
	return tally.Of(t.env.Chain, tally.Slot{Authority: t.id, Term: t.At(number), Number: number})
}

// Certified returns the certificate of the newest term that has one, or nil.
func (t *Terms) Certified() *tally.Boundaries { return t.certified }

// Starts is Certified, with the terms that the first release began. It is not signed.
func (t *Terms) Starts() *tally.Boundaries { return t.starts }

// First returns the authority's first term.
func (t *Terms) First() uint64 { return tally.NextTerm(t.env.Chain, t.id, 0) }

// Next returns the term after one, or 0.
func (t *Terms) Next(term uint64) uint64 { return tally.NextTerm(t.env.Chain, t.id, term) }

// Uncertified reports whether some term has no certificate yet, as far as this host knows.
func (t *Terms) Uncertified() bool { return t.Next(max(t.First(), t.certified.Last().Term)) != 0 }

// From returns the newest term that is known to have begun by a slot.
func (t *Terms) From(number uint64) uint64 { return max(t.First(), t.starts.TermAt(number)) }

// At returns the term that decides a slot.
func (t *Terms) At(number uint64) uint64 {
	if h := t.Cession(number); h != nil {
		return max(h.Successor, t.From(number))
	}
	return t.From(number)
}

// Cession returns the handover that leaves a slot to a term which starts later, or nil.
func (t *Terms) Cession(number uint64) *tally.Handover {
	if t.Next(t.From(number)) == 0 {
		return nil
	}
	return history.Load(t.env, cededTable, t.id, number, tally.ReadHandover)
}

// Cedes reports whether a handover leaves a slot to the next term, and this host has yet to act on that. A term that has stopped
// can only cede, so its stop does as well for the slots up to a later start. Hosts that saw the earlier start have moved those already.
func (t *Terms) Cedes(h *tally.Handover, number uint64) bool {
	if h == nil || t.At(number) >= h.Successor {
		return false
	}
	_, begun := t.starts.Start(h.Successor)
	return (h.Only != nil || (begun && h.Slot.Number <= number)) && t.book.MayCede(tally.Slot{Authority: t.id, Term: h.Slot.Term, Number: number})
}

// Cede acts on a verified handover that cedes a slot.
func (t *Terms) Cede(h *tally.Handover, number uint64) {
	t.env.Disk.Put(cededTable, core.RowKey(t.id, number), tally.Encode(h))
	t.keep(nil)
}

// FirstStop returns the earliest certified stop in favour of a term that this host has been shown, or nil.
func (t *Terms) FirstStop(successor uint64) *tally.Handover {
	return history.Load(t.env, firstStopTable, t.id, successor, tally.ReadHandover)
}

// News returns a call that tells what this host knows of the terms, and of one slot's.
func (t *Terms) News(kind quorum.CallKind, number uint64) *quorum.Call {
	slot := tally.Slot{Authority: t.id, Term: t.At(number), Number: number}
	return &quorum.Call{Kind: kind, Slot: slot, Cession: t.Cession(number), Boundaries: t.certified, Handovers: t.handovers()}
}

// knowsMore reports whether this host's news would tell the sender of c something.
func (t *Terms) knowsMore(c *quorum.Call) bool {
	return t.supersedes(t.certified, c.Boundaries) || t.inheritedMore(c) || t.At(c.Slot.Number) > c.Slot.Term
}

// supersedes orders certificates. A term can certify two starts only if it saves nothing between them, and
// hosts settle on the lower. Once the term is replaced its keys may be stolen, so its start moves no more.
func (t *Terms) supersedes(b, other *tally.Boundaries) bool {
	last, known := b.Last(), other.Last()
	return last.Term > known.Term || (last.Term == known.Term && last.Start < known.Start && t.Next(last.Term) == 0)
}

// undoes reports whether the first outcome that this host holds after a handover is still the old term's.
func (t *Terms) undoes(h *tally.Handover) bool {
	return slices.ContainsFunc(t.book.History.Known(t.id, h.Slot.Number, 1), func(r history.Result) bool { return r.Record != nil && r.Record.Slot.Term < h.Successor })
}

// movesPastTally reports whether b puts a term's start on the other side of a tally than this host's certificate
// does. No tally lies between two starts of one term, unless a lost disk has helped to certify the second.
func (t *Terms) movesPastTally(b *tally.Boundaries) bool {
	return b != nil && slices.ContainsFunc(b.Starts, func(other tally.Boundary) bool {
		own, listed := t.certified.Start(other.Term)
		if !listed || own == other.Start {
			return false
		}
		between := func(r history.Result) bool { return r.State == history.Saved && r.Slot < max(own, other.Start) }
		return slices.ContainsFunc(t.book.History.Known(t.id, min(own, other.Start), maxBetween), between)
	})
}

// Take checks what a call says about terms, at its sender's cost, and keeps what is news. Then it
// calls done, with false if that could not be checked. A call to start is checked whole, since it will be signed.
func (t *Terms) Take(from core.HostID, c *quorum.Call, done func(ok bool)) {
	if len(c.Handovers) > 0 && !t.desk.Charge(from, time.Duration(len(c.Handovers))*quorum.ReadingCost) {
		done(false)
		return
	}
	var checks []quorum.Claimer
	if c.Boundaries != nil && (c.Kind == quorum.CallStart || t.supersedes(c.Boundaries, t.certified)) {
		checks = append(checks, quorum.Whole(c.Boundaries.Verify))
	}
	handovers := slices.DeleteFunc(slices.Clone(c.Handovers), func(h *tally.Handover) bool { return c.Kind != quorum.CallStart && !t.inherits(h) })
	ceded := t.Cedes(c.Cession, c.Slot.Number)
	if ceded {
		checks = append(checks, quorum.Whole(c.Cession.Verify))
	}
	for _, h := range handovers {
		checks = append(checks, quorum.Whole(h.Verify))
	}
	if len(checks) == 0 {
		done(true)
		return
	}
	t.desk.CheckFor(from, checks, len(checks), func(err error) {
		if err == nil {
			t.keep(c.Boundaries, handovers...)
		}
		if err == nil && ceded {
			t.Cede(c.Cession, c.Slot.Number)
		}
		done(err == nil)
	})
}

// keep acts on verified news.
func (t *Terms) keep(b *tally.Boundaries, handovers ...*tally.Handover) {
	before := t.starts.Last()
	certified := t.supersedes(b, t.certified)
	if certified {
		if t.certified != nil {
			t.env.Disk.Put(boundaryTable, core.RowKey(t.id, t.certified.Last().Term), tally.Encode(t.certified))
		}
		t.certified = b
		t.env.Disk.Put(boundaryTable, core.RowKey(t.id, 0), tally.Encode(b))
	}
	for _, h := range handovers {
		if first := t.FirstStop(h.Successor); !h.FirstRelease && (first == nil || h.Slot.Number < first.Slot.Number) && !t.undoes(h) {
			t.env.Disk.Put(firstStopTable, core.RowKey(t.id, h.Successor), tally.Encode(h))
		}
	}
	t.inherit(handovers)
	if certified {
		t.book.History.Log(t.id).FindVoid(earliestAfter(b, before.Term))
	}
	t.book.History.Log(t.id).TermsChanged()
	if p := t.part; p != nil {
		p.slots.Move()
		if certified || t.starts.Last() != before {
			p.driveSoon()
		}
	}
}

// earliestAfter returns the first slot that b gives to any term after the given one.
func earliestAfter(b *tally.Boundaries, term uint64) uint64 {
	earliest := uint64(endOfTime)
	for _, later := range b.Starts {
		if later.Term > term {
			earliest = min(earliest, later.Start)
		}
	}
	return earliest
}
