package round_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// proposeIn has a host wait for a slot with a question of its own, as the API's queue does.
func (w *world) proposeIn(host int, slot uint64) {
	w.Hosts[host].Do(func(n *node.Node) {
		_, err := n.Rounds.ProposeIn(0, slot, question(fmt.Sprint(host, " in ", slot)))
		if busy, ok := errors.AsType[*round.BusyError](err); ok {
			n.Env.After(busy.RetryAfter, func() { w.proposeIn(host, slot) })
		}
	})
}

// reconnect ends a partition. The links that it broke are back within 0.3 s.
func (w *world) reconnect(side []core.HostID) {
	w.Heal()
	for _, host := range side {
		for _, other := range w.Hosts {
			if !slices.Contains(side, other.ID) {
				w.ResetLink(host, other.ID)
			}
		}
	}
}

// The acting host, 0, proposes at the start of each slot. The standby, 1, proposes a slot ahead, and the third opener never.
func wantSavedAsItHeals(t *testing.T, side []core.HostID, slots int, before time.Duration) {
	w := worldWithOpeners(t, 0, 1, 2)
	last := w.propose(0) + uint64(slots)
	w.Run(period / 4)
	w.Partition(side...)
	w.After(time.Duration(slots)*period-period/4-before-10*time.Millisecond, func() { w.reconnect(side) })
	for w.slot() < last {
		w.proposeIn(1, w.slot()+1)
		w.nextSlot()
		w.proposeIn(0, w.slot())
	}
	w.Run(period - 10*time.Millisecond)
	if first, second := w.known(0, last).State, w.known(1, last).State; first != round.Saved && second != round.Saved {
		t.Errorf("at the deadline the openers say %v and %v", first, second)
	}
}

// Host 0 has no quorum and cannot know it yet, and the slot is host 1's by a claim that it cannot hear.
func TestSlotIsSavedThoughItsClaimWasMadeBehindAPartitionThatLeftNoQuorum(t *testing.T) {
	wantSavedAsItHeals(t, []core.HostID{1, 4, 5}, 1, 0)
}

func TestSlotThatBeginsAsAPartitionHealsIsSaved(t *testing.T) {
	tooltest.Heavy(t)
	for _, side := range [][]core.HostID{{1}, {1, 4}, {1, 4, 5}, {0}, {0, 4}} {
		for slots := 1; slots <= 3; slots++ {
			for _, before := range []time.Duration{0, 300 * time.Millisecond} {
				t.Run(fmt.Sprint(side, slots, before), func(t *testing.T) { wantSavedAsItHeals(t, side, slots, before) })
			}
		}
	}
}

// Host 0 has no round of its own to show it that it was cut off, and that host 1 is now acting.
func TestHostThatHasYieldedASlotAsksBeforeItOpensAgain(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	first := w.propose(0)
	w.proposeIn(1, first+1)
	w.Run(period / 2)
	w.Partition(0)
	w.nextSlot()
	w.want(round.Saved, first+1, period/2, 1)
	w.nextSlot()
	w.Hosts[0].Do(func(n *node.Node) {
		if _, err := n.Rounds.Propose(0, question("stale")); !errors.Is(err, round.ErrAsksOthers) {
			t.Errorf("it was told %v", err)
		}
	})
}

func TestVotersDoNotHoldAClaimAgainstAnOpenerThatCannotHaveHeardIt(t *testing.T) {
	w := worldWithOpeners(t, 1, 0, 2)
	for w.nextSlot(); (w.slot()+1)%3 != 1; { // The next slot is the rogue's.
		w.nextSlot()
	}
	w.Run(period - 100*time.Millisecond)
	w.guilty[0] = true
	w.Hosts[0].Do(func(n *node.Node) { claimTo(n, w.slot(), 0, 3, 4, 5, 6) })
	w.want(round.Saved, w.propose(1), period/2)
}

func TestStandbyOpensAtOnceIfTheActingHostHasYielded(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.Hosts[2].Crash()
	w.want(round.Saved, w.propose(0), period/2)
	w.proposeIn(1, w.slot()+1)
	w.nextSlot()
	w.want(round.Saved, w.slot(), 100*time.Millisecond)
}

func TestRogueMotionUnderTheSameIDDoesNotKeepAHostFromItsSlot(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	for w.nextSlot(); (w.slot()+1)%3 != 1; {
		w.nextSlot()
	}
	slot := w.slot() + 1
	w.proposeIn(1, slot)
	w.Hosts[2].Crash() // So host 1 waits for an answer, and hears the rogue first.
	w.Hosts[1].Node.Env.Ports[core.PortClaim] = func(core.Packet) {}
	w.eachSlot(0, func(n *node.Node, number uint64) {
		sendStep(n, number, quorum.CallMotion, question(fmt.Sprint(1, " in ", number)))
	})
	w.want(round.Saved, slot, 2*period, 1)
}

