package api

import (
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// maxFollows bounds what one credential can make the loop do for each event.
	maxFollows = 256
	// replayPage is how many stored results a follower gets before the loop turns to other work.
	replayPage = 32
	// clockSlack is how far ahead of the clock a cursor may be before it is put down to a jump.
	clockSlack = time.Minute
)

// feed hands a host's events to followers. It queues nothing for them: one that is behind reads
// the store from its cursor. It belongs to the loop.
type feed struct {
	node      *node.Node
	followers map[*follower]bool
	follows   map[caller]int
	// alarms holds one for each key and kind, in rising order of number.
	alarms    []numberedAlarm
	lastAlarm uint64
}

type numberedAlarm struct {
	number uint64
	*qmeshv1.Alarm
	// word makes the message again, under the present manifest.
	word func() *qmeshv1.Alarm
}

// follower is one follow.
type follower struct {
	who      caller
	interest *qmeshv1.FollowRequest
	cursor   cursor
	// deliver must not block. It returns false if the follower is too far behind to take more.
	deliver func(*qmeshv1.Events) bool
	// end is called once, unless the follower detaches first.
	end func(error)
}

func newFeed(n *node.Node) *feed {
	f := &feed{node: n, followers: map[*follower]bool{}, follows: map[caller]int{}}
	onProof := func(record *quarantine.Record) {
		f.onAlarm(func() *qmeshv1.Alarm { return proofMessage(n, record) })
	}
	onTwin := func(twin *presence.Twin) {
		f.onAlarm(func() *qmeshv1.Alarm { return twinMessage(n.Env.Chain, twin) })
	}
	for _, record := range n.Quarantine.Records() {
		onProof(record)
	}
	for _, twin := range n.Presence.Twins() {
		onTwin(twin)
	}
	n.Quarantine.Added.Watch(onProof)
	n.Presence.Alarmed.Watch(onTwin)
	n.Rounds.Motions.Watch(f.onMotion)
	n.Rounds.Results.Watch(f.onResult)
	n.Rounds.Settling.Watch(f.resumeHeldBack)
	// Following again checks each credential, and each agent's authorities, against the new manifest.
	n.Env.ManifestChanged.Watch(func() {
		for i := range f.alarms {
			f.alarms[i].Alarm = f.alarms[i].word()
		}
		for who := range f.followers {
			f.drop(who, errResume)
		}
	})
	return f
}

// attach sends a follower what it has missed, and then what happens.
func (f *feed) attach(who *follower) {
	if err := f.position(who); err != nil {
		who.end(err)
		return
	}
	f.followers[who] = true
	f.follows[who.who]++
	events := &qmeshv1.Events{}
	if who.interest.GetMotions() && who.who.role == agentRole {
		for _, open := range f.node.Rounds.OpenMotions(who.who.agent) {
			p := who.cursor.place(open.Motion.Slot.Authority)
			fresh := p != nil && advance(&p.nextMotion, open.Motion.Slot.Number)
			if fresh {
				events.Motions = append(events.Motions, motionMessage(f.node.Env.Chain, open.Motion))
			}
		}
	}
	if who.interest.GetAlarms() {
		for _, alarm := range f.alarms {
			if alarm.number > who.cursor.alarms {
				events.Alarms, who.cursor.alarms = append(events.Alarms, alarm.Alarm), alarm.number
			}
		}
	}
	for i := 0; who.interest.GetResults() && i < len(who.cursor.places); i++ {
		f.replay(&who.cursor.places[i], func(r *round.Result) bool {
			events.Results = append(events.Results, resultMessage(f.node, r, who.interest.GetEvidence()))
			return len(events.Results) < replayPage
		})
	}
	f.send(who, events)
	heldBack := slices.ContainsFunc(who.cursor.places, func(p place) bool { return p.heldBack })
	if len(events.Results) >= replayPage || (heldBack && len(events.Results) > 0) {
		f.drop(who, errResume)
	}
}

// position gives a follower a place with each authority that it follows.
func (f *feed) position(who *follower) error {
	if f.follows[who.who] >= maxFollows {
		return refuse(connect.CodeResourceExhausted, "one credential may have %d follows at a time", maxFollows)
	}
	if i := who.interest; !i.GetMotions() && !i.GetResults() && !i.GetAlarms() {
		return refuse(connect.CodeInvalidArgument, "ask for motions, results or alarms")
	}
	given, err := parseCursor(who.interest.GetCursor())
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	authorities, err := f.authorities(who)
	if err != nil {
		return err
	}
	who.cursor.incarnation = f.node.Env.Incarnation.Nonce
	if given.incarnation == who.cursor.incarnation {
		who.cursor.alarms = given.alarms
	}
	for _, id := range authorities {
		p := given.place(id)
		if p == nil {
			p = f.present(id)
		}
		f.rewind(p)
		who.cursor.places = append(who.cursor.places, *p)
	}
	return nil
}

