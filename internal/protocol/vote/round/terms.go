package round

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// terms is what a host knows of which slots each of an authority's terms holds. Any host keeps it, since any may read a slot.
type terms struct {
	*Service
	id manifest.AuthorityID
	// certified is the certificate of the newest term that has one, or nil.
	certified *tally.Boundaries
	// inherited holds the handovers with which the first release began terms that are newer still.
	inherited map[uint64]*tally.Handover
	// overrides holds the terms up to looked that the operator forced, and that had no certificate when they were looked at.
	overrides []tally.Agreement
	looked    uint64
	// starts adds the terms that the first release began to certified. It is not signed.
	starts *tally.Boundaries
	// unjudged holds the slots of verified records that only the end of a handover can show to be true.
	unjudged history.Spans
	// mayAskAt paces the questions of a host that takes no part in the rounds.
	mayAskAt time.Duration
}

func (s *Service) termsOf(id manifest.AuthorityID) *terms {
	if s.known[id] != nil {
		return s.known[id]
	}
	t := &terms{Service: s, id: id, inherited: map[uint64]*tally.Handover{}}
	t.certified = load(s, boundaryTable, id, 0, tally.ReadBoundaries)
	s.env.ScanRows(handoverTable, id, t.certified.Last().Term+1, func(term uint64, value []byte) bool {
		if h, err := tally.Decode(value, tally.ReadHandover); err == nil {
			t.inherited[term] = h
		}
		return true
	})
	t.refresh()
	s.known[id] = t
	return t
}

func (t *terms) refresh() {
	t.starts = t.certified
	newest := slices.Max(append(slices.Collect(maps.Keys(t.inherited)), 0))
	for _, forced := range t.overrides {
		if !awaitsStart(forced) {
			newest = max(newest, forced.Slot.Term)
		}
	}
	if starts, err := t.certified.Extend(t.env.Chain, t.id, newest, t.handovers()); err == nil {
		t.starts = starts
	}
}

func (t *terms) handovers() []*tally.Handover {
	all := slices.SortedFunc(maps.Values(t.inherited), func(a, b *tally.Handover) int { return cmp.Compare(a.Successor, b.Successor) })
	return all[max(0, len(all)-maxHandovers):]
}

func (t *terms) first() uint64 { return tally.NextTerm(t.env.Chain, t.id, 0) }

func (t *terms) next(term uint64) uint64 { return tally.NextTerm(t.env.Chain, t.id, term) }

// uncertified reports whether some term has no certificate yet, as far as this host knows.
func (t *terms) uncertified() bool { return t.next(max(t.first(), t.certified.Last().Term)) != 0 }

// from returns the newest term that is known to have begun by a slot.
func (t *terms) from(number uint64) uint64 { return max(t.first(), t.starts.TermAt(number)) }

// at returns the term that decides a slot.
func (t *terms) at(number uint64) uint64 {
	if h := t.cession(number); h != nil {
		return max(h.Successor, t.from(number))
	}
	return t.from(number)
}

// cession returns the handover that leaves a slot to a term which starts later, or nil.
func (t *terms) cession(number uint64) *tally.Handover {
	if t.next(t.from(number)) == 0 {
		return nil
	}
	return load(t.Service, cededTable, t.id, number, tally.ReadHandover)
}

// cedes reports whether a handover leaves a slot to the next term, and this host has yet to act on that. A term that has stopped
// can only cede, so its stop does as well for the slots up to a later start. Hosts that saw the earlier start have moved those already.
func (t *terms) cedes(h *tally.Handover, number uint64) bool {
	if h == nil || t.at(number) >= h.Successor {
		return false
	}
	_, begun := t.starts.Start(h.Successor)
	return (h.Only != nil || (begun && h.Slot.Number <= number)) && t.mayCede(tally.Slot{Authority: t.id, Term: h.Slot.Term, Number: number})
}

// cede acts on a verified handover that cedes a slot.
func (t *terms) cede(h *tally.Handover, number uint64) {
	t.env.Disk.Put(cededTable, core.RowKey(t.id, number), tally.Encode(h))
	t.keep(nil)
}

// firstStop returns the earliest certified stop in favour of a term that this host has been shown, or nil.
func (t *terms) firstStop(successor uint64) *tally.Handover {
	return load(t.Service, firstStopTable, t.id, successor, tally.ReadHandover)
}

// news returns a call that tells what this host knows of the terms, and of one slot's.
func (t *terms) news(kind CallKind, number uint64) *Call {
	slot := tally.Slot{Authority: t.id, Term: t.at(number), Number: number}
	return &Call{Kind: kind, Slot: slot, Cession: t.cession(number), Boundaries: t.certified, Handovers: t.handovers()}
}

