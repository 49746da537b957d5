package gather_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// region is a mesh in which a opens for seven voters. Some lie behind a hub, which it reaches by x, by y and z, or the long way through another region.
type region struct {
	*routetest.Mesh
	t      *testing.T
	voters []core.HostID
	// abroad counts the calls and the parcels of replies that the middle of the long way has passed on.
	abroad struct{ calls, parcels int }
	// told holds the voters that have had the last round's outcome.
	told wire.Bits
}

const outcome = steps

// newRegion makes y-z a backup link, if asked.
func newRegion(t *testing.T, behind int, backup ...bool) *region {
	edges, voters := "a-x x-hub a-y y-z z-hub a-far0 far39-hub", []string{"a"}
	for i := range 39 {
		edges += fmt.Sprintf(" far%d-far%d", i, i+1)
	}
	for i := range 6 {
		voters = append(voters, fmt.Sprint("v", i))
		edges += fmt.Sprintf(" %s-v%d", map[bool]string{true: "hub", false: "a"}[i < behind], i)
	}
	body, r := sim.Layout(edges), &region{t: t}
	for _, name := range voters {
		r.voters = append(r.voters, core.HostID(slices.IndexFunc(body.Hosts, func(h manifest.Host) bool { return h.Name == name })))
	}
	if body.Agents, body.Authorities = nil, nil; len(backup) > 0 {
		body.Declare(manifest.Between(3, 4), manifest.Line{Rate: 256_000})
	}
	routetest.AddAuthority(&body, r.voters[0], r.voters)
	r.Mesh = newMesh(body, 1)
	for _, voter := range r.voters {
		r.Hosts[voter].Node.Gather.Handle(func(in *gather.Incoming) {
			if in.Payload[0] == outcome {
				r.told.Add(int(voter))
			} else {
				in.Reply(in.Payload)
			}
		})
	}
	seen := map[string]bool{}
	r.Conduct[r.Host("far20").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
		if p.Port == core.PortBundles {
			r.abroad.parcels++
		} else if p.Flooded {
			if !seen[string(p.Payload)] {
				seen[string(p.Payload)] = true
				r.abroad.calls++
			}
		}
		return 0
	}
	return r
}

// drop makes some hosts drop all that they should pass on, or only replies.
func (r *region) drop(all bool, names ...string) {
	for _, host := range r.IDs(names...) {
		r.Conduct[host] = func(_ core.HostID, p *core.Packet) time.Duration {
			if all || isReply(p) {
				return routetest.Drop
			}
			return 0
		}
	}
}

// keepTreesInside has the long way lose routed replies, so that only floods can use it.
func (r *region) keepTreesInside() {
	r.Conduct[r.Host("far10").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
		if !p.Flooded {
			return routetest.Drop
		}
		return 0
	}
}

// round has a make three calls, each until so many have answered, and tell the outcome. It returns who was heard in the first, and how long the three took.
func (r *region) round(needed int) (heard wire.Bits, took time.Duration) {
	began := r.Now()
	r.told, took, r.abroad.calls, r.abroad.parcels = nil, period, 0, 0
	r.Host("a").Do(func(n *node.Node) {
		s := n.Gather.NewSeries(0, n.Env.Now()+period)
		var next func(step byte)
		next = func(step byte) {
			if step == outcome {
				took = r.Now() - began
				s.Call(gather.Request{Payload: []byte{step}, Listeners: r.voters})
				return
			}
			var call *gather.Call
			count := 0
			call = s.Call(gather.Request{Payload: []byte{step}, Voters: r.voters, OnReply: func(from core.HostID, _ []byte) {
				if step == 0 {
					heard.Add(int(from))
				}
				if count++; count == needed {
					call.Stop()
					next(step + 1)
				}
			}})
		}
		next(0)
	})
	r.Run(period)
	return heard, took
}

