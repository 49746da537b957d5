package watch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

type faults = map[core.HostID]watch.Faults

func TestIdleHealthyMeshFloodsNothingAndBlamesNobodyOnSlowLinks(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(8, 0)))
	w.Link(2, 3).Delay = 1500 * time.Millisecond
	w.Run(2 * time.Minute)
	w.wantReach(0, nil, nil)
	w.wantFaults(0, nil)
	if w.floods > 0 || len(w.watches[0].ClocksApart()) > 0 {
		t.Errorf("%d floods, and clocks apart on %v", w.floods, w.watches[0].ClocksApart())
	}
}

func TestDeadAndPausedHostsAreDownOnEveryHostAndThoseBehindThemAreNotBlamed(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(12, 0)))
	w.Hosts[4].Crash()
	w.Hosts[8].Pause()
	w.Run(10 * time.Second)
	w.wantReach(0, []int{4, 8}, []int{5, 6, 7})
	w.wantReach(6, []int{4, 8}, []int{0, 1, 2, 3, 9, 10, 11})

	w.Hosts[1].Crash()
	w.Hosts[1].Start()
	w.Run(4 * time.Second)
	w.wantReach(1, []int{4, 8}, []int{5, 6, 7})

	w.Hosts[8].Resume()
	w.Run(6 * time.Second)
	for _, viewer := range []core.HostID{0, 6, 8} {
		w.wantReach(viewer, []int{4}, nil)
	}
}

func TestLiarCanSlanderOnlyItsOwnLinksAndAgents(t *testing.T) {
	w := newWorld(t, sim.Layout(ring(6, 0)))
	lie := wire.Writer{2, 99}
	(&watch.Report{Lost: []core.HostID{1, 2, 5, 900}, Silent: []round.Voter{{Agent: 1}, {Agent: 900}, {Authority: 9, Agent: 3}}}).Put(&lie)
	summary := wire.Writer{3, 0, 0, 0, 1}
	(&watch.Run{From: 5, To: 5, Term: 1, Roll: &tally.Roll{}}).Put(&summary)
	w.Hosts[3].Do(func(n *node.Node) {
		n.Env.Net.Flood(nil, core.PortWatch, core.ClassAudit, lie)
		n.Env.Net.Flood(nil, core.PortWatch, core.ClassAudit, summary)
	})
	w.Run(3 * time.Second)
	w.wantReach(0, nil, nil)
	if links := w.watches[0].LinksDown(); !slices.Equal(links, []manifest.Link{{A: 2, B: 3}}) {
		t.Errorf("links %v are down", links)
	}
	motion := &tally.Motion{Slot: tally.Slot{Term: 1, Number: 5}, Statement: core.Statement{Host: 3}}
	if silent := w.watches[0].Report(3).Silent; len(silent) > 0 || w.watches[0].RunOf(motion) != nil {
		t.Errorf("the liar was believed about %v, or about a round", silent)
	}
	w.Run(time.Minute)
	if links := w.watches[0].LinksDown(); len(links) > 0 {
		t.Errorf("a report that was not repeated still holds %v down", links)
	}
}

func TestWrongClockIsJudgedAgainstNeighbours(t *testing.T) {
	for _, shift := range []time.Duration{-50 * 365 * 24 * time.Hour, -3 * time.Second, 3 * time.Second, 24 * time.Hour} {
		w := newWorld(t, sim.Layout("a-b b-c c-d d-a d-leaf"))
		w.Hosts[3].ClockError = shift
		w.Run(10 * time.Second)
		w.wantFaults(1, faults{3: watch.WrongClock})
		if got := w.watches[3].ClockError(); (got + shift).Abs() > time.Second {
			t.Errorf("a clock set on by %v is found %v behind", shift, got)
		}
		w.Hosts[3].ClockError, w.Hosts[4].ClockError = 0, shift
		w.Run(12 * time.Second)
		w.wantFaults(1, faults{4: watch.WrongClock})
	}
}

func TestNeighboursThatRunAheadOverruleNoClockThatWasOnceRight(t *testing.T) {
	w := newWorld(t, sim.Layout("a-b b-c c-a"))
	w.Run(5 * time.Second)
	w.Hosts[1].ClockError, w.Hosts[2].ClockError = time.Hour, time.Hour
	w.Run(time.Minute)
	if behind, counted := w.watches[0].ClockError(), w.watches[0].SlowFromStart(); behind <= 0 || counted != 0 {
		t.Errorf("it is found %v behind, and %v counts", behind, counted)
	}
}

