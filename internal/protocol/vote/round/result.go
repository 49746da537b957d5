package round

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// State is what a host can say of a slot. Only Saved may be acted on.
type State int

// Saved and Failed are outcomes, and never change.
const (
	Saved State = iota + 1
	Failed
	// Overdue means that the deadline has passed and this host has no certificate yet: do not act.
	Overdue
	// InProgress means that the deadline has not come.
	InProgress
	// Empty means that a quorum heard of no round in the slot, and has promised that none will be saved there.
	Empty
	// CatchingUp means that this host cannot tell yet.
	CatchingUp
	// Archived means that the hosts have pruned the slot.
	Archived
)

func (s State) String() string {
	return [...]string{"unknown", "saved", "failed", "overdue", "in progress", "empty", "catching up", "archived"}[s]
}

// Result is what this host knows of one slot. Callers must not change what it points to.
type Result struct {
	Authority manifest.AuthorityID
	Slot      uint64
	State     State
	Reason    string
	// Motion is the round that State is about, or nil if none is known.
	Motion            *tally.Motion
	Deadline, Expires time.Time
	// Rival is another round in the slot, which this host opened or followed. It has failed.
	Rival *tally.Motion
	// Record certifies the slot's outcome. A failure lacks one only on the host that opened the round
	// and signed no tally. A second Result then follows, in which a rival's round may be saved.
	Record *tally.Record
	// Learned is when this host learned the outcome. Late is set if that of a saved round was after its deadline.
	Learned time.Time
	Late    bool
	// Count is what a saved tally says. Its seats and members are those of Electorate.
	Count      tally.Count
	Electorate *manifest.Electorate
}

func (s *Service) roundResult(v *tally.Value) Result {
	chain := s.env.Chain
	term, _ := chain.At(v.Slot.Term)
	return Result{
		Authority: v.Slot.Authority, Slot: v.Slot.Number, Electorate: term.Electorate(v.Slot.Authority),
		Motion: v.Motion, Deadline: v.Motion.Deadline(chain), Expires: v.Motion.Expires(chain),
	}
}

func (s *Service) outcomeResult(o *outcome) Result {
	record := o.record
	r := s.roundResult(&record.Value)
	r.Record, r.Learned, r.Rival = record, o.learned, o.rival
	if !record.Saved() {
		r.State, r.Reason = Failed, "no quorum held an endorsed tally at the deadline, and the opener gave no reason"
		if record.Tally != nil {
			r.Reason = "the opener says: " + record.Tally.Reason
		}
		return r
	}
	r.State, r.Late = Saved, o.learned.After(r.Deadline)
	agreement := tally.Agreement{Electorate: r.Electorate}
	r.Count = agreement.Count(record.Tally, r.Motion)
	r.Reason = agreement.Explain(&r.Count, r.Motion)
	return r
}

func (s *Service) pendingResult(p *pending) Result {
	r := s.roundResult(&p.cause)
	switch {
	case p.gaveUp:
		r.State, r.Reason, r.Learned = Failed, p.cause.Tally.Reason, r.Deadline
	case p.View == 0 && s.env.Wall().Before(r.Deadline):
		r.State, r.Reason = InProgress, "the deadline has not come"
	case p.cause.Tally != nil && p.cause.Tally.Failed():
		r.State, r.Reason = Overdue, "the voters have not yet certified a failure; the opener says: "+p.cause.Tally.Reason
	default:
		r.State, r.Reason = Overdue, "the deadline has passed, and no quorum has certified an outcome to this host"
	}
	return r
}

// held returns what this host's own store says of a slot.
func (s *Service) held(id manifest.AuthorityID, number uint64) (Result, bool) {
	if a := s.authorities[id]; a != nil && a.slots[number] != nil {
		return s.pendingResult(&a.slots[number].pending), true
	}
	if o := s.outcome(id, number); o != nil {
		return s.outcomeResult(o), true
	}
	if p := s.pending(id, number); p != nil {
		return s.pendingResult(p), true
	}
	return Result{Authority: id, Slot: number}, false
}

// Known returns, in order, up to limit of the slots from a given one on that this
// host holds as saved, failed or overdue. It does not ask the mesh.
func (s *Service) Known(id manifest.AuthorityID, from uint64, limit int) (results []Result) {
	numbers := map[uint64]bool{}
	for _, table := range []core.Table{outcomeTable, pendingTable} {
		// Slots that are still in progress are left out below, so a few more are read.
		left := limit + 2*maxLive
		s.scan(table, id, from, func(number uint64, _ []byte) bool {
			numbers[number] = true
			left--
			return left > 0
		})
	}
	for _, number := range slices.Sorted(maps.Keys(numbers)) {
		if len(results) >= limit {
			break
		}
		if result, ok := s.held(id, number); ok && result.State != InProgress {
			results = append(results, result)
		}
	}
	return results
}

// Latest returns up to limit of an authority's newest results that this host holds, newest first.
func (s *Service) Latest(id manifest.AuthorityID, limit int) (results []Result) {
	for number := s.lastUsed(id, knowsNothing); number > 0 && len(results) < limit; number = s.lastUsed(id, number) {
		if result, ok := s.held(id, number); ok && result.State != InProgress {
			results = append(results, result)
		}
	}
	return results
}

func (s *Service) knownAuthority(id manifest.AuthorityID) error {
	if int(id) >= len(s.env.Manifest().Authorities) {
		return fmt.Errorf("%w: there is no authority %d", tally.ErrInvalid, id)
	}
	return nil
}