// mustTell runs a round that needs only a quorum, and fails unless that is quick and every voter gets the outcome.
func (r *region) mustTell() wire.Bits {
	r.t.Helper()
	heard, took := r.round(5)
	if took >= period*3/4 || r.told.Count() != len(r.voters) {
		r.t.Fatalf("at %v a round took %v, and %d voters were told", r.Now(), took, r.told.Count())
	}
	return heard
}

func TestCalmRoundsStayInTheirRegion(t *testing.T) {
	r := newRegion(t, 3)
	for range 3 {
		if r.mustTell(); r.abroad.calls > 0 {
			t.Fatalf("%d calls left the region", r.abroad.calls)
		}
	}
}

func TestCallsAndRepliesStayInARegionThatHasAWayRoundADropper(t *testing.T) {
	for _, all := range []bool{false, true} {
		r := newRegion(t, 3)
		r.mustTell()
		r.drop(all, "x")
		for range 5 {
			if heard := r.mustTell(); heard.Count() != len(r.voters) || r.abroad.calls+r.abroad.parcels > 0 {
				t.Fatalf("at %v, %d voters were heard, and %+v left the region", r.Now(), heard.Count(), r.abroad)
			}
		}
	}
}

func TestQuorumThatOnlyAnotherRegionJoinsIsGatheredInEveryRound(t *testing.T) {
	for _, all := range []bool{false, true} {
		r := newRegion(t, 3)
		r.mustTell()
		r.drop(all, "x", "y")
		r.keepTreesInside()
		r.mustTell()
		r.mustTell()
		lists := r.Host("a").Node.Gather.Stats().Retries
		for range 5 {
			r.mustTell()
		}
		if more := r.Host("a").Node.Gather.Stats().Retries - lists; more > 0 {
			t.Errorf("rounds that knew the way sent %d lists", more)
		}
	}
}

func TestRepliesThatTheRegionHasLostAreFloodedAgainAsSoonAsAListGoesWide(t *testing.T) {
	r := newRegion(t, 3)
	r.mustTell()
	r.drop(false, "x", "y")
	lists := r.Host("a").Node.Gather.Stats().Retries
	if r.mustTell(); r.Host("a").Node.Gather.Stats().Retries != lists+2 {
		t.Errorf("it took %d lists", r.Host("a").Node.Gather.Stats().Retries-lists)
	}
}

func TestRepliesThatAreOnlyLateSendNoLaterStepOrRoundWide(t *testing.T) {
	r := newRegion(t, 3)
	r.mustTell()
	r.drop(true, "x")
	r.drop(true, "far10")
	r.Conduct[r.Host("y").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
		if isReply(p) {
			return period / 4
		}
		return 0
	}
	env, lists, calls := r.Host("a").Node.Env, 0, 0
	env.Net = tapped{env.Net, func(_ block.Course, m gather.CallMessage) {
		if m.Wide && m.Attempt > 0 {
			lists++
		} else if m.Wide && m.Payload[0] != outcome {
			calls++
		}
	}}
	for range 3 {
		r.round(5)
	}
	if lists == 0 || calls > 0 {
		t.Errorf("%d lists and %d calls went wide", lists, calls)
	}
}

func TestFirstListGoesWideWhereNoTimeIsLeftForASecond(t *testing.T) {
	r := newRegion(t, 3)
	for _, edge := range r.Graph.Edges() {
		if a, b := r.Hosts[edge[0]], r.Hosts[edge[1]]; a.Name[0] != 'f' && b.Name[0] != 'f' {
			r.Link(a.ID, b.ID).Delay = 50 * time.Millisecond
		}
	}
	r.mustTell()
	r.drop(true, "x", "y")
	lists := r.Host("a").Node.Gather.Stats().Retries
	if _, took := r.round(5); took >= period || r.Host("a").Node.Gather.Stats().Retries != lists+1 {
		t.Errorf("it took %v, and %d lists", took, r.Host("a").Node.Gather.Stats().Retries-lists)
	}
}

