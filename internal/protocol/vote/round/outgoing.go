package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Only a term's own openers can sign its motions. So while a handover waits they go on, even if the newest manifest names others.

// inForce returns the term that holds the present slot, as far as this host knows.
func (t *terms) inForce() uint64 {
	return t.from(t.env.Manifest().Authorities[t.id].SlotAt(t.env.Wall()))
}

// openers returns those of the term in force.
func (t *terms) openers() []core.HostID {
	spec := &t.env.Manifest().Authorities[t.id]
	if term := t.inForce(); term != spec.Term && !spec.Retired {
		if old, err := tally.Of(t.env.Chain, tally.Slot{Authority: t.id, Term: term}); err == nil {
			return old.Openers
		}
	}
	return spec.Openers
}

// outgoing reports whether this host opens for the term in force, and not for the newest.
func (t *terms) outgoing() bool {
	return slices.Contains(t.openers(), t.env.Self) && !slices.Contains(t.env.Manifest().Authorities[t.id].Openers, t.env.Self)
}

// takeUpToOpen returns an authority, or nil. An outgoing opener that has restarted takes it up again.
func (s *Service) takeUpToOpen(id manifest.AuthorityID) *authority {
	if s.authorities[id] == nil && s.env.CatchUp.Complete() && s.termsOf(id).outgoing() {
		s.authorities[id] = newAuthority(s, id)
		s.authorities[id].start()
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
