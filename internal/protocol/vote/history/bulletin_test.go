package history_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const crowd = 70

func newCrowd(t *testing.T) *world {
	tooltest.Slow(t)
	w := newWorld(t, tree(crowd))
	w.save()
	w.Run(10 * period)
	return w
}

// restartCrowd restarts all hosts, the last with the given disk.
func (w *world) restartCrowd(disk *sim.Disk) {
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.restart(crowd-1, disk)
	for _, h := range w.Hosts {
		h.Start()
	}
}

func (w *world) noneCopies() bool {
	return !slices.ContainsFunc(w.Hosts, func(h *sim.Host) bool { return w.catchingUp(int(h.ID)) })
}

func TestLargeMeshComparesByBulletinsAfterABlackoutAndAsksIfNoneComes(t *testing.T) {
	w := newCrowd(t)
	for _, dropped := range []bool{false, true} {
		requests := 0
		w.tap = func(_ core.HostID, p core.Packet) bool {
			if history.AsksForPage(p) {
				requests++
			}
			return !dropped || !history.IsBulletin(p)
		}
		if w.restartCrowd(nil); !w.RunUntil(time.Minute, w.noneCopies) {
			t.Fatalf("bulletins dropped: %t; some hosts still compare", dropped)
		}
		if each := requests / crowd; (each > 6) != dropped {
			t.Errorf("bulletins dropped: %t; each host asked for %d pages", dropped, each)
		}
	}
}

func TestBulletinsEndNoComparisonOfAHostThatLacksATally(t *testing.T) {
	for name, later := range map[string]int{"that they list": 0, "that is too old for them": 24} {
		t.Run(name, func(t *testing.T) {
			w := newCrowd(t)
			backup, slot := w.Hosts[crowd-1].Disk.Copy(), w.save()
			for range later {
				w.save()
			}
			w.Run(2 * period)
			w.tap = func(_ core.HostID, p core.Packet) bool { return p.Origin != crowd-1 || !history.AsksForPage(p) }
			newer := w.Hosts[0].Node.Rounds.Known(0, slot+1, later)
			w.restartCrowd(backup)
			w.Run(time.Millisecond)
			ports := &w.Hosts[crowd-1].Node.Env.Ports
			before := *ports
			w.Hosts[crowd-1].Do(func(n *node.Node) {
				for _, result := range newer {
					n.Rounds.History.Log(0).Keep(result.Record, nil)
				}
				ports[core.PortGather], ports[core.PortRound] = func(core.Packet) {}, func(core.Packet) {} // The voters would tell it.
			})
			if w.Run(15 * period); w.held(crowd-1, slot).Record != nil {
				t.Fatal("it has been given the tally")
			} else if len(w.Hosts[crowd-1].Node.Rounds.History.Copying()) == 0 {
				t.Fatal("it has ended its comparison")
			}
			w.tap, *ports = nil, before
			w.wantWhole(slot, crowd-1)
		})
	}
}

func TestBulletinsFromBeforeAHostsStartAreNotItsRefereesWord(t *testing.T) {
	w := newCrowd(t)
	var old []core.Packet
	w.tap = func(to core.HostID, p core.Packet) bool {
		if to == crowd-1 && history.IsBulletin(p) {
			old = append(old, core.Packet{Origin: p.Origin, Flooded: true, Payload: bytes.Clone(p.Payload)})
		}
		return true
	}
	w.restartCrowd(nil)
	w.Run(10 * period)
	backup, slot := w.Hosts[crowd-1].Disk.Copy(), w.save()
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if history.IsBulletin(p) {
			return p.Path == nil
		}
		return p.Origin != crowd-1 || !history.AsksForPage(p)
	}
	w.restartCrowd(backup)
	w.Run(period)
	for _, p := range old {
		w.Hosts[crowd-1].Do(func(n *node.Node) { n.Env.Ports[core.PortHistory](p) })
	}
	if w.Run(5 * period); 3*len(old) <= 2*crowd || len(w.Hosts[crowd-1].Node.Rounds.History.Copying()) == 0 {
		t.Fatalf("%d old bulletins are too few, or have ended its comparison", len(old))
	}
	w.tap = nil
	w.wantWhole(slot, crowd-1)
}

func TestMissedRecordIsAskedOfOnePeerIfThatHasIt(t *testing.T) {
	w := newWorld(t, layout(7, 7))
	w.save()
	w.Partition(6)
	slot := w.save()
	w.Heal()
	requests := 0
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if p.Origin == 6 && history.AsksForPage(p) {
			requests++
		}
		return true
	}
	w.Run(10 * period)
	w.save()
	if w.Run(period); requests != 1 || w.held(6, slot).Record == nil {
		t.Errorf("after %d requests it holds the slot as %v", requests, w.held(6, slot).State)
	}
}
