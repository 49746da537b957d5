package api_test

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
	"github.com/quarantine-mesh/qmesh/verify"
)

// pull returns the next item of a sequence at each call.
func pull[T any](t *testing.T, items iter.Seq2[T, error]) func() T {
	next, stop := iter.Pull2(items)
	t.Cleanup(stop)
	return func() T {
		t.Helper()
		item, err, _ := next()
		return checked(item, err)(t)
	}
}

// savedSlots reads batches until it has so many saved slots, and returns them in order.
func savedSlots(next func() *client.Events, count int) (slots []uint64) {
	for len(slots) < count {
		for _, result := range next().GetResults() {
			if result.GetState() == client.Saved {
				slots = append(slots, result.GetSlot())
			}
		}
	}
	slices.Sort(slots)
	return slots
}

func TestVoteRepliesTellCountedLateAndRefusedApartAndVotingTwiceConvictsNobody(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		a, b, c, d := mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"), mesh.Agent("d")
		results := pull(t, d.Follow(ctx, &client.Interest{Results: true}))
		results()
		checked(a.Propose(ctx, proposal("one")))(t)
		var motion *client.Motion
		for _, agent := range []*client.Agent{a, b, c, d} {
			motion = pull(t, agent.Motions(ctx))()
		}
		want := func(agent *client.Agent, m *client.Motion, option string, status qmeshv1.VoteStatus, reason string) {
			t.Helper()
			if reply := checked(agent.Vote(ctx, m, option))(t); reply.GetStatus() != status || !strings.Contains(reply.GetReason(), reason) {
				t.Errorf("vote %q: got %v, want %v with %q", option, reply, status, reason)
			}
		}
		want(a, motion, "maybe", client.Refused, "not one of the options")
		want(a, motion, "", client.Refused, "either an option or abstain")
		want(a, &client.Motion{Authority: "main", Slot: motion.GetSlot() - 100}, "shed", client.Refused, "no round")
		want(a, &client.Motion{Authority: "other", Slot: motion.GetSlot()}, "shed", client.Refused, "no authority")
		want(a, motion, "shed", client.Counted, "")
		want(a, motion, "shed", client.Counted, "")
		want(a, motion, "hold", client.Refused, "already voted")
		want(b, motion, "shed", client.Counted, "")
		want(c, motion, "shed", client.Counted, "")
		savedSlots(results, 1)
		want(d, motion, "hold", client.Late, "")

		if result := checked(d.Result(ctx, "main", motion.GetSlot()))(t); !slices.Equal(result.GetVotes(), []uint32{3, 0}) {
			t.Errorf("the tally is %v", result)
		}
		if slots := checked(d.Slots(ctx, "main", motion.GetSlot(), 1))(t); len(slots) != 1 || slots[0].GetWinner() != "shed" {
			t.Errorf("the slot is listed as %v", slots)
		}
		bundle := checked(d.ExportRound(ctx, "main", motion.GetSlot()))(t)
		network := checked(verify.Open(mesh.Chain.Latest().NetworkID().String(), bundle.GetManifests()...))(t)
		if outcomes := checked(network.Bundle(bundle))(t).Outcomes; len(outcomes) != 1 || outcomes[0].Ballots["a"] != "shed" {
			t.Errorf("the export shows %+v", outcomes)
		}
		if alarms := pull(t, d.Follow(ctx, &client.Interest{Alarms: true}))().GetAlarms(); len(alarms) > 0 {
			t.Errorf("voting twice raised %v", alarms)
		}
	})
}

func TestFollowerGetsEachOutcomeOnceAcrossItsHostsRestartAndLostDisk(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		keepQuorumVoting(t, mesh)
		next := pull(t, mesh.Agent("d").Follow(ctx, &client.Interest{Results: true}))
		next()
		for _, step := range []struct {
			name    string
			suffers func(host string)
		}{{"restart", func(string) {}}, {"lost disk", mesh.Wipe}} {
			before := decide(t, mesh, "before "+step.name, 2)
			if got := savedSlots(next, 2); !slices.Equal(got, before) {
				t.Fatalf("before the %s: got slots %v, want %v", step.name, got, before)
			}
			mesh.Stop("d")
			step.suffers("d")
			missed := decide(t, mesh, "during "+step.name, 2)
			mesh.Start("d")
			mesh.AwaitReady("d")
			missed = append(missed, decide(t, mesh, "after "+step.name, 1)...)
			if got := savedSlots(next, 3); !slices.Equal(got, missed) {
				t.Fatalf("after the %s: got slots %v, want %v", step.name, got, missed)
			}
		}
	})
}

