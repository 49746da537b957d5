package round

import "github.com/quarantine-mesh/qmesh/internal/format/tally"

// ShowLock makes a voter report a lock in the view change, as a liar that had kept it hidden could.
func (s *Service) ShowLock(lock *tally.Lock) {
	sl, _ := s.authorities[lock.Slot.Authority].hear(s.env.Self, &lock.Value)
	sl.Lock = lock
}
