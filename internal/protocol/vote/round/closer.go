package round

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// closer is this host's attempt, in its turn, to bring an overdue slot to an outcome.
// It only collects and passes on: voters check every step for themselves.
type closer struct {
	sl       *slot
	turn     uint64
	calls    caller
	callsEnd time.Duration
	// evidence is the newest view-change certificate known, and best the highest lock. Both are verified.
	evidence *tally.ViewChange
	best     *tally.Lock

	stage   uint64
	step    *assents
	timeout core.Timer
}

// close begins an attempt, unless one is under way here, or seems to be elsewhere.
func (sl *slot) close(turn uint64) {
	if sl.gone || (sl.closer != nil && sl.closer.turn >= turn) || sl.member < 0 || !sl.env.CatchUp.Complete() || sl.attended(turn) || sl.auth.room(turn) <= 0 {
		return
	}
	sl.closer.stop()
	sl.closer = &closer{sl: sl, turn: turn, evidence: sl.Evidence}
	sl.closer.allowTime()
	sl.closer.changeView()
}

// allowTime gives the closer time for its polls, and then again for its proposal.
func (c *closer) allowTime() {
	sl := c.sl
	if c.timeout != nil {
		c.timeout.Stop()
	}
	c.timeout = sl.env.After(attemptPaces*pace(sl.Agreement)*time.Duration(sl.slack()), c.stop)
}

// attended reports whether someone is at work on the slot, so that the closer of turn should leave it alone.
// Each closer that has come to nothing doubles the wait, and one whose steps are slow gets
// longer: if the mesh is only slow, another closer would slow it further.
func (sl *slot) attended(turn uint64) bool {
	slack := sl.slack()
	longest := pace(sl.Agreement) * time.Duration(slack)
	patience := max(min(longest/6<<min(sl.closing.attempts, 3), longest), min(3*sl.closing.stepTook, 2*longest))
	switch {
	case sl.busy > 0:
		return true
	case oneIn(insistOneIn*slack, sl.Slot.Authority, turn):
		return false
	case sl.voting.told && len(sl.auth.offers) > 0:
		return true
	}
	return sl.closing.attempts > 0 && sl.env.Now()-sl.closing.stirred < patience
}

// slack multiplies the time that closers get. It doubles while they keep overtaking each other, as on a mesh that
// is far too slow. That takes time as well as views, since a liar can run through views at once.
func (sl *slot) slack() uint64 {
	if sl.View < 3 {
		return 1
	}
	return 1 << min(sl.View-2, uint64((sl.env.Now()-sl.closing.overtaken)/(attemptPaces*pace(sl.Agreement))), maxDoublings)
}

// room returns how many more of the authority's slots may be worked on at once. A backlog must not starve new rounds.
func (a *authority) room(turn uint64) int {
	room := closingAtOnce
	if a.overloaded() && !oneIn(overloadedOneIn, a.id, turn) {
		return 0
	} else if a.env.Now() < a.strain.easeUntil {
		room = 1
	}
	for _, sl := range a.slots {
		if sl.View > 0 && (sl.attended(turn) || (sl.closer != nil && sl.closer.turn == turn)) {
			room--
		}
	}
	return room
}

func (c *closer) stop() {
	if c != nil && c.sl.closer == c {
		c.sl.closer = nil
		c.step.stop()
		c.timeout.Stop()
	}
}

// yield gives way to another closer that has got further. If that has only caught up,
// and has a later turn, this one leaves the retries to it, but still takes replies on their way.
func (c *closer) yield(other *Call) {
	switch {
	case c == nil:
	case other.stage() > c.stage:
		c.stop()
	case other.stage() == c.stage && other.Turn > c.turn && other.Turn <= turnAt(c.sl.Agreement, c.sl.env.Wall()):
		c.step.relax()
	}
}

