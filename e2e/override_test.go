package e2e

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// startOverridden has a, the only voter, save a round that nobody else holds. It is then revoked, and b and c are given its authority by force.
// With afterAnother, they have voted in its term before, and hold that round.
func startOverridden(t *testing.T, afterAnother bool) *fourVoters {
	body := sim.Layout("a-b b-c c-a")
	body.Issued = time.Now().Add(-time.Second).Truncate(time.Second)
	main := &body.Authorities[0]
	main.Period, main.Deadline = 100*time.Millisecond, 3*time.Second
	giveTo := func(b *manifest.Body, voters ...manifest.AgentID) {
		b.Authorities[0].Voters, b.Authorities[0].Openers = voters, []manifest.HostID{manifest.HostID(voters[0])}
		b.Authorities[0].Proposers = voters[:1]
	}
	if giveTo(&body, 0); afterAnother {
		giveTo(&body, 1, 2)
	}
	s := &fourVoters{archived: archived{Mesh: hosttest.New(t, body), folder: filepath.Join(t.TempDir(), "archive")}, t: t}
	for _, host := range []string{"a", "b", "c"} {
		s.Start(host)
	}
	s.AwaitReady("a", "b", "c")
	hosttest.KeepVoting(t, s.Agent("a"), s.Agent("b"), s.Agent("c"))
	if afterAnother {
		s.saveOn("b", "sunday")
		s.amend(t, func(b *manifest.Body) { giveTo(b, 0) })
		s.saveInTerm("a", 2)
	}
	// A host is ready once it has asked in vain, and saves dated ids. For "monday" it must have heard the others.
	hosttest.Eventually(t, "a to have compared its history", func() (done bool) {
		s.Do("a", func(n *node.Node) { done = len(n.Rounds.History.Copying()) == 0 })
		return done
	})
	s.Stop("b")
	s.Stop("c")
	s.saveOn("a", "monday")
	s.Stop("a")
	s.Start("b")
	s.Start("c")
	s.AwaitReady("b", "c")
	s.qmesh(t, "b", "manifest", "publish", s.signNext(t, time.Now(), func(b *manifest.Body) {
		giveTo(b, 1, 2)
		b.Authorities[0].ForcedFrom = b.Authorities[0].SlotAt(time.Now()) + 1
		b.Drop(0)
		b.Hosts[0].Revoked = true
	})).Want(0)
	s.saveNew("b", "tuesday")
	time.Sleep(main.Deadline + 2*time.Second) // Until then a list begins before the override, whatever the voters hold.
	return s
}

// saveNew dates an id anew until one is saved, since that must lie in the term which has lost no history.
func (s *fourVoters) saveNew(host, name string) (result *client.Result) {
	hosttest.Eventually(s.t, name+" to be saved", func() bool {
		ctx, agent := hosttest.Context(s.t), s.Agent(host)
		p := &client.Proposal{Authority: "main", Id: tooltest.Must(agent.Dated(ctx, "main", name)), Options: []string{"shed", "hold"}, ValidForMs: 1}
		ctx, cancel := context.WithTimeout(ctx, 2*s.Chain.Latest().Authorities[0].Deadline)
		defer cancel()
		result, _ = agent.Decide(ctx, p)
		return result.GetState() == client.Saved
	})
	return result
}

func (s *fourVoters) saveOn(host, id string) (result *client.Result) {
	hosttest.Eventually(s.t, id+" to be saved", func() bool {
		result, _ = s.Agent(host).Decide(hosttest.Context(s.t), &client.Proposal{Authority: "main", Id: id, Options: []string{"shed", "hold"}, ValidForMs: 1})
		return result.GetState() == client.Saved
	})
	return result
}

func (s *fourVoters) saveInTerm(host string, term uint64) {
	hosttest.Eventually(s.t, "a round of the term", func() bool {
		return tooltest.Must(tally.DecodeEvidence(s.saveNew(host, time.Now().Format("150405.000")).GetEvidence())).Record.Slot.Term == term
	})
}

