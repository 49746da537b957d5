package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// loneVoter returns four hosts, of which host 0 alone votes and opens.
func loneVoter() manifest.Body {
	body := layout(4, 1)
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0}, nil
	return body
}

func TestOnlyVoterBeginsWithoutItsHelperButWaitsForItWithASecondDisk(t *testing.T) {
	for name, addHelper := range map[string]func(*manifest.Body){
		"a standby":   func(b *manifest.Body) { b.Authorities[0].Openers = []manifest.HostID{0, 3} },
		"an archiver": func(b *manifest.Body) { b.Archivers = []manifest.HostID{3} },
	} {
		t.Run(name, func(t *testing.T) {
			body := loneVoter()
			addHelper(&body)
			w := newWorld(t, body)
			w.Hosts[3].Crash()
			for host := range 3 {
				w.restart(host, sim.NewDisk())
			}
			w.Run(3 * period)
			slot := w.save()

			w.Hosts[3].Start()
			w.Run(3 * time.Minute)
			w.Partition(3)
			w.restart(1, w.Hosts[1].Disk.Copy())
			w.restart(2, w.Hosts[2].Disk.Copy())
			w.restart(0, sim.NewDisk())
			w.Run(time.Minute)
			if _, err := w.try(0, question("motion 1")); err == nil {
				t.Fatal("it opens a saved id again")
			}
			w.Heal()
			w.wantWhole(slot, 0)
			w.wantSavedOnce(0, "motion 1", slot)
			w.want(history.Empty, slot+1)
		})
	}
}

func TestOnlyVoterCallsNoSlotEmptyThatItsDiskHasLost(t *testing.T) {
	for _, restored := range []bool{true, false} {
		w := newWorld(t, loneVoter())
		w.save()
		w.Run(time.Minute)
		disk := sim.NewDisk()
		if restored {
			disk = w.Hosts[0].Disk.Copy()
		}
		lost, last := w.save(), w.save()
		w.Run(5 * period)
		for _, disk := range []*sim.Disk{disk, nil} {
			w.replaceDisk(0, disk)
			w.Run(time.Minute)
			next := w.save()
			w.want(history.CatchingUp, lost)
			w.want(history.CatchingUp, last)
			if log := w.Hosts[0].Node.Rounds.Log(0); !log.Stranded(lost) || log.Record(next).Motion.Previous < last {
				t.Error("an archive would stop at the lost rounds, or pass them as empty")
			}
			w.Run(5 * period)
			w.want(history.Empty, next+1)
		}
	}
}

func TestOnlyVoterCallsItsDowntimeEmptyAfterAPlainRestart(t *testing.T) {
	w := newWorld(t, loneVoter())
	slot := w.save()
	w.Hosts[0].Crash()
	w.Hosts[3].Crash()
	w.Run(5 * period)
	w.Hosts[0].Start()
	w.Run(time.Minute)
	w.want(history.Saved, slot)
	w.want(history.Empty, slot+2)
}
