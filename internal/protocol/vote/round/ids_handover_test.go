package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The old voters have cast their ballots when the new ones take over, and would still endorse the tally.
func TestNewVotersLeaveAnIDToTheOldTermsOpenRoundUntilThatFails(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct{ rival, restart bool }{
		"plain": {}, "behind a rival": {rival: true}, "behind a rival, after a blackout": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			body := sim.Layout(complete(9))
			a := &body.Authorities[0]
			a.Voters, a.Openers, a.Proposers, a.Deadline = a.Voters[:4], []manifest.HostID{0, 8}, nil, 20*period
			w := worldOf(t, sim.Options{Body: body})
			old := w.rogue()
			old.count()
			w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
			if c.rival {
				rival := &tally.Motion{Slot: old.Slot, Question: question("rival"), Opened: old.Start(), VoteWithin: old.Deadline / 2}
				rival.Sign(w.Hosts[8].Node.Env.Sign)
				for _, h := range w.Hosts[4:8] {
					h.Install(w.Hosts[0].Chain)
				}
				old.ballots(rival, 4, 5, 6, 7)
			}
			w.Run(4 * period)
			for host := 4; c.restart && host < 8; host++ {
				w.Partition(1, 2, 3)
				w.restart(host, nil)
			}
			w.Run(3 * period)
			cast := func() (count int) {
				r := w.rogue().at(2, w.slot())
				for _, ballot := range r.ballots(r.motion("shed-7"), span(4, 8)...) {
					if ballot != nil {
						count++
					}
				}
				return count
			}
			if count := cast(); count != 0 {
				t.Fatalf("%d new voters cast a ballot on the id", count)
			}
			w.Heal()
			w.want(round.Failed, old.Slot.Number, time.Minute, 4, 5, 6, 7)
			if count := cast(); count != 4 {
				t.Errorf("%d cast one after the first round has failed", count)
			}
		})
	}
}

// The first voters are cut off with an open round. Only the second can show it to the third.
func TestIDOfAnOpenRoundStaysTakenThroughTwoHandovers(t *testing.T) {
	tooltest.Slow(t)
	t.Run("plain", func(t *testing.T) { moveTwiceBesideAnOpenRound(t, false) })
	t.Run("behind a rival", func(t *testing.T) { moveTwiceBesideAnOpenRound(t, true) })
}

func moveTwiceBesideAnOpenRound(t *testing.T, rival bool) {
	body := sim.Layout(complete(12))
	a := &body.Authorities[0]
	a.Voters, a.Openers, a.Proposers, a.Deadline = a.Voters[:4], []manifest.HostID{0, 1}, nil, 30*period
	w := worldOf(t, sim.Options{Body: body})
	old := w.rogue()
	old.count()
	moveTo := func(first manifest.AgentID) {
		w.publish(4, func(b *manifest.Body) {
			b.Authorities[0].Voters = []manifest.AgentID{first, first + 1, first + 2, first + 3}
			b.Authorities[0].Openers = []manifest.HostID{manifest.HostID(first)}
		})
	}
	if moveTo(4); rival {
		m := &tally.Motion{Slot: old.Slot, Question: question("rival"), Opened: old.Start(), VoteWithin: old.Deadline / 2}
		m.Sign(w.Hosts[1].Node.Env.Sign)
		for _, h := range w.Hosts[5:8] {
			h.Install(w.Hosts[4].Chain)
		}
		old.ballots(m, 4, 5, 6, 7)
	}
	w.Run(10 * period)
	w.Partition(0, 1, 2, 3)
	moveTo(8)
	w.Run(10 * period)
	w.dated = rival // Behind a contested slot, an id with no date waits.
	if term := w.savesIn(8); term != 3 {
		t.Fatalf("a new id is saved in term %d", term)
	}
	w.nextSlot()
	slot := w.slot()
	_, _ = w.try(8, question("shed-7"))
	w.Run(period)
	if w.known(8, slot).State == round.Saved {
		t.Error("the third voters save an id that the first may save too")
	}
}
