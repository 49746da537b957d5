package gather_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// detour is a mesh in which a, b and c open, and voter v's short way to a crosses x. Host spur is a dead end.
type detour struct {
	*routetest.Mesh
	t *testing.T
	// bundles holds the floods of replies that have crossed p, on the long way.
	bundles []gather.Entries
}

func newDetour(t *testing.T) *detour {
	d := &detour{Mesh: newMesh(sim.Layout("a-b b-c a-x x-v v-p p-q q-r r-a p-spur"), 1), t: t}
	d.Conduct[d.Host("p").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
		var it block.Item
		for r := block.ReadParcel(p.Payload); p.Port == core.PortBundles && p.Origin == d.Host("v").ID && it.Read(r); {
			signed, _ := block.DecodeBundle(it.Bodies[0])
			var b gather.Entries
			if err := b.Decode(signed.Payload); err != nil {
				t.Fatal(err)
			}
			d.bundles = append(d.bundles, b)
		}
		return 0
	}
	d.answer(func(in *gather.Incoming) { in.Reply(in.Payload) })
	return d
}

func (d *detour) answer(handle func(*gather.Incoming)) { d.Host("v").Node.Gather.Handle(handle) }

// dropRouted makes these hosts drop every reply but a flooded one.
func (d *detour) dropRouted(names ...string) {
	for _, host := range d.IDs(names...) {
		d.Conduct[host] = func(_ core.HostID, p *core.Packet) time.Duration {
			if isReply(p) && (!p.Flooded || host == d.Host("x").ID) {
				return routetest.Drop
			}
			return 0
		}
	}
}

func (d *detour) series(caller string) (s *gather.Series) {
	d.Host(caller).Do(func(n *node.Node) { s = n.Gather.NewSeries(0, n.Env.Now()+period) })
	d.settle()
	return s
}

// settle ends a batch on every host once time moves on, so that what the test has had them send leaves.
func (d *detour) settle() {
	for _, h := range d.Hosts {
		h.Do(func(*node.Node) {})
	}
}

// call asks v, and returns how long its reply took, or a period.
func (d *detour) call(s *gather.Series, request gather.Request) (took time.Duration) {
	began, answered := d.Now(), false
	var call *gather.Call
	request.Voters, request.Listeners = d.IDs("v"), d.IDs("a", "b", "c")
	request.OnReply = func(core.HostID, []byte) {
		answered = true
		call.Stop()
	}
	call = s.Call(request)
	d.settle()
	d.RunUntil(period, func() bool { return answered })
	return d.Now() - began
}

// round has a make three calls, and lets the rest of the period pass. It returns how many lists they needed.
func (d *detour) round() (lists uint64) {
	end, s, before := d.Now()+period, d.series("a"), d.Host("a").Node.Gather.Stats().Retries
	for range steps {
		if d.call(s, gather.Request{}) >= period {
			d.t.Fatal("a call got no reply")
		}
	}
	d.Run(end - d.Now())
	return d.Host("a").Node.Gather.Stats().Retries - before
}

// order gives v a call from a that asks v to flood its reply.
func (d *detour) order(m gather.CallMessage) {
	env := d.Host("a").Node.Env
	m.Incarnation, m.Lasts, m.FloodAll = env.Incarnation, period, true
	m.Audience.Add(int(d.Host("v").ID))
	d.hand("a", m)
}

// hand gives v a call, as if no relay had held its caller to an allowance.
func (d *detour) hand(caller string, m gather.CallMessage) {
	p := core.Packet{Origin: d.Host(caller).ID, Path: d.IDs(caller, "x", "v"), Flooded: true, Payload: m.Encode()}
	d.Host("v").Do(func(n *node.Node) { n.Env.Ports[core.PortGather](p) })
}

func (d *detour) flooded() (replies int) {
	for _, b := range d.bundles {
		replies += len(b)
	}
	return replies
}

func TestRelaysThatLoseEveryTreeCostOneTimeoutInAll(t *testing.T) {
	d := newDetour(t)
	d.round()
	d.dropRouted("x", "q")
	if lists := []uint64{d.round(), d.round(), d.round()}; !slices.Equal(lists, []uint64{1, 0, 0}) {
		t.Errorf("three rounds needed %v lists", lists)
	}
}

func TestStandbyBeginsInTheModeOfTheLastOpener(t *testing.T) {
	d := newDetour(t)
	d.dropRouted("x", "q")
	d.round()
	request := gather.Request{Expect: gather.Template{Purpose: tally.PurposeSignedShare}}
	d.call(d.series("a"), request)
	if took := d.call(d.series("b"), request); took > period/10 {
		t.Errorf("the standby's first call took %v", took)
	}
}

