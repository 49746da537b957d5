package desk_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// theft is how a thief with a limit of 10 MW drops each feeder as it opens the next.
type theft struct {
	pause                    time.Duration
	withdraws, forgets, sags bool
}

func (c theft) wantAtMost(t *testing.T, mw float64) {
	w := newWorld(t, 10, tens(4)...)
	w.desks[0], w.desks[1], w.sag = nil, nil, c.sags
	for at := range w.breakers {
		s := &step.Step{Order: step.Order{Given: w.now.UnixMilli(), KW: 10_000}, Open: []int{at}, Notes: step.Notes{Withdraws: c.withdraws}}
		if !c.forgets {
			s.After = w.ledger.Newest().Slot
		}
		if m := w.motion(0, s); w.table.Vote(m, &w.ledger, w.sag) == nil {
			for _, b := range w.breakers {
				b.named = b.named && !c.forgets
			}
			w.save(m, true)
		}
		w.run(c.pause, w.within(10, mw))
	}
}

func TestThiefWhoReleasesNothingStaysWithinTheLimitHoweverLongItWaits(t *testing.T) {
	for name, c := range map[string]theft{
		"it outwaits the ledger":        {pause: 65 * time.Minute, withdraws: true},
		"it feigns to know of no order": {pause: step.Lapse, forgets: true},
	} {
		t.Run(name, func(t *testing.T) { c.wantAtMost(t, 10) })
	}
}

func TestThiefInASagStaysWithinTheLimit(t *testing.T) {
	theft{pause: time.Minute, withdraws: true, sags: true}.wantAtMost(t, 10)
}

// withdrawnLongAgo has f0 unreleased by steps that no host reads any more, and a limit of one feeder.
func withdrawnLongAgo(t *testing.T) *world {
	w := newWorld(t, 10, tens(4)...)
	w.desks[0], w.desks[1], w.breakers[0].stuck = nil, nil, true
	w.propose(0, &step.Step{Order: step.Order{KW: 10_000}, Open: []int{0}})
	for given := range int64(3) {
		w.now = w.now.Add(2 * time.Hour)
		w.propose(0, &step.Step{Order: step.Order{Given: given + 1}, After: w.ledger.Newest().Slot, Notes: step.Notes{Withdraws: given == 0}})
	}
	return w
}

func TestVotersCountAWithdrawalLongAfterItsStep(t *testing.T) {
	w := withdrawnLongAgo(t)
	w.run(time.Second)
	m := w.motion(0, &step.Step{Order: step.Order{Given: 9, KW: 10_000}, After: w.ledger.Newest().Slot, Open: []int{1}})
	if w.table.Vote(m, &w.ledger, false) == nil {
		t.Error("they let a second feeder open")
	}
}

func TestDeskOnANewDiskReleasesWhatOnlyTheVotersRemember(t *testing.T) {
	w := withdrawnLongAgo(t)
	w.breakers[0].LockedOut = true
	w.start(0, desk.Memory{})
	w.report()
	w.order(0, 10, 0)
	w.run(2 * time.Second)
	w.wantOff("f1")
}

func TestStuckBreakerThatFillsTheLimitIsMadeUpForWhoeverSeesASag(t *testing.T) {
	w := newWorld(t, 20, tens(4)...)
	w.sag, w.breakers[0].stuck = true, true // Every step must pass without a sag too.
	w.order(0, 20, 0)
	w.run(2 * time.Second)
	w.wantOff("f1 f2")
}

func TestRotationAtItsLimitGoesThroughAllFeedersWithNoSecondPerson(t *testing.T) {
	w := newWorld(t, 10, tens(8)...)
	w.order(0, 10, time.Minute)
	w.run(17*time.Minute, w.within(0, 10))
	w.wantMoves(7, 4)
}

func TestGatewayThatDiesAfterARestoreTakesNoRoomFromTheNextOrder(t *testing.T) {
	w := newWorld(t, 10, tens(6)...)
	w.order(0, 10, 0)
	w.order(0, 0, 0)
	w.run(time.Minute)
	w.gateways[0].cut, w.now = true, w.now.Add(24*time.Hour)
	w.start(0, w.desks[0].Memory)
	w.run(2 * time.Minute)
	w.order(0, 10, 0)
	w.wantOff("f2")
}

