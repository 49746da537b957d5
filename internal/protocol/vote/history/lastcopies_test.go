package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// mayRetire reports whether a host would publish a manifest that drops some others.
func (w *world) mayRetire(at int, revoked bool, hosts ...manifest.HostID) bool {
	w.t.Helper()
	return w.mayPublish(at, func(b *manifest.Body) {
		b.Drop(hosts...)
		for _, host := range hosts {
			b.Hosts[host].Revoked = revoked
		}
	})
}

// readmit gives hosts the keys of new machines.
func readmit(b *manifest.Body, hosts ...manifest.HostID) {
	for _, host := range hosts {
		b.Hosts[host] = setup.Enrol(b.Hosts[host].Name, "sim:0", sim.Cheap.NewSigner(keys.Seed{100, byte(host)}), len(b.Hosts[host].Seats))
	}
}

func (w *world) mayPublish(at int, change func(*manifest.Body)) bool {
	w.t.Helper()
	chain := w.Hosts[at].Chain
	draft := chain.Latest().Next(sim.Epoch.Add(w.Now()+w.Hosts[at].ClockError), "")
	change(&draft.Body)
	draft.SetTerms(chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	longer, err := chain.Extend(draft.Encode())
	if err != nil {
		w.t.Fatal(err)
	}
	risks, err := history.Risks(chain, longer.Latest())
	if err != nil {
		w.t.Fatal(err)
	}
	safe := true
	for _, risk := range risks {
		w.Hosts[at].Do(func(n *node.Node) {
			n.Rounds.History.Outlives(risk, longer.Latest(), func(outlives bool) { safe = safe && outlives })
		})
		w.Run(10 * time.Second)
	}
	return safe
}

func TestHostsAreRetiredOnlyOnceOthersHoldTheirTallies(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(3))
	if !w.mayRetire(8, false, 0, 1, 2, 3) {
		t.Error("an electorate that saved nothing may not go")
	}
	w.save()
	if w.mayRetire(8, false, 0, 1, 2, 3) || w.mayRetire(8, false, 1, 2, 3) {
		t.Error("a quorum that alone holds a tally may go")
	}
	if !w.mayRetire(8, true, 0, 1, 2, 3) || !w.mayRetire(8, false, 3) {
		t.Error("it may not be revoked, or one of it may not go")
	}
	for _, h := range w.Hosts[4:8] {
		h.Crash()
	}
	w.amend(moveTo(1, true))
	if w.mayRetire(8, false, 0, 1, 2, 3) {
		t.Error("it may go before the new voters have copied")
	}
	for _, h := range w.Hosts[4:8] {
		h.Start()
	}
	if w.Run(time.Minute); !w.mayRetire(8, false, 0, 1, 2, 3) {
		t.Error("it may not go after the new voters have copied")
	}
}

func TestLastArchiverThatHoldsThePrunedRoundsIsNotRetired(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	w.save()
	w.age()
	if w.mayRetire(0, false, 4, 5) {
		t.Error("both archivers may go")
	}
	if !w.mayRetire(0, false, 4) || !w.mayRetire(4, false, 0, 1, 2, 3) {
		t.Error("one archiver, or the voters, may not go")
	}
	w.tap = func(to manifest.HostID, p core.Packet) bool { return to != 4 || p.Origin != 5 }
	w.restart(5, sim.NewDisk())
	if w.Run(time.Minute); w.mayRetire(0, false, 4) {
		t.Error("an archiver may go while the other refills from it")
	}
}

func TestArchiversOfAnAuthorityWhoseVotersAreGoneAreNotBothRetired(t *testing.T) {
	body := layout(7, 4)
	body.Archivers = []manifest.HostID{4, 5}
	w := newWorld(t, body)
	w.save()
	w.Run(3 * time.Minute)
	w.amend(func(b *manifest.Body) { b.Drop(1, 2, 3) })
	w.amend(func(b *manifest.Body) { b.Drop(0) })
	w.Hosts[6].Install(w.Hosts[0].Chain)
	w.Run(period)
	if w.mayRetire(6, false, 4, 5) || !w.mayRetire(6, false, 4) {
		t.Error("both archivers may go, or one may not")
	}
}

func TestFormerArchiversAreRetiredOnlyOnceANewOneHasCopiedFromThem(t *testing.T) {
	tooltest.Slow(t)
	body := layout(8, 4)
	body.Archivers = []manifest.HostID{4, 5}
	w := newWorld(t, body)
	slot := w.save()
	w.Run(3 * time.Minute)
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true; b.Drop(1, 2, 3) })
	w.restart(0, sim.NewDisk())
	unmute := w.muteHistory(4, 5)
	for _, archivers := range [][]manifest.HostID{nil, {6, 7}} {
		w.amend(func(b *manifest.Body) { b.Archivers = archivers })
		if w.mayRetire(6, false, 4, 5) {
			t.Errorf("with the archivers %v, the hosts with the only copies may go", archivers)
		}
	}
	unmute()
	w.Run(3 * time.Minute)
	if w.held(6, slot).Record == nil || !w.mayRetire(6, false, 4, 5) {
		t.Error("they may not go after the new ones have copied")
	}
}

