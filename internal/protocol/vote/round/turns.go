package round

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// openRounds shows a rota the authority's slots that have no outcome. It implements standby.Rounds.
type openRounds struct{ a *authority }

func (o openRounds) In(number uint64) (open standby.Round) {
	if sl := o.a.slots[number]; sl != nil {
		open.Cause, open.Seen, open.Endorsed = &sl.cause, sl.seen, sl.Lock != nil
		if sl.opening != nil {
			open.Own, open.Refusals = true, sl.opening.refusals
		}
	}
	return open
}

func (o openRounds) All() (all []standby.Round) {
	for _, sl := range o.a.live() {
		all = append(all, o.In(sl.Slot.Number))
	}
	return all
}

func (s *Service) watchTurns() {
	s.env.Ports[core.PortClaim] = func(p core.Packet) {
		if c, err := standby.Decode(p.Payload); err == nil && s.authorities[c.Authority] != nil {
			s.authorities[c.Authority].onClaim(p, c)
		}
	}
	s.Motions.Watch(func(open Open) { s.authorities[open.Motion.Slot.Authority].rota.NoteShown(open.Motion.Slot.Number) })
	s.Results.Watch(func(r Result) {
		if a := s.authorities[r.Authority]; a != nil {
			a.rota.NoteResult(&r)
		}
	})
}

// ClaimNext is standby.Rota.ClaimNext.
func (s *Service) ClaimNext(id manifest.AuthorityID, question string) {
	s.authorities[id].rota.ClaimNext(question)
}

// Release is standby.Rota.Release.
func (s *Service) Release(id manifest.AuthorityID) {
	if a := s.authorities[id]; a != nil {
		a.rota.Release()
	}
}