func TestRoundThatAHostVotesInBearsOutItsClockAgainstItsNeighbours(t *testing.T) {
	body := sim.Layout("a-b a-c b-d c-d")
	body.Authorities[0].Voters = []manifest.AgentID{0, 3}
	other := body.Authorities[0] // So most voting hosts are fast, and their answers settle nothing.
	other.Name, other.Voters, other.Openers, other.Proposers = "other", []manifest.AgentID{1, 2}, []manifest.HostID{1}, nil
	body.Authorities = append(body.Authorities, other)
	w := newWorld(t, body)
	w.Hosts[1].ClockError, w.Hosts[2].ClockError = time.Hour, time.Hour
	w.Hosts[3].Crash()
	w.Hosts[3].Start()
	w.Run(time.Minute)
	before := w.watches[3].SlowFromStart()
	w.rounds(2)
	if after := w.watches[3].SlowFromStart(); before <= 0 || after != 0 {
		t.Errorf("%v counts before the rounds, and %v after", before, after)
	}
}

func TestClocksThatNobodyOutvotesAreReportedAsApart(t *testing.T) {
	w := newWorld(t, sim.Layout(ring(4, 0)))
	w.Hosts[2].ClockError, w.Hosts[3].ClockError = time.Hour, time.Hour
	w.Run(12 * time.Second)
	w.wantFaults(0, nil)
	if apart := w.watches[0].ClocksApart(); len(apart) != 2 {
		t.Errorf("clocks are apart on %v", apart)
	}
}

func TestFailingDiskAndSilentAgentsAreKnownEverywhereAndSlowAgentsAreNeither(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(13, 5)))
	w.thinks[6], w.thinks[7] = time.Hour, 500*time.Millisecond
	w.rounds(1)
	w.Hosts[9].Disk.Full = true
	w.rounds(8)
	w.wantFaults(3, faults{9: watch.DiskFailing})
	for _, h := range w.Hosts {
		if silent := w.watches[3].Report(h.ID).Silent; (len(silent) > 0) != (h.ID == 6) {
			t.Errorf("host %d has silent agents %v", h.ID, silent)
		}
		if absent := w.watches[3].Ledger(0).Absent(int(h.ID), h.ID); absent != nil {
			t.Errorf("host %d is held absent for no known cause", h.ID)
		}
	}
	w.Hosts[6].Do(func(n *node.Node) { n.Rounds.Vote(6, 0, 1, 0) })
	w.Run(time.Millisecond)
	if silent := w.watches[6].Report(6).Silent; len(silent) > 0 {
		t.Errorf("agents %v have voted, and are still silent", silent)
	}
}

func TestHostWhoseRepliesNeverArriveKnowsThatItIsNotCounted(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(7, 3)))
	gatherer := w.Hosts[5].Node.Gather
	reply := gatherer.Reply
	gatherer.Reply = func(*gather.Incoming, []byte) {}
	w.rounds(2)
	w.wantFaults(3, nil)
	w.rounds(3)
	w.wantFaults(3, faults{5: watch.NotCounted})
	gatherer.Reply = reply
	w.rounds(2)
	w.wantFaults(3, nil)
}

// outsider returns a mesh whose last host takes no part in its authority.
func outsider(hosts, chord int) manifest.Body {
	body := sim.Layout(ring(hosts, chord))
	body.Authorities[0].Voters = body.Authorities[0].Voters[:hosts-1]
	return body
}

func TestHostThatTakesNoPartSeesEachRoundOnceAndSeesTheAuthorityGoQuiet(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(8, 3))
	marked := 0
	w.watches[7].Marked.Watch(func(watch.Marked) { marked++ })
	w.rounds(2)
	w.Run(10 * time.Minute)
	if ledger := w.watches[7].Ledger(0); ledger.Followed() || ledger.Quiet() {
		t.Error("an authority that is seldom used is quiet")
	}
	w.rounds(10)
	if w.watches[7].Ledger(0).Quiet() || marked != 12 {
		t.Errorf("%d of 12 rounds were marked, or the authority is quiet already", marked)
	}
	w.Run(20 * time.Second)
	w.Hosts[7].Crash()
	w.Hosts[7].Start()
	w.Run(4 * time.Second)
	if !w.watches[7].Ledger(0).Quiet() || !w.watches[4].Ledger(0).Quiet() {
		t.Error("the authority is not quiet")
	}

	for host := range core.HostID(4) {
		w.thinks[host] = time.Hour
	}
	w.rounds(3)
	var kinds []watch.IncidentKind
	for _, incident := range w.watches[7].Ledger(0).Incidents {
		kinds = append(kinds, incident.Kind)
	}
	if run := w.watches[7].Ledger(0).UndecidedRun(); run != 3 || !slices.Equal(kinds, []watch.IncidentKind{watch.Quiet, watch.Undecided}) {
		t.Errorf("%d undecided rounds, in incidents %v", run, kinds)
	}
}

