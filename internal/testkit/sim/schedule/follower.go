package schedule

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// follower takes one cursor from host to host. It must get each outcome once, or an error that names its slot.
type follower struct {
	w       *world
	request follow.Request
	// gone ends keepFollowing.
	gone bool
	// first holds the slot of each authority in which it began.
	first map[manifest.AuthorityID]uint64
	got   map[place]bool
	named map[string]interval.Set
}

// beginFollower returns nil in half of the schedules, since its reads make hosts learn what they might not have.
func (w *world) beginFollower() *follower {
	start := slices.IndexFunc(w.Hosts, func(h *sim.Host) bool { return !w.colludes(h.ID) })
	if w.seed%2 == 0 || w.overrun || start < 0 {
		return nil
	}
	f := w.newFollower()
	for _, a := range w.authorities() {
		f.first[a.id] = a.slotNow()
	}
	f.poll(w.Hosts[start])
	w.during(w.period()/2, func() {
		if h := w.anyHost(); !w.colludes(h.ID) {
			f.poll(h)
		}
	})
	return f
}

func (w *world) newFollower() *follower {
	return &follower{w: w, request: follow.Request{Results: true}, first: map[manifest.AuthorityID]uint64{}, got: map[place]bool{}, named: map[string]interval.Set{}}
}

func (f *follower) poll(h *sim.Host) {
	h.Do(func(n *node.Node) { n.Feed.Detach(f.attach(n, func() {})) })
}

func (f *follower) attach(n *node.Node, ended func()) *follow.Follower {
	who := &follow.Follower{
		Request: f.request,
		Deliver: func(events *follow.Events) bool {
			if !f.gone {
				f.take(n.Env, events)
			}
			return !f.gone
		},
		End: func(why error) {
			f.ended(why)
			ended()
		},
	}
	n.Feed.Attach(who)
	return who
}

func (f *follower) take(env *core.Env, events *follow.Events) {
	f.request.Cursor = events.Cursor
	for _, r := range events.Results {
		f.w.outcomes.judge(env, *r)
		at := place{r.Authority, r.Slot}
		if r.Record == nil {
			continue
		}
		if f.got[at] {
			f.w.broke("follow", "host %d gave the follower the outcome of slot %v again", env.Self, at)
		}
		f.got[at] = true
		f.w.count("outcomes followed")
	}
}

func (f *follower) ended(why error) {
	gap, isGap := errors.AsType[*follow.Gap](why)
	refusal, _ := errors.AsType[*follow.Refusal](why)
	switch {
	case isGap:
		f.w.tell("the follower is told: %v", why)
		f.w.count("gaps named to the follower")
		f.request.Cursor, f.named[gap.Authority] = gap.Past, f.named[gap.Authority].With(gap.Slots)
	case refusal != nil && refusal.Kind != follow.Behind:
		f.w.broke("follow", "a host refuses a cursor that another gave: %v", why)
	}
}

// demand has the follower poll one healthy host, until it has each outcome that a healthy voter holds now, of each authority that has a healthy quorum.
func (f *follower) demand(healthy []core.HostID) {
	if f == nil || len(healthy) == 0 {
		return
	}
	w, owed := f.w, map[place]string{}
	for _, a := range w.authorities() {
		for slot := max(f.first[a.id], a.spec().SlotAt(sim.Epoch)); slot <= a.slotNow() && a.live(healthy); slot++ {
			holds := func(h core.HostID) bool {
				return a.chain.Latest().VotesIn(h, a.id) && a.Hosts[h].Node.Rounds.History.Log(a.id).Decided(slot)
			}
			if slices.ContainsFunc(healthy, holds) {
				owed[place{a.id, slot}] = a.spec().Name
			}
		}
	}
	host := w.Hosts[pick(w.Rand, healthy...)]
	if !w.within(followTime, func() bool {
		f.poll(host)
		maps.DeleteFunc(owed, func(at place, name string) bool { return f.got[at] || f.named[name].Has(at.number) })
		return len(owed) == 0
	}) {
		w.broke("follow", "host %d gives the follower neither the outcomes of %v nor an error", host.ID, owed)
	}
}

// followTime lets a host that was cut off from an idle authority find what it has missed.
const followTime = 100 * time.Second
