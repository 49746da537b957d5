package round

import (
	"math"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// The tables, and what losing each costs. Keys begin with the authority.
const (
	// pendingTable holds the promises made in slots without an outcome. Recovery makes up for their loss.
	pendingTable core.Table = "pending"
	// endorsedTable gives, by motion id, the open slot in which this host has endorsed a tally. Without it, pendingTable shows which it may have.
	endorsedTable core.Table = "endorsed-ids"
	// boundaryTable holds each authority's newest certificate of where its terms begin. Peers are asked for a lost one.
	// It has the earlier ones too, by term, for a host that leaves its branch.
	boundaryTable core.Table = "boundaries"
	// handoverTable holds the handovers with which the first release began terms, until those have a certificate.
	handoverTable core.Table = "handovers"
	// cededTable holds the handovers of single slots, which travel with the calls that close them.
	cededTable core.Table = "ceded"
	// firstStopTable holds, for each term, the earliest stop that a call to start it has shown. Closers cede a slot without it.
	firstStopTable core.Table = "first-stops"
	// startTable holds the first and the highest start that this host has signed for each term. Two starts are no second outcome.
	startTable core.Table = "starts"
	// stopTable holds the slot at which this host stopped in each term. A host that starts after a term
	// was replaced signs nothing new in it, so it does not depend on this.
	stopTable core.Table = "stops"
	// markTable holds each authority's marks and lease. History has the other rows.
	markTable core.Table = "round-marks"
)

// An authority's rows in markTable.
const (
	markSigned  uint64 = 2 // No later slot has this host's endorsement or commitment, unless an earlier release's lease covers it.
	markWaiting uint64 = 5 // This host has seen this term in force.
	markNoStop  uint64 = 6 // This host has promised to sign no new stop up to this slot.
	markLocked  uint64 = 7 // A peer has shown this host a lock in this slot.
)

// endOfTime is above every slot.
const endOfTime = math.MaxUint64

// lastPending returns an authority's highest slot below the given one that has a round and no outcome, or 0.
func (s *Service) lastPending(id manifest.AuthorityID, below uint64) uint64 {
	number, _, _ := s.env.LastRow(pendingTable, id, below)
	return number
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
	return load(s, pendingTable, id, number, readPending)
}

func load[T any](s *Service, table core.Table, id manifest.AuthorityID, number uint64, read func(*wire.Reader) *T) *T {
	data := s.env.Disk.Get(table, core.RowKey(id, number))
	if data == nil {
		return nil
	}
	value, err := tally.Decode(data, read)
	if err != nil {
		s.env.Log.Error("stored slot is damaged, and will be fetched again", "table", table, "authority", id, "slot", number, "error", err)
	}
	return value
}