func TestWhoWasMissingIsTheSameOnEveryVoterAndLater(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(13, 5)))
	w.Hosts[4].Crash()
	w.Hosts[11].Crash()
	w.rounds(3)
	saved := w.rounds(1)
	dead := []int{4, 6, 8, 9, 11}
	for _, host := range dead {
		w.Hosts[host].Crash()
	}
	failed := w.rounds(1)
	check := func(when string) {
		for _, h := range w.Hosts {
			if h.Node == nil {
				continue
			}
			result, _ := h.Node.Rounds.History.Log(0).Held(failed.Slot.Number)
			if result.Roll == nil || !slices.Equal(slices.Collect(result.Roll.Silent.All()), dead) || result.Roll.Refused.Count() > 0 {
				t.Errorf("%s, host %d has the roll %v of the failed round: %s", when, h.ID, result.Roll, result.Reason)
			}
			run := w.watches[h.ID].RunOf(saved)
			if run == nil || !slices.Equal(slices.Collect(run.Silent.All()), []int{4, 11}) {
				t.Errorf("%s, host %d has the run %v of the saved round", when, h.ID, run)
			}
		}
	}
	check("while overdue")
	for _, host := range dead {
		w.Hosts[host].Start()
	}
	w.Run(30 * time.Second)
	w.rounds(5)
	for _, h := range w.Hosts {
		h.Crash()
		h.Start()
	}
	w.Run(10 * time.Second)
	check("after a blackout")
}

func TestStoredRollsAreBoundedForEachOpener(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(4, 0)))
	honest := w.rounds(1)
	for slot := uint64(0); slot < 1200; slot += 6 {
		packet := wire.Writer{3, 0, 0, 0, 6}
		for i := range uint64(6) {
			(&watch.Run{From: slot + i, To: slot + i, Term: 1, Roll: &tally.Roll{}}).Put(&packet)
		}
		w.Hosts[1].Do(func(n *node.Node) { n.Env.Net.Flood(nil, core.PortWatch, core.ClassAudit, packet) })
		w.Run(4 * time.Second)
	}
	rows := 0
	w.Hosts[3].Disk.Scan("rolls", nil, func(_, _ []byte) bool { rows++; return true })
	if rows != 1024+1 || w.watches[3].RunOf(honest) == nil {
		t.Errorf("%d rows are stored, or another opener's roll is gone", rows)
	}
}

func TestReportsOfAMeshInTurmoilStayWithinTheirRate(t *testing.T) {
	tooltest.Heavy(t)
	const hosts, seconds = 120, 30
	w := newWorld(t, sim.Layout(ring(hosts, 11)))
	for range seconds {
		for _, watcher := range w.watches {
			watcher.DiskLow = !watcher.DiskLow
		}
		w.Run(time.Second)
	}
	if most := 40*seconds + 4*hosts; w.floods > most || w.floods < most/2 {
		t.Errorf("%d floods, want about %d at most", w.floods, most)
	}
}

func TestNeighbourWhoseHeartbeatsAreCrowdedOutIsNotLostWhileItsFramesCome(t *testing.T) {
	w := newWorld(t, sim.Layout(ring(4, 0)))
	w.Hosts[2].Node.Env.Ports[core.PortWatch] = func(core.Packet) {}
	w.Run(20 * time.Second)
	w.wantReach(2, nil, nil)
}

func TestSummariesOfFortyAuthoritiesStayWithinTheirRateAndMissNoRound(t *testing.T) {
	tooltest.Slow(t)
	const hosts, authorities, rounds = 44, 40, 16
	body := sim.Layout(ring(hosts, 7))
	body.Authorities = nil
	for i := range manifest.AgentID(authorities) {
		body.Authorities = append(body.Authorities, manifest.Authority{
			Name: fmt.Sprint("a", i), Openers: []core.HostID{core.HostID(i + 1), core.HostID(i + 2)},
			Proposers: []manifest.AgentID{i + 1}, Voters: []manifest.AgentID{i + 1, i + 2, i + 3, i + 4},
		})
	}
	w, marked := newWorld(t, body), 0
	w.watches[0].Marked.Watch(func(watch.Marked) { marked++ })
	w.look(0)
	w.floods, w.floodBytes = 0, 0
	var atFirst int
	for n := range rounds {
		if n == rounds/2 {
			atFirst = w.floods
		}
		for id := range manifest.AuthorityID(authorities) {
			w.Hosts[id+1].Do(func(host *node.Node) {
				if _, err := host.Rounds.Propose(id, tally.Question{ID: fmt.Sprint(n), Options: []string{"yes", "no"}}); err != nil {
					t.Error(err)
				}
			})
		}
		w.Run(period)
	}
	floods, bytes, seconds := w.floods, w.floodBytes, int(rounds*period.Seconds())
	if steady := floods - atFirst; steady > 2*authorities {
		t.Errorf("%d floods in the last %d s, when nothing changed", steady, seconds/2)
	}
	w.Run(10 * period)
	t.Logf("%d floods and %d bytes of summaries a second", floods/seconds, bytes/seconds)
	if marked != authorities*rounds || floods > 11*seconds {
		t.Errorf("%d of %d rounds were marked, by %d floods in %d s", marked, authorities*rounds, floods, seconds)
	}
}

