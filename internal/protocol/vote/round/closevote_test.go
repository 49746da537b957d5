package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// closeVote has three of the six "yes" voters of ten held up until the given times.
func closeVote(t *testing.T, resumes ...time.Duration) round.Result {
	t.Helper()
	w := newWorld(t, 10)
	w.choose = func(agent manifest.AgentID) int {
		if agent >= 3 && agent < 7 {
			return no
		}
		return yes
	}
	slot := w.propose(0)
	for i, after := range resumes {
		w.stall(7+i, after)
	}
	return w.want(round.Saved, slot, period, 0)
}

func TestBallotsThatAreStillStreamingInAreWaitedFor(t *testing.T) {
	if result := closeVote(t, 1370*time.Millisecond, 1420*time.Millisecond, 1470*time.Millisecond); result.Count.Winner != yes || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

func TestBallotsBehindALateQuorumAreWaitedForWhileTheLaterStepsFit(t *testing.T) {
	tooltest.Slow(t)
	if result := voteBehindALateQuorum(t, 11); result.Count.Winner != yes || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

// The paths leave no time for a timeout. The quorum is complete only after 1.3 s, and the deciding ballots are close behind.
func voteBehindALateQuorum(t *testing.T, voters int) round.Result {
	w := newWorld(t, voters)
	w.delayLinks(100 * time.Millisecond)
	w.want(round.Saved, w.propose(0), period, 0)
	slot := w.closeVoteAt(900 * time.Millisecond)
	for i := range 4 {
		w.stall(voters-4+i, time.Duration(320+30*i)*time.Millisecond)
	}
	return w.want(round.Saved, slot, period, 0)
}

// Among 3f+1 voters three steps follow the tally, so the deciding ballots of these stories cannot be in time.
func TestWaitForBallotsLeavesTimeToKeepTheRecord(t *testing.T) {
	tooltest.Slow(t)
	if voteBehindALateQuorum(t, 10).Late {
		t.Error("it was late behind a late quorum")
	}
	if loseADecidingVoteOnLongPaths(t, 22, 0).Late {
		t.Error("it was late for a vote that the tree lost")
	}
}

// The ballot that completes a late quorum is a silent agent's.
func TestBallotsBehindALateAbstentionAreWaitedForWhileTheLaterStepsFit(t *testing.T) {
	tooltest.Slow(t)
	for _, choices := range [][]int{
		{no, no, no, yes, yes, yes, silent, yes, yes, yes},
		{no, no, no, no, yes, yes, yes, silent, yes, yes, yes},
	} {
		voters := len(choices)
		w := newWorld(t, voters)
		w.choose = func(agent manifest.AgentID) int { return choices[agent] }
		w.delayLinks(100 * time.Millisecond)
		w.want(round.Saved, w.propose(0), period, 0)
		slot := w.propose(0)
		for i := range 3 {
			w.stall(voters-3+i, time.Duration(1240+10*i)*time.Millisecond)
		}
		w.Run(900 * time.Millisecond)
		w.stall(voters-4, 320*time.Millisecond)
		if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes || result.Late {
			t.Errorf("among %d voters: winner %d, late %v", voters, result.Count.Winner, result.Late)
		}
	}
}

func TestBallotsThatHaveStoppedComingDoNotCostTheRound(t *testing.T) {
	if result := closeVote(t, 1370*time.Millisecond, 2*period, 2*period); result.Count.Winner != tally.Undecided || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

// The later steps take 1.3 s here, so the usual wait for the voter that is gone would cost the round.
func TestCloseVoteOnLongPathsClosesInTime(t *testing.T) {
	w := newWorld(t, 10)
	w.Hosts[9].Crash()
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/4)] }
	for _, other := range w.Hosts[1:] {
		for _, h := range w.Hosts[:other.ID] {
			w.Link(h.ID, other.ID).Delay = 220 * time.Millisecond
		}
	}
	if result := w.want(round.Saved, w.propose(0), period, 0); result.Count.Winner != tally.Undecided || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

// The deciding vote is cast just before half time, and only a flood can bring it.
func TestLateVoteThatTheTreeLosesStillDecides(t *testing.T) {
	w := newWorld(t, 10)
	w.choose = func(agent manifest.AgentID) int { return []int{no, no, no, no, yes, yes, yes, yes, yes, silent}[agent] }
	w.loseRoutedReplies(9)
	slot := w.propose(0)
	w.Run(period * 49 / 100)
	w.Hosts[9].Do(func(n *node.Node) { n.Rounds.Vote(9, 0, slot, yes) })
	if result := w.want(round.Saved, slot, period/2, 0); result.Count.Winner != yes || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

// A busy opener's timers ring late, and its last rounds were slow.
func TestDecidingVoteThatTheTreeLosesIsAskedForWhileTheLaterStepsFit(t *testing.T) {
	tooltest.Slow(t)
	for _, overload := range []time.Duration{0, period / 4} {
		if result := loseADecidingVoteOnLongPaths(t, 23, overload); result.Count.Winner != yes || result.Late {
			t.Errorf("with an overload of %v: winner %d, late %v", overload, result.Count.Winner, result.Late)
		}
	}
}

// A step takes 0.38 s, so the flood that brings the deciding vote must start soon after the quorum's ballots have come.
func loseADecidingVoteOnLongPaths(t *testing.T, voters int, overload time.Duration) round.Result {
	w := newWorld(t, voters)
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, int(agent)/(voters-12))] }
	w.delayLinks(190 * time.Millisecond)
	w.want(round.Saved, w.propose(0), period, 0)
	w.loseRoutedReplies(core.HostID(voters - 1))
	if overload > 0 {
		w.Hosts[0].Overload, w.Hosts[0].Node.Env.LoadUntil[core.Strained] = overload, time.Hour
	}
	return w.want(round.Saved, w.propose(0), period, 0)
}

