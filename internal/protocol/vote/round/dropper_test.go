package round_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Host 0 relays nothing, endorses, and withholds its commitment. Host 3 is then needed, and only a retry reaches it.
func TestVoterThatOnlyARetryReachesStillCommitsByAShortDeadline(t *testing.T) {
	tooltest.Slow(t)
	for delay := 2 * time.Millisecond; delay <= 10*time.Millisecond; delay += time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			body := sim.Layout("h0-h1 h0-h2 h0-h3 h1-h4 h0-h5 h2-h6 h3-h7 h7-h8 h4-h8 h1-h2 h2-h4")
			body.Links = body.Links[1:] // The first was there only to number the hosts.
			a := &body.Authorities[0]
			a.Voters, a.Openers, a.Proposers, a.Deadline = a.Voters[:7], []manifest.HostID{1, 0}, nil, time.Second
			w := worldOf(t, sim.Options{Body: body})
			for _, link := range body.Links {
				w.Link(link.A, link.B).Delay = delay
			}
			w.tap = func(host core.HostID, call *quorum.Call) bool { return host != 0 || call.Kind != quorum.CallCommit }
			// Host 5 could decide the result, so the opener waits for it as long as it may.
			w.choose = func(agent manifest.AgentID) int { return []int{no, yes, yes, no, yes, yes, no}[agent] }
			w.nextSlot()
			for _, behind := range []core.HostID{3, 5} {
				w.Silence(0, behind, true)
				w.Silence(behind, 0, true)
			}
			if _, err := w.try(1, question("shed")); err != nil {
				t.Fatal(err)
			}
			if w.want(round.Saved, w.slot(), time.Second, 1).Late {
				t.Error("it was saved late")
			}
		})
	}
}

// Standby h2 misses an outcome, and its shortest paths to all voters run through a relay that drops its notices.
func TestHostThatMissedAnOutcomeGetsItAroundARelayThatDropsItsNotices(t *testing.T) {
	body := sim.Layout("h0-h1 h2-h3 h3-h0 h3-h1 h2-h4 h4-h5 h5-h0")
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = a.Voters[:2], []manifest.HostID{0, 2}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.Run(10 * period) // Its questions at the start are over, whose loss would move its paths too.
	w.swallow(quorum.CallOutcome, 2)
	relay := w.Hosts[3].Node.Relay
	castBallot := relay.Build
	relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = slices.DeleteFunc(draft.Slices[i].Packets, func(p block.Packet) bool { return p.Entry.Origin() == 2 })
		}
		return castBallot(draft)
	}
	w.want(round.Saved, w.propose(0), 5*period, 2)
}

// Voter h2 misses the start of a term, and its shortest paths to all the others run through a relay that drops its questions.
func TestVoterThatMissedAStartGetsItAroundARelayThatDropsItsQuestions(t *testing.T) {
	body := sim.Layout("h0-h1 h2-h3 h3-h0 h3-h1 h2-h4 h4-h5 h5-h0 h6-h0 h6-h3")
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers = []manifest.AgentID{0, 1, 2, 6}, []manifest.HostID{0}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.Run(10 * period)
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host != 2 || call.Kind != quorum.CallTerms }
	w.Hosts[2].Node.Env.Ports[core.PortHistory] = func(core.Packet) {}
	relay := w.Hosts[3].Node.Relay
	castBallot := relay.Build
	relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = slices.DeleteFunc(draft.Slices[i].Packets, func(p block.Packet) bool { return p.Entry.Origin() == 2 })
		}
		return castBallot(draft)
	}
	w.publish(0, changeRules)
	w.Run(period / 4)
	// In a large electorate, its own turn to collect stops would be minutes away.
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		return call.Kind != quorum.CallStop && call.Kind != quorum.CallTerms
	}
	w.Run(period)
	for range 3 {
		w.want(round.Saved, w.propose(0), period, 0)
	}
	if term := w.Hosts[2].Node.Rounds.Status()[0].Term; term != 2 {
		t.Errorf("it is still in term %d", term)
	}
}

// A step takes 0.4 s. An attack begins that leaves only floods, and cuts off four voters who could have decided.
func TestCloseVoteThatFloodsCarryCountsTheirWaveAndEndsInTime(t *testing.T) {
	tooltest.Slow(t)
	if result := voteCloselyByFloods(t, 17); result.Late || result.Count.Members.Count() != 13 {
		t.Errorf("it counts %d hosts; late: %v", result.Count.Members.Count(), result.Late)
	}
}

func voteCloselyByFloods(t *testing.T, voters int) round.Result {
	w := newWorld(t, voters)
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, int(agent)/(voters-10))] }
	w.delayLinks(190 * time.Millisecond)
	w.want(round.Saved, w.propose(0), period, 0)
	end := core.HostID(voters)
	for voter := range end {
		w.loseRoutedReplies(voter)
	}
	w.Partition(end-4, end-3, end-2, end-1)
	return w.want(round.Saved, w.propose(0), 3*period, 0)
}
