package follow_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func gapOf(err error) *follow.Gap {
	gap, _ := errors.AsType[*follow.Gap](err)
	return gap
}

func refused(err error, kind follow.RefusalKind) bool {
	refusal, ok := errors.AsType[*follow.Refusal](err)
	return ok && refusal.Kind == kind
}

// roamer polls simulated hosts with one cursor. Hosts a to d vote, and e does not.
type roamer struct {
	*sim.Mesh
	t        *testing.T
	interest follow.Request
	// got holds the ids of the outcomes, and notices counts all other events.
	got     []string
	notices int
	// outcomes holds the slots of all certified results.
	outcomes []uint64
}

func newRoamer(t *testing.T, change func(*manifest.Authority)) *roamer {
	return newRoamerIn(t, sim.Layout("a-b a-c a-d b-c b-d c-d e-a e-b"), change)
}

func newRoamerIn(t *testing.T, body manifest.Body, change func(*manifest.Authority)) *roamer {
	body.Issued, body.Authorities[0].Voters = sim.Epoch, body.Authorities[0].Voters[:4]
	if change != nil {
		change(&body.Authorities[0])
	}
	r := &roamer{
		Mesh: sim.New(sim.Options{Body: body, Seed: 1}), t: t, interest: follow.Request{Results: true},
	}
	r.Run(20 * time.Second)
	return r
}

func (r *roamer) take(events *follow.Events) bool {
	r.interest.Cursor, r.notices = events.Cursor, r.notices+len(events.Motions)
	for _, result := range events.Results {
		if result.Record != nil {
			r.outcomes = append(r.outcomes, result.Slot)
		}
		if result.State == round.Saved {
			r.got = append(r.got, result.Motion.ID)
		} else {
			r.notices++
		}
	}
	return true
}

func (r *roamer) poll(host string) (err error) {
	r.Host(host).Do(func(n *node.Node) {
		who := &follow.Follower{Request: r.interest, Deliver: r.take, End: func(why error) { err = why }}
		n.Feed.Attach(who)
		n.Feed.Detach(who)
	})
	if errors.Is(err, follow.ErrResume) {
		return nil
	}
	return err
}

// stream follows on a host for as long as that runs.
func (r *roamer) stream(host string) {
	var attach func()
	r.Host(host).Do(func(n *node.Node) {
		f := n.Feed
		attach = func() {
			f.Attach(&follow.Follower{Request: r.interest, Deliver: r.take, End: func(why error) {
				if gapOf(why) != nil {
					r.t.Fatal(why)
				}
				n.Env.After(0, attach)
			}})
		}
		attach()
	})
}

// want polls a host for a while, and checks all that the follower has got.
func (r *roamer) want(host string, ids ...string) {
	r.t.Helper()
	for range 30 {
		if err := r.poll(host); err != nil {
			r.t.Fatal(err)
		}
		r.Run(time.Second)
	}
	if got := slices.Sorted(slices.Values(r.got)); !slices.Equal(got, slices.Sorted(slices.Values(ids))) {
		r.t.Fatalf("after polls on %s the follower has %q, want %q", host, got, ids)
	}
}

func (r *roamer) save(authority manifest.AuthorityID, id string) (slot uint64) {
	r.t.Helper()
	r.Run(2*time.Second - r.Now()%(2*time.Second) + 5*time.Millisecond)
	opened, err := r.Hosts[0].Propose(authority, tally.Question{ID: id, Options: []string{"yes", "no"}})
	if err != nil {
		r.t.Fatal(err)
	}
	r.Run(10 * time.Second)
	return opened.Motion.Slot.Number
}

func (r *roamer) amend(change func(*manifest.Body)) {
	chain := r.Hosts[0].Chain
	draft := chain.Latest().Next(sim.Epoch.Add(r.Now()), "")
	change(&draft.Body)
	draft.SetTerms(chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(r.Operator.Signing))
	longer, err := chain.Extend(draft.Encode())
	if err != nil {
		r.t.Fatal(err)
	}
	r.Hosts[0].Install(longer)
	r.Run(20 * time.Second)
}

func addSouth(b *manifest.Body) {
	south := b.Authorities[0]
	south.Name = "south"
	b.Authorities = append(b.Authorities, south)
}

func TestCursorGetsAllRoundsOfAnAuthorityThatWasAddedWhileItWasAway(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		r := newRoamer(t, nil)
		r.want(host)
		r.amend(addSouth)
		r.save(1, "first")
		r.want(host, "first")
	}
}

func TestCursorKeepsItsPlaceOnAHostThatLacksTheManifest(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.Partition(3)
	r.amend(addSouth)
	r.want("b")
	r.save(1, "first")
	r.want("d")
	r.interest.Authorities = []string{"south"}
	if err := r.poll("d"); !refused(err, follow.Behind) {
		t.Errorf("a host that is behind the cursor says %v", err)
	}
	r.want("b", "first")
}

func TestCursorKeepsThePlacesThatAFollowLeavesOut(t *testing.T) {
	r := newRoamer(t, nil)
	r.amend(addSouth)
	r.want("b")
	r.save(1, "south")
	r.interest.Authorities = []string{"main"}
	r.want("b")
	r.interest.Authorities = nil
	r.want("b", "south")
}

func TestAgentThatWasAwayGetsTheRoundsOfTheTermsInWhichItVoted(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.interest.IsAgent, r.interest.Agent = true, 4
	r.save(0, "before")
	r.want("e")
	r.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 2, 3, 4} })
	r.save(0, "joined")
	r.want("e", "joined")
	r.save(0, "last")
	r.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 2, 3} })
	r.save(0, "after")
	r.want("e", "joined", "last")
	r.want("b", "joined", "last")
}

