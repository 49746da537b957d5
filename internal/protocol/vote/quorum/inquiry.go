package quorum

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
)

const (
	// worthAJob is a number of shares to decode, or of signatures to check. A signature costs a third as much in such a batch as alone.
	worthAJob = 16
	// batchWait is how long a ballot waits for others, while no step can be waiting for it.
	batchWait = 10 * time.Millisecond
)

// Caller makes a run of calls to one electorate, such as the steps of a round.
type Caller struct {
	tally.Agreement
	env    *core.Env
	desk   *Desk
	series *gather.Series
	// Heard holds the hosts that have replied to any of the calls, in time or not.
	Heard *wire.Bits
	// Patience is the least that each call waits before it lists the missing.
	Patience time.Duration
}

// NewCaller returns a caller whose calls are retried for at most the given time.
func (d *Desk) NewCaller(a tally.Agreement, lasting time.Duration) Caller {
	return Caller{a, d.env, d, d.gatherer.NewSeries(a.Slot.Authority, d.env.Now()+lasting), new(wire.Bits), 0}
}

// BeganLate is gather.Series.BeganLate.
func (from Caller) BeganLate() { from.series.BeganLate() }

// Overtime is how long after its deadline the opener of a round may still finish it.
func Overtime(a tally.Agreement) time.Duration { return Pace(a) / 2 }

// Prolong has the next calls last for so long, and then for the overtime.
func (from Caller) Prolong(left time.Duration) { from.series.Prolong(left + Overtime(from.Agreement)) }

// Announce tells the voters, the openers and any others something that needs no reply.
func (from Caller) Announce(call *Call, others ...core.HostID) {
	listeners := slices.Concat(from.HostIDs(), from.Openers, from.desk.openers(from.Slot.Authority), others)
	from.series.Call(gather.Request{Payload: call.Encode(), Listeners: listeners})
}

// Inquiry is one call to an electorate, and the checking of its replies.
type Inquiry struct {
	Caller
	// Call is nil until Ask.
	Call *gather.Call
	// Expect describes the usual reply.
	Expect gather.Template
	// Answered holds the members that need no further retry.
	Answered wire.Bits
	// onReply gets each distinct reply of a member. afterReplies follows each batch of them.
	onReply      func(member int, reply Reply)
	afterReplies func()

	// queue holds replies that wait to be checked, and unchecked the hosts that they are from.
	queue     []Reply
	unchecked map[core.HostID]int
	Checking  bool
	Stopped   bool
	// replied holds the members whose replies have been in that queue.
	replied  wire.Bits
	batchDue core.Timer
	// relaxed says that no step waits for more replies, and closing that the call is a closer's.
	relaxed, closing bool

	// ballots holds those that each host has sent, checked or not, so that a pair is found however late it is whole.
	ballots map[core.HostID][]Reply

	// hint came with the reply that is being received. unhinted holds the shares that had none, until a job decodes them.
	hint     []byte
	unhinted []keys.Share
}

// NewInquiry returns an inquiry that has not asked yet.
func (from Caller) NewInquiry(onReply func(int, Reply), afterReplies func()) *Inquiry {
	return &Inquiry{Caller: from, onReply: onReply, afterReplies: afterReplies, unchecked: map[core.HostID]int{}, ballots: map[core.HostID][]Reply{}}
}

// Expecting returns the template of the statements about this slot whose bodies go on with a hash.
func (from Caller) Expecting(purpose keys.Purpose, hash keys.Hash) gather.Template {
	var w wire.Writer
	from.Slot.Put(&w)
	w.Raw(hash[:])
	return gather.Template{Purpose: purpose, Prefix: w}
}

// Ask makes the call, and repeats it for those that do not answer.
func (q *Inquiry) Ask(c *Call) {
	if c.Kind == CallMotion {
		q.Expect = q.Expecting(tally.PurposeBallot, c.Value.Motion.Hash)
	}
	q.closing = c.View > 0
	listsAt := q.env.Now() + q.Patience
	if q.Patience > 0 {
		q.series.TryRoutesFirst()
	}
	q.Call = q.series.Call(gather.Request{
		Payload: c.Encode(), Voters: q.HostIDs(), Electorate: q.Electorate, Listeners: q.desk.openers(q.Slot.Authority),
		Slow: c.Kind == CallMotion, Enough: q.enough(c), Expect: q.Expect, OnReply: q.receive,
		OnHint: func(hint []byte) { q.hint = hint },
		Wanted: func(voter core.HostID) bool {
			member, _ := q.Member(voter)
			return !q.Answered.Has(member) && q.unchecked[voter] == 0 && q.env.Now() >= listsAt
		},
	})
}

// enough returns how many replies will do for a call that needs no quorum's. Any third of the hosts has a member in each quorum.
func (q *Inquiry) enough(c *Call) int {
	if c.Kind != CallKeep {
		return 0
	}
	return (len(q.Members) + 2) / 3
}

// urgency puts an opener's step ahead of the shares that its host owes other rounds, whose quorums can do without them.
func (q *Inquiry) urgency() core.Urgency {
	if q.relaxed || q.closing {
		return core.Urgent
	}
	return core.Leading
}

// Relax ends retries, but still takes replies.
func (q *Inquiry) Relax() {
	q.relaxed = true
	if q.Call != nil {
		q.Call.Stop()
	}
}

// Stop ends retries, and passes on no reply from now on. Two ballots of one host still convict it.
func (q *Inquiry) Stop() {
	if q == nil || q.Stopped {
		return
	}
	q.Stopped = true
	q.Relax()
	for _, member := range q.Members {
		if q.unchecked[member.Host] > 0 {
			q.compareBallots(member.Host)
		}
	}
}