func TestOpenerCannotCallAHostAbsentFromTalliesThatCountIt(t *testing.T) {
	w := newWorld(t, sim.Layout(ring(4, 0)))
	w.Hosts[2].Crash() // So every tally needs host 3.
	w.Hosts[0].Node.Rounds.Rolls = core.Event[round.RollCall]{}
	lie := wire.Writer{3, 0, 0, 0, 1}
	(&watch.Run{From: 1, To: 1 << 40, Term: 1, Roll: &tally.Roll{Silent: wire.Bits{1 << 3}}}).Put(&lie)
	w.Hosts[0].Do(func(n *node.Node) { n.Env.Net.Flood(nil, core.PortWatch, core.ClassAudit, lie) })
	if w.watches[3].RunOf(w.rounds(5)) == nil {
		t.Fatal("the lie did not arrive")
	}
	w.wantFaults(3, nil)
}

func TestRoundsThatFailNowAndThenAreNoticedAndOneOutageIsNot(t *testing.T) {
	w := newWorld(t, sim.Layout(ring(4, 0)))
	for outages := 1; outages <= 2; outages++ {
		w.rounds(1)
		w.Hosts[2].Crash()
		w.Hosts[3].Crash()
		w.rounds(2)
		w.Hosts[2].Start()
		w.Hosts[3].Start()
		w.Run(10 * time.Second)
		w.rounds(1)
		if got := w.watches[1].Ledger(0).Relapses(10); got != outages {
			t.Errorf("%d relapses after %d outages", got, outages)
		}
	}
}

func TestHostThatWasPausedOrCutOffBlamesNobodyForTheRoundsThatItMissed(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring(7, 3)+" h6-leaf"))
	w.rounds(1)
	w.thinks[3], w.thinks[4] = time.Hour, time.Hour // So the missing ballots could have changed each tally.
	w.Hosts[6].Pause()
	w.rounds(8)
	clear(w.thinks)
	w.Link(6, 7).Delay = 100 * time.Millisecond // So no later tally waits for the leaf.
	w.Hosts[6].Resume()
	var watchBoth func()
	watchBoth = func() {
		for _, host := range []core.HostID{6, 7} {
			if w.watches[host].Report(host).Faults != 0 || len(w.Hosts[host].Node.Rounds.Status()[0].LeftOut) > 0 {
				t.Fatalf("host %d says that it is not counted", host)
			}
		}
		w.After(100*time.Millisecond, watchBoth)
	}
	watchBoth()
	w.rounds(8)
}

func TestBadNewsIsReportedAtItsFixedPaceWhateverTheLoad(t *testing.T) {
	floods := func(overload time.Duration) int {
		w := newWorld(t, sim.Layout(ring(4, 0)))
		w.Hosts[0].Overload = overload
		sent := 0
		receive := w.Hosts[1].Node.Env.Ports[core.PortWatch]
		w.Hosts[1].Node.Env.Ports[core.PortWatch] = func(p core.Packet) {
			if p.Flooded && p.Origin == 0 {
				sent++
			}
			receive(p)
		}
		w.Hosts[2].Crash()
		w.Hosts[3].Crash()
		w.Run(time.Minute)
		sent = 0
		w.rounds(20)
		return sent
	}
	if calm, overloaded := floods(0), floods(time.Millisecond); overloaded != calm || calm < 20 || calm > 48 {
		t.Errorf("20 failed rounds took %d floods when calm, and %d when overloaded", calm, overloaded)
	}
}

