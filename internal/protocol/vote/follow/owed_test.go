package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// another returns a second follower in the same mesh, with no cursor.
func (r *roamer) another() *roamer {
	return &roamer{Mesh: r.Mesh, t: r.t, interest: follow.Request{Results: true}}
}

func (r *roamer) setVoters(voters ...manifest.AgentID) {
	r.amend(func(b *manifest.Body) { b.Authorities[0].Voters = voters })
}

// wantStreamed is want for a follower that streams.
func (r *roamer) wantStreamed(host string, ids ...string) {
	r.t.Helper()
	r.stream(host)
	r.Run(30 * time.Second)
	r.wantGot(ids...)
}

func (r *roamer) wantGot(ids ...string) {
	r.t.Helper()
	if got := slices.Sorted(slices.Values(r.got)); !slices.Equal(got, slices.Sorted(slices.Values(ids))) {
		r.t.Errorf("the follower has %q, want %q", got, ids)
	}
}

// wantEverywhere resumes the cursor on a voter, a bystander and an archiver, by polls and by a stream.
func (r *roamer) wantEverywhere(ids ...string) {
	r.t.Helper()
	for _, host := range []string{"b", "e", "f"} {
		for _, want := range []func(*roamer, string, ...string){(*roamer).want, (*roamer).wantStreamed} {
			twin := r.another()
			twin.interest = r.interest
			want(twin, host, ids...)
			r.Host(host).Crash()
			r.Host(host).Start()
		}
	}
}

func TestAgentThatHasLeftGetsThePrunedRoundsOfItsTerms(t *testing.T) {
	tooltest.Slow(t)
	for _, joinsUnseen := range []bool{false, true} {
		t.Run(fmt.Sprint("joins unseen ", joinsUnseen), func(t *testing.T) {
			r := newArchivedRoamer(t)
			r.interest.IsAgent, r.interest.Agent = true, 4
			r.want("e")
			if r.setVoters(0, 1, 2, 3, 4); !joinsUnseen {
				r.want("e")
			}
			r.save(0, "first")
			r.save(0, "last")
			r.setVoters(0, 1, 2, 3)
			r.awaitPruning(r.save(0, "after"))
			r.wantEverywhere("first", "last")
		})
	}
}

func TestAgentThatWasAProposerBetweenTwoPollsGetsThoseRounds(t *testing.T) {
	r := newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 4}, nil })
	r.interest.IsAgent, r.interest.Agent = true, 4
	r.want("e")
	r.amend(func(b *manifest.Body) { b.Authorities[0].Proposers = []manifest.AgentID{4} })
	r.open("a", "owed", 0)
	r.amend(func(b *manifest.Body) { b.Authorities[0].Proposers = nil })
	r.want("e", "owed")
}

func TestAgentThatHasLeftIsToldOfAGapOnlyIfItHasOne(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.interest.IsAgent, r.interest.Agent = true, 4
	r.setVoters(0, 1, 2, 3, 4)
	r.want("e")
	away := *r
	last := r.save(0, "last")
	r.setVoters(0, 1, 2, 3)
	r.want("e", "last")
	after := r.save(0, "after")
	r.prune(after+1, "a", "b", "c", "d")
	r.want("b", "last")
	if named := away.pollPastGaps("b"); !named.Has(last) || named.Has(after) {
		t.Errorf("errors name %v, with slot %d owed and slot %d not", named, last, after)
	}
}

func TestAgentThatHasLeftIsToldOfRoundsThatAllArchiversHaveLost(t *testing.T) {
	tooltest.Slow(t)
	r := newArchivedRoamer(t)
	r.interest.IsAgent, r.interest.Agent = true, 4
	r.setVoters(0, 1, 2, 3, 4)
	r.want("b")
	last := r.save(0, "last")
	r.setVoters(0, 1, 2, 3)
	r.awaitPruning(r.save(0, "after"))
	for _, h := range r.Hosts[4:] {
		h.Crash()
		h.Disk = sim.NewDisk()
		h.Start()
	}
	r.awaitPruning(r.save(0, "kept"))
	if named := r.pollPastGaps("b"); !named.Has(last) {
		t.Errorf("errors name %v, and not slot %d", named, last)
	}
}

