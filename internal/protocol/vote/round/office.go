package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// While a handover waits, the openers of the term in force go on, and those of the newest term may open for it too. Either may be all that runs.

// inForce returns the term that holds the present slot, as far as this host knows.
func (t *terms) inForce() uint64 {
	return t.from(t.env.Manifest().Authorities[t.id].SlotAt(t.env.Wall()))
}

// openers returns those of the newest term, and after them the others of the term in force, as far as there is room.
func (t *terms) openers() []core.HostID {
	spec := &t.env.Manifest().Authorities[t.id]
	openers := slices.Clip(spec.Openers)
	if term := t.inForce(); term != spec.Term && !spec.Retired {
		if old, err := tally.Of(t.env.Chain, tally.Slot{Authority: t.id, Term: term}); err == nil {
			for _, host := range old.Openers {
				if len(openers) < manifest.MaxOpeners && !slices.Contains(openers, host) {
					openers = append(openers, host)
				}
			}
		}
	}
	return openers
}

// officeIn returns the seat from which this host opens a slot: its own in that term, or else in the newest.
func (a *authority) officeIn(slot tally.Agreement) (own seat, ok bool) {
	newest, _ := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: a.spec().Term, Number: slot.Slot.Number})
	for _, term := range []tally.Agreement{slot, newest} {
		if term.Electorate == nil || (term.Slot != slot.Slot && !term.MayFail()) {
			continue
		}
		if own = a.seatIn(term); slices.Contains(term.Openers, a.env.Self) && term.Holds(a.env.Self, own.key.Public()) && a.speaksIn(term, a.env.Self) {
			return own, true
		}
	}
	return own, false
}

// mayOpenIn reports whether this host knows a slot's term to be in force. One that has no vote there has made no promise, but if it
// came after the term was replaced, a thief of that quorum could be all that it hears. So it waits for an honest voter of the newest.
func (a *authority) mayOpenIn(slot tally.Agreement) bool {
	if !a.stoppedAt(slot.Slot) {
		return a.begunAt(slot.Slot)
	}
	newest, err := a.history.Newest()
	if _, votes := slot.Member(a.env.Self); votes || err != nil || a.overridden(slot.Slot) {
		return false
	}
	var told wire.Bits
	for at, member := range newest.Members {
		if a.driver.toldBy.Has(int(member.Host)) {
			told.Add(at)
		}
	}
	return newest.IncludesHonest(told) && a.begunAt(slot.Slot)
}

// mayHaveOpened reports whether the opener of a verified motion is in office, with a key that still counts.
func (a *authority) mayHaveOpened(m *tally.Motion) bool {
	office, err := m.Office(a.env.Chain)
	return err == nil && !a.spec().Retired && (office.Slot.Term == m.Slot.Term || a.mayOpen(m.Opener())) && a.speaksIn(office, m.Opener())
}

// outgoing reports whether this host opens for the term in force, and not for the newest.
func (t *terms) outgoing() bool {
	return slices.Contains(t.openers(), t.env.Self) && !slices.Contains(t.env.Manifest().Authorities[t.id].Openers, t.env.Self)
}

// takeUpToOpen returns an authority, or nil. An outgoing opener that has restarted takes it up again.
func (s *Service) takeUpToOpen(id manifest.AuthorityID) *authority {
	if s.authorities[id] == nil && s.env.CatchUp.Complete() && s.termsOf(id).outgoing() {
		s.takeUp(id)
	}
	return s.authorities[id]
}

// Outgoing returns an authority as it was when this host was last one of its openers, if it still opens while a handover waits.
// Its proposers of that time may go on. Otherwise it returns the authority as it is now.
func (s *Service) Outgoing(id manifest.AuthorityID) *manifest.Authority {
	if t := s.termsOf(id); t.outgoing() {
		for _, term := range slices.Backward(s.env.Chain.Terms(id)) {
			if term <= t.inForce() {
				break
			}
			if before, err := s.env.Chain.At(term - 1); err == nil && slices.Contains(before.Authorities[id].Openers, s.env.Self) {
				return &before.Authorities[id]
			}
		}
	}
	return &s.env.Manifest().Authorities[id]
}
