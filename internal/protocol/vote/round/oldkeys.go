package round

import (
	"maps"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// forgetKey drops what this host remembers of one that has a new key. It may be an intruder's doing.
func (s *Service) forgetKey(host core.HostID) {
	s.desk.ForgetKey(host)
	s.each(func(a *authority) {
		a.rota.ForgetKey(host)
		delete(a.orphans, host)
		maps.DeleteFunc(a.holdUps, func(by holder, _ holdUp) bool { return by.opener == host })
	})
}

// oldKeysKeptFor is how long after the last handover a host keeps its rotated keys. Others may still have slots to close.
const oldKeysKeptFor = 24 * time.Hour

// retireOldKeys has the rotated keys deleted once no term can need them.
func (s *Service) retireOldKeys() {
	if len(s.env.OldSigners) == 0 {
		return
	}
	s.env.After(oldKeysKeptFor/24, func() {
		if s.needsOldKeys() {
			s.retireOldKeys()
			return
		}
		s.env.OldSigners = nil
		s.env.OldKeysDone.Fire()
	})
}

func (s *Service) needsOldKeys() bool {
	if !s.env.CatchUp.Complete() {
		return true
	}
	for i := range s.env.Manifest().Authorities {
		// A voter that has left takes no part after a restart, though its term may still need its stop. Taken up, it finds out.
		id := manifest.AuthorityID(i)
		if t := s.Terms.Of(id); s.authorities[id] == nil && t.TookPart() && t.Uncertified() {
			s.takeUp(id)
		}
	}
	needed := false
	s.each(func(a *authority) {
		start := a.terms.Certified().Last().Start
		needed = needed || a.terms.Uncertified() || a.lastPending(a.id, start) != 0 || (start != 0 && a.history.Age(start) < oldKeysKeptFor)
	})
	return needed
}