// loseRoutedReplies has only floods bring a voter's replies to host 0.
func (w *world) loseRoutedReplies(voter core.HostID) {
	env := w.Hosts[0].Node.Env
	deliver := env.Ports[core.PortGather]
	env.Ports[core.PortGather] = func(p core.Packet) {
		if p.Flooded || p.Origin != voter {
			deliver(p)
		}
	}
}

// Ballots trickle in, so hosts 8 and 9 get the motion only with a late list. Host 9 then holds the deciding vote until 1.36 s, for a silent agent.
func TestHostThatGotTheMotionByAListIsWaitedForAsLongAsItWaitsForItsAgents(t *testing.T) {
	w := worldWithASilentAgent(t)
	w.delayLinks(60 * time.Millisecond)
	w.want(round.Saved, w.propose(0), period, 0)
	for _, h := range w.Hosts[8:] {
		deliver := h.Node.Env.Ports[core.PortGather]
		h.Node.Env.Ports[core.PortGather] = func(p core.Packet) {
			if m, err := gather.DecodeCall(p.Payload); err != nil || m.Attempt > 0 {
				deliver(p)
			}
		}
	}
	choose := w.choose
	w.choose = func(agent manifest.AgentID) int {
		if agent < 7 {
			return silent
		}
		return choose(agent)
	}
	slot := w.propose(0)
	for agent := range manifest.AgentID(7) {
		w.Run(90 * time.Millisecond)
		w.Hosts[agent].Do(func(n *node.Node) { n.Rounds.Vote(agent, 0, slot, choose(agent)) })
	}
	if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

func worldWithASilentAgent(t *testing.T) *world { return silentAgentAmong(t, 10) }

// In silentAgentAmong, "yes" needs the vote of the last host, whose second agent is silent.
func silentAgentAmong(t *testing.T, voters int) *world {
	body := sim.Layout(complete(voters))
	body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(len(body.Agents)))
	body.Agents = append(body.Agents, manifest.Agent{Name: "silent", Host: manifest.HostID(voters - 1)})
	w := worldOf(t, sim.Options{Body: body})
	w.choose = func(agent manifest.AgentID) int {
		switch {
		case int(agent) >= voters:
			return silent
		case int(agent) < voters-(voters+1)/2-1:
			return no
		}
		return yes
	}
	return w
}

// The last ballot's host waits for a silent agent, and a stall at the opening has made the paths look long.
func TestVotesThatAHostHoldsForASilentAgentAreWaitedFor(t *testing.T) {
	w := worldWithASilentAgent(t)
	w.propose(0)
	slot := w.propose(0)
	w.stall(0, 600*time.Millisecond)
	if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

// A stall at the opening makes the paths look too long for any wait. The voter that decides was there last time.
func TestVoterThatIsOnlySlowIsWaitedForAfterASlowStart(t *testing.T) {
	w := newWorld(t, 10)
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/4)] }
	w.propose(0)
	slot := w.propose(0)
	w.stall(0, 600*time.Millisecond)
	w.stall(9, 950*time.Millisecond)
	if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

