package follow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// beforeAMove returns a follower that has the tally "before". Hosts e to h will vote, i will stand by, and j has no part.
func beforeAMove(t *testing.T, host string) *roamer {
	r := newRoamerIn(t, sim.Layout("a-b a-c a-d b-c b-d c-d a-e b-f d-g e-f e-g e-h f-g f-h g-h e-i f-i e-j f-j"), nil)
	r.want(host)
	r.save(0, "before")
	r.want(host, "before")
	return r
}

func (r *roamer) installAtE(change func(*manifest.Body)) {
	chain := r.Host("e").Chain
	draft := chain.Latest().Next(sim.Epoch.Add(r.Now()), "")
	change(&draft.Body)
	draft.SetTerms(chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(r.Operator.Signing))
	longer, err := chain.Extend(draft.Encode())
	if err != nil {
		r.t.Fatal(err)
	}
	r.Host("e").Install(longer)
}

func (r *roamer) amendAtE(change func(*manifest.Body)) {
	r.installAtE(change)
	r.Run(30 * time.Second)
}

func moveAway(b *manifest.Body) {
	a := &b.Authorities[0]
	a.Voters, a.Openers, a.Proposers = []manifest.AgentID{4, 5, 6, 7}, []manifest.HostID{4, 8}, []manifest.AgentID{4}
}

// override has the tallies "kept" and "lost" saved, of which d gets the first. It then replaces the voters by force, and revokes all but d.
func (r *roamer) override() (lost uint64) {
	r.Run(2 * time.Minute) // The host ends its reads for the last poll.
	r.save(0, "kept")
	r.Host("d").Do(func(n *node.Node) { n.Env.Disk.Sync(func(error) {}) })
	r.Run(time.Second)
	r.Host("d").Crash()
	lost = r.save(0, "lost")
	for _, h := range r.Hosts[:3] {
		h.Crash()
	}
	r.amendAtE(func(b *manifest.Body) {
		moveAway(b)
		b.Authorities[0].ForcedFrom = b.Authorities[0].SlotAt(sim.Epoch.Add(r.Now())) + 2
		b.Drop(0, 1, 2)
	})
	return lost
}

func TestFollowerIsToldOfSlotsThatWereLostWithOverriddenVoters(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"f", "i", "j"} {
		t.Run(host, func(t *testing.T) {
			r := beforeAMove(t, host)
			lost := r.override()
			if named := r.pollPastGaps(host); len(named) > 0 {
				t.Fatalf("%v are given up while a voter that may hold them is only down", named)
			}
			r.Host("d").Start()
			r.Run(time.Minute)
			if named := r.pollPastGaps(host); len(named) != 1 || !named.Has(lost) {
				t.Fatalf("errors name %v, and the tally of slot %d is lost", named, lost)
			}
			r.want(host, "before", "kept")

			r.interest.Cursor, r.got = "", nil
			r.want(host) // A follower that begins now has missed nothing.
		})
	}
}

func TestStreamIsToldOfLostSlotsThoughNoRoundFollows(t *testing.T) {
	tooltest.Slow(t)
	r := beforeAMove(t, "f")
	lost := r.override()
	var named interval.Span
	r.Host("f").Do(func(n *node.Node) {
		var attach func()
		attach = func() {
			n.Feed.Attach(&follow.Follower{Request: r.interest, Deliver: r.take, End: func(why error) {
				if gap := gapOf(why); gap != nil {
					named = gap.Slots
				} else {
					n.Env.After(0, attach)
				}
			}})
		}
		attach()
	})
	r.Host("d").Start()
	if r.Run(time.Minute); !named.Has(lost) || !slices.Contains(r.got, "kept") {
		t.Errorf("the stream gave %q and named %v, and the tally of slot %d is lost", r.got, named, lost)
	}
}

func TestFollowerThatIsAwayUntilLostSlotsArePrunedIsToldOfThem(t *testing.T) {
	tooltest.Slow(t)
	r := beforeAMove(t, "f")
	lost := r.override()
	r.Host("d").Start()
	r.Run(time.Minute)
	after := r.open("e", tally.Dated("after", r.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(r.Now()))), 0)
	r.Run(10 * time.Second)
	for range 2 {
		for _, h := range r.Hosts[4:8] {
			h.Do(func(n *node.Node) { n.Rounds.History.Prune(0, after+1, func(int) {}) })
			r.Run(12 * time.Second)
		}
	}
	if !r.Host("f").Node.Rounds.History.Log(0).Pruned(after) {
		t.Fatal("nothing was pruned")
	}
	if named := r.pollPastGaps("f"); !named.Has(lost) {
		t.Errorf("errors name %v, and the tally of slot %d is lost", named, lost)
	}
}

func TestVotersThatHandedOverAndRetiredLeaveNoGap(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"f", "j"} {
		r := beforeAMove(t, host)
		r.save(0, "last")
		r.amendAtE(moveAway)
		r.amendAtE(func(b *manifest.Body) { b.Drop(0, 1, 2, 3) })
		r.want(host, "before", "last")
	}
}

func TestFollowerIsToldOfSlotsThatWereLostJustAfterAHandover(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"f", "j"} {
		t.Run(host, func(t *testing.T) { wantToldAfterAnUncopiedMove(t, host) })
	}
}

// wantToldAfterAnUncopiedMove has the old voters save a last round that no other host hears of, hand over, and be lost.
func wantToldAfterAnUncopiedMove(t *testing.T, host string) {
	r := beforeAMove(t, host)
	r.Run(2 * time.Minute)
	lost := r.open("a", "lost", 0)
	var deaf bool
	for _, h := range r.Hosts[4:] {
		for _, port := range []core.Port{core.PortRound, core.PortHistory, core.PortGather} {
			deliver := h.Node.Env.Ports[port]
			h.Node.Env.Ports[port] = func(p core.Packet) {
				if !deaf || p.Origin >= 4 {
					deliver(p)
				}
			}
		}
	}
	r.installAtE(moveAway)
	r.Run(time.Second / 2)
	deaf = true
	r.Run(20 * time.Second)
	r.amendAtE(func(b *manifest.Body) { b.Drop(0, 1, 2, 3) })
	r.Run(time.Minute)
	if named := r.pollPastGaps(host); !named.Has(lost) {
		t.Errorf("the follower is not told of slot %d: it has %q, and errors for %v", lost, r.got, named)
	}
}

func TestFollowerOfTheKeptBranchIsToldOfALeftBranchsSlots(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "j"} {
		r := beforeAMove(t, host)
		kept := r.save(0, "kept")
		left := manifest.End{Term: 2, Manifest: [32]byte{1}, From: kept - 2, Below: kept + 3}
		r.amendAtE(func(b *manifest.Body) { b.Ends = []manifest.End{left} })
		if named := r.pollPastGaps(host); !slices.Equal(named, interval.Set{{From: left.From, Below: left.Below}}) {
			t.Errorf("%s names %v, and the left term ran from %d to %d", host, named, left.From, left.Below)
		}
		r.want(host, "before", "kept")
	}
}
