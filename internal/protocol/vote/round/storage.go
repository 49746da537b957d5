package round

import (
	"math"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// The tables, and what losing each costs. Keys begin with the authority.
const (
	// pendingTable holds the promises made in slots without an outcome. Recovery makes up for their loss.
	pendingTable core.Table = "pending"
	// endorsedTable gives, by motion id, the open slot in which this host has endorsed a tally. Without it, pendingTable shows which it may have.
	endorsedTable core.Table = "endorsed-ids"
	// keptTable holds the records that are not yet called saved. Without it, closers need a quorum with its referees.
	keptTable core.Table = "kept-records"
	// rivalTable lists the motion ids of each open slot that has several. Without it, the slot's voters show them again.
	rivalTable core.Table = "rival-ids"
)

// endOfTime is above every slot.
const endOfTime = math.MaxUint64

// lastPending returns an authority's highest slot below the given one that has a round and no outcome, or 0.
func (s *Service) lastPending(id manifest.AuthorityID, below uint64) uint64 {
	return s.pendingSlots(id).Last(below)
}

// pendingSlots returns an authority's keys in pendingTable. An outage can leave a day's, and each read asks, so they are listed only once.
func (s *Service) pendingSlots(id manifest.AuthorityID) *history.Spans {
	if s.pendingKeys[id] == nil {
		slots := new(history.Spans)
		s.env.ScanRows(pendingTable, id, 1, func(number uint64, _ []byte) bool {
			slots.Add(number)
			return true
		})
		s.pendingKeys[id] = slots
	}
	return s.pendingKeys[id]
}

// pending is an entry of pendingTable: all of a slot that must outlive the process.
type pending struct {
	// cause is the round that this host opened or followed, or else the first that it heard of.
	cause tally.Value
	// gaveUp is set if this host signed the failure in cause, which is then its round's outcome.
	gaveUp bool
	agreement.Voter
}

func (p *pending) Put(w *wire.Writer) {
	p.cause.Put(w)
	w.Bool(p.gaveUp)
	w.Uint(p.View)
	tally.PutOptional(w, p.Evidence)
	tally.PutOptional(w, p.Lock)
}

func readPending(r *wire.Reader) *pending {
	p := &pending{cause: *tally.ReadValue(r), gaveUp: r.Bool()}
	p.View, p.Evidence, p.Lock = tally.ReadView(r), tally.ReadOptional(r, tally.ReadViewChange), tally.ReadOptional(r, tally.ReadLock)
	return p
}

func (s *Service) pending(id manifest.AuthorityID, number uint64) *pending {
	return history.Load(s.env, pendingTable, id, number, readPending)
}