func TestRogueThatKeepsChangingItsClaimGetsOneAnswerForEachSlot(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.nextSlot()
	answers := 0
	w.Hosts[6].Node.Env.Ports[core.PortClaim] = func(p core.Packet) {
		if p.Origin == 1 {
			answers++
		}
	}
	for serial := range uint64(30) {
		w.Hosts[0].Do(func(n *node.Node) {
			c := standby.Claim{Incarnation: n.Env.Incarnation, Serial: serial + 1, Slots: []uint64{w.slot() + 1 + serial%3}}
			n.Env.Net.Flood(nil, core.PortClaim, core.ClassRound, c.Encode())
		})
		w.Run(50 * time.Millisecond)
	}
	if answers != 3 {
		t.Errorf("it answered %d times for 3 slots", answers)
	}
}

// All agents vote yes after 800 ms, well inside the half deadline that the manual gives them.
func TestWaitForYieldsTakesNoTimeFromTheAgents(t *testing.T) {
	tooltest.Slow(t)
	for name, trouble := range map[string]func(*world){
		"calm":                 func(*world) {},
		"the acting host dies": func(w *world) { w.Hosts[0].Crash() },
		"a rogue claims one far slot and never yields": func(w *world) {
			w.Hosts[0].Node.Env.Ports[core.PortClaim] = func(core.Packet) {}
			w.eachSlot(period/2, func(n *node.Node, slot uint64) {
				c := standby.Claim{Incarnation: n.Env.Incarnation, Serial: slot, Slots: []uint64{slot + 8}}
				n.Env.Net.Flood(nil, core.PortClaim, core.ClassRound, c.Encode())
			})
		},
	} {
		w := worldWithOpeners(t, 0, 1)
		w.want(round.Saved, w.propose(0), period)
		w.choose = func(manifest.AgentID) int { return silent }
		for _, h := range w.Hosts {
			n := h.Node
			n.Rounds.Motions.Watch(func(open round.Open) {
				n.Env.After(800*time.Millisecond, func() { n.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, yes) })
			})
		}
		trouble(w)
		undecided := 0
		for range 20 {
			slot := w.propose(1)
			if r := w.want(round.Saved, slot, period, 1); r.Count.Votes[yes] < 4 {
				undecided++
			}
		}
		if undecided > 0 {
			t.Errorf("%s: %d of 20 unanimous votes were saved as undecided", name, undecided)
		}
	}
}

func TestRogueThatShowsATallyAndStallsDoesNotKeepTheNextSlot(t *testing.T) {
	w := worldWithOpeners(t, 1, 0, 2)
	w.want(round.Saved, w.propose(1), period/2)
	w.nextSlot()
	stalled := w.slot()
	w.guilty[0] = true
	w.Hosts[0].Node.Env.Ports[core.PortClaim] = func(core.Packet) {}
	w.Hosts[0].Do(func(n *node.Node) { sendStep(n, stalled, quorum.CallEndorse, question("stalled")) })
	if slot := w.propose(1); slot != stalled+1 {
		t.Errorf("the host that saved last opened %d slots later", slot-stalled)
	}
}

// Host 0 saved last as far as it knows, and is 300 ms from host 1, whose round is slow.
func TestHostThatAsksOutOfTurnWaitsForAFarActingHost(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.want(round.Saved, w.propose(0), period/2)
	for _, other := range w.Hosts[1:] {
		w.Link(0, other.ID).Delay = 300 * time.Millisecond
	}
	w.swallow(quorum.CallCommit)
	next := w.propose(1) + 1
	w.nextSlot()
	w.proposeIn(1, next)
	if _, err := w.try(0, question("rival")); err == nil {
		t.Error("both opened the slot")
	}
}

// deafToClaims keeps all claims from the hosts, until the function that it returns is called.
func (w *world) deafToClaims(hosts ...int) (hear func()) {
	deaf := true
	for _, host := range hosts {
		ports := &w.Hosts[host].Node.Env.Ports
		deliver := ports[core.PortClaim]
		ports[core.PortClaim] = func(p core.Packet) {
			if !deaf {
				deliver(p)
			}
		}
	}
	return func() { deaf = false }
}

func TestHostsThatLackedAQuorumWaitForLinksThatComeBackLate(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	for w.nextSlot(); w.slot()%3 != 1; {
		w.nextSlot()
	}
	w.want(round.Saved, w.propose(0), period/2)
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host < 2 && call.View == 0 }
	slot, hear := w.propose(0)+1, w.deafToClaims(0, 1, 2) // Host 1 owns the next slot.
	w.proposeIn(1, slot)
	w.nextSlot()
	w.After(300*time.Millisecond, hear)
	if _, err := w.try(0, question("rival")); !errors.Is(err, round.ErrNotItsTurn) {
		t.Errorf("the host that saved last was told %v", err)
	}
}