// next ends the last step, and fills in the next one's call.
func (c *closer) next(call *Call) {
	sl := c.sl
	c.step.stop()
	// Retries are spread over the time that a series has left, so a long one would be slow to get round a dead relay.
	// But it must outlast the replies, so it grows with the steps seen, and with the closers that have come to nothing.
	lasting := max(pace(sl.Agreement)*time.Duration(sl.slack())<<min(sl.closing.attempts/3, 2), 3*sl.closing.stepTook)
	if c.callsEnd-sl.env.Now() < lasting*3/4 {
		c.calls, c.callsEnd = sl.auth.newCaller(sl.Agreement, lasting), sl.env.Now()+lasting
	}
	call.Slot, call.Turn, c.stage = sl.Slot, c.turn, call.stage()
	sl.auth.address(call)
}

// changeView moves the voters to the view after the evidence, and goes on from their view changes.
func (c *closer) changeView() { c.poll(nil, nil, nil, c.propose) }

// poll takes a view-change certificate of the view after the evidence. With askers it asks for answers
// to their nonces. With their second answers instead, it hands both sets over.
func (c *closer) poll(askers wire.Bits, nonces []uint64, answers *tally.ViewChange, done func(*tally.ViewChange)) {
	sl := c.sl
	cause := sl.cause
	call := &Call{Kind: CallPoll, Value: &cause, View: 1, ViewChange: c.evidence, Nonces: nonces, Answers: answers}
	if c.evidence != nil {
		call.View = c.evidence.View + 1
	}
	if answers != nil && c.best != nil {
		call.Carry(c.best)
	}
	c.next(call)
	p := &polling{closer: c, call: call, askers: askers, ranks: map[keys.Hash]uint64{}, restarted: map[int]uint64{}}
	p.assents = c.calls.newAssents(p.onReply, func(certificates map[keys.Hash]tally.Certificate) {
		viewChange := &tally.ViewChange{View: call.View, Asked: call.asks()}
		for digest, certificate := range certificates {
			viewChange.Groups = append(viewChange.Groups, tally.Group{Rank: p.ranks[digest], Certificate: certificate})
		}
		slices.SortFunc(viewChange.Groups, func(a, b tally.Group) int { return cmp.Compare(a.Rank, b.Rank) })
		done(viewChange)
	})
	p.enough = p.suffice
	c.step = p.assents
	p.ask(call)
}

// onReport passes on a slot's outcome, if a voter already has it.
func (c *closer) onReport(_ int, report *Report) {
	sl := c.sl
	if report.Record == nil || report.Record.Slot.Number != sl.Slot.Number || sl.gone {
		return
	}
	sl.auth.offer(report.Record, func(bool) {
		if record := sl.auth.history.Record(sl.Slot.Number); record != nil && !sl.closing.told {
			sl.closing.told = true
			sl.publish(c.calls, record)
		}
	})
}

// propose has the voters endorse the highest lock that is known, or else a failure, and then commit to it.
func (c *closer) propose(viewChange *tally.ViewChange) {
	sl := c.sl
	c.allowTime()
	failure := sl.cause
	if failure.Saved() {
		failure.Tally = nil
	}
	// If a failure has not got through by now, too many others may have stopped.
	failure.Ceded = sl.auth.stoppedAt(sl.Slot) || (viewChange.View > 2 && tally.NextTerm(sl.env.Chain, sl.Slot.Authority, sl.Slot.Term) != 0)
	call := &Call{Kind: CallEndorse, Value: &failure, View: viewChange.View, ViewChange: viewChange}
	if c.best != nil {
		call.Carry(c.best)
	}
	digest := sl.EndorseDigest(call.View, call.Value.Hash())
	c.next(call)
	c.step = c.calls.certify(call, digest, c.onReport, func(endorsed tally.Certificate) {
		lock := &tally.Lock{Value: *call.Value, View: viewChange.View, Endorsed: endorsed}
		call := (&Call{Kind: CallCommit, View: viewChange.View, ViewChange: viewChange}).Carry(lock)
		c.next(call)
		c.step = c.calls.certify(call, sl.CommitDigest(lock), c.onReport, func(committed tally.Certificate) {
			if lock.Ceded {
				sl.auth.handOver(c.calls, committed, lock)
			} else {
				sl.publish(c.calls, &tally.Record{Lock: *lock, Committed: committed})
			}
		})
	})
}
