package follow

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// replayPage is how many stored results a follower gets before the loop turns to other work.
const replayPage = 32

// Feed hands a host's events to followers. One that is behind reads the store from its cursor.
type Feed struct {
	env        *core.Env
	rounds     *round.Service
	fetcher    fetcher
	inquirer   inquirer
	departures departures
	late       map[manifest.AuthorityID]*lateFailures
	recalled   map[manifest.AuthorityID]*recalled
	// followers is in the order in which they came, and its owner bounds it. Detaching replaces the slice, so a loop over it may do that.
	followers []*Follower
	alarms    []Alarm
	lastAlarm uint64
	// tending is set while a look at the attached followers is due.
	tending bool
}

// New returns a feed with no followers.
func New(env *core.Env, rounds *round.Service, proofs *quarantine.Keeper, twins *presence.Presence) *Feed {
	f := &Feed{env: env, rounds: rounds, late: map[manifest.AuthorityID]*lateFailures{}, recalled: map[manifest.AuthorityID]*recalled{}}
	f.fetcher = fetcher{env: env, rounds: rounds, found: f.onResult, idle: f.fetchMore, authorities: map[manifest.AuthorityID]*fetched{}}
	f.departures.last = map[membership]departure{}
	f.watchAlarms(proofs, twins)
	rounds.Motions.Watch(f.onMotion)
	rounds.Results.Watch(f.noteLate)
	rounds.Results.Watch(f.onResult)
	rounds.History.Copied.Watch(f.noteLate)
	rounds.History.Copied.Watch(f.onResult)
	rounds.History.Settling.Watch(f.resumeHeldBack)
	// Following again checks each credential, and each agent's authorities, against the new manifest.
	env.ManifestChanged.Watch(func() {
		clear(f.recalled) // The archivers may be others.
		for who := range f.each {
			f.drop(who, ErrResume)
		}
	})
	return f
}

// each yields the followers, but for those that detach meanwhile.
func (f *Feed) each(yield func(*Follower) bool) {
	for _, who := range f.followers {
		if who.attached && !yield(who) {
			return
		}
	}
}

// Attach sends a follower what it has missed, and then what happens.
func (f *Feed) Attach(who *Follower) {
	if err := f.position(who); err != nil {
		who.End(err)
		return
	}
	var rows []core.Stretch
	for i := range who.cursor.places {
		if p := &who.cursor.places[i]; who.serves(p) && !f.tail(p).Empty() {
			rows = append(rows, f.rounds.History.Log(p.authority).RowsBehind(f.tail(p).From, replayPage)...)
		}
	}
	under := f.env.Manifest()
	who.warming = true
	f.env.WhenWarm(rows, func() {
		if !who.warming {
			return
		}
		if who.warming = false; f.env.Manifest() != under {
			who.End(ErrResume)
			return
		}
		f.catchUp(who)
	})
}

func (f *Feed) catchUp(who *Follower) {
	err := f.gapError(who)
	events := &Events{}
	if err == nil && who.Results {
		if events.Results = f.missedResults(who); len(events.Results) == 0 {
			err = f.gapError(who) // The cursor may have turned out to be full.
		}
	}
	if err != nil {
		who.End(err)
		return
	}
	f.followers, who.attached = append(f.followers, who), true
	f.inquire(who)
	f.tendLater()
	if who.Motions && who.IsAgent {
		for _, open := range f.rounds.OpenMotions(who.Agent) {
			p := who.cursor.place(open.Motion.Slot.Authority)
			if p != nil && p.use != carried && f.takeMotion(p, open.Motion.Slot.Number) {
				events.Motions = append(events.Motions, open.Motion)
			}
		}
	}
	events.Alarms = f.missedAlarms(who)
	f.send(who, events)
	heldBack := slices.ContainsFunc(who.cursor.places, func(p place) bool { return p.heldBack })
	if len(events.Results) >= replayPage || (len(events.Results) > 0 && (heldBack || f.gapError(who) != nil)) {
		f.drop(who, ErrResume)
	}
}