// compareBallots reports a host whose ballots conflict. It checks no signature unless they seem to.
func (q *Inquiry) compareBallots(host core.HostID) {
	ballots, chain, a := q.ballots[host], q.env.Chain, q.Agreement
	if _, seems := conflictIn(ballots); !seems || q.env.Standing.Quarantined(host) {
		return
	}
	var genuine []Reply
	q.env.Work(core.Background, func() { genuine = checkReplies(chain, a, ballots) }, func() {
		if proof, found := conflictIn(genuine); found {
			q.env.Standing.Report(proof)
		}
	})
}

func conflictIn(ballots []Reply) (proof core.Proof, found bool) {
	for i, second := range ballots {
		for _, first := range ballots[:i] {
			if proof, found = tally.Conflict(first.Statement(), second.Statement()); found {
				return proof, true
			}
		}
	}
	return proof, false
}

// receive takes a reply, or queues it for its check. Gather has shown who sent it, and bounds how many each voter sends.
func (q *Inquiry) receive(from core.HostID, data []byte) {
	q.Heard.Add(int(from))
	hint := q.hint
	q.hint = nil
	if q.Stopped && q.Expect.Purpose != tally.PurposeBallot {
		return
	}
	reply, err := DecodeReply(data)
	if err != nil {
		return
	}
	statement := reply.Statement()
	member, isMember := q.Member(from)
	if !isMember || statement.Host != from || tally.ReadSlot(wire.NewReader(statement.Body)) != q.Slot {
		return
	}
	if reply.Ballot != nil {
		q.ballots[from] = append(q.ballots[from], reply)
	}
	if q.Stopped {
		q.compareBallots(from)
		return
	}
	if shares := reply.Shares(); !q.Manifest.Suite.TakeHint(hint, shares...) {
		q.expect(shares)
	}
	// A bare share needs no signature: its sender is known, and the share is checked as part of a sum.
	if reply.SignedShare != nil {
		q.accept(reply)
		q.afterReplies()
		return
	}
	reply.batch = q.desk.gatherer.CheckedBatch()
	q.queue = append(q.queue, reply)
	q.unchecked[from]++
	q.replied.Add(member)
	q.checkSoon()
}

// checkSoon lets a batch of ballots gather, unless they may complete the step.
func (q *Inquiry) checkSoon() {
	awaited := q.Expect.Purpose != tally.PurposeBallot || (!q.relaxed && q.IsQuorum(q.replied))
	switch {
	case awaited || len(q.queue) >= worthAJob:
		q.checkQueue()
	case q.batchDue == nil && len(q.queue) > 0:
		q.batchDue = q.env.After(batchWait, q.checkQueue)
	}
}

// expect decodes shares beside the loop while others are on their way, so that the last one holds up the next step only briefly.
func (q *Inquiry) expect(shares []keys.Share) {
	if q.unhinted = append(q.unhinted, shares...); len(q.unhinted) < worthAJob {
		return
	}
	shares, q.unhinted = q.unhinted, nil
	suite := q.Manifest.Suite
	q.env.Work(q.urgency(), func() {
		for _, share := range shares {
			suite.Expect(share)
		}
	}, func() {})
}

// checkQueue checks all waiting replies as one batch. Those that come meanwhile make the next.
func (q *Inquiry) checkQueue() {
	if q.batchDue != nil {
		q.batchDue.Stop()
		q.batchDue = nil
	}
	if q.Checking || len(q.queue) == 0 {
		return
	}
	replies, chain, a := q.queue, q.env.Chain, q.Agreement
	q.queue, q.Checking = nil, true
	var genuine []Reply
	q.env.Work(q.urgency(), func() { genuine = checkReplies(chain, a, replies) }, func() {
		q.Checking = false
		for _, reply := range replies {
			q.unchecked[reply.Statement().Host]--
		}
		for _, reply := range genuine {
			q.accept(reply)
		}
		if !q.Stopped {
			q.afterReplies()
			q.checkSoon()
		}
	})
}

// checkReplies returns the replies that the electorate's keys signed.
func checkReplies(chain *manifest.Chain, a tally.Agreement, replies []Reply) (genuine []Reply) {
	var signed []Reply
	var batch []keys.Signed
	for _, reply := range replies {
		check, err := reply.Statement().Signed(chain)
		switch {
		case err != nil || !a.Holds(reply.Statement().Host, check.Key) || !a.Slot.Binds(reply.Statement()):
		case reply.hasPassed(chain, check):
			genuine = append(genuine, reply)
		default:
			signed, batch = append(signed, reply), append(batch, check)
		}
	}
	for i, valid := range a.Manifest.Suite.VerifyBatch(batch) {
		if valid {
			genuine = append(genuine, signed[i])
		}
	}
	return genuine
}

// hasPassed reports whether a reply's bundle has been through this very check.
func (r Reply) hasPassed(chain *manifest.Chain, check keys.Signed) bool {
	if r.batch == nil {
		return false
	}
	passed, err := r.batch.Signed(chain)
	return err == nil && passed == check
}

// accept passes a reply on, unless its incarnation is shut out.
func (q *Inquiry) accept(reply Reply) {
	if q.Stopped {
		return
	}
	statement := reply.Statement()
	var current bool
	if reply.SignedShare != nil {
		newest, _ := q.env.Presence.Newest(statement.Host)
		current = statement.Incarnation.Compare(newest) >= 0
	} else {
		current = q.env.Presence.Observe(statement)
	}
	if current {
		member, _ := q.Member(statement.Host)
		q.onReply(member, reply)
	}
}

// MarkAnswered ends the retries for one member.
func (q *Inquiry) MarkAnswered(member int) { q.Answered.Add(member) }
