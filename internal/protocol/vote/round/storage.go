package round

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// The tables, and what losing each costs. Keys begin with the authority.
const (
	// outcomeTable holds each slot's record. Peers copy lost ones back.
	outcomeTable core.Table = "outcomes"
	// pendingTable holds the promises made in slots without an outcome. Recovery makes up for their loss.
	pendingTable core.Table = "pending"
	// handoverTable holds each term's handover, which travels with every call of that term.
	handoverTable core.Table = "handovers"
	// cededTable does the same for single slots.
	cededTable core.Table = "ceded"
	// stopTable holds the slot at which this host stopped in each term. A host that starts after a term
	// was replaced signs nothing new in it, so it does not depend on this.
	stopTable core.Table = "stops"
	// motionTable gives openers the last slot of each motion id. It is rebuilt as outcomes come back.
	motionTable core.Table = "motion-ids"
	// markTable holds each authority's marks, the lease and the steady clock. Readers allow for one voter's loss of its pledges.
	markTable core.Table = "round-marks"
)

// The marks.
const (
	markGap    uint64 = iota // History may be incomplete from this slot on.
	markPruned               // Slots below this one were archived and deleted.
	markSigned               // No later slot has this host's endorsement or commitment, unless a lease covers it.
	markUnused               // See pledges.
	markRenounced
)

func authorityKey(id manifest.AuthorityID) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(id))
}

func numberKey(id manifest.AuthorityID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(authorityKey(id), number)
}

func numberOf(id manifest.AuthorityID, key []byte) (uint64, bool) {
	if len(key) != 12 || !bytes.HasPrefix(key, authorityKey(id)) {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[4:]), true
}

// scan visits an authority's entries in a table, from a number upwards.
func (s *Service) scan(table core.Table, id manifest.AuthorityID, from uint64, visit func(number uint64, value []byte) bool) {
	s.env.Disk.Scan(table, numberKey(id, from), func(key, value []byte) bool {
		number, ok := numberOf(id, key)
		return ok && visit(number, value)
	})
}

// last returns an authority's highest number below the given one in a table, or 0.
func (s *Service) last(table core.Table, id manifest.AuthorityID, below uint64) uint64 {
	key, _ := s.env.Disk.Last(table, numberKey(id, below))
	number, _ := numberOf(id, key)
	return number
}

// lastUsed returns the highest slot below the given one in which this host knows of a round, or 0.
func (s *Service) lastUsed(id manifest.AuthorityID, below uint64) uint64 {
	return max(s.last(outcomeTable, id, below), s.last(pendingTable, id, below))
}

// used returns those of count slots in which this host knows of a round, as offsets from the first.
func (a *authority) used(from, count uint64) (used wire.Bits) {
	for _, table := range []core.Table{outcomeTable, pendingTable} {
		a.scan(table, a.id, from, func(number uint64, _ []byte) bool {
			if number-from >= count {
				return false
			}
			used.Add(int(number - from))
			return true
		})
	}
	return used
}

func (s *Service) hasNoPending(id manifest.AuthorityID) bool {
	return s.last(pendingTable, id, knowsNothing) == 0
}

func (s *Service) getNumber(table core.Table, key []byte) (uint64, bool) {
	number, err := tally.Decode(s.env.Disk.Get(table, key), (*wire.Reader).Uint)
	return number, err == nil
}

func (s *Service) putNumber(table core.Table, key []byte, number uint64) {
	s.env.Disk.Put(table, key, binary.AppendUvarint(nil, number))
}

// outcome is an entry of outcomeTable.
type outcome struct {
	record  *tally.Record
	learned time.Time
	// rival is the motion that this host opened or followed, if that is not the record's.
	rival *tally.Motion
}

func (o *outcome) Put(w *wire.Writer) {
	o.record.Put(w)
	w.Int(o.learned.UnixNano())
	tally.PutOptional(w, o.rival)
}

func readOutcome(r *wire.Reader) *outcome {
	return &outcome{tally.ReadRecord(r), time.Unix(0, r.Int()), tally.ReadOptional(r, tally.ReadMotion)}
}

// outcome returns a slot's stored outcome, or nil.
func (s *Service) outcome(id manifest.AuthorityID, number uint64) *outcome {
	return load(s, outcomeTable, id, number, readOutcome)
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
	data := s.env.Disk.Get(table, numberKey(id, number))
	if data == nil {
		return nil
	}
	value, err := tally.Decode(data, read)
	if err != nil {
		s.env.Log.Error("stored slot is damaged, and will be fetched again", "table", table, "authority", id, "slot", number, "error", err)
	}
	return value
}

// Prune deletes what this host holds of an authority's slots below the given one,
// which the operator must have archived. It does so a little at a time, and then calls done.
func (s *Service) Prune(id manifest.AuthorityID, below uint64, done func(deleted int)) {
	if a := s.authorities[id]; a != nil {
		// A slot that is still open may need this host's lock.
		for number := range a.slots {
			below = min(below, number)
		}
		if a.pruned = max(a.pruned, below); a.pruned > 0 {
			s.putNumber(markTable, numberKey(id, markPruned), a.pruned)
		}
	}
	s.pruneSome(id, below, 0, done)
}

func (s *Service) pruneSome(id manifest.AuthorityID, below uint64, deleted int, done func(int)) {
	const batch = 256
	var numbers []uint64
	s.scan(outcomeTable, id, 0, func(number uint64, _ []byte) bool {
		if number < below {
			numbers = append(numbers, number)
		}
		return number < below && len(numbers) < batch
	})
	for _, number := range numbers {
		if o := s.outcome(id, number); o != nil {
			key := motionKey(id, o.record.Motion.ID)
			if last, ok := s.getNumber(motionTable, key); ok && last == number {
				s.env.Disk.Delete(motionTable, key)
			}
		}
		s.env.Disk.Delete(outcomeTable, numberKey(id, number))
	}
	s.env.Disk.Sync(func(err error) {
		if deleted += len(numbers); err != nil || len(numbers) < batch {
			done(deleted)
			return
		}
		s.pruneSome(id, below, deleted, done)
	})
}

func motionKey(id manifest.AuthorityID, motion string) []byte {
	return append(authorityKey(id), motion...)
}