func (f *feed) authorities(who *follower) (ids []manifest.AuthorityID, err error) {
	m := f.node.Env.Manifest()
	switch {
	case !who.interest.GetMotions() && !who.interest.GetResults():
		return nil, nil
	case len(who.interest.GetAuthorities()) > len(m.Authorities):
		return nil, refuse(connect.CodeInvalidArgument, "more authorities are named than the %d of manifest %d", len(m.Authorities), m.Number)
	case len(who.interest.GetAuthorities()) == 0:
		for id := range m.Authorities {
			if a := &m.Authorities[id]; who.who.role != agentRole || who.who.votesFor(a) || who.who.proposesTo(a) {
				ids = append(ids, manifest.AuthorityID(id))
			}
		}
	}
	for _, name := range who.interest.GetAuthorities() {
		id, err := findAuthority(m, name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// present returns the place of a follower that starts now: after every outcome that is known, and
// before every round that may still be running, or is overdue and could yet be acted on.
func (f *feed) present(id manifest.AuthorityID) *place {
	p := placeAt(id, f.node.Rounds.Log(id).OldestAwaited(f.oldestRunning(id)))
	f.replay(&p, func(*round.Result) bool { return true })
	return &p
}

// oldestRunning returns the first slot whose round may still be running.
func (f *feed) oldestRunning(id manifest.AuthorityID) uint64 {
	a := &f.node.Env.Manifest().Authorities[id]
	return a.SlotAt(f.node.Env.Wall().Add(-a.Deadline - a.Period))
}

func (f *feed) rewind(p *place) {
	a, now := &f.node.Env.Manifest().Authorities[p.authority], f.node.Env.Wall()
	p.rewind(a.SlotAt(now.Add(clockSlack)), a.SlotAt(now))
	p.beginBy(f.oldestRunning(p.authority))
}

// replay takes each stored result that lies beyond a place, until visit returns false.
func (f *feed) replay(p *place, visit func(*round.Result) bool) {
	for slot := p.replayFrom; ; slot++ {
		slot, _ = p.delivered(slot)
		known := f.node.Rounds.Known(p.authority, slot, 1)
		if len(known) == 0 || (f.take(p, &known[0], false) && !visit(&known[0])) {
			return
		}
		slot = known[0].Slot
		if p.heldBack && slot > p.done[len(p.done)-1].end { // There is no room for a later one either.
			return
		}
	}
}

func (f *feed) take(p *place, r *round.Result, news bool) bool {
	log := f.node.Rounds.Log(p.authority)
	return p.take(r, news, func(gap span, surely bool) bool {
		slots := history.Span{From: gap.start, Below: gap.end}
		return (log.Settled(slots) || (!surely && log.Surveyed(slots))) && log.LastUsed(gap.end) < gap.start
	})
}

// resumeHeldBack has those followers read the store again whose cursors had no room for an outcome.
func (f *feed) resumeHeldBack(id manifest.AuthorityID) {
	for who := range f.followers {
		if p := who.cursor.place(id); p != nil && p.heldBack {
			f.drop(who, errResume)
		}
	}
}

func (f *feed) send(who *follower, events *qmeshv1.Events) {
	events.Cursor = who.cursor.String()
	taken := who.deliver(events)
	if !taken {
		f.drop(who, errResume)
	}
}

func (f *feed) drop(who *follower, why error) {
	if f.detach(who) {
		who.end(why)
	}
}

// dropEnded ends the follows of credentials that no longer work, on whoever's connection they came.
func (f *feed) dropEnded() {
	for who := range f.followers {
		if who.who.share.life.Err() != nil {
			f.drop(who, errResume)
		}
	}
}

// detach returns false if the follower was not attached.
func (f *feed) detach(who *follower) bool {
	if !f.followers[who] {
		return false
	}
	delete(f.followers, who)
	f.follows[who.who]--
	if f.follows[who.who] == 0 {
		delete(f.follows, who.who)
	}
	return true
}

func (f *feed) onMotion(open round.Open) {
	slot, message := open.Motion.Slot, motionMessage(f.node.Env.Chain, open.Motion)
	for who := range f.followers {
		p := who.cursor.place(slot.Authority)
		if p != nil && who.interest.GetMotions() && who.who.role == agentRole && slices.Contains(open.Agents, who.who.agent) {
			advance(&p.nextMotion, slot.Number)
			f.send(who, &qmeshv1.Events{Motions: []*qmeshv1.Motion{message}})
		}
	}
}

func (f *feed) onResult(r round.Result) {
	message := func(evidence bool) func() *qmeshv1.Result {
		return sync.OnceValue(func() *qmeshv1.Result { return resultMessage(f.node, &r, evidence) })
	}
	bare, full := message(false), message(true)
	for who := range f.followers {
		p := who.cursor.place(r.Authority)
		if p == nil || !who.interest.GetResults() {
			continue
		}
		f.rewind(p)
		fresh := f.take(p, &r, true)
		if !fresh {
			continue
		}
		wanted := bare
		if who.interest.GetEvidence() {
			wanted = full
		}
		f.send(who, &qmeshv1.Events{Results: []*qmeshv1.Result{wanted()}})
		if p.heldBack { // This one may have made room.
			f.drop(who, errResume)
		}
	}
}

func (f *feed) onAlarm(word func() *qmeshv1.Alarm) {
	alarm := word()
	f.lastAlarm++
	f.alarms = slices.DeleteFunc(f.alarms, func(old numberedAlarm) bool {
		return old.GetKind() == alarm.GetKind() && old.GetKey() == alarm.GetKey()
	})
	f.alarms = append(f.alarms, numberedAlarm{f.lastAlarm, alarm, word})
	for who := range f.followers {
		if who.interest.GetAlarms() {
			who.cursor.alarms = f.lastAlarm
			f.send(who, &qmeshv1.Events{Alarms: []*qmeshv1.Alarm{alarm}})
		}
	}
}