func TestOutageThatAHostSawOnlyPartOfIsMarkedPartial(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(8, 3))
	w.rounds(3)
	for _, host := range []int{2, 4, 6} {
		w.Hosts[host].Crash()
	}
	w.rounds(14)
	for _, host := range []int{1, 7} {
		w.Hosts[host].Crash()
		w.Hosts[host].Start()
	}
	w.Run(10 * time.Second)
	w.rounds(2)
	for host, partial := range map[core.HostID]bool{0: false, 1: true, 7: true} {
		got := w.watches[host].Ledger(0).Incidents
		if len(got) != 1 || got[0].Partial != partial || (!partial && got[0].Rounds != 16) {
			t.Errorf("host %d has the incidents %+v, of 16 rounds that were not saved", host, got)
		}
	}
}

func TestRoundsThatAHostMissedAreNoQuietTime(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(8, 3))
	w.rounds(5)
	w.Hosts[5].Crash()
	w.Hosts[7].Pause()
	w.rounds(40)
	w.Hosts[5].Start()
	w.Hosts[7].Resume()
	w.rounds(10)
	if got := w.watches[5].Ledger(0).Incidents; len(got) > 0 {
		t.Errorf("a voter that has caught up has the incidents %+v", got)
	}
	if got := w.watches[7].Ledger(0).Incidents; slices.ContainsFunc(got, func(i watch.Incident) bool { return !i.Partial }) {
		t.Errorf("a host that was paused is sure of the incidents %+v", got)
	}
}

func TestOneMotionsRetriesShowNoPace(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, outsider(9, 4))
	w.Hosts[2].Crash()
	w.Hosts[3].Crash()
	w.Hosts[5].Crash()
	for range 6 {
		w.proposed = 0
		w.rounds(1)
	}
	w.Run(2 * time.Minute)
	for _, viewer := range []core.HostID{1, 8} {
		if ledger := w.watches[viewer].Ledger(0); len(ledger.Marks) != 6 || ledger.Quiet() {
			t.Errorf("after %d rounds on one motion, host %d finds the authority quiet: %v", len(ledger.Marks), viewer, ledger.Quiet())
		}
	}
}

func TestRoundsThatEndAfterLaterOnesAreInTheIncidents(t *testing.T) {
	body := sim.Layout(ring(4, 0))
	body.Authorities[0].Deadline = 4 * period
	w := newWorld(t, body)
	w.rounds(2)
	for slot := range 6 {
		for host := range core.HostID(4) {
			w.thinks[host] = map[bool]time.Duration{true: time.Hour}[slot < 2]
		}
		w.Run(period - w.Now()%period + 5*time.Millisecond)
		if _, err := w.Hosts[0].Propose(0, tally.Question{ID: fmt.Sprint("spell ", slot), Options: []string{"yes", "no"}}); err != nil {
			t.Fatal(err)
		}
		w.Run(period / 2)
	}
	w.Run(5 * period)
	if got := w.watches[1].Ledger(0).Incidents; len(got) != 1 || got[0].Kind != watch.Undecided || got[0].Rounds != 2 || got[0].To != got[0].From+1 {
		t.Errorf("two rounds with no winner give %+v", got)
	}
}

func TestFormerVoterGoesOnSeeingTheRoundsOfAnAuthorityThatHasMoved(t *testing.T) {
	body := sim.Layout(ring(6, 2))
	main := &body.Authorities[0]
	main.Voters, main.Openers, main.Proposers = main.Voters[:4], []manifest.HostID{0}, nil
	w := newWorld(t, body)
	w.rounds(2)
	draft := w.Chain.Latest().Next(sim.Epoch.Add(w.Now()), "")
	draft.Authorities[0].Voters = []manifest.AgentID{0, 1, 4, 5}
	draft.SetTerms(w.Chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	w.Hosts[0].Install(tooltest.Must(w.Chain.Extend(draft.Encode())))
	w.Run(5 * period)
	newest := w.rounds(3)
	if last, _ := w.watches[2].Ledger(0).Last(); last.Slot != newest.Slot.Number || last.State != round.Saved {
		t.Errorf("its last round is %+v, and not that of slot %d", last, newest.Slot.Number)
	}
}

func TestReportThatIsLostOnItsWayIsSoonRepeated(t *testing.T) {
	w := newWorld(t, sim.Layout("a-b b-c c-d"))
	w.Run(time.Minute)
	ports := &w.Hosts[0].Node.Env.Ports
	receive, lost := ports[core.PortWatch], false
	ports[core.PortWatch] = func(p core.Packet) {
		if p.Origin == 2 && p.Flooded && !lost {
			lost = true
		} else {
			receive(p)
		}
	}
	w.Hosts[3].Crash()
	w.RunUntil(time.Minute, func() bool { return lost })
	w.Run(4 * time.Second)
	w.wantReach(0, []int{3}, nil)
}
