package api

import (
	"errors"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// maxFollows bounds what one credential can make the loop do for each event.
const maxFollows = 256

// feed meters the follows of each credential, and words their events. It belongs to the loop.
type feed struct {
	node    *node.Node
	follows map[caller]map[*follower]bool
	// last holds the newest result's messages, without evidence and with it, since all followers get them in a row.
	last struct {
		result   *round.Result
		messages map[bool]*qmeshv1.Result
	}
}

// follower is one follow.
type follower struct {
	who      caller
	interest *qmeshv1.FollowRequest
	// conn carries it, and had brought taken bytes at the last look.
	conn  *connection
	taken int64
	// unchecked is a stream whose agent no ping reaches.
	unchecked bool
	// deliver must not block. It returns false if the follower is too far behind to take more.
	deliver func(*qmeshv1.Events) bool
	// end is called once, unless the follower detaches first.
	end func(error)

	inner follow.Follower
}

func newFeed(n *node.Node) *feed {
	f := &feed{node: n, follows: map[caller]map[*follower]bool{}}
	f.last.messages = map[bool]*qmeshv1.Result{}
	f.keepNotingListeners()
	return f
}

func (f *feed) attach(who *follower) {
	if !f.node.Escrow.Sure() && !who.onlyReads() {
		who.end(errUnsure())
		return
	}
	if len(f.follows[who.who]) >= maxFollows {
		who.end(refuse(connect.CodeResourceExhausted, "one credential may have %d follows at a time", maxFollows))
		return
	}
	if f.follows[who.who] == nil {
		f.follows[who.who] = map[*follower]bool{}
	}
	f.follows[who.who][who] = true
	f.noteListener(who)
	i := who.interest
	who.inner = follow.Follower{
		Request: follow.Request{
			Agent: who.who.agent, IsAgent: who.who.role == agentRole, Authorities: i.GetAuthorities(), Cursor: i.GetCursor(),
			Motions: i.GetMotions(), Results: i.GetResults(), Alarms: i.GetAlarms(),
		},
		Deliver: func(events *follow.Events) bool { return who.deliver(f.eventsMessage(events, i.GetEvidence())) },
		End: func(why error) {
			f.detach(who)
			who.end(codedEnd(why))
		},
	}
	f.node.Feed.Attach(&who.inner)
}

func (f *feed) detach(who *follower) {
	f.node.Feed.Detach(&who.inner)
	if delete(f.follows[who.who], who); len(f.follows[who.who]) == 0 {
		delete(f.follows, who.who)
	}
}

// dropEnded ends the follows of credentials that no longer work, on whoever's connection they came.
func (f *feed) dropEnded() {
	for holder, followers := range f.follows {
		for who := range followers {
			if holder.share.life.Err() != nil {
				who.inner.End(follow.ErrResume)
			}
		}
	}
}

var refusalCodes = map[follow.RefusalKind]connect.Code{
	follow.Invalid: connect.CodeInvalidArgument, follow.Unknown: connect.CodeNotFound, follow.Behind: connect.CodeUnavailable,
}

func codedEnd(why error) error {
	if refusal, ok := errors.AsType[*follow.Refusal](why); ok {
		return connect.NewError(refusalCodes[refusal.Kind], why)
	}
	if errors.Is(why, follow.ErrResume) {
		return errResume
	}
	return connect.NewError(connect.CodeDataLoss, why)
}

func (f *feed) eventsMessage(events *follow.Events, evidence bool) *qmeshv1.Events {
	message := &qmeshv1.Events{Cursor: events.Cursor}
	for _, motion := range events.Motions {
		message.Motions = append(message.Motions, motionMessage(f.node.Env.Chain, motion))
	}
	for _, result := range events.Results {
		if f.last.result != result {
			f.last.result = result
			clear(f.last.messages)
		}
		if f.last.messages[evidence] == nil {
			f.last.messages[evidence] = eventMessage(f.node, result, evidence)
		}
		message.Results = append(message.Results, f.last.messages[evidence])
	}
	for _, alarm := range events.Alarms {
		message.Alarms = append(message.Alarms, alarmMessage(f.node, alarm))
	}
	return message
}

func alarmMessage(n *node.Node, alarm follow.Alarm) *qmeshv1.Alarm {
	if alarm.Twin != nil {
		return twinMessage(n.Env.Chain, alarm.Twin)
	}
	return proofMessage(n, alarm.Proof)
}