// missedResults takes a page of the results that this host has and a follower lacks, and has more fetched once there are none.
func (f *Feed) missedResults(who *Follower) (results []*round.Result) {
	for i := range who.cursor.places {
		p := &who.cursor.places[i]
		if !who.serves(p) {
			continue
		}
		f.closeSettled(p)
		for late := f.lateOwed(p); late != nil; late = f.lateOwed(p) {
			if len(results) >= replayPage {
				return results
			}
			f.giveFailure(p, late)
			results = append(results, late)
		}
		f.seekLate(p, who.cursor.used)
		f.replay(p, func(r *round.Result) bool {
			if !f.owed(p, r) {
				return false
			}
			if f.take(p, r, false) {
				kept := *r // The fetcher reorders its own.
				results = append(results, &kept)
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
func (f *Feed) replay(p *place, visit func(*round.Result) bool) {
	for slot := p.searchFrom(); ; slot++ {
		slot, _ = p.delivered(slot)
		known := f.rounds.Next(p.authority, slot, f.noticesFrom(p))
		if read := f.fetcher.from(p.authority, slot); len(read) > 0 && (len(known) == 0 || read[0].Slot <= known[0].Slot) {
			known = read
		}
		if len(known) == 0 || !visit(&known[0]) {
			return
		}
		slot = known[0].Slot
		if p.heldBack && slot > p.done[len(p.done)-1].Below { // There is no room for a later one either.
			return
		}
	}
}

// noticesFrom returns the first slot of which a place may lack a notice. An outage may bring only one of the two kinds, so the other's
// mark alone would have the whole backlog read at each poll. Rounds that run together can end in any order.
func (f *Feed) noticesFrom(p *place) uint64 {
	a := &f.env.Manifest().Authorities[p.authority]
	newest, together := max(p.nextOverdue, p.nextGivenUp), uint64(a.Deadline/a.Period)+2
	return max(min(p.nextOverdue, p.nextGivenUp), newest-min(newest, together))
}

func (f *Feed) take(p *place, r *round.Result, news bool) bool {
	taken := p.take(r, news, f.barren(p))
	if taken && isFailure(r) {
		f.giveFailure(p, r)
	}
	if taken { // The marks list the unnamed rounds exactly only for a while.
		f.closeSettled(p)
	}
	return taken
}

func (f *Feed) takeMotion(p *place, slot uint64) bool {
	running := f.oldestRunning(p.authority, 0)
	return p.takeMotion(slot, func(old uint64) bool {
		if old >= running {
			return false
		}
		result, _ := f.rounds.History.Log(p.authority).Held(old) // An earlier term may have had a longer deadline.
		return result.State != round.InProgress
	})
}

// holds reports whether all of an authority's outcomes come to this host unasked. Rounds are repeated for voters only, so a standby may miss any.
func (f *Feed) holds(id manifest.AuthorityID) bool {
	m, self := f.env.Manifest(), f.env.Self
	if !f.rounds.Follows(id) {
		return false
	}
	if m.Authorities[id].Retired {
		last, err := f.rounds.History.Log(id).Newest()
		if err != nil {
			return false
		}
		m = last.Manifest
	}
	return m.VotesIn(self, id)
}

// fetches reports whether a place's slots are read through the mesh. Those of one that was left always are, so that it is soon settled to its end.
// So are all while the disk takes no writes, since this host then copies no round that it has missed.
func (f *Feed) fetches(p *place) bool {
	return !f.holds(p.authority) || f.end(p) != endless || f.env.Disk.Err() != nil
}

func (f *Feed) fetchFor(p *place) {
	f.recall(p)
	if f.fetches(p) {
		f.fetcher.want(p.authority, f.lacks(p))
	}
}

// fetchMore follows each read of an authority.
func (f *Feed) fetchMore(id manifest.AuthorityID) {
	for who := range f.each {
		if p := who.cursor.place(id); who.serves(p) {
			f.tend(who, p)
		}
	}
}

// tend asks for what a place still lacks, or has its follower follow again if there is news of its cursor.
func (f *Feed) tend(who *Follower, p *place) {
	runs, tail := len(p.done), f.tail(p)
	f.closeSettled(p)
	if f.awaitOverdue(p) || (p.heldBack && f.fetches(p)) || f.gapAt(who, *p) != nil || len(p.done) != runs || f.tail(p) != tail {
		f.drop(who, ErrResume)
	} else {
		f.fetchFor(p)
	}
}

// tendLater looks at the streams now and then. No result need follow a mark, a failure of the disk, or the end of this host's copying.
func (f *Feed) tendLater() {
	if f.tending || len(f.followers) == 0 {
		return
	}
	f.tending = true
	f.env.After(askAgainAfter, func() {
		for who := range f.each {
			for i := range who.cursor.places {
				if p := &who.cursor.places[i]; who.attached && who.serves(p) && (p.use == left || f.env.Disk.Err() != nil || len(f.lacksPruned(p)) > 0 || len(f.lacksForsaken(p)) > 0) {
					f.tend(who, p)
				}
			}
		}
		f.tending = false
		f.tendLater()
	})
}

// resumeHeldBack has those followers read the store again whose cursors had no room for an outcome.
func (f *Feed) resumeHeldBack(id manifest.AuthorityID) {
	for who := range f.each {
		if p := who.cursor.place(id); p != nil && p.heldBack {
			f.drop(who, ErrResume)
		}
	}
}

func (f *Feed) send(who *Follower, events *Events) {
	if !who.awaitsDepartures { // The places that it has yet to get go by that date.
		who.cursor.used = f.env.Wall().Unix()
	}
	events.Cursor = who.cursor.String()
	taken := who.Deliver(events)
	if !taken {
		f.drop(who, ErrResume)
	}
}

func (f *Feed) drop(who *Follower, why error) {
	if f.Detach(who) {
		who.End(why)
	}
}

// Detach ends a follow without a word, and returns false if it had ended.
func (f *Feed) Detach(who *Follower) bool {
	if who.warming = false; !who.attached {
		return false
	}
	at := slices.Index(f.followers, who)
	f.followers, who.attached = slices.Concat(f.followers[:at], f.followers[at+1:]), false
	return true
}

func (f *Feed) onMotion(open round.Open) {
	slot := open.Motion.Slot
	for who := range f.each {
		p := who.cursor.place(slot.Authority)
		if p != nil && p.use != carried && who.Motions && who.IsAgent && slices.Contains(open.Agents, who.Agent) {
			f.takeMotion(p, slot.Number)
			f.send(who, &Events{Motions: []*tally.Motion{open.Motion}})
		}
	}
}

func (f *Feed) onResult(r round.Result) {
	f.noteBelated(&r)
	for who := range f.each {
		p := who.cursor.place(r.Authority)
		if !who.serves(p) || !f.owed(p, &r) {
			continue
		}
		first, wasHeldBack := p.first, p.heldBack
		if f.rewind(p); p.first < first { // The store may hold outcomes that the follower was wrongly thought to be past.
			f.drop(who, ErrResume)
			continue
		}
		if r.Record == nil && r.Slot < p.first {
			f.awaitOverdue(p)
		}
		if !f.take(p, &r, true) {
			if p.heldBack && !wasHeldBack {
				f.drop(who, ErrResume)
			}
			continue
		}
		f.send(who, &Events{Results: []*round.Result{&r}})
		if p.heldBack || f.gapError(who) != nil { // This one may have made room, or shown a gap.
			f.drop(who, ErrResume)
		} else {
			f.recall(p)
		}
	}
}
