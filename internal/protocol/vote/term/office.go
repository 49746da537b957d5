package term

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// While a handover waits, the openers of the term in force go on, and those of the newest term may open for it too. Either may be all that runs.

// InForce returns the term that holds the present slot, as far as this host knows.
func (t *Terms) InForce() uint64 {
	return t.From(t.env.Manifest().Authorities[t.id].SlotAt(t.env.Wall()))
}

// Openers returns those of the newest term, and after them the others of the term in force, as far as there is room.
func (t *Terms) Openers() []core.HostID {
	spec := &t.env.Manifest().Authorities[t.id]
	openers := slices.Clip(spec.Openers)
	if term := t.InForce(); term != spec.Term && !spec.Retired {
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

// OfficeIn returns the seat from which this host opens a slot: its own in that term, or else in the newest.
func (p *Part) OfficeIn(slot tally.Agreement) (own quorum.Seat, ok bool) {
	newest, _ := tally.Of(p.env.Chain, tally.Slot{Authority: p.id, Term: p.terms.Spec().Term, Number: slot.Slot.Number})
	for _, term := range []tally.Agreement{slot, newest} {
		if term.Electorate == nil || (term.Slot != slot.Slot && !term.MayFail()) {
			continue
		}
		if own = p.desk.SeatIn(term); slices.Contains(term.Openers, p.env.Self) && term.Holds(p.env.Self, own.Key.Public()) && p.desk.SpeaksIn(term, p.env.Self) {
			return own, true
		}
	}
	return own, false
}

// MayOpenIn reports whether this host knows a slot's term to be in force. One that has no vote there has made no promise, but if it
// came after the term was replaced, a thief of that quorum could be all that it hears. So it waits for an honest voter of the newest.
func (p *Part) MayOpenIn(slot tally.Agreement) bool {
	if !p.StoppedAt(slot.Slot) {
		return p.BegunAt(slot.Slot)
	}
	newest, err := p.history.Newest()
	if _, votes := slot.Member(p.env.Self); votes || err != nil || p.Overridden(slot.Slot) {
		return false
	}
	var told wire.Bits
	for at, member := range newest.Members {
		if p.driver.toldBy.Has(int(member.Host)) {
			told.Add(at)
		}
	}
	return newest.IncludesHonest(told) && p.BegunAt(slot.Slot)
}

// MayHaveOpened reports whether the opener of a verified motion is in office, with a key that still counts.
func (p *Part) MayHaveOpened(m *tally.Motion) bool {
	office, err := m.Office(p.env.Chain)
	return err == nil && !p.terms.Spec().Retired && (office.Slot.Term == m.Slot.Term || p.terms.MayOpen(m.Opener())) && p.desk.SpeaksIn(office, m.Opener())
}

// Outgoing reports whether this host opens for the term in force, and not for the newest.
func (t *Terms) Outgoing() bool {
	return slices.Contains(t.Openers(), t.env.Self) && !slices.Contains(t.env.Manifest().Authorities[t.id].Openers, t.env.Self)
}

// Outgoing returns an authority as it was when this host was last one of its openers, if it still opens while a handover waits.
// Its proposers of that time may go on. Otherwise it returns the authority as it is now.
func (b *Book) Outgoing(id manifest.AuthorityID) *manifest.Authority {
	if t := b.Of(id); t.Outgoing() {
		for _, term := range slices.Backward(b.env.Chain.Terms(id)) {
			if term <= t.InForce() {
				break
			}
			if before, err := b.env.Chain.At(term - 1); err == nil && slices.Contains(before.Authorities[id].Openers, b.env.Self) {
				return &before.Authorities[id]
			}
		}
	}
	return &b.env.Manifest().Authorities[id]
}

// MayOpen reports whether a host opens for the term in force or for the newest, and is in good standing.
func (t *Terms) MayOpen(host core.HostID) bool {
	return !t.Spec().Retired && slices.Contains(t.Openers(), host) && t.env.Manifest().Active(host) && !t.env.Standing.Quarantined(host)
}

// Concerned returns the hosts of a term, which is the first if it is 0, and of the newest.
func (t *Terms) Concerned(term uint64) (hosts []core.HostID) {
	for _, term := range []uint64{max(term, t.First()), t.Spec().Term} {
		if electorate, err := tally.Of(t.env.Chain, tally.Slot{Authority: t.id, Term: term}); err == nil {
			hosts = slices.Concat(hosts, electorate.HostIDs(), electorate.Openers)
		}
	}
	return hosts
}

// ServedSince reports whether a host votes or opens in a term, or in any later one.
func (t *Terms) ServedSince(term uint64, host core.HostID) bool {
	for ; term != 0; term = t.Next(term) {
		if slices.Contains(t.Concerned(term), host) {
			return true
		}
	}
	return false
}