func TestMachinesThatAreReadmittedDoNotPassForHolders(t *testing.T) {
	tooltest.Slow(t)
	retireAuthority := func(b *manifest.Body) { b.Authorities[0].Retired = true }
	t.Run("voters, in the same manifest", func(t *testing.T) {
		w := newWorld(t, layout(5, 4))
		w.save()
		w.amend(retireAuthority)
		if w.mayPublish(4, func(b *manifest.Body) { readmit(b, 0, 1); b.Drop(2, 3) }) {
			t.Error("the last two holders may go")
		}
		if !w.mayPublish(4, func(b *manifest.Body) { readmit(b, 0); b.Drop(3) }) || !w.mayPublish(4, func(b *manifest.Body) { readmit(b, 0, 1, 2) }) {
			t.Error("one may not go while two stay, or a readmission alone is refused")
		}
	})
	t.Run("voters, in an earlier manifest", func(t *testing.T) {
		w := newWorld(t, layout(5, 4))
		slot := w.save()
		w.amend(retireAuthority)
		unmute := w.muteHistory(2, 3)
		for _, h := range w.Hosts[:2] {
			w.Rekey(h, w.Hosts[4], true)
			h.Start()
		}
		w.Run(time.Minute)
		if w.mayRetire(4, false, 2, 3) {
			t.Error("the last two holders may go before the new machines have copied")
		}
		unmute()
		if w.wantWhole(slot, 0, 1); !w.mayRetire(4, false, 2, 3) {
			t.Error("they may not go afterwards")
		}
	})
	t.Run("archivers", func(t *testing.T) {
		w := newWorld(t, withArchivers())
		w.save()
		w.age()
		if w.mayPublish(0, func(b *manifest.Body) { readmit(b, 4); b.Drop(5) }) {
			t.Error("one archiver may go while the other gets a new machine")
		}
	})
}

func TestRetiredAuthoritysHostsGoOneByOneOnceTheArchiversHoldItsTallies(t *testing.T) {
	w := newWorld(t, withArchivers())
	w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true })
	w.Run(3 * time.Minute)
	for host := range manifest.HostID(4) {
		if !w.mayRetire(4, false, host) {
			t.Fatalf("host %d may not go", host)
		}
		w.installAt(4, func(b *manifest.Body) { b.Drop(host) })
		w.Run(period)
	}
}

func TestLastTwoHostsOfARetiredAuthorityStayWhileNoArchiverHasItsTally(t *testing.T) {
	w := newWorld(t, withArchivers())
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true; b.Drop(2, 3) })
	if w.mayRetire(0, false, 0, 1) {
		t.Error("they may go")
	}
}

func TestHostsThatAHandoverStillNeedsAreNotRetired(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, firstSiteAlone(3))
	w.save()
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	w.amend(func(b *manifest.Body) {
		b.Authorities[0].Voters, b.Authorities[0].Openers = []manifest.AgentID{2, 3, 4, 5}, []manifest.HostID{2}
	})
	for _, at := range []int{2, 8} {
		if w.mayRetire(at, false, 0, 1) {
			t.Errorf("host %d lets half of the voters go before they have handed over", at)
		}
	}
	force := func(b *manifest.Body) { b.Drop(0, 1); b.Authorities[0].ForcedFrom = w.slot() + 2 }
	if !w.mayRetire(8, false, 0) || !w.mayRetire(8, true, 0, 1) || !w.mayPublish(8, force) {
		t.Error("one may not go, or two may not be revoked or overridden")
	}
	w.Hosts[4].Start()
	w.Hosts[5].Start()
	if w.Run(time.Minute); !w.mayRetire(8, false, 0, 1) || !w.mayRetire(2, false, 0, 1) {
		t.Error("they may not go after the handover")
	}
}

func TestOnlyVotersHelperIsNotRetiredWhileItHasTheOnlyCopies(t *testing.T) {
	tooltest.Slow(t)
	for name, addHelper := range map[string]func(*manifest.Body){
		"a standby":   func(b *manifest.Body) { b.Authorities[0].Openers = []manifest.HostID{0, 3} },
		"an archiver": func(b *manifest.Body) { b.Archivers = []manifest.HostID{3} },
	} {
		t.Run(name, func(t *testing.T) {
			body := loneVoter()
			addHelper(&body)
			w := newWorld(t, body)
			slot := w.save()
			w.Run(3 * time.Minute)
			w.Hosts[0].Crash()
			if w.mayRetire(1, false, 3) {
				t.Error("it may go while the voter is down")
			}
			w.tap = func(to manifest.HostID, p core.Packet) bool { return to != 0 || p.Origin != 3 }
			w.restart(0, sim.NewDisk())
			if w.Run(time.Minute); w.mayRetire(1, false, 3) {
				t.Error("it may go before the voter's new disk has copied")
			}
			w.tap = nil
			if w.wantWhole(slot, 0); !w.mayRetire(1, false, 3) {
				t.Error("it may not go afterwards")
			}
		})
	}
}