func TestRegionsBackupLinkCarriesNoCalmRoundAndIsTakenBeforeAnotherRegion(t *testing.T) {
	r, crossed := newRegion(t, 3, true), 0
	r.Conduct[r.Host("z").ID] = func(core.HostID, *core.Packet) time.Duration {
		crossed++
		return 0
	}
	if r.mustTell(); crossed > 0 {
		t.Errorf("%d packets of a calm round crossed it", crossed)
	}
	r.drop(true, "x")
	if r.mustTell(); r.abroad.calls > 0 {
		t.Errorf("%+v left the region", r.abroad)
	}
}

func TestCloseVoteGetsTheBallotThatOnlyAnotherRegionCanBring(t *testing.T) {
	r := newRegion(t, 1)
	r.mustTell()
	r.drop(true, "x", "y")
	if heard, took := r.round(7); heard.Count() != 7 || took >= period {
		t.Errorf("%d voters were heard, and the round took %v", heard.Count(), took)
	}
}

func TestMinorityThatItsRegionCutsOffKeepsItsOutcomesAndRegainsItsVote(t *testing.T) {
	tooltest.Slow(t)
	for _, all := range []bool{false, true} {
		r := newRegion(t, 1)
		r.mustTell()
		r.drop(all, "x", "y")
		r.keepTreesInside()
		unheard := 0
		for range 2 * time.Minute / period {
			if r.mustTell().Count() == len(r.voters) {
				unheard = 0
			} else if unheard++; unheard > 2 {
				t.Fatalf("at %v the voter has had no say in %d rounds", r.Now(), unheard)
			}
		}
	}
}

func TestFarVoterWhoseRepliesAreLostForAWhileIsStillTold(t *testing.T) {
	r := newRegion(t, 1)
	r.drop(true, "x", "y")
	r.keepTreesInside()
	for range 4 {
		r.mustTell()
	}
	r.drop(false, "far10")
	for range 4 {
		r.mustTell()
	}
}

func TestSilentVoterCostsOtherRegionsLessAndLess(t *testing.T) {
	r := newRegion(t, 1)
	r.Host("v0").Node.Gather.Handle(func(*gather.Incoming) {})
	var calls [2]int
	for minute := range calls {
		for range time.Minute / period {
			r.round(5)
			calls[minute] += r.abroad.calls
		}
	}
	if calls[0] > 15 || calls[1] != 1 { // The tree tries the long way too, at first.
		t.Errorf("in each minute, so many calls left the region: %v", calls)
	}
}

func TestVoterThatWasSoughtInVainIsFoundOnceAWayOpens(t *testing.T) {
	r := newRegion(t, 1)
	r.drop(true, "x", "y", "far10")
	for range 10 {
		r.round(5)
	}
	r.keepTreesInside()
	for range 10 {
		r.round(5)
	}
	if r.mustTell().Count() != len(r.voters) {
		t.Error("the voter was not heard")
	}
}

func TestRegionTakesInTheWayRoundItsQuarantinedHosts(t *testing.T) {
	r := newRegion(t, 3)
	r.Quarantine(core.Removed, r.IDs("x", "y")...)
	r.keepTreesInside()
	r.Run(2 * period)
	before := r.Host("a").Node.Gather.Stats().Retries
	if r.mustTell(); r.Host("a").Node.Gather.Stats().Retries != before+1 {
		t.Errorf("it took %d lists", r.Host("a").Node.Gather.Stats().Retries-before)
	}
}

func TestCallReachesAVoterOfAnotherTermOutsideTheRegion(t *testing.T) {
	r := newRegion(t, 3)
	former := r.Host("far20")
	former.Node.Gather.Handle(func(*gather.Incoming) { r.told.Add(int(former.ID)) })
	r.Host("v0").Do(func(n *node.Node) {
		n.Gather.NewSeries(0, n.Env.Now()+period).Call(gather.Request{Payload: []byte{0}, Voters: append(r.IDs("far20"), r.voters...)})
	})
	if r.Run(period / 10); !r.told.Has(int(former.ID)) {
		t.Error("the call did not come")
	}
}