// knowsMore reports whether this host's news would tell the sender of c something.
func (t *terms) knowsMore(c *Call) bool {
	lacks := func(own *tally.Handover) bool {
		return own.Successor > c.Boundaries.Last().Term &&
			!slices.ContainsFunc(c.Handovers, func(h *tally.Handover) bool { return h.Successor == own.Successor && h.Slot.Number <= own.Slot.Number })
	}
	return t.supersedes(t.certified, c.Boundaries) || slices.ContainsFunc(t.handovers(), lacks) || t.at(c.Slot.Number) > c.Slot.Term
}

// supersedes orders certificates. A term can certify two starts only if it saves nothing between them, and
// hosts settle on the lower. Once the term is replaced its keys may be stolen, so its start moves no more.
func (t *terms) supersedes(b, other *tally.Boundaries) bool {
	last, known := b.Last(), other.Last()
	return last.Term > known.Term || (last.Term == known.Term && last.Start < known.Start && t.next(last.Term) == 0)
}

// inherits reports whether a handover of the first release is news, and undoes no outcome that this host holds.
func (t *terms) inherits(h *tally.Handover) bool {
	known := t.inherited[h.Successor]
	if !h.FirstRelease || h.Successor <= t.certified.Last().Term {
		return false
	}
	if known != nil && (known.Slot.Number <= h.Slot.Number || t.Log(t.id).Archived(h.Slot.Number)) {
		return false
	}
	return !t.undoes(h)
}

// undoes reports whether the first outcome that this host holds after a handover is still the old term's.
func (t *terms) undoes(h *tally.Handover) bool {
	return slices.ContainsFunc(t.Known(t.id, h.Slot.Number, 1), func(r Result) bool { return r.Record != nil && r.Record.Slot.Term < h.Successor })
}

// movesPastTally reports whether b puts a term's start on the other side of a tally than this host's certificate
// does. No tally lies between two starts of one term, unless a lost disk has helped to certify the second.
func (t *terms) movesPastTally(b *tally.Boundaries) bool {
	return b != nil && slices.ContainsFunc(b.Starts, func(other tally.Boundary) bool {
		own, listed := t.certified.Start(other.Term)
		if !listed || own == other.Start {
			return false
		}
		between := func(r Result) bool { return r.State == Saved && r.Slot < max(own, other.Start) }
		return slices.ContainsFunc(t.Known(t.id, min(own, other.Start), maxLive), between)
	})
}

// take checks what a call says about terms, at its sender's cost, and keeps what is news. Then it
// calls done, with false if that could not be checked. A call to start is checked whole, since it will be signed.
func (t *terms) take(from core.HostID, c *Call, done func(ok bool)) {
	if len(c.Handovers) > 0 && !t.charge(from, time.Duration(len(c.Handovers))*readingCost) {
		done(false)
		return
	}
	var checks []claimer
	if c.Boundaries != nil && (c.Kind == CallStart || t.supersedes(c.Boundaries, t.certified)) {
		checks = append(checks, whole(c.Boundaries.Verify))
	}
	handovers := slices.DeleteFunc(slices.Clone(c.Handovers), func(h *tally.Handover) bool { return c.Kind != CallStart && !t.inherits(h) })
	ceded := t.cedes(c.Cession, c.Slot.Number)
	if ceded {
		checks = append(checks, whole(c.Cession.Verify))
	}
	for _, h := range handovers {
		checks = append(checks, whole(h.Verify))
	}
	if len(checks) == 0 {
		done(true)
		return
	}
	t.checkFor(from, checks, len(checks), func(err error) {
		if err == nil {
			t.keep(c.Boundaries, handovers...)
		}
		if err == nil && ceded {
			t.cede(c.Cession, c.Slot.Number)
		}
		done(err == nil)
	})
}

// keep acts on verified news.
func (t *terms) keep(b *tally.Boundaries, handovers ...*tally.Handover) {
	before := t.starts.Last()
	certified := t.supersedes(b, t.certified)
	if certified {
		if t.certified != nil {
			t.env.Disk.Put(boundaryTable, core.RowKey(t.id, t.certified.Last().Term), tally.Encode(t.certified))
		}
		t.certified = b
		t.env.Disk.Put(boundaryTable, core.RowKey(t.id, 0), tally.Encode(b))
		maps.DeleteFunc(t.inherited, func(term uint64, _ *tally.Handover) bool { return term <= b.Last().Term })
	}
	for _, h := range handovers {
		switch {
		case !h.FirstRelease:
			if first := t.firstStop(h.Successor); (first == nil || h.Slot.Number < first.Slot.Number) && !t.undoes(h) {
				t.env.Disk.Put(firstStopTable, core.RowKey(t.id, h.Successor), tally.Encode(h))
			}
		case t.inherits(h):
			t.inherited[h.Successor] = h
			t.env.Disk.Put(handoverTable, core.RowKey(t.id, h.Successor), tally.Encode(h))
		}
	}
	t.refresh()
	t.Log(t.id).TermsChanged()
	if a := t.authorities[t.id]; a != nil {
		a.moveSlots()
		if certified || t.starts.Last() != before {
			a.driveSoon()
		}
	}
}