func TestOrderSaysWhichFeedersTakeItsRoomForWantOfAWord(t *testing.T) {
	w := newWorld(t, 10, tens(4)...)
	w.breakers[0].stuck = true
	w.gateways[0].lie = func(r *report.Report) { r.Words["north"].Signature = make([]byte, 64) }
	w.order(0, 10, 0)
	w.run(15 * time.Second)
	w.wantConcern(0, "counted against the limit, until their gateways say that no step has them off: f0")
}

func TestWordsThatFillSeveralStepsAreAllCarried(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 2000, tens(400)...)
	w.desks[1] = nil
	w.order(0, 2000, 0)
	w.give(0, &qmeshv1.OrderRequest{Mw: new(0.0), StageMw: 2000})
	w.order(0, 2000, 0)
	w.run(3 * time.Second)
	w.within(2000, 2000)()
	for _, m := range w.saved {
		if size := len(m.Body()); size > tally.MaxPayload {
			t.Errorf("a step has %d bytes", size)
		}
	}
}

func TestGatewayThatCallsAllFeedersCountedStopsNoShed(t *testing.T) {
	w := newWorld(t, 10, tens(4)...)
	w.gateways[1].lie = func(r *report.Report) { r.Counted["north"] = []int{-1, 0, 1, 2, 3, 3, 99} }
	w.report()
	w.order(0, 10, 0)
	w.run(2 * time.Second)
	w.wantOff("f0")
}

func TestUnreleasedFeederThatASagHasShedTakesNoRoomFromAnOrder(t *testing.T) {
	for _, sags := range []bool{false, true} {
		w := newWorld(t, 20, tens(4)...)
		w.breakers[0].stuck = true
		w.order(0, 10, 0)
		w.run(time.Minute)
		w.order(0, 0, 0)
		w.run(2 * time.Minute)
		b := w.breakers[0]
		w.sag, b.Position, b.Permit, b.OtherShed, b.Order = sags, report.Open, true, true, nil
		w.report()
		w.order(0, 20, 0)
		w.run(5 * time.Second)
		w.run(time.Minute, w.within(30, 30))
		w.wantMoves(0, 0)
	}
}

func TestUnreleasedFeederThatACrewHasOpenedIsNoPartOfALaterOrder(t *testing.T) {
	remembered := newWorld(t, 10, tens(4)...)
	remembered.breakers[0].stuck = true
	for _, s := range []*step.Step{{Order: step.Order{KW: 10_000}, Open: []int{0}}, {Order: step.Order{Given: 1}, Notes: step.Notes{Withdraws: true}}} {
		s.After = remembered.ledger.Newest().Slot
		remembered.propose(0, s)
		remembered.tick()
	}
	newDisk := withdrawnLongAgo(t)
	newDisk.start(0, desk.Memory{})
	for _, w := range []*world{remembered, newDisk} {
		w.run(2 * time.Minute)
		w.byHand(0, report.Open)
		w.order(0, 10, 0)
		w.run(time.Minute)
		w.start(0, w.desks[0].Memory)
		w.run(time.Minute)
		w.wantOff("f0 f1")
		w.wantView(0, 10, 10)
	}
}

func otherDeskBesideACrewsFeeder(t *testing.T, down bool) {
	w := withdrawnLongAgo(t)
	w.start(0, desk.Memory{})
	w.start(1, desk.Memory{})
	w.run(2 * time.Minute)
	w.byHand(0, report.Open)
	memory := w.desks[1].Memory
	if down {
		w.desks[1] = nil
	}
	w.order(0, 10, 0)
	w.run(time.Minute)
	if down {
		w.start(1, memory)
	}
	w.run(time.Minute)
	w.wantView(1, 10, 10)
}

func TestOtherDeskCountsNoCrewsFeederThatWasReleasedForTheVoters(t *testing.T) {
	otherDeskBesideACrewsFeeder(t, false)
}

func TestDeskThatWasDownCountsNoCrewsFeederThatWasReleasedForTheVoters(t *testing.T) {
	otherDeskBesideACrewsFeeder(t, true)
}