func TestClaimIsRepeatedOnlyWhileItIsUnanswered(t *testing.T) {
	for name, c := range map[string]struct {
		prepare  func(*world)
		repeated bool
	}{
		"answered":                    {func(*world) {}, false},
		"unanswered":                  {func(w *world) { w.Hosts[0].Crash() }, true},
		"answered by the acting host": {func(w *world) { w.Hosts[2].Crash() }, false},
	} {
		w, claims := worldWithOpeners(t, 0, 1, 2), 0
		c.prepare(w)
		w.Hosts[6].Node.Env.Ports[core.PortClaim] = func(p core.Packet) {
			if p.Origin == 1 {
				claims++
			}
		}
		w.nextSlot()
		w.proposeIn(1, w.slot()+1)
		w.Run(period * 9 / 10)
		if claims == 0 || claims > 1 != c.repeated {
			t.Errorf("%s: it claimed %d times", name, claims)
		}
	}
}

func TestOpenerThatIsNoVoterLeavesASlotToAMotionThatItHasHeard(t *testing.T) {
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{1, 0}, nil
	body.Authorities[0].Voters = body.Authorities[0].Voters[2:]
	w := worldOf(t, sim.Options{Body: body})
	w.want(round.Saved, w.propose(1), period/2)
	w.nextSlot()
	w.guilty[0] = true
	w.Hosts[0].Do(func(n *node.Node) { sendStep(n, w.slot(), quorum.CallMotion, question("first")) })
	w.Run(50 * time.Millisecond)
	if _, err := w.try(1, question("second")); err == nil {
		t.Error("it opened a slot whose voters follow another")
	}
}

func TestHostThatLostToARivalGivesBackTheSlotsThatItWillNotOpen(t *testing.T) {
	w := worldWithOpeners(t, 1, 0, 2)
	for w.nextSlot(); (w.slot()+1)%3 != 1; { // The next slot is the rogue's.
		w.nextSlot()
	}
	w.Hosts[0].Do(func(n *node.Node) { claimTo(n, w.slot(), 0, 3, 4, 5, 6) })
	lost := w.propose(1)
	var claimed []uint64
	w.Hosts[2].Node.Env.Ports[core.PortClaim] = func(p core.Packet) {
		if p.Origin == 1 {
			claimed = sure(standby.Decode(p.Payload)).Slots
		}
	}
	w.proposeIn(1, lost+3)
	w.Run(period / 2)
	before := slices.Contains(claimed, lost+3)
	w.Run(period)
	if !before || slices.Contains(claimed, lost+3) {
		t.Errorf("it had claimed the slot: %v, and now claims %v", before, claimed)
	}
}

func TestStandbyWhoseRoundStillWaitsForVotesOpensTheNextSlot(t *testing.T) {
	body := sim.Layout(complete(7))
	body.Authorities[0].Openers, body.Authorities[0].Proposers, body.Authorities[0].Deadline = []manifest.HostID{0, 1, 2}, nil, 2*period
	w := worldOf(t, sim.Options{Body: body})
	w.want(round.Saved, w.propose(0), period/2)
	for w.nextSlot(); w.slot()%3 != 2; {
		w.nextSlot()
	}
	w.choose = func(manifest.AgentID) int { return silent }
	if first := w.propose(1); w.propose(1) != first+1 {
		t.Errorf("after slot %d it opened slot %d", first, w.slot())
	}
}

func TestAnswerThatWasLostIsGivenAgainWhenTheSlotBegins(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.want(round.Saved, w.propose(0), period/2)
	hear := w.deafToClaims(1)
	w.proposeIn(1, w.slot()+1)
	w.Run(period / 2)
	hear()
	w.nextSlot()
	w.want(round.Saved, w.slot(), 100*time.Millisecond)
}

// The standby hears of the other side's rounds only by a record for the slot that it has opened itself.
func TestOpenerThatWasCutOffSoonHasTheRoundsBeforeItsOwn(t *testing.T) {
	w := worldWithOpeners(t, 0, 1, 2)
	w.propose(0)
	w.Run(period / 4)
	side := []core.HostID{1, 4}
	w.Partition(side...)
	missed := w.propose(0)
	w.propose(0)
	w.proposeIn(1, w.slot()+1)
	contested := w.propose(0)
	w.Run(period * 3 / 2)
	if rival := w.known(1, contested); rival.Motion == nil || rival.Record != nil {
		t.Fatalf("the standby has no round of its own: %v", rival.State)
	}
	w.reconnect(side)
	w.propose(0)
	w.want(round.Saved, contested, 10*period, 1, 4)
	w.want(round.Saved, missed, 2*period, 1, 4)
}
