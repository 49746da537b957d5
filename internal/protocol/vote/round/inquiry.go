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

// maxRepliesEach is how many different replies one voter may make a caller handle. Two make a proof.
const maxRepliesEach = 4

// caller makes a run of calls to one electorate, such as the steps of a round.
type caller struct {
	*Service
	tally.Agreement
	series *gather.Series
}

// newCaller returns a caller whose calls are retried for at most the given time.
func (s *Service) newCaller(a tally.Agreement, lasting time.Duration) caller {
	return caller{s, a, s.gatherer.NewSeries(a.Slot.Authority, s.env.Now()+lasting)}
}

func hostsOf(e *manifest.Electorate) []core.HostID {
	hosts := make([]core.HostID, len(e.Members))
	for i, member := range e.Members {
		hosts[i] = member.Host
	}
	return hosts
}

// announce tells the voters and the openers something that needs no reply.
func (from caller) announce(call *Call) {
	listeners := slices.Concat(hostsOf(from.Electorate), from.Openers)
	if call.Kind == CallHandover {
		newest := from.env.Manifest().Electorate(from.Slot.Authority)
		listeners = slices.Concat(listeners, hostsOf(newest), newest.Openers)
	}
	from.series.Call(gather.Request{Payload: call.Encode(), Listeners: listeners})
}

// inquiry is one call to an electorate, and the checking of its replies' signatures.
type inquiry struct {
	caller
	call *gather.Call
	// answered holds the members that need no further retry.
	answered wire.Bits
	// onReply gets each distinct reply that a member signed. afterReplies follows each batch of them.
	onReply      func(member int, reply Reply)
	afterReplies func()

	// queue holds replies that wait to be checked, and unchecked the hosts that they name.
	queue     []Reply
	unchecked map[core.HostID]int
	checking  bool
	seen      map[keys.Hash]bool
	counts    map[source]int
	stopped   bool
}

func (from caller) newInquiry(onReply func(int, Reply), afterReplies func()) *inquiry {
	return &inquiry{
		caller: from, onReply: onReply, afterReplies: afterReplies,
		seen: map[keys.Hash]bool{}, counts: map[source]int{}, unchecked: map[core.HostID]int{},
	}
}

func (q *inquiry) ask(c *Call) {
	q.call = q.series.Call(gather.Request{
		Payload: c.Encode(), Voters: hostsOf(q.Electorate), Listeners: q.Openers, Slow: c.Kind == CallMotion, OnReply: q.receive,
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

// receive queues a reply. Each voter has its own share of the queue, and a second for the copies that it floods.
// Relays that collude can use up the first in its name, but then it is still wanted, and will flood.
func (q *inquiry) receive(from core.HostID, signed bool, data []byte) {
	id, sender := keys.Sum(data), source{from, signed}
	if q.stopped || q.seen[id] || q.counts[sender] >= maxRepliesEach {
		return
	}
	reply, err := DecodeReply(data)
	if err != nil {
		return
	}
	statement := reply.Statement()
	if _, ok := q.Member(statement.Host); !ok || statement.Host != from || tally.ReadSlot(wire.NewReader(statement.Body)) != q.Slot {
		return
	}
	q.seen[id] = true
	q.counts[sender]++
	q.queue = append(q.queue, reply)
	q.unchecked[statement.Host]++
	q.checkQueue()
}

// checkQueue checks all waiting replies as one batch. Those that come meanwhile make the next.
func (q *inquiry) checkQueue() {
	if q.checking || len(q.queue) == 0 {
		return
	}
	replies, chain, a := q.queue, q.env.Chain, q.Agreement
	q.queue, q.checking = nil, true
	batch, valid := make([]keys.Signed, len(replies)), []bool(nil)
	q.env.Work(core.Urgent, func() {
		for i, reply := range replies {
			batch[i], _ = reply.Statement().Signed(chain) // On an error the key is zero, which no host holds.
		}
		valid = a.Manifest.Suite.VerifyBatch(batch)
		for i, reply := range replies {
			if valid[i] {
				expectShares(a.Manifest.Suite, reply)
			}
		}
	}, func() {
		q.checking = false
		for i, reply := range replies {
			q.unchecked[reply.Statement().Host]--
			if valid[i] && !q.stopped && q.Holds(reply.Statement().Host, batch[i].Key) {
				q.accept(reply)
			}
		}
		if !q.stopped {
			q.afterReplies()
			q.checkQueue()
		}
	})
}

// expectShares decodes a reply's shares while others are on their way, so that the last one holds up the next step only briefly.
func expectShares(suite keys.Suite, reply Reply) {
	switch {
	case reply.Assent != nil:
		suite.Expect(reply.Assent.Share)
	case reply.Ballot != nil:
		for _, sum := range reply.Ballot.Sums {
			suite.Expect(sum.Share)
		}
	}
}

func (q *inquiry) accept(reply Reply) {
	statement := reply.Statement()
	if q.env.Presence.Observe(statement) {
		member, _ := q.Member(statement.Host)
		q.onReply(member, reply)
	}
}

// answer ends the retries for one member.
func (q *inquiry) answer(member int) { q.answered.Add(member) }
