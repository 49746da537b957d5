package round_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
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

// overdueSlot opens a round that gets no further than its ballots, and runs to just before its deadline.
func (w *world) overdueSlot(watch func(core.HostID, *quorum.Call) bool) (tally.Agreement, *tally.Value) {
	var value *tally.Value
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		if call.Kind == quorum.CallMotion {
			value = call.Value
		}
		if call.View == 0 {
			return call.Kind != quorum.CallEndorse
		}
		return watch(host, call)
	}
	w.propose(0)
	w.Run(period - 10*time.Millisecond)
	return sure(tally.Of(w.Chain, value.Slot)), value
}

func (w *world) delayLinks(delay time.Duration) {
	for _, link := range w.Chain.Latest().Links {
		w.Link(link.A, link.B).Delay = delay
	}
}

func TestHonestClosersDoNotContestASlot(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Millisecond, period / 8} {
		w := newWorld(t, 7)
		turns := map[uint64]bool{}
		a, _ := w.overdueSlot(func(_ core.HostID, call *quorum.Call) bool {
			turns[call.Turn] = true
			return true
		})
		w.delayLinks(delay) // Closing then takes several turns.
		result := w.want(round.Failed, a.Slot.Number, 3*period)
		if len(turns) != 1 || result.Record.View != 1 {
			t.Errorf("with links of %v, %d closers took the slot to view %d", delay, len(turns), result.Record.View)
		}
	}
}

func TestNextCloserGoesOnWhereADeadOneLeftOff(t *testing.T) {
	for _, last := range []quorum.CallKind{quorum.CallEndorse, quorum.CallCommit} {
		w := newWorld(t, 7)
		var a tally.Agreement
		killed := false
		a, _ = w.overdueSlot(func(_ core.HostID, call *quorum.Call) bool {
			for member := range a.Members {
				if !killed && call.Kind == last && round.NextTurn(a, member, sim.Epoch.Add(w.Now()-period/10)) == call.Turn {
					killed = true
					w.After(time.Millisecond, w.Hosts[member].Crash)
				}
			}
			return true
		})
		w.RunUntil(period, func() bool { return killed })
		w.Run(time.Millisecond)
		if result := w.want(round.Failed, a.Slot.Number, period); !killed || result.Record.View != 1 {
			t.Errorf("closer killed: %v; the slot went to view %d", killed, result.Record.View)
		}
	}
}

// lyingCloser returns an overdue slot, and a way for host 3 to poll in it. That host's own closer gets no further than a poll.
func lyingCloser(t *testing.T) (*world, tally.Agreement, func(previous *tally.ViewChange, onReply func(quorum.Reply))) {
	w := newWorld(t, 4)
	w.guilty[3] = true
	var a tally.Agreement
	a, value := w.overdueSlot(func(_ core.HostID, call *quorum.Call) bool {
		return call.Kind == quorum.CallPoll || call.Turn%4 != round.NextTurn(a, 3, sim.Epoch)%4
	})
	return w, a, func(previous *tally.ViewChange, onReply func(quorum.Reply)) {
		poll := &quorum.Call{Kind: quorum.CallPoll, Slot: a.Slot, Value: value, View: 1, ViewChange: previous, Turn: round.NextTurn(a, 3, sim.Epoch.Add(w.Now()))}
		if previous != nil {
			poll.View = previous.View + 1
		}
		w.Hosts[3].Do(func(n *node.Node) {
			n.Gather.NewSeries(0, n.Env.Now()+period/20).Call(gather.Request{Payload: poll.Encode(), Voters: span(0, 3), OnReply: func(_ core.HostID, data []byte) {
				onReply(sure(quorum.DecodeReply(data)))
			}})
		})
	}
}

func TestCloserThatOnlyLooksBusyHoldsUpNoSlot(t *testing.T) {
	w, a, poll := lyingCloser(t)
	for at := time.Duration(0); at < 10*time.Second; at += 5 * time.Millisecond {
		w.After(at, func() { poll(nil, func(quorum.Reply) {}) })
	}
	w.want(round.Failed, a.Slot.Number, 5*time.Second)
}

func viewOf(certificate *tally.ViewChange) uint64 {
	if certificate == nil {
		return 0
	}
	return certificate.View
}

