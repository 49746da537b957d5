package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// challenge returns the slots up to the present that the voters do not rule out, and false if no quorum answers.
func (w *world) challenge(host int, from uint64) (slots []uint64, answered bool) {
	quorum := w.hear(host, from)
	if quorum == nil {
		return nil, false
	}
	return slotsAt(from, quorum.Possible()), true
}

func (w *world) hear(host int, from uint64) *tally.Panel {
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
	w.RunUntil(time.Minute, func() bool { return done })
	return hearing.Quorum()
}

func slotsAt(from uint64, offsets wire.Bits) (slots []uint64) {
	for offset := range offsets.All() {
		slots = append(slots, from+uint64(offset))
	}
	return slots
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

func TestPrunedTallyIsNotRuledOutAndIsToldFromOneInForce(t *testing.T) {
	tooltest.Slow(t)
	for name, renewed := range map[string][]int{"on their own disks": nil, "on new disks": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, layout(5, 4))
			pruned := w.save()
			w.Run(3 * period)
			kept := w.save()
			w.prune(pruned+1, 0, 1, 2, 3)
			w.Run(period)
			w.wantHolders(pruned)
			for _, host := range renewed {
				w.restart(host, sim.NewDisk())
				w.Run(time.Minute)
			}
			quorum := w.hear(4, pruned)
			if got := slotsAt(pruned, quorum.Possible()); !slices.Equal(got, []uint64{pruned, kept}) {
				t.Errorf("slots %d and %d were saved, and %v are possible", pruned, kept, got)
			}
			if unpruned, _ := quorum.Unpruned(); !slices.Equal(slotsAt(pruned, unpruned), []uint64{kept}) {
				t.Errorf("slot %d is kept, and %v must be verified", kept, slotsAt(pruned, unpruned))
			}
		})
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
