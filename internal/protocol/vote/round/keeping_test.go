package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestTallyThatOneHostHasCalledSavedOutlastsThatHostAndABlackout(t *testing.T) {
	tooltest.Slow(t)
	for _, voters := range []int{4, 5, 6, 7} {
		for _, byCloser := range []bool{false, true} {
			t.Run(fmt.Sprint(voters, " voters, by a closer: ", byCloser), func(t *testing.T) {
				outlast(newWorld(t, voters), byCloser)
			})
		}
	}
}

// unevenWorld gives some hosts a second agent.
func unevenWorld(t *testing.T, voters int, heavy ...int) *world {
	body := sim.Layout(complete(voters))
	for _, host := range heavy {
		second := body.Agents[host]
		second.Name += "-2"
		body.Authorities[0].Voters, body.Agents = append(body.Authorities[0].Voters, manifest.AgentID(len(body.Agents))), append(body.Agents, second)
	}
	return worldOf(t, sim.Options{Body: body})
}

func TestSavedTallyOutlastsAThirdOfManyVotersOfUnevenWeight(t *testing.T) {
	tooltest.Slow(t)
	outlast(unevenWorld(t, 17, 0, 15, 16), false)
}

// outlast lets only the first host to say saved hear the outcome. That dies at once, with as many others as may, and all the rest lose power.
func outlast(w *world, byCloser bool) {
	voters := len(w.Hosts)
	w.tap = func(host core.HostID, c *quorum.Call) bool {
		return c.Kind != quorum.CallOutcome && (!byCloser || c.Kind != quorum.CallCommit || c.View > 0 || int(host) < 2*voters/3)
	}
	slot, first := w.propose(0), -1
	w.RunUntil(5*period, func() bool {
		for host := range voters {
			if w.known(host, slot).State == round.Saved {
				first = host
			}
		}
		return first >= 0
	})
	if first < 0 {
		w.t.Fatal("no host says saved")
	}
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.tap = nil
	for i := (voters - 1) / 3; i < voters; i++ {
		w.Hosts[(first+i)%voters].Start()
	}
	w.want(round.Saved, slot, time.Minute)
}

func TestSavedTallyIsFoundAgainBehindManySlotsThatCannotClose(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Authorities[0].Period, body.Authorities[0].Deadline = period/4, 15*period
	w := worldOf(t, sim.Options{Body: body})
	slot := w.propose(0)
	w.tap = func(_ core.HostID, c *quorum.Call) bool {
		return c.Kind == quorum.CallMotion || (c.Slot.Number == slot && c.Kind != quorum.CallOutcome)
	}
	for _, h := range w.Hosts[1:] {
		h.Node.Env.Ports[core.PortHistory] = func(core.Packet) {}
	}
	for i := range 40 {
		w.Run(period / 4)
		sure(w.try(0, question(fmt.Sprint("later ", i))))
	}
	if w.want(round.Saved, slot, 0, 0); w.known(1, slot).Record != nil {
		t.Fatal("another host has heard the outcome")
	}
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.tap = nil
	w.Run(time.Minute)
	for _, h := range w.Hosts[1:] {
		h.Start()
	}
	w.want(round.Saved, slot, time.Minute)
}

func TestOnlyTheNearestThirdIsAskedToKeepARecordUnlessSomeAreSilent(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 16)
	w.want(round.Saved, w.propose(0), period)
	for _, silent := range []int{0, 3} {
		asked := map[core.HostID]bool{}
		w.tap = func(host core.HostID, c *quorum.Call) bool {
			if c.Kind == quorum.CallKeep {
				asked[host] = true
			}
			return c.Kind != quorum.CallKeep || int(host) > silent
		}
		if late := w.want(round.Saved, w.propose(0), period).Late; late || (len(asked) < 8) != (silent == 0) {
			t.Errorf("with %d silent, %d were asked; late: %v", silent, len(asked), late)
		}
	}
}

func TestFalseRecordThatAVoterKeepsIsNeverCalledSaved(t *testing.T) {
	r := newWorld(t, 4).rogue()
	lock := r.invent(r.motion("invented"))
	if kept := r.ask((&quorum.Call{Kind: quorum.CallKeep, Committed: lock.Endorsed}).Carry(lock), 1, 2, 3); len(kept) != 3 {
		t.Fatalf("%d voters keep it", len(kept))
	}
	r.want(round.Failed, r.Slot.Number, 5*period)
}

// wantThreeTrips opens a round whose trips take 0.6 s each.
func (w *world) wantThreeTrips() {
	w.delayLinks(300 * time.Millisecond)
	if w.want(round.Saved, w.propose(0), 2*period, 0).Late {
		w.t.Error("it is late")
	}
}

func TestRoundOfFiveVotersTakesThreeTrips(t *testing.T) { newWorld(t, 5).wantThreeTrips() }

func TestRoundOfVotersOfUnevenWeightTakesThreeTrips(t *testing.T) {
	unevenWorld(t, 5, 0, 1).wantThreeTrips()
	unevenWorld(t, 6, 0, 4, 5).wantThreeTrips()
}

func TestRoundOfFourVotersTakesThreeTrips(t *testing.T) {
	tooltest.ExpectFailure(t, "KH4c", "it is late")
	newWorld(t, 4).wantThreeTrips()
}