// The paths have really become long, and the voter that is missing was missing before.
func TestVoterThatWasGoneLastTimeGetsNoTimeThatSlowStepsNeed(t *testing.T) {
	tooltest.Slow(t)
	if slowDownWithAVoterGone(t, 11).Late {
		t.Error("it was late")
	}
}

func slowDownWithAVoterGone(t *testing.T, voters int) round.Result {
	w := newWorld(t, voters)
	w.Hosts[voters-1].Crash()
	w.want(round.Saved, w.propose(0), period, 0)
	w.delayLinks(220 * time.Millisecond)
	return w.want(round.Saved, w.closeVoteAt(500*time.Millisecond), 2*period, 0)
}

// closeVoteAt opens a round in which the last six hosts vote in favour and the rest against, all at the given time.
func (w *world) closeVoteAt(after time.Duration) uint64 {
	w.choose = func(manifest.AgentID) int { return silent }
	slot := w.propose(0)
	w.Run(after)
	for host, h := range w.Hosts {
		h.Do(func(n *node.Node) {
			n.Rounds.Vote(manifest.AgentID(host), 0, slot, []int{no, yes}[min(1, host/(len(w.Hosts)-6))])
		})
	}
	return slot
}

// Seven of 22 voters send their ballots one by one, and each could decide.
func TestBallotsThatComeOneByOneLeaveTimeForATimeout(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 22)
	w.choose = func(agent manifest.AgentID) int { return []int{yes, no}[min(1, agent/11)] }
	slot := w.propose(0)
	for i := range 7 {
		w.stall(15+i, 1390*time.Millisecond+time.Duration(i)*55*time.Millisecond)
	}
	w.want(round.Saved, slot, 1700*time.Millisecond, 0)
}

func (w *world) stall(host int, lasting time.Duration) {
	w.Hosts[host].Pause()
	w.After(lasting, w.Hosts[host].Resume)
}

// The first step of a round is the heaviest, and on busy hosts says too much of the next.
func TestWaveOfBallotsIsNotCutShortThoughItIsSlow(t *testing.T) {
	w := newWorld(t, 11)
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/5)] }
	slot := w.propose(0)
	for host := 1; host < 11; host++ {
		w.stall(host, time.Duration(300+60*host)*time.Millisecond)
	}
	if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes || result.Late {
		t.Errorf("winner %d, late %v", result.Count.Winner, result.Late)
	}
}

// The quorum's ballots take 0.8 s, and the one that decides 1.45 s, although it was cast at 0.7 s.
func TestMeshThatIsTooSlowForTheDecidingVoteSavesNoUndecidedTally(t *testing.T) {
	w := newWorld(t, 10)
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/4)] }
	for _, other := range w.Hosts[1:] {
		for _, h := range w.Hosts[:other.ID] {
			w.Link(h.ID, other.ID).Delay = 400 * time.Millisecond
			if other.ID == 9 {
				w.Link(h.ID, other.ID).Delay = 720 * time.Millisecond
			}
		}
	}
	slot := w.propose(0)
	w.RunUntil(time.Minute, func() bool { return w.known(0, slot).Record != nil })
	if result := w.known(0, slot); result.Record == nil || result.State == round.Saved && result.Count.Winner != yes {
		t.Errorf("it is %v, with winner %d", result.State, result.Count.Winner)
	}
}

// The deciding vote is held for a silent agent until 1.05 s, and three steps must follow.
func TestVotesHeldForASilentAgentAreWaitedForOnLongPaths(t *testing.T) {
	tooltest.Slow(t)
	for delay, late := range map[time.Duration]bool{100 * time.Millisecond: false, 220 * time.Millisecond: true} {
		w := worldWithASilentAgent(t)
		w.delayLinks(delay)
		w.propose(0)
		w.nextSlot()
		if result := w.want(round.Saved, w.propose(0), 4*period, 0); result.Count.Winner != yes || result.Late && !late {
			t.Errorf("with links of %v: winner %d, late %v", delay, result.Count.Winner, result.Late)
		}
	}
}

func TestCloseVoteBesideASilentAgentIsWonFromItsFirstRetryOn(t *testing.T) {
	tooltest.Slow(t)
	for _, voters := range []int{10, 11} {
		for _, ms := range []int{140, 160, 180, 220} {
			w := silentAgentAmong(t, voters)
			w.delayLinks(time.Duration(ms) * time.Millisecond)
			fits := voters == 11 && ms <= 180
			for try := range 10 {
				result := w.want(round.Saved, w.propose(0), 4*period, 0)
				if try > 0 && result.Count.Winner != yes || fits && result.Late {
					t.Errorf("%d voters, links of %d ms, try %d: winner %d, late %v", voters, ms, try, result.Count.Winner, result.Late)
				}
			}
		}
	}
}