func TestFollowersThatFallFarBehindHoldUpNobodyAndLoseNothing(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		conn, credential := mesh.Dial("a")
		hosttest.KeepVoting(t, conn.Agent(credential), mesh.Agent("b"), mesh.Agent("c"))
		stalled := pull(t, conn.Agent(credential).Follow(ctx, &client.Interest{Results: true}))
		cursor := stalled().GetCursor()

		want := decide(t, mesh, "round", 40)
		if got := savedSlots(stalled, len(want)); !slices.Equal(got, want) {
			t.Errorf("the stalled follower got %v, want %v", got, want)
		}

		// The same cursor, given to a plain gRPC stream on another host.
		conn, credential = mesh.Dial("b")
		rpc := client.Service(conn, credential, qmeshv1connect.NewAgentServiceClient)
		stream := checked(rpc.Follow(ctx, connect.NewRequest(&client.Interest{Results: true, Cursor: cursor})))(t)
		got := savedSlots(func() *client.Events {
			if !stream.Receive() {
				t.Fatal(stream.Err())
			}
			return stream.Msg()
		}, len(want))
		if !slices.Equal(got, want) {
			t.Errorf("the stream got %v, want %v", got, want)
		}
	})
}

func TestProposalGivenUpWhileItWaitsNeverOpens(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Authorities[0].Period = 3 * time.Second
		mesh, ctx := hosttest.Start(t, body), hosttest.Context(t)
		mesh.AwaitReady(fourHosts...)
		a := mesh.Agent("a")
		abandoned, wanted := proposal("abandoned"), proposal("wanted")
		abandoned.Slot = 1
		if _, err := a.Propose(ctx, abandoned); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("a proposal for a past slot got %v", err)
		}

		for {
			abandoned.Slot = body.Authorities[0].SlotAt(time.Now()) + 3
			brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
			_, err := a.Propose(brief, abandoned)
			if cancel(); errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrUncertain) && ctx.Err() == nil {
				continue // The machine stalled, and it never left.
			} else if !errors.Is(err, client.ErrUncertain) {
				t.Fatalf("got %v, want ErrUncertain", err)
			}
			wanted.Slot = abandoned.GetSlot()
			opening, err := a.Propose(ctx, wanted)
			if connect.CodeOf(err) == connect.CodeFailedPrecondition {
				// A host that stalls for a whole slot opens nothing in it.
				if result := checked(a.Result(ctx, "main", wanted.GetSlot()))(t); result.GetMotion() == nil {
					continue
				}
			}
			checked(opening, err)(t)
			break
		}
		if result := checked(a.Result(ctx, "main", wanted.GetSlot()))(t); result.GetMotion().GetId() != "wanted" {
			t.Errorf("the slot holds %v", result)
		}
	})
}

// With no quorum each listing waits for seconds, so together they take longer than the test may.
func TestListingsThatWaitForTheMeshHoldUpNoReadOfOneSlot(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady(fourHosts...)
		mesh.Stop("b")
		mesh.Stop("c")
		a, present := mesh.Agent("a"), body.Authorities[0].SlotAt(time.Now())
		ctx, cancel := context.WithCancel(hosttest.Context(t))
		var listings sync.WaitGroup
		defer listings.Wait()
		defer cancel()
		for range 100 {
			listings.Go(func() { _, _ = a.Slots(ctx, "main", present-100, 10) })
		}
		time.Sleep(time.Second)
		checked(a.Result(ctx, "main", present+1_000_000))(t)
		checked(a.HeldSlots(ctx, "main", 1, 10))(t)
	})
}

func TestProofReachesFollowersOnceAndVerifiesOffline(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		b := mesh.Agent("b")
		next := pull(t, b.Follow(ctx, &client.Interest{Alarms: true}))
		nextAlarms := func() (alarms []*client.Alarm) {
			for len(alarms) == 0 {
				alarms = next().GetAlarms()
			}
			return alarms
		}
		mesh.Convict("d", "a")
		if alarms := nextAlarms(); len(alarms) != 1 || alarms[0].GetHost() != "d" || alarms[0].GetKind() != qmeshv1.Alarm_KIND_PROOF {
			t.Fatalf("got %v", alarms)
		}
		mesh.Stop("b")
		mesh.Start("b")
		mesh.AwaitReady("b")
		mesh.Convict("c", "b")
		if alarms := nextAlarms(); len(alarms) != 1 || alarms[0].GetHost() != "c" {
			t.Fatalf("after the restart got %v", alarms)
		}

		bundle := checked(b.ExportAlarms(ctx, "d"))(t)
		network := checked(verify.Open(mesh.Chain.Latest().NetworkID().String(), bundle.GetManifests()...))(t)
		if report := checked(network.Bundle(bundle))(t); len(report.Alarms) != 1 || report.Alarms[0].Host != "d" || !report.Alarms[0].Guilty {
			t.Errorf("the export shows %+v", report.Alarms)
		}
		if _, err := b.ExportAlarms(ctx, "a"); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("an export against an honest host got %v", err)
		}
	})
}
