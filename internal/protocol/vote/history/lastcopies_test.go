package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// mayRetire reports whether a host would publish a manifest that drops some others.
func (w *world) mayRetire(at int, revoked bool, hosts ...manifest.HostID) bool {
	w.t.Helper()
	chain := w.Hosts[at].Chain
	draft := chain.Latest().Next(sim.Epoch.Add(w.Now()+w.Hosts[at].ClockError), "")
	draft.Drop(hosts...)
	for _, host := range hosts {
		draft.Hosts[host].Revoked = revoked
	}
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
			n.Rounds.Outlives(risk, longer.Latest(), func(outlives bool) { safe = safe && outlives })
		})
		w.Run(10 * time.Second)
	}
	return safe
}

func TestHostsAreRetiredOnlyOnceOthersHoldTheirTallies(t *testing.T) {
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
