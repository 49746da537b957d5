package api

import (
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// maxFollows bounds what one credential can make the loop do for each event.
	maxFollows = 256
	// replayPage is how many stored results a follower gets before the loop turns to other work.
	replayPage = 32
)

// feed hands a host's events to followers. It queues nothing for them: one that is behind reads
// the store from its cursor. It belongs to the loop.
type feed struct {
	node      *node.Node
	fetcher   fetcher
	inquirer  inquirer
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
	// served is when slots were last fetched for it.
	served time.Duration
	// deliver must not block. It returns false if the follower is too far behind to take more.
	deliver func(*qmeshv1.Events) bool
	// end is called once, unless the follower detaches first.
	end func(error)
}

func newFeed(n *node.Node) *feed {
	f := &feed{node: n, followers: map[*follower]bool{}, follows: map[caller]int{}}
	f.fetcher = fetcher{node: n, found: f.onResult, idle: f.fetchMore, authorities: map[manifest.AuthorityID]*fetched{}}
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
	err := f.position(who)
	if err == nil {
		err = f.gapError(who)
	}
	events := &qmeshv1.Events{}
	if err == nil && who.interest.GetResults() {
		if events.Results = f.missedResults(who); len(events.Results) == 0 {
			err = f.gapError(who) // The cursor may have turned out to be full.
		}
	}
	if err != nil {
		who.end(err)
		return
	}
	f.followers[who] = true
	f.follows[who.who]++
	f.inquire(who)
	if who.interest.GetMotions() && who.who.role == agentRole {
		for _, open := range f.node.Rounds.OpenMotions(who.who.agent) {
			p := who.cursor.place(open.Motion.Slot.Authority)
			if p != nil && p.use != carried && f.takeMotion(p, open.Motion.Slot.Number) {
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
	f.send(who, events)
	heldBack := slices.ContainsFunc(who.cursor.places, func(p place) bool { return p.heldBack })
	if len(events.Results) >= replayPage || (len(events.Results) > 0 && (heldBack || f.gapError(who) != nil)) {
		f.drop(who, errResume)
	}
}

// missedResults takes a page of the results that this host has and a follower lacks, and has more fetched once there are none.
func (f *feed) missedResults(who *follower) (results []*qmeshv1.Result) {
	for i := range who.cursor.places {
		p := &who.cursor.places[i]
		if p.use == carried {
			continue
		}
		f.replay(p, func(r *round.Result) bool {
			if !who.owed(p, r) {
				return false
			}
			if f.take(p, r, false) {
				results = append(results, resultMessage(f.node, r, who.interest.GetEvidence()))
			}
			return len(results) < replayPage
		})
		if len(results) < replayPage {
			f.fetchFor(p)
		}
	}
	return results
}

// replay visits each result that this host has beyond a place, until visit returns false.
func (f *feed) replay(p *place, visit func(*round.Result) bool) {
	for slot := p.searchFrom(); ; slot++ {
		slot, _ = p.delivered(slot)
		known := f.node.Rounds.Known(p.authority, slot, 1)
		if read := f.fetcher.from(p.authority, slot); len(read) > 0 && (len(known) == 0 || read[0].Slot <= known[0].Slot) {
			known = read
		}
		if len(known) == 0 || !visit(&known[0]) {
			return
		}
		slot = known[0].Slot
		if p.heldBack && slot > p.done[len(p.done)-1].end { // There is no room for a later one either.
			return
		}
	}
}

func (f *feed) take(p *place, r *round.Result, news bool) bool {
	empty := f.barren(p.authority)
	taken := p.take(r, news, empty)
	if taken { // The marks list the unnamed rounds exactly only for a while.
		p.closeBelow(f.node.Rounds.Log(p.authority).ArchivedBelow(), empty)
	}
	return taken
}

func (f *feed) takeMotion(p *place, slot uint64) bool {
	running := f.oldestRunning(p.authority, 0)
	return p.takeMotion(slot, func(old uint64) bool {
		if old >= running {
			return false
		}
		result, _ := f.node.Rounds.Log(p.authority).Held(old) // An earlier term may have had a longer deadline.
		return result.State != round.InProgress
	})
}

// holds reports whether all of an authority's outcomes come to this host unasked.
func (f *feed) holds(id manifest.AuthorityID) bool {
	m, self := f.node.Env.Manifest(), f.node.Env.Self
	return f.node.Rounds.Follows(id) && (m.Authorities[id].Retired || m.VotesIn(self, id) || slices.Contains(m.Authorities[id].Openers, self))
}

func (f *feed) fetchFor(p *place) {
	if p.use == followed && !f.holds(p.authority) {
		f.fetcher.want(p)
	}
}

// fetchMore goes on reading an authority, for the follower that has waited longest for its turn.
func (f *feed) fetchMore(id manifest.AuthorityID) {
	var next *follower
	for who := range f.followers {
		switch p := who.cursor.place(id); {
		case p == nil || p.use != followed || !who.interest.GetResults():
		case f.awaitOverdue(p):
			f.drop(who, errResume)
		case next == nil || who.served < next.served:
			next = who
		}
	}
	if next == nil {
		return
	}
	next.served = f.node.Env.Now()
	if p := next.cursor.place(id); p.heldBack || f.gapError(next) != nil {
		f.drop(next, errResume)
	} else {
		f.fetchFor(p)
	}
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
	who.cursor.used = f.node.Env.Wall().Unix()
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
		if p != nil && p.use != carried && who.interest.GetMotions() && who.who.role == agentRole && slices.Contains(open.Agents, who.who.agent) {
			f.takeMotion(p, slot.Number)
			f.send(who, &qmeshv1.Events{Motions: []*qmeshv1.Motion{message}})
		}
	}
}

func (f *feed) onResult(r round.Result) {
	message := func(evidence bool) func() *qmeshv1.Result {
		return sync.OnceValue(func() *qmeshv1.Result { return resultMessage(f.node, &r, evidence) })
	}
	bare, full := message(false), message(true)
	f.noteBelated(&r)
	for who := range f.followers {
		p := who.cursor.place(r.Authority)
		if p == nil || !who.interest.GetResults() || !who.owed(p, &r) {
			continue
		}
		first, wasHeldBack := p.first, p.heldBack
		if f.rewind(p); p.first < first { // The store may hold outcomes that the follower was wrongly thought to be past.
			f.drop(who, errResume)
			continue
		}
		if r.Record == nil && r.Slot < p.first {
			f.awaitOverdue(p)
		}
		if !f.take(p, &r, true) {
			if p.heldBack && !wasHeldBack {
				f.drop(who, errResume)
			}
			continue
		}
		wanted := bare
		if who.interest.GetEvidence() {
			wanted = full
		}
		f.send(who, &qmeshv1.Events{Results: []*qmeshv1.Result{wanted()}})
		if p.heldBack || f.gapError(who) != nil { // This one may have made room, or shown a gap.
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
