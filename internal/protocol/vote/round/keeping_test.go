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
	for _, voters := range []int{4, 5, 6, 7} {
		for _, byCloser := range []bool{false, true} {
			t.Run(fmt.Sprint(voters, " voters, by a closer: ", byCloser), func(t *testing.T) {
				outlast(newWorld(t, voters), byCloser)
			})
		}
	}
}

func TestSavedTallyOutlastsAThirdOfManyVotersOfUnevenWeight(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout(complete(17))
	for _, host := range []int{0, 15, 16} {
		second := body.Agents[host]
		second.Name += "-2"
		body.Authorities[0].Voters, body.Agents = append(body.Authorities[0].Voters, manifest.AgentID(len(body.Agents))), append(body.Agents, second)
	}
	outlast(worldOf(t, sim.Options{Body: body}), false)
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

func TestFalseRecordThatAVoterKeepsIsNeverCalledSaved(t *testing.T) {
	r := newWorld(t, 4).rogue()
	lock := r.invent(r.motion("invented"))
	if kept := r.ask((&quorum.Call{Kind: quorum.CallKeep, Committed: lock.Endorsed}).Carry(lock), 1, 2, 3); len(kept) != 3 {
		t.Fatalf("%d voters keep it", len(kept))
	}
	r.want(round.Failed, r.Slot.Number, 5*period)
}

// notSavedYet is the symptom of a round whose last trip comes too late.
const notSavedYet = "want it certified as saved"

// An ending waits for the point at which a story takes its round to be over.
type ending func(w *world, slot uint64, within time.Duration) round.Result

// wantSaved waits until the opener tells its clients that a tally is saved.
func (w *world) wantSaved(slot uint64, within time.Duration) round.Result {
	w.t.Helper()
	return w.want(round.Saved, slot, within, 0)
}

// wantCertified waits until the opener has made a tally's record, and then until it is saved. Late is that of the first.
func (w *world) wantCertified(slot uint64, within time.Duration) round.Result {
	w.t.Helper()
	if !w.RunUntil(within, func() bool { return w.Hosts[0].Disk.Get("kept-records", core.RowKey(0, slot)) != nil }) {
		w.t.Fatalf("the opener has no record of slot %d", slot)
	}
	made := sim.Epoch.Add(w.Now())
	result := w.want(round.Saved, slot, period/4, 0)
	result.Late = made.After(result.Deadline)
	return result
}

// lateOnLongPaths reports whether a round is late whose trips take 0.6 s each.
func lateOnLongPaths(t *testing.T, voters int) bool {
	w := newWorld(t, voters)
	w.delayLinks(300 * time.Millisecond)
	return w.want(round.Saved, w.propose(0), 2*period, 0).Late
}

func TestRoundOfFiveVotersTakesThreeTrips(t *testing.T) {
	if lateOnLongPaths(t, 5) {
		t.Error("it is late")
	}
}

func TestRoundOfFourVotersTakesThreeTrips(t *testing.T) {
	tooltest.ExpectFailure(t, "KH4c", "it is late")
	if lateOnLongPaths(t, 4) {
		t.Error("it is late")
	}
}