func TestCursorGetsEachOutcomeOnceOnAHostThatIsNoVoter(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.want("b")
	var ids []string
	for i := range 3 * follow.FewSpans {
		ids = append(ids, fmt.Sprint(i))
		r.save(0, ids[i])
		if err := r.poll([]string{"e", "e", "e", "c"}[i%4]); err != nil {
			t.Fatal(err)
		}
	}
	r.save(0, "last")
	r.want("e", append(ids, "last")...)
	if runs, _ := follow.FirstPlace(r.interest.Cursor); runs > follow.FewSpans {
		t.Errorf("the cursor has %d runs", runs)
	}
	r.want("b", append(ids, "last")...)
}

func TestCursorThatBeganOnAFastHostMissesNoRound(t *testing.T) {
	tooltest.Slow(t)
	for name, restart := range map[string]bool{"running": false, "starting": true} {
		t.Run(name, func(t *testing.T) {
			r := newRoamer(t, nil)
			r.save(0, "before")
			r.Host("d").ClockError = 2 * time.Minute
			if restart {
				r.Host("d").Crash()
				r.Host("d").Start()
			}
			r.want("d")
			r.got = nil
			r.save(0, "unheard")
			r.Run(5 * time.Minute)
			r.Host("d").ClockError = 0
			r.save(0, "later")
			r.Run(2 * time.Minute)
			r.want("d", "unheard", "later")
		})
	}
}

func TestSlowClockWindsNoCursorBack(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		r := newRoamer(t, nil)
		r.Run(5 * time.Minute)
		r.save(0, "before")
		r.want(host)
		r.save(0, "after")
		r.Host(host).ClockError = -2 * time.Minute
		for range 4 {
			if err := r.poll(host); err != nil {
				t.Fatal(err)
			}
			r.Run(time.Second / 2)
		}
		r.Host(host).ClockError = 0
		r.want(host, "after")
	}
}

func TestCursorGivesNoticesOnceUnderALongPeriod(t *testing.T) {
	r := newRoamer(t, func(a *manifest.Authority) { a.Period, a.Deadline = 5*time.Minute, 4*time.Second })
	r.interest.IsAgent, r.interest.Motions = true, true
	a := &r.Hosts[0].Chain.Latest().Authorities[0]
	r.Run(a.SlotStart(a.SlotAt(sim.Epoch.Add(r.Now()))+1).Sub(sim.Epoch) - r.Now() + time.Millisecond)
	if err := r.poll("a"); err != nil {
		t.Fatal(err)
	}
	r.Partition(0)
	if _, err := r.Hosts[0].Propose(0, tally.Question{ID: "alone", Options: []string{"yes", "no"}}); err != nil {
		t.Fatal(err)
	}
	r.want("a")
	if r.notices != 2 {
		t.Errorf("one motion and its failure came as %d events", r.notices)
	}
}

// A host that was away can hear of an open round after a newer one.
func TestCursorIsShownAMotionThatComesAfterANewerOne(t *testing.T) {
	r := newRoamer(t, func(a *manifest.Authority) { a.Period, a.Deadline = time.Second, 80*time.Second })
	r.interest = follow.Request{IsAgent: true, Agent: 3, Motions: true}
	r.want("d")
	opened, err := r.Hosts[0].Propose(0, tally.Question{ID: "older", Options: []string{"yes", "no"}})
	if err != nil {
		t.Fatal(err)
	}
	r.Run(5 * time.Second)
	r.interest.Cursor = r.Host("d").Node.Feed.ShowMotion(r.interest.Cursor, opened.Motion.Slot.Number+2)
	if r.want("d"); r.notices != 1 {
		t.Errorf("the older motion came %d times", r.notices)
	}
}

func TestFollowerIsToldOfRoundsThatWerePrunedWhileItWasAway(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		r := newRoamer(t, nil)
		r.want(host)
		r.save(0, "heard")
		r.want(host, "heard")
		lost := r.save(0, "lost")
		r.save(0, "kept")
		r.Run(time.Minute)
		for _, voter := range []int{0, 1, 2, 3, 0} {
			r.Hosts[voter].Do(func(n *node.Node) { n.Rounds.History.Prune(0, lost+1, func(int) {}) })
			r.Run(10 * time.Second)
		}
		err := r.poll(host)
		for i := 0; i < 10 && err == nil; i++ {
			r.Run(time.Second)
			err = r.poll(host)
		}
		if gapOf(err) == nil || !strings.Contains(err.Error(), fmt.Sprint(" to ", lost, " ")) {
			t.Fatalf("slot %d was pruned, and %s says %v", lost, host, err)
		}
		r.interest.Cursor = gapOf(err).Past
		r.want(host, "heard", "kept")

		r.interest.Cursor, r.got = "", nil
		r.want(host)
	}
}

func TestCursorOfAnotherNetworkIsRefused(t *testing.T) {
	trial, r := newRoamer(t, func(a *manifest.Authority) { a.Period = time.Second }), newRoamer(t, nil)
	trial.want("b")
	r.interest.Cursor = trial.interest.Cursor
	if err := r.poll("b"); !refused(err, follow.Invalid) {
		t.Errorf("the host says %v", err)
	}
}

// The host asks where the history begins while its clock is ahead, and there is none yet.
func TestClockThatWasAheadBeforeTheFirstRoundHidesNoOutcome(t *testing.T) {
	r := newRoamer(t, nil)
	r.want("b")
	r.Host("e").ClockError = 4 * time.Hour
	if err := r.poll("e"); err != nil {
		t.Fatal(err)
	}
	r.Run(time.Second)
	r.Host("e").ClockError = 0
	r.save(0, "first")
	r.Run(2 * time.Minute)
	r.want("e", "first")
}
