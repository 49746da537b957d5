package round

import (
	"maps"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	pacing "github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// forgetKey drops what this host remembers of one that has a new key. It may be an intruder's doing.
func (s *Service) forgetKey(host core.HostID) {
	delete(s.budgets, host)
	maps.DeleteFunc(s.inlets, func(from core.Inlet, _ pacing.Allowance) bool { return from.Origin == host })
	s.each(func(a *authority) {
		delete(a.rota.claims, host)
		delete(a.rota.timely, host)
		delete(a.orphans, host)
		delete(a.omissions.byOpener, host)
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
		needed := false
		s.each(func(a *authority) {
			start := a.terms.certified.Last().Start
			needed = needed || a.terms.uncertified() || a.lastPending(a.id, start) != 0 ||
				s.env.Wall().Sub(a.spec().SlotStart(start)) < oldKeysKeptFor
		})
		if needed {
			s.retireOldKeys()
			return
		}
		s.env.OldSigners = nil
		s.env.OldKeysDone.Fire()
	})
}
