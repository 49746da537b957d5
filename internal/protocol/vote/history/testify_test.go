package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// challenge returns the slots up to the present that the voters do not rule out, and false if no quorum answers.
func (w *world) challenge(host int, from uint64) (slots []uint64, answered bool) {
	c := tally.Challenge{From: from, Count: int(w.slot()-from) + 1}
	hearing, done := tally.NewHearing(c, 0), false
	w.Hosts[host].Do(func(n *node.Node) {
		tooltest.Must(0, n.Rounds.History.Challenge(c, time.Second, func(testimonies [][]byte) {
			for _, signed := range testimonies {
				tooltest.Must(0, hearing.Take(n.Env.Chain, signed))
			}
			done = true
		}))
	})
	if w.RunUntil(time.Minute, func() bool { return done }); hearing.Quorum() == nil {
		return nil, false
	}
	offsets, _ := hearing.Quorum().Possible()
	for offset := range offsets.All() {
		slots = append(slots, from+uint64(offset))
	}
	return slots, true
}

func TestVotersNameJustTheSavedSlots(t *testing.T) {
	tooltest.Slow(t)
	for name, trouble := range map[string]func(w *world){
		"in calm":                 func(*world) {},
		"beside a dead voter":     func(w *world) { w.Hosts[3].Crash() },
		"after a blackout":        func(w *world) { w.blackout() },
		"after a disk is lost":    func(w *world) { w.restart(1, sim.NewDisk()) },
		"after a forced handover": func(w *world) { w.overrideFirstSite(func(*manifest.Body) {}) },
		"beside a dead voter and a restarted one": func(w *world) {
			w.restart(1, w.Hosts[1].Disk.Copy())
			w.Run(time.Minute)
			w.Hosts[3].Crash()
		},
		"while a handover waits": func(w *world) {
			w.Hosts[5].Crash()
			w.Hosts[6].Crash()
			w.amend(moveTo(1, true))
		},
		"once the former voters are gone": func(w *world) {
			w.amend(moveTo(1, true))
			w.Run(time.Minute)
			w.amend(func(b *manifest.Body) { b.Drop(1, 2, 3) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, firstSiteAlone(2))
			first := w.save()
			w.Run(5 * period)
			want := []uint64{first, w.save()}
			w.Run(5 * period)
			trouble(w)
			w.Run(time.Minute)
			if got, _ := w.challenge(4, first); !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		})
	}
}

// Hosts 0 to 2 save a tally. Two of them are restored, and the third is down.
func TestVotersThatMayHaveForgottenATallyDoNotRuleItOut(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	w.Run(time.Minute)
	backups := []*sim.Disk{w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy()}
	w.Hosts[3].Crash()
	slot := w.save()
	w.Hosts[2].Crash()
	for host, disk := range backups {
		w.restart(host, disk)
	}
	w.Hosts[3].Start()
	w.Run(time.Minute)
	if got, answered := w.challenge(3, slot); answered && !slices.Contains(got, slot) {
		t.Error("it is ruled out")
	}
}

func TestTallyThatOnlyItsOpenerHoldsIsNotRuledOut(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	slot := w.open()
	w.RunUntil(period, func() bool { return w.held(0, slot).Record != nil })
	w.Partition(0)
	got, _ := w.challenge(1, slot)
	if w.wantHolders(slot, 0); !slices.Contains(got, slot) {
		t.Error("it is ruled out")
	}
}