func TestCloserThatRunsThroughViewsHoldsUpNoSlot(t *testing.T) {
	w, a, poll := lyingCloser(t)
	var reached *tally.ViewChange
	var raise func()
	raise = func() {
		var shares []*tally.SignedShare
		previous := reached
		poll(previous, func(reply quorum.Reply) {
			if reply.Report != nil && viewOf(reply.Report.Evidence) > viewOf(reached) {
				reached = reply.Report.Evidence
			}
			if reply.SignedShare != nil {
				shares = append(shares, reply.SignedShare)
			}
			if len(shares) == 3 && reached == previous {
				reached = &tally.ViewChange{View: viewOf(previous) + 1, Groups: []tally.Group{{Certificate: sure(a.AddSignedShares(shares))}}}
			}
		})
		w.After(10*time.Millisecond, raise)
	}
	raise()
	if view := w.want(round.Failed, a.Slot.Number, 5*time.Second).Record.View; view < 3 || view > 10 {
		t.Errorf("the slot closed in view %d", view)
	}
}

// The two that refuse would leave a quorum, but two more are dead.
func TestStepThatSomeRefuseAndTheRestCannotFinishIsGivenUp(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 10)
	struck := false
	a, _ := w.overdueSlot(func(_ core.HostID, call *quorum.Call) bool {
		if call.Kind == quorum.CallEndorse && !struck {
			struck = true
			w.After(0, func() {
				closer := slices.IndexFunc(span(0, 10), func(host core.HostID) bool {
					return round.NextTurn(sure(tally.Of(w.Chain, call.Slot)), int(host), sim.Epoch)%10 == call.Turn%10
				})
				w.Hosts[closer].Crash()
				w.Hosts[(closer+2)%10].Crash()
				w.restart((closer+1)%10, nil)
				w.restart((closer+4)%10, nil)
			})
		}
		return true
	})
	if !w.RunUntil(period, func() bool { return struck }) {
		t.Fatal("no closer proposed")
	}
	w.Run(time.Millisecond)
	w.want(round.Failed, a.Slot.Number, 5*time.Second)
}

// countingSuite counts the sums that all hosts check.
type countingSuite struct {
	keys.Suite
	sums *int
}

func (s countingSuite) Check(claims ...keys.Claim) bool {
	*s.sums += len(claims)
	return s.Suite.Check(claims...)
}

// urgentChecks counts the sums that a host checks on the worker that rounds wait for.
type urgentChecks struct {
	core.Loop
	all, urgent *int
}

func (l urgentChecks) Work(urgency core.Urgency, compute, done func()) {
	l.Loop.Work(urgency, func() {
		before := *l.all
		compute()
		if urgency == core.Urgent || urgency == core.Leading {
			*l.urgent += *l.all - before
		}
	}, done)
}

func TestFalseViewChangesCostTheirSenderAndStopNoRound(t *testing.T) {
	tooltest.Slow(t)
	sums, urgent := 0, 0
	w := worldOf(t, sim.Options{Body: sim.Layout(complete(13)), Suite: countingSuite{sim.Cheap, &sums}})
	w.guilty[12] = true
	tenRounds := func() int {
		sums = 0
		for range 10 {
			if w.want(round.Saved, w.propose(0), period/4).Late {
				t.Fatal("a round was late")
			}
		}
		return sums
	}
	calm := tenRounds()
	victim := w.Hosts[1].Node.Env
	victim.Loop = urgentChecks{victim.Loop, &sums, &urgent}
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		if call.Kind != quorum.CallMotion {
			return true
		}
		a := sure(tally.Of(w.Chain, call.Slot))
		lie := &tally.ViewChange{View: 40}
		for member := range a.Members {
			lie.Groups = append(lie.Groups, tally.Group{Rank: uint64(member)})
			lie.Groups[member].Members.Add(member)
		}
		for i := range 5 {
			poll := &quorum.Call{Kind: quorum.CallPoll, Slot: a.Slot, Value: call.Value, View: 41, ViewChange: lie, Turn: round.NextTurn(a, 12, a.Start())}
			w.After(time.Duration(i)*time.Millisecond, func() { w.tell(12, poll, 0, 1) })
		}
		return true
	}
	// Were each checked, the liar's 600 calls would take 7,800 sums at each victim.
	if attacked := tenRounds(); attacked > calm+200 || urgent > 0 {
		t.Errorf("%d sums were checked where %d would do, and %d of them ahead of a round", attacked, calm, urgent)
	}
}

