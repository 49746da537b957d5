package round

import (
	"reflect"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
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

// PlantPending writes an open slot's row on a running host.
func (s *Service) PlantPending(slot uint64, row []byte) {
	s.env.Disk.Put(pendingTable, core.RowKey(0, slot), row)
	s.pendingSlots(0).Add(slot)
}
