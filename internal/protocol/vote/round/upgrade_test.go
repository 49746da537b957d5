package round_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// storeOldHandover writes on some hosts' disks what the first release kept of a handover.
func (w *world) storeOldHandover(chain *manifest.Chain, term, number uint64, hosts ...int) {
	old := sure(tally.Of(chain, tally.Slot{Term: term, Number: number}))
	var body wire.Writer
	old.Slot.Put(&body)
	body.Uint(term + 1)
	stopped := w.thief().certify(old, old.Manifest.Digest("stop", body))
	stopped.Put(&body)
	body.Bool(false)
	for _, host := range hosts {
		w.Hosts[host].Disk.Put("handovers", binary.BigEndian.AppendUint64(make([]byte, 4), term+1), body)
	}
}

func TestHandoversOfTheFirstReleaseGetTheirCertificateWithNoNewManifest(t *testing.T) {
	body := sim.Layout(complete(4))
	body.FirstLayout = true
	w := worldOf(t, sim.Options{Body: body})
	saved := w.propose(0)
	w.Run(period)
	for _, h := range w.Hosts {
		h.Crash()
	}
	var chain *manifest.Chain
	for range 2 {
		chain = w.publish(0, func(b *manifest.Body) {
			b.FirstLayout = true
			b.Authorities[0].WinPermille++
		})
	}
	second, third := w.slot()+1, w.slot()+3
	w.storeOldHandover(chain, 1, second, 1, 2)   // The opener came later, and never saw this one.
	w.storeOldHandover(chain, 2, third, 1, 2, 3) // Two handovers named this term,
	w.storeOldHandover(chain, 2, third+1, 0)     // and it holds the later.
	w.Run(6 * period)
	for host, h := range w.Hosts {
		h.Chain = chain
		w.restart(host, nil)
	}
	w.wantTerm(3)

	for _, h := range w.Hosts {
		b := sure(tally.Decode(h.Node.Rounds.Terms.Boundaries()[0], tally.ReadBoundaries))
		if len(b.Starts) != 2 || b.Starts[0] != (tally.Boundary{Term: 2, Start: second}) || b.Last().Start != third {
			t.Errorf("%s holds %+v, want terms from slots %d and %d", h.Name, b.Starts, second, third)
		}
	}
	w.restart(3, sim.NewDisk())
	w.tell(0, quorum.OutcomeCall(w.thief().record(second)), 3)
	w.want(round.Saved, saved, 3*period, 3)
	if state := w.known(3, second).State; state != 0 {
		t.Errorf("a slot of the second term is %v by the first term's keys", state)
	}
}

// Under such a lease a voter endorsed with no note on disk, so any of its slots may have a tally that a stop before it would undo.
func TestLeaseOfAnEarlierReleaseKeepsItsSlotsFromVotesAndStops(t *testing.T) {
	for name, key := range map[string]string{"for all authorities": "lease", "for one": "lease\x00\x00\x00\x00"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			spec, last := &w.Hosts[0].Chain.Latest().Authorities[0], w.slot()+15
			leased := interval.Set{{From: uint64(spec.SlotStart(last - 2).UnixNano()), Below: uint64(spec.SlotStart(last).UnixNano()) + 1}}
			for _, h := range w.Hosts {
				h.Crash()
				h.Disk = sim.NewDisk()
				h.Disk.Put("round-marks", []byte(key), tally.Encode(leased))
				h.Disk.Put("round-marks", []byte("passed"), tally.Encode(interval.Set{}))
				h.Start()
			}
			w.Run(3 * period)
			w.publish(0, changeRules)
			w.wantTerm(1)
			w.RunUntil(time.Minute, func() bool { return w.slot() == last-1 })
			if _, err := w.try(0, w.fresh("leased")); err == nil {
				t.Error("a round opens in a slot of the lease")
			}
			w.Run(3 * period)
			w.wantTerm(2)
		})
	}
}
