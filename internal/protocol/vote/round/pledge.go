package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// absenteePatience is how long after its start a host leaves absent voters to come back with a lock that it has forgotten.
const absenteePatience = time.Hour

// pledges is what a host has promised about slots in which it knew of no round. A slot is
// empty once a quorum has pledged it, so that answer holds whatever the clocks do afterwards.
type pledges struct {
	// unused holds the slots in which this host follows no opener, and which it hands to no later term.
	unused spans
	// renounced holds those of them in which it may have endorsed a tally and forgotten
	// it. A lock may exist there, so it endorses no tally for a closer either.
	renounced spans
}

func (a *authority) loadPledges() {
	load := func(mark uint64) spans {
		stored, _ := tally.Decode(a.env.Disk.Get(markTable, numberKey(a.id, mark)), readSpans)
		return stored
	}
	a.pledges = pledges{load(markUnused), load(markRenounced)}
}

// onSurvey tells a reader which slots are in use, and pledges those of the others that have passed.
func (a *authority) onSurvey(req request, c *Call) {
	report := &Report{
		Slot: c.Slot, KnownFrom: a.copier.knownFrom(), StartedIn: a.spec().SlotAt(a.env.Wall().Add(-a.env.Now())),
		FirstTerm: a.termFrom(c.Slot.Number), TermFrom: knowsNothing,
	}
	if start, ok := a.terms.starts[c.Slot.Term]; ok {
		report.TermFrom = start
	}
	report.Used = a.used(c.Slot.Number, c.Span)
	pledged := a.pledge(c, report)
	if len(pledged) == 0 {
		req.Reply(report.Sign(a.env.Sign))
		return
	}
	a.lease.sync(func(err error) {
		if err == nil {
			report.Pledged = pledged
		}
		req.Reply(report.Sign(a.env.Sign))
	})
}

// pledge writes down, for the next sync, the pledges that this host can give in answer to a survey.
func (a *authority) pledge(c *Call, report *Report) (pledged wire.Bits) {
	if a.env.Disk.Err() != nil {
		return nil
	}
	a.clock.read()
	spec, present, changed := a.spec(), a.currentSlot(), false
	for i := range int(c.Span) {
		slot := c.Slot
		slot.Number += uint64(i)
		// A reader that has missed a manifest must not take this term's word for a slot of the next.
		if slot.Number < report.KnownFrom || report.Used.Has(i) || a.stoppedAt(slot) || a.termAt(slot.Number) > slot.Term {
			continue
		}
		if !a.pledges.unused.has(slot.Number) {
			start := spec.SlotStart(slot.Number)
			if slot.Number >= present || !a.clock.passed(start, start.Add(spec.Period+spec.Deadline)) {
				continue
			}
			if a.lease.mayHaveCovered(start) {
				if !c.Unclaimed.Has(i) && a.env.Now() < absenteePatience {
					continue
				}
				a.pledges.renounced.add(slot.Number, present)
			}
			a.pledges.unused.add(slot.Number, present)
			changed = true
		}
		pledged.Add(i)
	}
	if changed {
		a.env.Disk.Put(markTable, numberKey(a.id, markUnused), tally.Encode(a.pledges.unused))
		a.env.Disk.Put(markTable, numberKey(a.id, markRenounced), tally.Encode(a.pledges.renounced))
	}
	return pledged
}
