package round

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// openSlots shows history an authority's slots that have no outcome. It implements history.Rounds.
type openSlots struct{ a *authority }

func (o openSlots) LastOpen(below uint64) uint64 { return o.a.lastPending(o.a.id, below) }

func (o openSlots) Open(number uint64) (*tally.Value, Result) {
	if sl := o.a.slots[number]; sl != nil {
		return &sl.cause, o.a.pendingResult(&sl.pending)
	}
	if stored := o.a.pending(o.a.id, number); stored != nil {
		return &stored.cause, o.a.pendingResult(stored)
	}
	return nil, Result{}
}

func (o openSlots) Hear(from core.HostID, v *tally.Value) { o.a.hear(from, v) }

func (o openSlots) Decide(record *tally.Record) { o.a.decide(record) }

func (o openSlots) Forget(slots history.Span) {
	for number := o.LastOpen(slots.Below); number >= max(slots.From, 1); number = o.LastOpen(number) {
		if sl := o.a.slots[number]; sl != nil {
			sl.drop()
		}
		o.a.env.Disk.Delete(pendingTable, numberKey(o.a.id, number))
	}
}

func (o openSlots) TermAt(number uint64) uint64 { return o.a.terms.at(number) }

// leased returns the times that earlier incarnations' leases may have covered, those that are too old to be kept included.
func (s *Service) leased(id manifest.AuthorityID) (times history.Spans) {
	inherited := s.leaseOf(id).inherited
	for _, lease := range inherited {
		times = append(times, history.Span{From: lease.from, Below: lease.to + 1})
	}
	if len(inherited) == maxInherited {
		times = append(times, history.Span{Below: inherited[0].from})
	}
	return times.With()
}
