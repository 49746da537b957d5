package round

import (
	"bytes"
	"errors"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// A quorum's locks are enough to reach a tally's record again, unless the survivors restart and are too few to be each other's referees.
// That can happen among 3f+1 hosts. There nobody calls the tally saved until its record is on the disk of some voter of every quorum.

func needsKeeping(a tally.Agreement) bool { return !agreement.EveryQuorumReferees(len(a.Members)) }

// keeping is a slot's record before it is called saved.
type keeping struct {
	// record is in keptTable. It may be false, if it came from an opener and is not checked.
	record  *tally.Record
	checked bool
	asking  *quorum.Inquiry
}

// publish is step 4, for the opener and for closers.
func (sl *slot) publish(from quorum.Caller, record *tally.Record) {
	tell := func() {
		if o := sl.opening; o != nil && o.signed && record.View == 0 && !sl.gone {
			expected, _ := o.laterSteps()
			sl.auth.lately.noteSteps(sl.env.Now()-o.wait.openedAt-o.wait.endedAfter, expected)
		}
		sl.auth.decide(record)
		from.Announce(quorum.OutcomeCall(record))
		if record.Saved() { // After a blackout the others can then copy it, and need not close the slot.
			sl.env.Disk.Sync(func(error) {})
		}
	}
	if sl.gone || !record.Saved() || !needsKeeping(sl.Agreement) {
		tell()
		return
	}
	k := &sl.keeping
	if k.asking == nil {
		k.asking = from.NewInquiry(func(member int, _ quorum.Reply) { k.asking.MarkAnswered(member) }, func() {
			if !sl.gone && !sl.quorumWithout(k.asking.Answered) {
				from = k.asking.Caller
				tell()
			}
		})
	}
	k.asking.Relax()
	from.Prolong(0)
	k.asking.Caller = from
	call := quorum.OutcomeCall(record)
	call.Kind = quorum.CallKeep
	k.asking.Ask(call)
}

// onKeep takes the first record unchecked if it comes from its opener, so that no pairing holds the round up.
func (sl *slot) onKeep(req request, record *tally.Record) {
	k, desk := &sl.keeping, sl.auth.desk
	switch {
	case sl.Place < 0:
	case k.record == nil && req.Caller == record.Motion.Opener():
		sl.keep(req, record, false)
	case k.checked || (k.record != nil && bytes.Equal(k.record.Encode(), record.Encode())):
		sl.auth.sayKeptAgain(req, sl.Slot)
	default:
		desk.CheckFor(req.Caller, sl.recordClaims(record), recordSums, func(err error) {
			if err == nil && sl.gone {
				sl.auth.sayKeptIfDecided(req, sl.Slot)
			} else if err == nil {
				sl.keep(req, record, true)
			}
		})
	}
}

// recordSums is what a record's check is charged as: its tally and its two certificates.
const recordSums = 3

func (sl *slot) recordClaims(record *tally.Record) []quorum.Claimer {
	return []quorum.Claimer{quorum.ValueClaims(&record.Value, sl.knows(&record.Value), record.Claims)}
}

func (sl *slot) keep(req request, record *tally.Record, checked bool) {
	sl.keeping.record, sl.keeping.checked = record, checked
	sl.env.Disk.Put(keptTable, core.RowKey(sl.auth.id, sl.Slot.Number), tally.Encode(record))
	sl.auth.sayKept(req, sl.Seat)
}

func (a *authority) sayKeptIfDecided(req request, slot tally.Slot) {
	if a.decided(slot.Number) {
		a.sayKeptAgain(req, slot)
	}
}

// sayKeptAgain answers for a record that this host had already, at the caller's cost.
func (a *authority) sayKeptAgain(req request, slot tally.Slot) {
	if electorate, err := tally.Of(a.env.Chain, slot); err == nil && a.desk.Charge(req.Caller, quorum.SigningCost) {
		a.sayKept(req, a.desk.SeatIn(electorate))
	}
}

func (a *authority) sayKept(req request, own quorum.Seat) {
	if own.Place < 0 {
		return
	}
	a.lease.sync(func(err error) {
		if err == nil {
			req.Reply((&quorum.Report{Slot: own.Slot}).Sign(a.desk.SignerOf(own)))
		}
	})
}

// publishKept finishes, in this host's turn, the work of one that has fallen silent. It needs no quorum, and no referees.
func (sl *slot) publishKept(turn uint64) {
	k := &sl.keeping
	record := k.record
	if record == nil || closerOf(sl.Agreement, turn) != sl.Place || sl.busy+sl.offered > 0 || !sl.hasWaited() || sl.sitsOut(turn) {
		return
	}
	sl.busy++
	sl.auth.desk.CheckFor(sl.env.Self, sl.recordClaims(record), 0, func(err error) {
		sl.jobDone()
		switch {
		case sl.gone || k.record != record || errors.Is(err, manifest.ErrCannotJudge):
		case err != nil:
			k.record = nil
			sl.env.Disk.Delete(keptTable, core.RowKey(sl.auth.id, sl.Slot.Number))
			sl.auth.reload()
		case sl.auth.terms.Admits(record) == nil:
			k.checked = true
			sl.publish(sl.auth.desk.NewCaller(sl.Agreement, quorum.Pace(sl.Agreement)), record)
		}
	})
}
