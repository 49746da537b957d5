package round

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/keys"
	"github.com/quarantine-mesh/qmesh/internal/tally"
	"github.com/quarantine-mesh/qmesh/internal/wire"
)

// closer is this host's attempt, in its turn, to bring an overdue slot to an outcome.
// It only collects and passes on: voters check every step for themselves.
type closer struct {
	sl    *slot
	turn  uint64
	calls caller
	// evidence is the newest census known, and best the highest lock. Both are verified.
	evidence *tally.Census
	best     *tally.Lock

	stage   uint64
	step    *assents
	timeout core.Timer
}

// close begins an attempt, unless one is under way here, or seems to be elsewhere.
func (sl *slot) close(turn uint64) {
	if sl.gone || sl.closer != nil || sl.member < 0 || !sl.env.CatchUp.Complete() || sl.attended(turn) {
		return
	}
	sl.closer = &closer{sl: sl, turn: turn, calls: sl.auth.newCaller(sl.Agreement, 4*pace(sl.Agreement)), evidence: sl.evidence}
	sl.closer.changeView()
}

// attended reports whether a closer has called so lately that the closer of turn should leave the slot to it.
func (sl *slot) attended(turn uint64) bool {
	return sl.closing.stage > 0 && sl.env.Now()-sl.closing.stirred < pace(sl.Agreement)/3 && turn%insistOneIn != 0
}

func (c *closer) stop() {
	if c != nil && c.sl.closer == c {
		c.sl.closer = nil
		c.step.stop()
		c.timeout.Stop()
	}
}

// yield gives way to a closer that has got further.
func (c *closer) yield(stage uint64) {
	if c != nil && stage > c.stage {
		c.stop()
	}
}

// next ends the last step, and fills in the next one's call.
func (c *closer) next(call *Call) *Call {
	sl := c.sl
	if c.step.stop(); c.timeout != nil {
		c.timeout.Stop()
	}
	c.timeout = sl.env.After(pace(sl.Agreement)*3/4, c.stop)
	call.Slot, call.Turn, c.stage = sl.Slot, c.turn, call.stage()
	return sl.auth.address(call)
}

// changeView moves the voters to the view after the evidence, and goes on from their view changes.
func (c *closer) changeView() { c.poll(nil, nil, nil, c.propose) }

// poll takes a census of the view after the evidence. With askers it asks for answers
// to their nonces. With their second answers instead, it hands both sets over.
func (c *closer) poll(askers wire.Bits, nonces []uint64, answers *tally.Census, done func(*tally.Census)) {
	sl := c.sl
	cause := sl.cause
	call := &Call{Kind: CallPoll, Value: &cause, View: 1, Census: c.evidence, Nonces: nonces, Answers: answers}
	if c.evidence != nil {
		call.View = c.evidence.View + 1
	}
	if answers != nil && c.best != nil {
		call.Carry(c.best)
	}
	p := &polling{closer: c, call: c.next(call), askers: askers, ranks: map[keys.Hash]uint64{}, restarted: map[int]uint64{}}
	p.assents = c.calls.newAssents(p.onReply, func(certificates map[keys.Hash]tally.Certificate) {
		census := &tally.Census{View: call.View, Asked: call.asks()}
		for digest, certificate := range certificates {
			census.Groups = append(census.Groups, tally.Group{Rank: p.ranks[digest], Certificate: certificate})
		}
		slices.SortFunc(census.Groups, func(a, b tally.Group) int { return cmp.Compare(a.Rank, b.Rank) })
		done(census)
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
	sl.auth.offer(report.Record, func() {
		if o := sl.auth.outcome(sl.auth.id, sl.Slot.Number); o != nil && !sl.closing.told {
			sl.closing.told = true
			sl.publish(c.calls, o.record)
		}
	})
}

// propose has the voters endorse the highest lock that is known, or else a failure, and then commit to it.
func (c *closer) propose(census *tally.Census) {
	sl := c.sl
	failure := sl.cause
	if failure.Saved() {
		failure.Tally = nil
	}
	failure.Ceded = sl.auth.stoppedAt(sl.Slot)
	call := &Call{Kind: CallEndorse, Value: &failure, View: census.View, Census: census}
	if c.best != nil {
		call.Carry(c.best)
	}
	digest := sl.EndorseDigest(call.View, call.Value.Hash())
	c.step = c.calls.certify(c.next(call), digest, c.onReport, func(endorsed tally.Certificate) {
		lock := &tally.Lock{Value: *call.Value, View: census.View, Endorsed: endorsed}
		call := (&Call{Kind: CallCommit, View: census.View, Census: census}).Carry(lock)
		c.step = c.calls.certify(c.next(call), sl.CommitDigest(lock), c.onReport, func(committed tally.Certificate) {
			if lock.Ceded {
				sl.auth.handOver(c.calls, committed, lock)
			} else {
				sl.publish(c.calls, &tally.Record{Lock: *lock, Committed: committed})
			}
		})
	})
}