func TestCloseVotesAreInTimeAgainOnceTheWaitBringsNoWinner(t *testing.T) {
	tooltest.Slow(t)
	w := worldWithASilentAgent(t)
	w.delayLinks(220 * time.Millisecond)
	w.want(round.Saved, w.propose(0), period, 0)
	w.choose = func(agent manifest.AgentID) int { return []int{yes, no, silent}[agent/5] }
	var result round.Result
	for range 5 {
		result = w.want(round.Saved, w.propose(0), 4*period, 0)
	}
	if result.Late {
		t.Error("the fifth is still late")
	}
}

// Every vote is cast at 0.9 s, and the one that decides takes 0.7 s to be heard.
func TestOverloadedOpenerWaitsLongerForVotersThatAreAlive(t *testing.T) {
	w := newWorld(t, 10)
	w.Hosts[0].Overload = 250 * time.Millisecond
	slot := w.closeVoteAt(900 * time.Millisecond)
	w.stall(9, 700*time.Millisecond)
	if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes {
		t.Errorf("winner %d", result.Count.Winner)
	}
}

// Host 12 is gone, and three hosts abstain for their silent agents just as time runs out. The quorum does not need them.
func TestAbstentionsDoNotPutOffATally(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 13)
	w.Hosts[12].Crash()
	w.choose = func(agent manifest.AgentID) int {
		return []int{no, no, no, yes, yes, yes, yes, yes, yes, silent, silent, silent, silent}[agent]
	}
	w.delayLinks(190 * time.Millisecond)
	w.propose(0)
	slot := w.propose(0)
	for i := range 3 {
		w.Link(0, core.HostID(9+i)).Delay = time.Duration(10+50*i) * time.Millisecond
	}
	w.want(round.Saved, slot, 1920*time.Millisecond, 0)
}

// The first quorum has two far hosts in it, since three near ones think. The deciding vote comes at 1.33 s.
func TestNearVotersThatWereSlowShortenTheGuessOfTheNextStep(t *testing.T) {
	w := newWorld(t, 11)
	for far := core.HostID(9); far < 11; far++ {
		for other := range far {
			w.Link(other, far).Delay = 250 * time.Millisecond
		}
	}
	w.choose = func(agent manifest.AgentID) int {
		return []int{no, no, no, no, no, yes, silent, silent, silent, yes, yes}[agent]
	}
	slot := w.propose(0)
	w.Run(700 * time.Millisecond)
	for host := 6; host < 9; host++ {
		w.Hosts[host].Do(func(n *node.Node) { n.Rounds.Vote(manifest.AgentID(host), 0, slot, yes) })
	}
	w.stall(8, 630*time.Millisecond)
	if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes {
		t.Errorf("winner %d", result.Count.Winner)
	}
}

func TestPausedOpenerCutsNoLaterVoteShort(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 10)
	w.delayLinks(40 * time.Millisecond)
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		if host == 1 && call.Kind == quorum.CallCommit {
			w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.View == 0 }
			w.stall(0, 3*period)
		}
		return true
	}
	w.want(round.Saved, w.propose(0), 4*period, 0)
	w.tap = nil
	w.Run(5 * period)
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes, silent}[min(agent/3, 1)+agent/7] }
	slot := w.propose(0)
	w.Run(period / 4)
	w.voteYes(slot)
	if result := w.want(round.Saved, slot, period, 0); result.Count.Winner != yes {
		t.Errorf("it is inconclusive: %s", result.Reason)
	}
}

// Only floods bring replies, and a voter that was there last time is gone. The later steps then take half as long again as any before.
func TestWaitForBallotsLeavesFloodedStepsTimeToMissABeat(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 10)
	w.choose = func(agent manifest.AgentID) int { return []int{no, yes}[min(1, agent/4)] }
	w.delayLinks(150 * time.Millisecond)
	for voter := range core.HostID(10) {
		w.loseRoutedReplies(voter)
	}
	for range 3 {
		w.want(round.Saved, w.propose(0), period, 0)
	}
	w.stall(9, 2*period)
	slot := w.propose(0)
	w.Run(period / 3)
	w.delayLinks(232 * time.Millisecond)
	if result := w.want(round.Saved, slot, period, 0); result.Late {
		t.Error("the round is late")
	}
}