func TestRelaysThatHoldRepliesCannotStretchTheTimeoutPastItsCap(t *testing.T) {
	d := newDetour(t)
	for hold := 5 * time.Millisecond; hold < period; hold += hold / 4 {
		d.Conduct[d.Host("x").ID] = func(core.HostID, *core.Packet) time.Duration { return hold }
		if took := d.call(d.series("a"), gather.Request{}); took > period*3/10 {
			t.Fatalf("with packets held for %v, a call took %v", hold, took)
		}
		d.Run(period)
	}
}

func TestWaitingRepliesShareABundleAndBundlesAreSpaced(t *testing.T) {
	d := newDetour(t)
	for number := range uint64(100) {
		d.order(gather.CallMessage{Number: number + 1})
		d.Run(5 * time.Millisecond)
	}
	d.Run(period / 10)
	if most := core.BundlesPerPeriod/4 + 2; d.flooded() != 100 || len(d.bundles) > most {
		t.Errorf("in half a second, %d replies left in %d bundles; want 100 in at most %d", d.flooded(), len(d.bundles), most)
	}
}

func TestFloodedShareTakesUnder64Bytes(t *testing.T) {
	d, digest := newDetour(t), keys.Hash{7}
	voter := d.Host("v").Node.Env
	share := &tally.SignedShare{Digest: digest}
	share.Sign(voter.Sign)
	d.answer(func(in *gather.Incoming) { in.Reply(tally.Encode(share)) })
	prefix := share.Statement.Body[:len(share.Statement.Body)-len(share.Share)]
	d.order(gather.CallMessage{Number: 1, Expect: gather.Template{Purpose: tally.PurposeSignedShare, Prefix: prefix}})
	d.Run(period / 10)
	if size := len(d.bundles[0].Encode()); size >= 64 {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestFloodSkipsDeadEndsAndFinishedSteps(t *testing.T) {
	d := newDetour(t)
	d.Host("spur").Node.Env.Ports[core.PortBundles] = func(core.Packet) { t.Error("a reply entered a dead end") }
	d.order(gather.CallMessage{Number: 1})
	d.Run(time.Millisecond)
	d.order(gather.CallMessage{Number: 2, Ends: 1})
	d.Run(period / 10)
	if d.flooded() != 1 {
		t.Fatalf("%d replies were flooded, of which one was still of use", d.flooded())
	}
	checked := func(name string) uint64 { return d.Host(name).Node.Gather.Stats().Junction.Checked }
	if checked("a")+checked("b")+checked("q") > 0 {
		t.Error("a reply that its caller does not want was checked")
	}
}

func TestListsMakeAVoterRepeatItsFloodOnlyAFewTimes(t *testing.T) {
	d := newDetour(t)
	for _, wait := range []time.Duration{period / 10, period / 10, period / 4, period / 10, period / 10} {
		d.order(gather.CallMessage{Number: 1, Attempt: int(d.Host("a").Node.Env.Now()-time.Second) / int(period/8)})
		d.Run(wait)
	}
	if d.flooded() != 2 {
		t.Errorf("in two thirds of a period the reply was flooded %d times, want 2", d.flooded())
	}
}

func TestOpenersRepliesAreNotHeldUpByAnotherCallersOrders(t *testing.T) {
	d := newDetour(t)
	voter, rogue := d.Host("v").Node.Env, d.Host("q").Node.Env
	short := voter.Sign(tally.PurposeSignedShare, make([]byte, 48))
	d.answer(func(in *gather.Incoming) {
		if in.Caller == rogue.Self {
			in.Reply(make([]byte, 200))
		} else {
			in.Reply(short.Encode())
		}
	})
	for number := range uint64(200) {
		order := gather.CallMessage{Number: number + 1, Lasts: period, FloodAll: true, Audience: wire.Bits{1 << voter.Self}}
		d.hand("q", order)
	}
	d.Run(period / 10)
	d.bundles = nil
	for number := range uint64(50) {
		d.order(gather.CallMessage{Number: number + 1, Expect: gather.Template{Purpose: tally.PurposeSignedShare}})
	}
	d.Run(period / 40)
	if n := d.flooded(); n < 2*steps || n > 16 {
		t.Errorf("of 50 replies to an opener, %d were flooded at once; want those of two rounds with repeats", n)
	}
}

func TestOnlyAVotersOwnRepliesToThatCallCount(t *testing.T) {
	d := newDetour(t)
	var earlier []byte
	d.Conduct[d.Host("x").ID] = func(_ core.HostID, p *core.Packet) time.Duration {
		if isReply(p) {
			earlier = p.Payload
		}
		return 0
	}
	d.call(d.series("a"), gather.Request{Payload: []byte("first")})

	var got []string
	d.answer(func(in *gather.Incoming) {
		body, mac := earlier[:len(earlier)-gather.MACSize], earlier[len(earlier)-gather.MACSize:]
		b, err := gather.DecodeLoneReply(body)
		if err != nil {
			t.Fatal(err)
		}
		b.Tag = (&gather.CallMessage{Incarnation: in.Incarnation, Number: 2}).Tag()
		for i := range byte(10) {
			b.Data = []byte{i}
			for _, junk := range [][]byte{earlier, append(b.Encode(), mac...)} {
				d.Host("v").Node.Env.Net.Send(in.Route(), core.PortGather, core.ClassRound, junk)
			}
		}
		d.After(10*time.Millisecond, func() {
			for _, payload := range []string{"1", "1", "2", "3", "4", "5"} {
				in.Reply([]byte(payload))
				d.Run(time.Millisecond)
			}
		})
	})
	d.series("a").Call(gather.Request{Voters: d.IDs("v"), OnReply: func(_ core.HostID, payload []byte) { got = append(got, string(payload)) }})
	d.Run(period)
	if want := []string{"1", "2", "3", "4"}; !slices.Equal(got, want) {
		t.Errorf("the caller was given %q, want %q", got, want)
	}
}

func TestBallotsThatShareASignatureStillConvict(t *testing.T) {
	d := newDetour(t)
	d.dropRouted("x", "q")
	voter := d.Host("v").Node.Env
	agreement, err := tally.Of(voter.Chain, tally.Slot{Term: 1, Number: 5})
	if err != nil {
		t.Fatal(err)
	}
	member, _ := agreement.Member(voter.Self)
	d.answer(func(in *gather.Incoming) {
		ballot := agreement.NewBallot(voter.Signer, member, &tally.Motion{}, []int{int(in.Payload[0])})
		ballot.Sums[0].Share[7] += in.Payload[0] // The second is forged too.
		ballot.Sign(voter.Sign)
		in.Reply(tally.Encode(ballot))
	})
	ballots := make([]*tally.Ballot, 2)
	for choice := range ballots {
		d.series("a").Call(gather.Request{
			Payload: []byte{byte(choice)}, Voters: d.IDs("v"), Expect: gather.Template{Purpose: tally.PurposeBallot},
			OnReply: func(_ core.HostID, payload []byte) { ballots[choice], _ = tally.Decode(payload, tally.ReadBallot) },
		})
	}
	d.Run(period)
	genuine, forged := &ballots[0].Statement, &ballots[1].Statement
	if genuine.Signature != forged.Signature {
		t.Fatal("the ballots came under two signatures")
	}
	conflict, _ := tally.Conflict(genuine, forged)
	for name, p := range map[string]core.Proof{"two ballots": conflict, "a forged vote": tally.Forgery(forged)} {
		if finding, err := proof.Verify(voter.Chain, p); err != nil || finding.Host != voter.Self || len(p.Evidence) > 512 {
			t.Errorf("%s: a proof of %d bytes gives %+v, %v", name, len(p.Evidence), finding, err)
		}
	}
	framed := *genuine
	framed.Body = slices.Clone(genuine.Body)
	framed.Body[len(framed.Body)-1]++
	for name, s := range map[string]*core.Statement{"a genuine ballot": genuine, "one that is not in the batch": &framed} {
		if _, err := proof.Verify(voter.Chain, tally.Forgery(s)); err == nil {
			t.Errorf("%s convicts", name)
		}
	}
}

func TestRoundPaysOneTimeoutHoweverItsFirstReplyWasRescued(t *testing.T) {
	for name, think := range map[string]time.Duration{"by a late list": period * 4 / 10, "by flooding for a tree that lost it before": 0} {
		d := newDetour(t)
		d.round()
		d.dropRouted("x", "q")
		if think == 0 {
			// A quorum does without v, so the loss of its reply causes no list.
			s := d.series("a")
			s.Call(gather.Request{Voters: d.IDs("v")}).Stop()
			d.Run(period)
		}
		d.answer(func(in *gather.Incoming) { d.After(think, func() { in.Reply(nil) }) })
		s := d.series("a")
		d.call(s, gather.Request{})
		think = 0
		lists := d.Host("a").Node.Gather.Stats().Retries
		d.call(s, gather.Request{})
		if d.Host("a").Node.Gather.Stats().Retries != lists {
			t.Errorf("after a rescue %s, the next step timed out", name)
		}
	}
}

func TestCallsThatHaveBeenForgottenCountAsReplays(t *testing.T) {
	const calls = 300 // More than a voter keeps.
	d, given := newDetour(t), 0
	d.answer(func(*gather.Incoming) { given++ })
	for _, wait := range []time.Duration{period / 10, time.Minute, period / 10} {
		for number := range uint64(calls) {
			d.order(gather.CallMessage{Number: number + 1})
			d.Run(10 * time.Microsecond)
		}
		d.Run(wait)
	}
	if given != calls {
		t.Errorf("%d calls, each sent three times, were given %d times", calls, given)
	}
}

// overAllowance refuses floods for a while.
type overAllowance struct {
	core.Net
	refuses func() bool
}

func (n overAllowance) Cast(course block.Course, port core.Port, class core.Class, payload []byte) bool {
	return !n.refuses() && n.Net.Cast(course, port, class, payload)
}

func TestOutcomeThatTheAllowanceRefusedIsSentLater(t *testing.T) {
	d, given := newDetour(t), 0
	d.answer(func(*gather.Incoming) { given++ })
	env, until := d.Host("a").Node.Env, d.Now()+period/4
	env.Net = overAllowance{env.Net, func() bool { return d.Now() < until }}
	d.series("a").Call(gather.Request{Listeners: d.IDs("v")})
	d.Run(period / 2)
	if given != 1 {
		t.Errorf("the listener was told %d times", given)
	}
}

// afterServedCall returns a series in its second half, whose first call the tree has served.
func (d *detour) afterServedCall() *gather.Series {
	d.round()
	s := d.series("a")
	d.call(s, gather.Request{})
	d.Run(period * 6 / 10)
	return s
}

func TestLateStepsFloodNothingWhileTheTreeServes(t *testing.T) {
	d := newDetour(t)
	for _, edge := range [][2]string{{"a", "x"}, {"x", "v"}} {
		d.Link(d.Host(edge[0]).ID, d.Host(edge[1]).ID).Delay = 15 * time.Millisecond // A step outlasts the wait for a bundle.
	}
	for _, edge := range [][2]string{{"a", "r"}, {"p", "v"}} {
		d.Link(d.Host(edge[0]).ID, d.Host(edge[1]).ID).Delay = 20 * time.Millisecond
	}
	s := d.afterServedCall()
	d.call(s, gather.Request{})
	d.call(s, gather.Request{})
	s.Call(gather.Request{Listeners: d.IDs("v")})
	d.Run(period)
	if d.flooded() > 0 {
		t.Errorf("%d replies were flooded", d.flooded())
	}
}

func TestTreeThatTurnsInALateStepCostsOneShortTimeout(t *testing.T) {
	d := newDetour(t)
	s := d.afterServedCall()
	d.dropRouted("x", "q")
	first, second := d.call(s, gather.Request{}), d.call(s, gather.Request{})
	if lists := d.Host("a").Node.Gather.Stats().Retries; lists > 1 || first > period/15 || second > period/25 {
		t.Errorf("the steps took %v and %v, with %d lists", first, second, lists)
	}
}

func TestVotersOfALargeElectorateFloodOnOneBeatWhateverTheirOwnPace(t *testing.T) {
	tooltest.Slow(t)
	edges := "a-b b-c a-v v-w w-a"
	for i := range 400 {
		edges += fmt.Sprintf(" h%d-h%d", i/20, 20+i)
	}
	for i := range 20 {
		edges += fmt.Sprintf(" c-h%d", i)
	}
	d := &detour{Mesh: newMesh(sim.Layout(edges), 1), t: t}
	gap, phases := core.BundleGap(d.Chain.Latest()), map[time.Duration]bool{}
	d.Run(10 * period)
	for i, name := range []string{"v", "w"} {
		voter, sent := d.Host(name).Node, uint64(0)
		voter.Gather.Handle(func(in *gather.Incoming) { in.Reply([]byte{1}) })
		for number := range uint64(300) {
			if number%20 == 0 {
				var audience wire.Bits
				audience.Add(int(voter.Env.Self))
				order := gather.CallMessage{Number: number + 1, Lasts: period, FloodAll: true, Audience: audience}
				d.Host(name).Do(func(n *node.Node) {
					n.Env.Ports[core.PortGather](core.Packet{Origin: d.Host("a").ID, Path: d.IDs("a", name), Flooded: true, Payload: order.Encode()})
				})
			}
			d.Run(time.Millisecond)
			if floods := voter.Gather.Stats().ReplyFloods; floods > sent {
				if sent = floods; sent > 1 {
					phases[d.Now()%gap] = true
				}
			}
		}
		if d.Run(period + time.Duration(7+i)*time.Millisecond); sent < 3 {
			t.Fatalf("%s flooded %d bundles", name, sent)
		}
	}
	if len(phases) != 1 {
		t.Errorf("bundles left at %v of their gap of %v", phases, gap)
	}
}