func TestNoListIsCalledWholeWithoutTheRoundsOfOverriddenVoters(t *testing.T) {
	t.Parallel()
	for name, afterAnother := range map[string]bool{"the first round": false, "a round between others": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startOverridden(t, afterAnother)
			// lists reports whether a list has the last round. It must then have the lost one too, or say that some may be missing.
			lists := func(status int, output string) bool {
				if status == 0 && strings.Contains(output, ",tuesday/") && !strings.Contains(output, ",monday,") {
					t.Fatalf("this list is called whole:\n%s", output)
				}
				return strings.Contains(output, ",tuesday/") && !strings.Contains(output, "no quorum of its voters")
			}
			hosttest.Eventually(t, "the host's list", func() bool {
				listed := s.qmesh(t, "b", "decisions")
				return lists(listed.Wait(), listed.Output())
			})
			hosttest.Eventually(t, "the archive's list", func() bool {
				archived := s.qmesh(t, "b", "archive", s.folder).Wait()
				listed := s.offline(t, "decisions", "--archive", s.folder)
				return lists(listed.Wait(), listed.Output()) && archived == 0
			})
			s.qmesh(t, "b", "manifest", "publish", s.signNext(t, time.Now(), func(b *manifest.Body) {
				b.Hosts[0] = setup.Enrol("a", "127.0.0.1:1", keys.Standard.NewSigner(keys.NewSecret().Signing), 1)
				b.Links = append(b.Links, manifest.Link{A: 0, B: 1})
				slices.SortFunc(b.Links, func(x, y manifest.Link) int { return cmp.Compare(x.A, y.A) })
			})).Want(0)
			hosttest.Eventually(t, "the list once the lost voter has been rebuilt", func() bool {
				listed := s.qmesh(t, "b", "decisions")
				return lists(listed.Wait(), listed.Output())
			})
		})
	}
}

func TestPruneWaitsForOverriddenVotersAndGoesOnWithOtherAuthorities(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b b-c c-a")
	body.Issued = time.Now().Add(-time.Second).Truncate(time.Second)
	main := &body.Authorities[0]
	main.Period, main.Deadline = 100*time.Millisecond, 3*time.Second
	main.Voters, main.Proposers, main.Openers = []manifest.AgentID{1, 2}, []manifest.AgentID{1}, []manifest.HostID{1}
	other := *main
	other.Name = "other"
	main.Voters, main.Proposers, main.Openers = []manifest.AgentID{0}, []manifest.AgentID{0}, []manifest.HostID{0}
	body.Authorities = append(body.Authorities, other)
	s := &fourVoters{archived: archived{Mesh: hosttest.New(t, body), folder: filepath.Join(t.TempDir(), "archive")}, t: t}
	s.Start("b")
	s.Start("c")
	s.AwaitReady("b", "c")
	hosttest.KeepVoting(t, s.Agent("b"), s.Agent("c"))
	s.qmesh(t, "b", "manifest", "publish", s.signNext(t, time.Now(), func(b *manifest.Body) {
		main := &b.Authorities[0]
		main.Voters, main.Proposers, main.Openers = other.Voters, other.Proposers, other.Openers
		main.ForcedFrom = main.SlotAt(time.Now()) + 1
	})).Want(0)
	from := fmt.Sprint(s.saveNew("b", "tuesday").GetSlot())
	hosttest.WinAtLast(t, s.Agent("b"), &client.Proposal{Authority: "other", Id: "tuesday", Options: []string{"shed", "hold"}, ValidForMs: 1})
	holds := func(id manifest.AuthorityID) (rounds int) {
		s.Do("b", func(n *node.Node) { rounds = len(n.Rounds.Known(id, 0, 100)) })
		return rounds
	}
	hosttest.Eventually(t, "one authority to be refused, and the other pruned", func() bool {
		s.qmesh(t, "b", "archive", s.folder, "--authority", "main", "--from", from).Wait()
		s.qmesh(t, "b", "archive", s.folder, "--authority", "other").Wait()
		s.qmesh(t, "c", "prune", s.folder, "--keep", "0s").Wait()
		run := s.qmesh(t, "b", "prune", s.folder, "--keep", "0s")
		status := run.Wait()
		if holds(0) == 0 {
			t.Fatal("it has pruned past the slots of a voter that it has never heard")
		}
		return status == 2 && strings.Contains(run.Output(), `still copying the history of "main"`) && holds(1) == 0
	})
}
