package round

import (
	"reflect"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// ShowLock makes a voter report a lock in the view change, as a liar that had kept it hidden could.
func (s *Service) ShowLock(lock *tally.Lock) {
	sl, _ := s.authorities[lock.Slot.Authority].hear(s.env.Self, &lock.Value)
	sl.Lock = lock
}

// CountsAsEnded reports whether the budget takes an open slot's round for ended.
func (s *Service) CountsAsEnded(slot tally.Slot) bool {
	return !reflect.ValueOf(*s.authorities[slot.Authority].slots[slot.Number].counted).FieldByName("took").IsZero()
}
