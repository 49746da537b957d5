package history

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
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
	// Unused is set in a slot that is CatchingUp, if a quorum that has caught up knows of no round there. That is no promise.
	Unused bool
	// Unheld is set in a slot that is Archived, if every present and former archiver has said that it holds no outcome there.
	Unheld bool
	// Forsaken is set in a stranded slot that has been read through the mesh, if those who are left hold no outcome there.
	Forsaken bool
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
	// Roll is the opener's word on who was missing from a round that it gave up, or nil.
	Roll *tally.Roll
}

// quote gives the opener's reason for giving up.
func (r *Result) quote(before string, t *tally.Tally) {
	reason, roll := t.Failure()
	r.Reason, r.Roll = before+"the opener says: "+reason, roll
}

// RoundResult returns the result of a verified round, without its state.
// But the state is CatchingUp, and the electorate empty, if the term's manifest can no longer be read.
func RoundResult(chain *manifest.Chain, v *tally.Value) Result {
	a, err := tally.Of(chain, v.Slot)
	r := Result{
		Authority: v.Slot.Authority, Slot: v.Slot.Number, Electorate: a.Electorate,
		Motion: v.Motion, Deadline: v.Motion.Deadline(chain), Expires: v.Motion.Expires(chain),
	}
	if err != nil {
		r.State, r.Reason, r.Electorate = CatchingUp, err.Error(), &manifest.Electorate{Authority: &chain.Latest().Authorities[r.Authority]}
	}
	return r
}

// OpenResult returns the result of a verified round that has no outcome. left says that this host has left the opener's view.
func OpenResult(chain *manifest.Chain, v *tally.Value, left bool, now time.Time) Result {
	r := RoundResult(chain, v)
	switch {
	case r.State == CatchingUp:
	case !left && now.Before(r.Deadline):
		r.State, r.Reason = InProgress, "the deadline has not come"
	case v.Tally != nil && v.Tally.Failed():
		r.State = Overdue
		r.quote("the voters have not yet certified a failure; ", v.Tally)
	default:
		r.State, r.Reason = Overdue, "the deadline has passed, and no quorum has certified an outcome to this host"
	}
	return r
}

func (l *Log) outcomeResult(o *outcome) Result {
	record := o.record
	r := RoundResult(l.env.Chain, &record.Value)
	if r.State == CatchingUp {
		return r
	}
	r.Record, r.Learned, r.Rival = record, o.learned, o.rival
	if !record.Saved() {
		r.State, r.Reason = Failed, "no quorum held an endorsed tally at the deadline, and the opener gave no reason"
		if record.Tally != nil {
			r.quote("", record.Tally)
		}
		return r
	}
	r.State, r.Late = Saved, o.learned.After(r.Deadline)
	electorate := tally.Agreement{Electorate: r.Electorate}
	r.Count = electorate.Count(record.Tally, r.Motion)
	r.Reason = electorate.Explain(&r.Count, r.Motion)
	return r
}

func (l *Log) archivedResult(slot uint64) Result {
	reason := "the voters have pruned this slot: it is in the operator's archive"
	if l.Stranded(slot) {
		reason = "the voters have pruned this slot, whose electorate is lost: the operator's archive has its outcome, or names it as stranded"
	}
	return Result{Authority: l.id, Slot: slot, State: Archived, Reason: reason}
}

// Held returns what this host's own store says of a slot.
func (l *Log) Held(slot uint64) (Result, bool) {
	if o := l.outcome(slot); o != nil {
		return l.outcomeResult(o), true
	}
	if l.rounds != nil {
		if v, result := l.rounds.Open(slot); v != nil {
			return result, true
		}
	}
	return Result{Authority: l.id, Slot: slot}, false
}

// Known returns, in order, up to limit of the slots from a given one on that this
// host holds as saved, failed or overdue. It does not ask the mesh.
func (h *History) Known(id manifest.AuthorityID, from uint64, limit int) []Result {
	return h.Log(id).Results(from, from, limit)
}

// Results is Known, but leaves out the slots before openFrom that have no outcome.
func (l *Log) Results(from, openFrom uint64, limit int) (results []Result) {
	decided := l.decided(Span{From: from, Below: endOfTime}, limit)
	open := Span{From: max(from, openFrom), Below: endOfTime}
	if limit > 0 && len(decided) == limit {
		open.Below = decided[limit-1]
	}
	for len(results) < limit {
		slot := l.openSlots().First(open)
		switch {
		case len(decided) > 0 && decided[0] <= slot:
			slot, decided = decided[0], decided[1:]
		case slot == open.Below:
			return results
		}
		open.From = max(open.From, slot+1)
		if result, ok := l.Held(slot); ok && result.State != InProgress {
			results = append(results, result)
		}
	}
	return results
}

// Latest returns up to limit of an authority's newest results that this host holds, newest first.
// It leaves out those that were saved under a wrong clock, in slots that are still to come.
func (h *History) Latest(id manifest.AuthorityID, limit int) (results []Result) {
	l := h.Log(id)
	end := l.spec().SlotAt(h.env.Wall().Add(tally.ClockAllowance)) + 1
	for slot := l.LastUsed(end); slot > 0 && len(results) < limit; slot = l.LastUsed(slot) {
		if result, ok := l.Held(slot); ok && result.State != InProgress {
			results = append(results, result)
		}
	}
	return results
}
