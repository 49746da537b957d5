package round

import (
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/budget"
)

// ShowLock makes a voter report a lock in the view change, as a liar that had kept it hidden could.
func (s *Service) ShowLock(lock *tally.Lock) {
	sl, _ := s.authorities[lock.Slot.Authority].hear(s.env.Self, &lock.Value)
	sl.Lock = lock
}

// Counted returns what the budget knows of an open slot's round.
func (s *Service) Counted(slot tally.Slot) budget.Round {
	return *s.authorities[slot.Authority].slots[slot.Number].counted
}