func TestCallToAllMembersNamesNoHost(t *testing.T) {
	r := newRegion(t, 3)
	env, seen := r.Host("a").Node.Env, 0
	env.Net = tapped{env.Net, func(course block.Course, m gather.CallMessage) {
		if seen++; len(course.Scope)+len(m.Audience)+len(m.Flood) > 0 {
			t.Errorf("a calm call has the sets %x, %x and %x", course.Scope, m.Audience, m.Flood)
		}
	}}
	if r.mustTell(); seen != steps+1 {
		t.Errorf("a round made %d calls", seen)
	}
}

// wideOnes returns the calls, lists and outcomes that a has since let go wide.
func (r *region) wideOnes() *[]gather.CallMessage {
	env, wide := r.Host("a").Node.Env, new([]gather.CallMessage)
	env.Net = tapped{env.Net, func(_ block.Course, m gather.CallMessage) {
		if m.Wide {
			*wide = append(*wide, m)
		}
	}}
	return wide
}

// answerAfter makes a voter's replies late.
func (r *region) answerAfter(name string, wait time.Duration) {
	n := r.Host(name).Node
	n.Gather.Handle(func(in *gather.Incoming) {
		if in.Payload[0] != outcome {
			n.Env.After(wait, func() { in.Reply(in.Payload) })
		}
	})
}

func TestOutcomeStaysInItsRegionForAVoterThatNoOtherWayWouldReachSooner(t *testing.T) {
	for name, c := range map[string]struct {
		behind int
		wait   time.Duration
	}{"its ballot is late": {1, period / 2}, "it is silent, and another voter of its dead end is not": {2, time.Hour}} {
		r := newRegion(t, c.behind)
		r.answerAfter("v0", c.wait)
		wide := r.wideOnes()
		for range 4 {
			r.round(5)
		}
		if slices.ContainsFunc(*wide, func(m gather.CallMessage) bool { return m.Payload[0] == outcome }) {
			t.Errorf("%s, and an outcome went wide", name)
		}
	}
}

func TestSearchForOneSilentVoterLetsNoOtherReplyGoWide(t *testing.T) {
	r := newRegion(t, 3)
	r.answerAfter("v0", time.Hour)
	wide := r.wideOnes()
	r.round(5)
	r.round(5)
	r.drop(false, "x")
	r.round(5)
	if !slices.ContainsFunc(*wide, func(m gather.CallMessage) bool { return m.Attempt > 0 }) {
		t.Fatal("no list followed the search")
	}
	for _, m := range *wide {
		if m.Payload[0] != outcome && (m.Flood.Count() != 1 || !m.Flood.Has(int(r.Host("v0").ID))) {
			t.Errorf("attempt %d of step %d let %x of %x go wide", m.Attempt, m.Payload[0], m.Flood, m.Audience)
		}
	}
}

func TestFarVoterThatNoQuorumNeedsSendsOnlyTheMotionAndTheOutcomeWide(t *testing.T) {
	r := newRegion(t, 1)
	r.drop(true, "x", "y")
	r.keepTreesInside()
	for range 4 {
		r.mustTell()
	}
	wide := r.wideOnes()
	// A close vote waits for its ballot, so the later steps know that it is far.
	r.Host("a").Do(func(n *node.Node) {
		s, heard := n.Gather.NewSeries(0, n.Env.Now()+period), 0
		var first *gather.Call
		first = s.Call(gather.Request{Payload: []byte{0}, Voters: r.voters, OnReply: func(core.HostID, []byte) {
			if heard++; heard == len(r.voters) {
				first.Stop()
				second := s.Call(gather.Request{Payload: []byte{1}, Voters: r.voters})
				n.Env.After(20*time.Millisecond, func() {
					second.Stop()
					s.Call(gather.Request{Payload: []byte{outcome}, Listeners: r.voters})
				})
			}
		}})
	})
	r.Run(period)
	var wentWide [outcome + 1]bool
	for _, m := range *wide {
		wentWide[m.Payload[0]] = true
	}
	if !wentWide[0] || wentWide[1] || !wentWide[outcome] {
		t.Errorf("of the steps, these went wide: %v", wentWide)
	}
}
