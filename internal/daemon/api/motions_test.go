package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestVoteCountsOnlyForTheMotionThatItNamesAndAgentsSeeItsValidity(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		a, b, long := mesh.Agent("a"), mesh.Agent("b"), proposal("long")
		long.ValidForMs = uint32(time.Hour.Milliseconds()) + 1
		if _, err := a.Propose(ctx, long); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "at most 1h") {
			t.Errorf("over an hour of validity got %v", err)
		}
		long.ValidForMs--
		opening := checked(a.Propose(ctx, long))(t)
		motion := pull(t, b.Motions(ctx))()
		if valid := motion.GetExpires().AsTime().Sub(motion.GetDeadline().AsTime()); valid != time.Hour || !bytes.Equal(motion.GetDigest(), opening.GetDigest()) {
			t.Errorf("the agent was shown %v", motion)
		}
		other := proto.CloneOf(motion)
		other.Digest[0]++
		if reply := checked(b.Vote(ctx, other, "shed"))(t); reply.GetStatus() != client.Refused || !strings.Contains(reply.GetReason(), "another motion") {
			t.Errorf("a vote on another motion got %v", reply)
		}
		if reply := checked(b.Abstain(ctx, other))(t); reply.GetStatus() != client.Refused {
			t.Errorf("abstaining on another motion got %v", reply)
		}
		other.Digest = nil
		if reply := checked(b.Vote(ctx, other, "hold"))(t); reply.GetStatus() != client.Counted {
			t.Errorf("a vote without a digest got %v", reply)
		}
	})
}

func TestAgentsThatWantSimilarAmountsGetTheMedianDespiteALiar(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		for name, amount := range map[string]float64{"a": 35.2, "b": 41.6, "c": 50, "d": 9000} {
			agent := mesh.Agent(name)
			go func() {
				for motion, err := range agent.Motions(ctx) {
					if err == nil {
						_, _ = agent.VoteAmount(ctx, motion, amount) // The tally shows what became of it.
					}
				}
			}()
		}
		a, p := mesh.Agent("a"), &client.Proposal{Authority: "main", Id: "how much", Ordered: true, Options: checked(client.Steps(0, 200, 1))(t), ValidForMs: 60_000}
		if _, err := a.Decide(ctx, p); err == nil || !strings.Contains(err.Error(), fmt.Sprint("at most ", mesh.Chain.Latest().Authorities[0].MaxSteps, " steps")) {
			t.Errorf("201 steps got %v", err)
		}
		p.Options = p.GetOptions()[:101]
		result := checked(a.Decide(ctx, p))(t)
		if amount := result.GetAmount(); result.GetWinner() != "42" || result.GetVerdict() != client.Won || amount.GetAtLeast() != "42" || amount.GetAtMost() != "42" {
			t.Errorf("got %q, %v: %s", result.GetWinner(), amount, result.GetReason())
		}
		network := checked(verify.Open(mesh.Chain.Latest().NetworkID().String(), checked(a.Manifests(ctx))(t).GetManifests()...))(t)
		outcome := checked(network.Outcome(result.GetEvidence()))(t)
		if step, err := outcome.AllowsAmount("main", p.GetOptions(), time.Now()); step != "42" || outcome.Ballots["d"] != "100" || !strings.Contains(outcome.Explain(time.Now()), `The amount is "42"`) {
			t.Errorf("%v: %s", err, outcome.Explain(time.Now()))
		}
	})
}

func TestPlainVoteOnAnAmountIsRefusedOnEitherAPI(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		checked(mesh.Agent("a").Propose(ctx, &client.Proposal{Authority: "main", Id: "m", Ordered: true, Options: []string{"hold", "shed"}}))(t)
		b := mesh.Agent("b")
		for motion, err := range b.Motions(ctx) {
			if _, err = b.Vote(ctx, checked(motion, err)(t), "shed"); !errors.Is(err, client.ErrWrongKind) {
				t.Errorf("the library's vote got %v", err)
			}
			motion.Ordered = false // The library then sends what a program that knows no amounts would.
			if reply := checked(b.Vote(ctx, motion, "shed"))(t); reply.GetStatus() != client.Refused || !strings.Contains(reply.GetReason(), "asks for an amount") {
				t.Errorf("the host said %v", reply)
			}
			return
		}
	})
}

func TestDecideGoesOnWhenItsHostRestartsWhileTheProposalWaits(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Authorities[0].Period, body.Authorities[0].Deadline = time.Second, time.Second
		mesh, ctx := hosttest.Start(t, body), hosttest.Context(t)
		mesh.AwaitReady(fourHosts...)
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"), mesh.Agent("d"))
		a, p := mesh.Agent("a"), proposal("second")
		p.ValidForMs = 60_000
		first := checked(a.Propose(ctx, proposal("first")))(t).GetSlot()
		checked(a.Propose(ctx, proposal("at the start of a slot")))(t)
		var result *client.Result
		decided := make(chan error)
		go func() {
			var err error
			result, err = a.Decide(ctx, p)
			decided <- err
		}()
		time.Sleep(200 * time.Millisecond)
		mesh.Stop("a")
		mesh.Start("a")
		if err := <-decided; err != nil {
			t.Fatal(err)
		}
		// On a slow machine the round can end before the restart, and the host must then learn its outcome again.
		hosttest.Eventually(t, "the host to know the outcome", func() bool {
			state := checked(a.Result(ctx, "main", result.GetSlot()))(t).GetState()
			return state == client.Saved || state == client.Failed || state == client.Empty
		})
		saved := 0
		for _, slot := range checked(a.Slots(ctx, "main", first, 512))(t) {
			if slot.GetState() == client.Saved && slot.GetMotion().GetId() == "second" {
				saved++
			}
		}
		if saved != 1 {
			t.Errorf("it was saved %d times", saved)
		}
	})
}

func TestTallySavedUnderClocksThatRanAheadIsNotInForce(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := hosttest.New(t, squareBody()), hosttest.Context(t)
		mesh.Wall = func() time.Time { return time.Now().AddDate(5, 0, 0) }
		for _, name := range fourHosts {
			mesh.Start(name)
		}
		mesh.AwaitReady(fourHosts...)
		keepQuorumVoting(t, mesh)
		slot := decide(t, mesh, "early", 1)[0]
		synced := make(chan error, 1)
		mesh.Do("a", func(n *node.Node) { n.Env.Disk.Sync(func(err error) { synced <- err }) })
		if err := <-synced; err != nil {
			t.Fatal(err)
		}
		for _, name := range fourHosts {
			mesh.Stop(name)
		}
		mesh.Wall = nil
		mesh.Start("a")
		a := mesh.Agent("a")
		result, err := a.Decide(ctx, proposal("early0"))
		if !errors.Is(err, client.ErrNotInForce) || result.GetSlot() != slot || result.GetExpires() != nil || !strings.Contains(result.GetReason(), "not in force") {
			t.Errorf("got %v, with the expiry %v and the reason %q", err, result.GetExpires(), result.GetReason())
		}
		if !strings.Contains(result.GetReason(), "this host's clock") { // A slow clock looks the same.
			t.Errorf("the reason %q blames only other clocks", result.GetReason())
		}
	})
}
