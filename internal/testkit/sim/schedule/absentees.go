package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// absentees are followers that are away while a tally is saved and left to the archivers: an operator, and a voter's agent.
type absentees struct {
	authority
	operator, agent *follower
}

func (a authority) beginAbsentees(healthy []core.HostID) absentees {
	b := absentees{a, a.newFollower(), a.newFollower()}
	b.agent.request.IsAgent, b.agent.request.Agent = true, a.spec().Voters[len(a.spec().Voters)-1]
	b.operator.poll(a.Hosts[healthy[0]])
	b.agent.poll(a.Hosts[healthy[0]])
	return b
}

// comeBack has each resume beside a follower that has been there all along. The agent may have left the authority by then.
func (b absentees) comeBack(healthy []core.HostID, pruned uint64) {
	owed := []uint64{pruned}
	if draft := b.draft(); b.oneIn(2) && len(b.spec().Voters) > 4 {
		spec := &draft.Authorities[b.id]
		spec.Voters = spec.Voters[:len(spec.Voters)-1]
		if b.publish(draft, "electorate") {
			b.count("followers whose agents have left")
		}
		b.installAt(healthy)
		b.Run(settleTime)
	}
	b.resume(b.agent, healthy, owed)
	draft := b.draft()
	draft.ArchiveKeep = time.Hour // So that the next tally must be fetched, and is not recalled.
	b.publish(draft, "time to keep")
	b.installAt(healthy)
	if m := b.demandRound(healthy); m != nil {
		owed = append(owed, m.Slot.Number)
	}
	b.Run(b.spec().Deadline + 2*b.spec().Period)
	outsiders := slices.DeleteFunc(slices.Clone(healthy), func(h core.HostID) bool { return b.Hosts[h].Node.Rounds.Follows(b.id) })
	b.resume(b.operator, append(outsiders, pick(b.Rand, healthy...)), owed)
}

func (b absentees) resume(f *follower, hosts []core.HostID, owed []uint64) {
	h, other := b.Hosts[pick(b.Rand, hosts...)], b.newFollower()
	other.keepFollowing(h, pick(b.Rand, 0, time.Second/2, followTime))
	b.Run(b.upTo(time.Second))
	f.keepFollowing(h, pick(b.Rand, 0, time.Second/2, followTime))
	b.count("followers that come back")
	lacks := func(slot uint64) bool { return !f.got[place{b.id, slot}] }
	if !b.within(followTime/2, func() bool { return !slices.ContainsFunc(owed, lacks) }) {
		b.broke("follow", "host %d does not give a follower that was away all of slots %v, and has named %v", h.ID, owed, f.named)
	}
	f.gone, other.gone = true, true
}

// streamBesidePollers has a stream resume on a host outside the electorate, where others have been polling at the present.
func (a authority) streamBesidePollers(healthy []core.HostID) {
	outsiders := slices.DeleteFunc(slices.Clone(healthy), func(h core.HostID) bool { return a.Hosts[h].Node.Rounds.Follows(a.id) })
	if len(outsiders) == 0 || len(healthy) < len(a.originals()) || slices.ContainsFunc(healthy, a.faulty) || !a.owesNewTerm(healthy) {
		return
	}
	h, away := a.Hosts[pick(a.Rand, outsiders...)], a.newFollower()
	away.poll(a.Hosts[without(healthy, h.ID)[0]])
	m := a.demandRound(healthy)
	if m == nil {
		return
	}
	a.Run(2 * (a.spec().Deadline + 2*a.spec().Period))
	pollers := []*follower{a.newFollower(), a.newFollower(), a.newFollower()}
	for _, poller := range pollers {
		poller.keepFollowing(h, 0)
		a.Run(time.Second / 6)
	}
	away.keepFollowing(h, followTime)
	a.count("streams beside pollers")
	if !a.within(followTime/2, func() bool { return away.got[placeOf(m.Slot)] }) {
		a.broke("follow", "host %d gives a stream no backlog beside pollers, and has named %v", h.ID, away.named)
	}
	for _, f := range append(pollers, away) {
		f.gone = true
	}
}

// keepFollowing makes one follow after another, each of which stays for so long. With 0 they are polls that do not wait.
func (f *follower) keepFollowing(h *sim.Host, stay time.Duration) {
	if f.gone {
		return
	}
	again := func() { f.keepFollowing(h, stay) }
	if stay == 0 {
		f.poll(h)
		f.w.After(time.Second/2, again)
		return
	}
	h.Do(func(n *node.Node) {
		who := f.attach(n, func() { f.w.After(time.Millisecond, again) })
		n.Env.After(stay, func() {
			if n.Feed.Detach(who) {
				again()
			}
		})
	})
}

// lockOutArchiver gives one archiver a new disk while the other cannot open its store.
func (a authority) lockOutArchiver(fresh, lockedOut *sim.Host, slot uint64) {
	a.tell("archiver %d has no store, and archiver %d gets a new disk", lockedOut.ID, fresh.ID)
	a.count("archivers with no store")
	lockedOut.StartWithoutStore()
	a.past.lostDisks = append(a.past.lostDisks, fresh.ID)
	fresh.Crash()
	fresh.Disk = sim.NewDisk()
	a.restart(fresh)
	a.Run(time.Second + a.upTo(shortKeep))
	refilled := func() bool {
		archiving, _ := fresh.Node.Rounds.History.Archiving()
		return !archiving.Refilling
	}
	lockedOut.RegainStore()
	if !a.await(refilled) || !fresh.Node.Rounds.History.Log(a.id).Decided(slot) {
		a.broke("T2", "archiver %d ends its refill without the tally of slot %d, or never", fresh.ID, slot)
	}
	a.Run(settleTime)
}
