package round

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

// caller makes a run of calls to one electorate, such as the steps of a round.
type caller struct {
	*Service
	tally.Agreement
	series *gather.Series
	// heard holds the hosts that have replied to any of the calls, in time or not.
	heard *wire.Bits
}

// newCaller returns a caller whose calls are retried for at most the given time.
func (s *Service) newCaller(a tally.Agreement, lasting time.Duration) caller {
	return caller{s, a, s.gatherer.NewSeries(a.Slot.Authority, s.env.Now()+lasting), new(wire.Bits)}
}

// announce tells the voters, the openers and any others something that needs no reply.
func (from caller) announce(call *Call, others ...core.HostID) {
	listeners := slices.Concat(from.HostIDs(), from.Openers, from.termsOf(from.Slot.Authority).openers(), others)
	from.series.Call(gather.Request{Payload: call.Encode(), Listeners: listeners})
}

// inquiry is one call to an electorate, and the checking of its replies.
type inquiry struct {
	caller
	call *gather.Call
	// expect describes the usual reply.
	expect gather.Template
	// answered holds the members that need no further retry.
	answered wire.Bits
	// onReply gets each distinct reply of a member. afterReplies follows each batch of them.
	onReply      func(member int, reply Reply)
	afterReplies func()

	// queue holds replies that wait to be checked, and unchecked the hosts that they are from.
	queue     []Reply
	unchecked map[core.HostID]int
	checking  bool
	stopped   bool
}

func (from caller) newInquiry(onReply func(int, Reply), afterReplies func()) *inquiry {
	return &inquiry{caller: from, onReply: onReply, afterReplies: afterReplies, unchecked: map[core.HostID]int{}}
}

// expecting returns the template of the statements about this slot whose bodies go on with a hash.
func (from caller) expecting(purpose keys.Purpose, hash keys.Hash) gather.Template {
	var w wire.Writer
	from.Slot.Put(&w)
	w.Raw(hash[:])
	return gather.Template{Purpose: purpose, Prefix: w}
}

func (q *inquiry) ask(c *Call) {
	if c.Kind == CallMotion {
		q.expect = q.expecting(tally.PurposeBallot, c.Value.Motion.Hash)
	}
	q.call = q.series.Call(gather.Request{
		Payload: c.Encode(), Voters: q.HostIDs(), Listeners: q.termsOf(q.Slot.Authority).openers(), Slow: c.Kind == CallMotion, Expect: q.expect, OnReply: q.receive,
		Wanted: func(voter core.HostID) bool {
			member, _ := q.Member(voter)
			return !q.answered.Has(member) && q.unchecked[voter] == 0
		},
	})
}

// relax ends retries, but still takes replies.
func (q *inquiry) relax() {
	if q.call != nil {
		q.call.Stop()
	}
}

// stop ends retries, and ignores replies from now on.
func (q *inquiry) stop() {
	if q != nil && !q.stopped {
		q.stopped = true
		q.relax()
	}
}

// receive takes a reply, or queues it for its check. Gather has shown who sent it, and bounds how many each voter sends.
func (q *inquiry) receive(from core.HostID, data []byte) {
	q.heard.Add(int(from))
	if q.stopped {
		return
	}
	reply, err := DecodeReply(data)
	if err != nil {
		return
	}
	statement := reply.Statement()
	_, isMember := q.Member(from)
	if !isMember || statement.Host != from || tally.ReadSlot(wire.NewReader(statement.Body)) != q.Slot {
		return
	}
	// A bare share needs no signature: its sender is known, and the share is checked as part of a sum.
	if share := reply.SignedShare; share != nil {
		q.Manifest.Suite.Expect(share.Share)
		q.accept(reply)
		q.afterReplies()
		return
	}
	q.queue = append(q.queue, reply)
	q.unchecked[from]++
	q.checkQueue()
}

// checkQueue checks all waiting replies as one batch. Those that come meanwhile make the next.
func (q *inquiry) checkQueue() {
	if q.checking || len(q.queue) == 0 {
		return
	}
	replies, chain, a := q.queue, q.env.Chain, q.Agreement
	q.queue, q.checking = nil, true
	var genuine []Reply
	q.env.Work(core.Urgent, func() { genuine = checkReplies(chain, a, replies) }, func() {
		q.checking = false
		for _, reply := range replies {
			q.unchecked[reply.Statement().Host]--
		}
		for _, reply := range genuine {
			q.accept(reply)
		}
		if !q.stopped {
			q.afterReplies()
			q.checkQueue()
		}
	})
}

// checkReplies returns the replies that the electorate's keys signed. It decodes the shares of
// ballots while others are on their way, so that the last one holds up the next step only briefly.
func checkReplies(chain *manifest.Chain, a tally.Agreement, replies []Reply) (genuine []Reply) {
	var signed []Reply
	var batch []keys.Signed
	for _, reply := range replies {
		check, err := reply.Statement().Signed(chain)
		if err == nil && a.Holds(reply.Statement().Host, check.Key) && a.Slot.Binds(reply.Statement()) {
			signed, batch = append(signed, reply), append(batch, check)
		}
	}
	for i, valid := range a.Manifest.Suite.VerifyBatch(batch) {
		if !valid {
			continue
		}
		genuine = append(genuine, signed[i])
		if ballot := signed[i].Ballot; ballot != nil {
			for _, sum := range ballot.Sums {
				a.Manifest.Suite.Expect(sum.Share)
			}
		}
	}
	return genuine
}

// accept passes a reply on, unless its incarnation is shut out.
func (q *inquiry) accept(reply Reply) {
	if q.stopped {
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

// answer ends the retries for one member.
func (q *inquiry) answer(member int) { q.answered.Add(member) }