func TestBacklogIsClosedTogetherAndBesideThePresentRound(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 7)
	w.delayLinks(20 * time.Millisecond)
	w.Partition(0, 1, 2)
	var slots []uint64
	for range 100 {
		slots = append(slots, w.propose(0))
	}
	w.Run(period - 300*time.Millisecond)
	w.Heal()
	connected := w.Now() + time.Second // Links take that long to come back.
	w.Run(time.Second)
	if w.want(round.Saved, w.propose(0), period/4, 0).Late {
		t.Error("the present round was late")
	}
	for i, slot := range slots {
		state := round.Failed
		// The last round had 300 ms left when the links healed, so a list may have saved it.
		if last := w.known(0, slot); i == len(slots)-1 && last.State == round.Saved && !last.Late {
			state = round.Saved
		}
		w.want(state, slot, connected+5*time.Second-w.Now())
	}
}

func TestEachFailedRoundCostsOneClosersTurnHoweverBusyTheHostsAre(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 7)
	for _, h := range w.Hosts {
		h.Overload = 500 * time.Millisecond
	}
	turns := map[uint64]bool{}
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		if call.View > 0 {
			turns[call.Turn] = true
		}
		return call.View > 0 || call.Kind != quorum.CallEndorse // So a round is always in flight.
	}
	var slots []uint64
	for range 60 {
		slots = append(slots, w.propose(0))
	}
	if len(turns) == 0 || len(turns) > len(slots) {
		t.Errorf("closers took up %d turns for %d slots", len(turns), len(slots))
	}
	end := w.Now() + period + 5*time.Second
	for _, slot := range slots {
		w.want(round.Failed, slot, end-w.Now())
	}
}

func TestCallsThatComeAfterTheirDeadlineAreDroppedUnchecked(t *testing.T) {
	r := newWorld(t, 4).rogue()
	m := r.motion("open")
	value := r.tally(m, r.ballots(m, 0, 2, 3))
	r.tap = func(_ core.HostID, call *quorum.Call) bool { return call.View == 0 }
	r.world.Hosts[1].Node.Env.LoadUntil[core.Strained] = time.Hour
	r.world.Hosts[1].Node.Env.Ports[core.PortRound] = func(core.Packet) {}
	r.Run(period)
	replies := append(r.ask(&quorum.Call{Kind: quorum.CallMotion, Value: value}, 1), r.ask(&quorum.Call{Kind: quorum.CallEndorse, Value: value}, 1)...)
	if state := r.known(1, r.Slot.Number).State; len(replies) > 0 || state != 0 {
		t.Errorf("%d replies, and the slot is %v", len(replies), state)
	}
}

func TestOneHostsNoticesUseUpOnlyItsOwnAllowance(t *testing.T) {
	w := worldOf(t, sim.Options{Body: sim.Layout("victim-relay relay-noisy relay-quiet")})
	value := &w.want(round.Saved, w.propose(0), period).Record.Value
	answers := map[core.HostID]int{}
	ask := func(name string, times int) {
		w.Host(name).Do(func(n *node.Node) {
			n.Env.Ports[core.PortRound] = func(core.Packet) { answers[n.Env.Self]++ }
			for turn := range uint64(times) {
				notice := quorum.Notice(n.Env, &quorum.Call{Kind: quorum.CallOverdue, Slot: value.Slot, Value: value, Turn: turn})
				n.Env.Net.Send(core.Path{n.Env.Self, 1, 0}, core.PortRound, core.ClassRound, notice)
			}
		})
		w.Run(20 * time.Millisecond)
	}
	for range 15 {
		ask("noisy", 100)
	}
	ask("quiet", 10)
	w.Run(period / 4)
	if noisy, quiet := answers[w.Host("noisy").ID], answers[w.Host("quiet").ID]; noisy > 500 || quiet != 10 {
		t.Errorf("%d of 1,500 notices were answered, and %d of another host's 10", noisy, quiet)
	}
}

func TestOverdueSlotWaitsForTheRoundInFlightButNotForEver(t *testing.T) {
	w := newWorld(t, 4)
	var began time.Duration
	a, _ := w.overdueSlot(func(core.HostID, *quorum.Call) bool {
		began = cmp.Or(began, w.Now())
		return true
	})
	overdue := w.Now()
	w.choose = func(manifest.AgentID) int { return silent }
	for range 3 { // These get no further than their ballots either, so one is always in flight.
		w.propose(0)
	}
	w.want(round.Failed, a.Slot.Number, 0)
	if waited := began - overdue; waited < period {
		t.Errorf("closing began after %v, in the middle of the next round", waited)
	}
}

