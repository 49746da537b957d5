package hosttest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// WaitLimit is how long a test waits for anything. It is no speed goal.
const WaitLimit = time.Minute

// Patience is WaitLimit, but longer on the real clock of a machine that may be busy, where it only detects a hang.
func Patience(t testing.TB) time.Duration {
	if _, fake := onFakeClock.Load(t); fake || tooltest.Idle() {
		return WaitLimit
	}
	return 4 * WaitLimit
}

// Deadline is the one that rounds are promised. It is for tests on the fake clock.
const Deadline = 2 * time.Second

// LongDeadline is for rounds on the real clock, where a time limit only detects a hang.
const LongDeadline = 20 * time.Second

// Main is the body of TestMain in a package of such tests. They mostly wait, so six run at a time whatever the number of cores.
func Main(m *testing.M) {
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	m.Run()
}

// Context ends with the test, or its Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience(t))
	t.Cleanup(cancel)
	return ctx
}

// Eventually waits until done returns true.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience(t)); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// KeepVoting has each agent vote for the first option of every motion, until the test ends.
func KeepVoting(t testing.TB, agents ...*client.Agent) { VoteUntil(t.Context(), agents...) }

// VoteUntil is KeepVoting until ctx ends.
func VoteUntil(ctx context.Context, agents ...*client.Agent) {
	for _, agent := range agents {
		go func() {
			for motion, err := range agent.Motions(ctx) {
				vote := agent.Vote
				if motion.GetOrdered() {
					vote = agent.VoteStep
				}
				if err == nil {
					_, _ = vote(ctx, motion, motion.GetOptions()[0]) // The tally shows what became of it.
				}
			}
		}()
	}
}

// Win puts a motion once, and returns its tally, which must be in force and have a winner. It is for tests on the fake clock.
func Win(t testing.TB, proposer *client.Agent, motion *client.Proposal) *client.Result {
	t.Helper()
	result, err := proposer.Decide(Context(t), motion)
	if err != nil || result.GetWinner() == "" {
		t.Fatalf("%q was not won: %v, %v", motion.GetId(), result, err)
	}
	return result
}

// WinAtLast is Win on the real clock. On a busy machine the agents may be too late for a round,
// or its tally may have expired, so the motion is put again, with the number of the try after its id.
func WinAtLast(t testing.TB, proposer *client.Agent, motion *client.Proposal) *client.Result {
	t.Helper()
	ctx, id := Context(t), motion.GetId()
	motion = proto.CloneOf(motion)
	for try := 0; ; try++ {
		motion.Id = fmt.Sprint(id, try)
		earliestEnd := time.Now().Add(time.Duration(motion.GetValidForMs()) * time.Millisecond)
		result, err := proposer.Decide(ctx, motion)
		if expired := errors.Is(err, client.ErrNotInForce) && time.Now().After(earliestEnd); err != nil && !expired {
			t.Fatalf("no try of %q was won: %v", id, err)
		}
		if err == nil && result.GetWinner() != "" {
			return result
		}
	}
}

// unhurried is the loop of a host on the real clock, which never finds itself short of processor time.
// Other tests take that time, and a host that noticed would refuse messages.
type unhurried struct{ core.Loop }

func (unhurried) Overload() time.Duration { return 0 }
func (unhurried) Used() time.Duration     { return 0 }

func (m *Mesh) build(env *core.Env, post func(func())) *node.Node {
	if !m.fake {
		env.Loop = unhurried{env.Loop}
	}
	env.Rand = m.seeds.Next(env.Self)
	n := node.New(env)
	env.Started.Watch(func() {
		m.loops.Store(env.Self, &life{n, post})
	})
	return n
}

// life is one incarnation of a host.
type life struct {
	node *node.Node
	post func(func())
}

// Do runs f on a running host's loop, and waits for it. A stall can end that incarnation first, and the next then runs it.
func (m *Mesh) Do(name string, f func(*node.Node)) {
	m.t.Helper()
	id, _ := m.Chain.Latest().HostByName(name)
	done := make(chan struct{})
	var asked *life
	ask := func() bool {
		held, _ := m.loops.Load(id)
		if running, started := held.(*life); started && running != asked && !isClosed(done) {
			asked = running
			running.post(func() {
				defer close(done)
				f(running.node)
			})
		}
		return asked != nil
	}
	Eventually(m.t, "host "+name+" to start", ask)
	if m.fake {
		<-done
		return
	}
	for limit := time.After(Patience(m.t)); ; ask() {
		select {
		case <-done:
			return
		case <-limit:
			m.t.Fatalf("the loop of host %s hangs, or has ended:\n%s", name, stacks())
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func isClosed(done chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func stacks() string {
	var all strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&all, 1) // A builder takes all.
	return all.String()
}

// AwaitReady waits until each host has caught up, and may vote.
func (m *Mesh) AwaitReady(names ...string) {
	m.t.Helper()
	m.await(names, "be ready", func(n *node.Node) bool { return caughtUp(n) && len(n.Rounds.AwaitsIDs()) == 0 })
}

// AwaitCaughtUp is AwaitReady for hosts that may be unable to get the saved ids, as when a quorum has never run.
func (m *Mesh) AwaitCaughtUp(names ...string) {
	m.t.Helper()
	m.await(names, "catch up", caughtUp)
}

func caughtUp(n *node.Node) bool { return n.Env.CatchUp.Complete() && !n.Rounds.SitsOut() }

func (m *Mesh) await(names []string, what string, test func(*node.Node) bool) {
	m.t.Helper()
	for _, name := range names {
		Eventually(m.t, "host "+name+" to "+what, func() (done bool) {
			m.Do(name, func(n *node.Node) { done = test(n) })
			return done
		})
	}
}

// Convict shows a running host two conflicting ballots signed with the key of a voter of the first authority.
func (m *Mesh) Convict(culprit, shownTo string) {
	m.t.Helper()
	latest := m.Chain.Latest()
	id, _ := latest.HostByName(culprit)
	signer := keys.Standard.NewSigner(m.Secrets[id].Signing)
	a, err := tally.Of(m.Chain, tally.Slot{Term: 1, Number: latest.Authorities[0].SlotAt(time.Now())})
	if err != nil {
		m.t.Fatal(err)
	}
	member, _ := a.Member(id)
	var ballots [2]*tally.Ballot
	for choice := range ballots {
		ballots[choice] = a.NewBallot(signer, member, &tally.Motion{}, []int{choice})
		ballots[choice].Sign(func(purpose keys.Purpose, body []byte) core.Statement {
			s := core.Statement{Purpose: purpose, Host: id, Body: body}
			s.Sign(latest, signer)
			return s
		})
	}
	proof, _ := tally.Conflict(&ballots[0].Statement, &ballots[1].Statement)
	m.Do(shownTo, func(n *node.Node) { n.Quarantine.Report(proof) })
}