func TestStreamGetsItsBacklogBesidePollers(t *testing.T) {
	r := newRoamer(t, nil)
	r.want("b")
	r.save(0, "owed")
	poller := r.another()
	feed := r.Host("e").Node.Feed
	for i := range 60 {
		who := &follow.Follower{Request: poller.interest, Deliver: poller.take, End: func(error) {}}
		if feed.Attach(who); i == 4 {
			r.stream("e")
		}
		r.Run(500 * time.Millisecond)
		feed.Detach(who)
	}
	r.wantGot("owed")
}

func TestPollerGetsItsBacklogBesideAStream(t *testing.T) {
	r := newRoamer(t, nil)
	r.want("b")
	r.save(0, "owed")
	r.another().stream("e")
	r.want("e", "owed")
}

// With one archiver down, nobody can say that the slots between rounds are empty, so the stream's reads never end.
func TestPollerGetsAPrunedRoundBesideAStreamThatWaitsForAnArchiver(t *testing.T) {
	tooltest.Slow(t)
	r := newArchivedRoamer(t)
	waiting := r.another()
	waiting.want("b")
	r.awaitPruning(r.save(0, "only on g"))
	r.Host("f").Crash()
	r.Host("f").Disk = sim.NewDisk()
	r.ignore("g", "f")
	r.Host("f").Start()
	r.want("b")
	r.awaitPruning(r.save(0, "owed"))
	r.Host("g").Crash()
	waiting.want("c", "owed")
	waiting.stream("b")
	r.want("b", "owed")
}

func TestStreamOnAnArchiverGetsWhatThatRefills(t *testing.T) {
	tooltest.Slow(t)
	r := newArchivedRoamer(t)
	r.want("f")
	r.awaitPruning(r.save(0, "pruned"))
	r.Host("g").Pause()
	r.Host("f").Crash()
	r.Host("f").Disk = sim.NewDisk()
	r.Host("f").Start()
	r.Run(time.Second)
	r.stream("f")
	r.Run(3 * time.Second)
	r.Host("g").Resume()
	r.Run(30 * time.Second)
	r.wantGot("pruned")
}

func TestFollowerOnAnArchiverWithNoStoreGetsPrunedRounds(t *testing.T) {
	tooltest.Slow(t)
	r := newArchivedRoamer(t)
	r.want("f")
	r.awaitPruning(r.save(0, "pruned"))
	r.Host("f").StartWithoutStore()
	r.wantStreamed("f", "pruned")
}

func TestEmptySlotsAmongManyUnnamedRoundsAreNoGap(t *testing.T) {
	tooltest.Slow(t)
	r := newArchivedRoamerIn(t, "a-b a-c a-d a-e b-c b-d c-d b-e f-a f-b g-a g-b", 5)
	r.amend(func(b *manifest.Body) {
		b.ArchiveKeep, b.Authorities[0].Openers, b.Authorities[0].Proposers = 10*time.Minute, []manifest.HostID{0, 3}, nil
	})
	r.want("b")
	steady := r.another()
	steady.stream("c")
	r.Partition(3)
	var ids []string
	for i := range 40 {
		r.open("d", fmt.Sprint("unheard ", i), 0)
		r.Run(2 * time.Second)
		ids = append(ids, fmt.Sprint(i))
		r.open("a", ids[i], 0)
		r.Run(2 * time.Second)
	}
	r.Heal()
	r.Run(time.Minute)
	r.awaitPruning(r.save(0, "last"))
	r.want("b", append(ids, "last")...)
	steady.wantGot(append(ids, "last")...)
}

// ignore makes a running host deaf to another's packets about history.
func (r *roamer) ignore(host, other string) {
	ports := &r.Host(host).Node.Env.Ports
	receive := ports[core.PortHistory]
	ports[core.PortHistory] = func(p core.Packet) {
		if p.Origin != r.Host(other).ID {
			receive(p)
		}
	}
}

// The cursor is older than the first round, so a day of slots lies before those that met silence.
func TestRecallGoesBackToWhereTheArchiversWereSilent(t *testing.T) {
	tooltest.Slow(t)
	for _, silence := range []time.Duration{11 * time.Second, 13500 * time.Millisecond, 18 * time.Second} {
		r := newArchivedRoamer(t)
		r.want("b")
		r.awaitPruning(r.save(0, "pruned"))
		ports := &r.Host("b").Node.Env.Ports
		hearing := ports[core.PortHistory]
		r.ignore("b", "f")
		r.ignore("b", "g")
		r.stream("b")
		r.Run(silence)
		ports[core.PortHistory] = hearing
		r.Run(8 * time.Second)
		r.wantGot("pruned")
	}
}