func TestSlotClosesThoughEachStepOutlastsATurnOfEveryCloser(t *testing.T) {
	w := newWorld(t, 4)
	a, _ := w.overdueSlot(func(core.HostID, *quorum.Call) bool { return true })
	w.delayLinks(3 * time.Second)
	w.want(round.Failed, a.Slot.Number, time.Minute)
}

func TestHostsThatWakeFromAStallGiveTheNextRoundTimeToArrive(t *testing.T) {
	w := newWorld(t, 7)
	var began time.Duration
	a, _ := w.overdueSlot(func(core.HostID, *quorum.Call) bool {
		began = cmp.Or(began, w.Now())
		return true
	})
	for _, h := range w.Hosts {
		h.Pause()
	}
	w.Run(period * 3 / 2)
	for _, h := range w.Hosts {
		h.Resume()
	}
	woke := w.Now()
	w.want(round.Failed, a.Slot.Number, 5*time.Second)
	if began-woke < period/4 {
		t.Errorf("closing began %v after the stall", began-woke)
	}
}

func TestOneOpenersOverdueSlotDoesNotWaitLongWhileOtherAuthoritiesKeepUp(t *testing.T) {
	body := sim.Layout(complete(4))
	other := body.Authorities[0]
	other.Name = "other"
	body.Authorities = append(body.Authorities, other)
	w := worldOf(t, sim.Options{Body: body})
	a, _ := w.overdueSlot(func(core.HostID, *quorum.Call) bool { return true })
	w.choose = func(manifest.AgentID) int { return silent }
	w.propose(0)
	w.want(round.Failed, a.Slot.Number, period/2)
}

func TestClosersThatTookATurnWithTheirClocksAheadTakeTheNextTrueOne(t *testing.T) {
	w := newWorld(t, 4)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind == quorum.CallMotion }
	slot := w.propose(0)
	w.Run(2 * period)
	w.setClocks(4 * time.Hour)
	w.Run(5 * period)
	w.setClocks(0)
	w.Run(period)
	w.tap = nil
	w.want(round.Failed, slot, 5*period)
}

// Relays drop host 4's notices on every path that it tries, so only those that ride on its searches arrive.
func TestNoticeThatOnlyASearchBringsIsAnswered(t *testing.T) {
	w := newWorld(t, 5)
	w.swallow(quorum.CallEndorse, 4)
	slot := w.propose(0)
	w.Run(period / 4)
	ports := &w.Hosts[4].Node.Env.Ports
	ports[core.PortGather], ports[core.PortHistory] = func(core.Packet) {}, func(core.Packet) {}
	for _, h := range w.Hosts[:4] {
		deliver := h.Node.Env.Ports[core.PortRound]
		h.Node.Env.Ports[core.PortRound] = func(p core.Packet) {
			if p.Flooded {
				deliver(p)
			}
		}
	}
	w.want(round.Saved, slot, time.Minute, 4)
}

// A restart takes the slot to later views. The liar's links are the quickest.
func TestVoterThatAnswersEachPollWithAnOldCertificateHoldsUpNoSlot(t *testing.T) {
	w := newWorld(t, 7)
	w.guilty[6] = true
	w.delayLinks(30 * time.Millisecond)
	for host := range core.HostID(6) {
		w.Link(host, 6).Delay = time.Millisecond
	}
	liar := w.Hosts[6].Node
	send := liar.Gather.Reply
	liar.Gather.Reply = func(in *gather.Incoming, payload []byte) {
		call, share := sure(quorum.DecodeCall(in.Payload)), sure(quorum.DecodeReply(payload)).SignedShare
		if call.Kind == quorum.CallPoll && call.ViewChange != nil && share != nil {
			payload = (&quorum.Report{Slot: call.Slot, Evidence: call.ViewChange, SignedShare: share}).Sign(liar.Env.Sign)
		}
		send(in, payload)
	}
	var a tally.Agreement
	a, _ = w.overdueSlot(func(_ core.HostID, call *quorum.Call) bool { return call.Turn%7 != round.NextTurn(a, 6, sim.Epoch)%7 })
	w.restart(1, nil)
	w.restart(2, nil)
	w.restart(3, nil)
	w.want(round.Failed, a.Slot.Number, 5*time.Second)
}