func TestHalfOfTheVotersAreNotRetiredWhileAnotherHasANewDisk(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	slot := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true })
	w.Hosts[1].Crash()
	if w.mayRetire(4, false, 2, 3) || !w.mayRetire(4, false, 3) {
		t.Error("two may go while a third is silent, or one may not")
	}
	w.restart(1, sim.NewDisk())
	if w.wantWhole(slot, 1); !w.mayRetire(4, false, 2, 3) {
		t.Error("two may not go once it has copied")
	}
}

func TestArchiverThatMissedARetiredAuthoritysLastTallyDoesNotVouchForTheOther(t *testing.T) {
	tooltest.Slow(t)
	body := layout(7, 4)
	body.Archivers = []manifest.HostID{4, 5}
	w := newWorld(t, body)
	w.save()
	w.Run(3 * time.Minute)
	w.Partition(5)
	w.save()
	w.Run(3 * time.Minute)
	w.installAt(6, func(b *manifest.Body) { b.Authorities[0].Retired = true; b.Drop(0, 1, 2, 3) })
	w.Run(period)
	w.Hosts[4].Crash()
	w.Heal()
	w.Hosts[5].Install(w.Hosts[6].Chain)
	if w.Run(3 * time.Minute); w.mayRetire(6, false, 4) {
		t.Error("the only holder may go")
	}
}

func TestStandbyThatIsTheLastHolderIsNotRetired(t *testing.T) {
	body := loneVoter()
	body.Authorities[0].Openers = []manifest.HostID{0, 1}
	w := newWorld(t, body)
	w.save()
	w.installAt(2, func(b *manifest.Body) { b.Authorities[0].Retired = true; b.Drop(0) })
	if w.Run(time.Minute); w.mayRetire(2, false, 1) {
		t.Error("it may go")
	}
}

// retiredAndRotated returns a retired authority whose voters have all rotated their keys since, and the slot of its tally.
func retiredAndRotated(t *testing.T) (*world, uint64) {
	w := newWorld(t, layout(5, 4))
	slot := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true })
	for _, h := range w.Hosts[:4] {
		w.Rekey(h, w.Hosts[4], false)
		h.Start()
		w.Run(5 * period)
	}
	return w, slot
}

func TestRetiredAuthorityIsPrunedAfterItsHostsHaveRotatedTheirKeys(t *testing.T) {
	w, slot := retiredAndRotated(t)
	if w.prune(slot+1, 0); len(w.holders(slot)) != 4 {
		t.Error("one host's word was enough")
	}
	if w.prune(slot+1, 1, 2, 3); len(w.holders(slot)) > 0 {
		t.Error("nothing is pruned")
	}
	for host := range 4 {
		w.replaceDisk(host, sim.NewDisk())
	}
	w.want(history.Archived, slot)
}

func TestRetiredAuthoritysRotatedHostsMayGoOnceTheyHaveBeenShownAnArchive(t *testing.T) {
	w, slot := retiredAndRotated(t)
	if w.prune(slot+1, 0); w.mayRetire(4, false, 0, 1, 2, 3) {
		t.Error("they may go on one host's word")
	}
	if w.prune(slot+1, 1); !w.mayRetire(4, false, 0, 1, 2, 3) {
		t.Error("they may not go")
	}
}

func TestRetiredAuthoritysLastHostsMayGoAfterBothArchiversHaveHadNewDisks(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	first := w.save()
	w.Run(5 * period)
	last := w.save()
	w.amend(func(b *manifest.Body) { b.Authorities[0].Retired = true; b.Drop(2, 3) })
	w.tap = func(to core.HostID, p core.Packet) bool { return to < 4 || p.Origin != 0 }
	for _, archiver := range []int{4, 5} {
		w.restart(archiver, sim.NewDisk())
	}
	if w.Run(3 * time.Minute); w.mayRetire(1, false, 0, 1) {
		t.Error("they may go before an archiver has compared with both")
	}
	w.tap = nil
	if w.Run(3 * time.Minute); w.held(4, first).Record == nil || w.held(4, last).Record == nil {
		t.Fatal("an archiver has not refilled")
	}
	if !w.mayRetire(4, false, 0, 1) {
		t.Error("they may not go")
	}
}
