package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// proofTime is how long honest hosts may take to prove an offence that they have seen.
const proofTime = 10 * time.Second

// tryCulprits has a colluder offend, restart and be readmitted, among honest hosts that cannot read all their manifests.
// The storm does much of this too, but amid so many faults that no proof is owed.
func (w *world) tryCulprits() {
	if !w.audited || len(w.colluders) == 0 {
		return
	}
	culprit := w.Hosts[pick(w.Rand, w.colluders...)]
	if culprit.Node == nil || !w.readmit(culprit) {
		return
	}
	for _, host := range w.healthy() {
		if h := w.Hosts[host]; w.oneIn(4) {
			w.damage(h)
			h.Crash()
			w.restart(h)
		}
	}
	w.Run(time.Second + w.upTo(4*time.Second))
	key, owed := culprit.Signer.Public(), pick(w.Rand, w.forkBriefly, w.forgeInAnyTerm)(culprit)
	w.restartOften(culprit)
	everyoneKnows := func() bool { return w.lacking(key) == nil }
	if !w.RunUntil(proofTime+settleTime, everyoneKnows) && owed() {
		w.broke("Q1", "hosts %v hold no proof of what host %d did before it restarted", w.lacking(key), culprit.ID)
	}
	w.restartOften(culprit)
	w.readmit(culprit)
}

// lacking returns the healthy hosts that hold no proof against a key.
func (w *world) lacking(key keys.Public) (hosts []core.HostID) {
	for _, host := range w.healthy() {
		if _, _, held := w.Hosts[host].Node.Env.Standing.Convicted(key); !held {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (w *world) restartOften(h *sim.Host) {
	for range pick(w.Rand, 0, 1, 1, 6) {
		h.Crash()
		w.restart(h)
		w.Run(w.upTo(time.Second))
	}
}

// readmit gives a host a new key and an empty disk, and demands that it get the proofs that its healthy neighbours hold.
func (w *world) readmit(h *sim.Host) bool {
	draft, healthy := w.draft(), w.healthy()
	w.enrolAgain(draft, h)
	if len(healthy) == 0 || !w.publish(draft, "culprit's key") {
		return false
	}
	w.Hosts[pick(w.Rand, healthy...)].Install(w.chain)
	var owed []keys.Public
	for _, host := range healthy {
		for _, record := range w.Hosts[host].Node.Quarantine.Records() {
			if w.chain.Latest().Linked(host, h.ID) {
				owed = append(owed, record.Finding.Key)
			}
		}
	}
	h.Disk = sim.NewDisk()
	w.restart(h)
	if !w.RunUntil(settleTime, func() bool {
		return h.Node != nil && !slices.ContainsFunc(owed, func(key keys.Public) bool {
			_, _, held := h.Node.Env.Standing.Convicted(key)
			return !held
		})
	}) {
		w.broke("Q2", "host %d lacks proofs after its readmission", h.ID)
	}
	return true
}

// forkBriefly owes a proof if two healthy hosts took different blocks of one height, and have run ever since.
func (w *world) forkBriefly(culprit *sim.Host) (owed func() bool) {
	type sighting struct {
		by   *node.Node
		head keys.Hash
	}
	seen := map[block.Position][]sighting{}
	for _, host := range w.healthy() {
		n := w.Hosts[host].Node
		n.Relay.Accepted.Watch(func(frame *relay.Accepted) {
			if h := &frame.Header; h.Host == culprit.ID {
				at := block.Position{Incarnation: h.Incarnation, Height: h.Height}
				seen[at] = append(seen[at], sighting{n, h.Head()})
			}
		})
	}
	w.cabal.start(culprit.ID, intruder.Attack{Do: string(scenario.ForkLog)})
	w.Run(w.upTo(time.Second))
	return func() bool {
		for _, sightings := range seen {
			kept := slices.DeleteFunc(sightings, func(s sighting) bool { return w.Hosts[s.by.Env.Self].Node != s.by })
			if slices.ContainsFunc(kept, func(s sighting) bool { return s.head != kept[0].head }) {
				return true
			}
		}
		return false
	}
}

// forgeInAnyTerm signs a ballot without seats, which only that term's manifest shows to be forged. An operator
// gives the proof to a healthy host. It is owed to all once one holds it.
func (w *world) forgeInAnyTerm(culprit *sim.Host) (owed func() bool) {
	healthy, a := w.healthy(), w.anyAuthority()
	if len(healthy) == 0 || culprit.Node == nil {
		return func() bool { return false }
	}
	w.count("forgeries in any term")
	ballot := &tally.Ballot{Slot: tally.Slot{Authority: a.id, Term: pick(w.Rand, w.chain.Terms(a.id)...), Number: a.slotNow()}}
	ballot.Sign(culprit.Node.Env.Sign)
	h, key := w.Hosts[pick(w.Rand, healthy...)], culprit.Signer.Public()
	h.Do(func(n *node.Node) { n.Quarantine.Report(tally.Forgery(&ballot.Statement)) })
	return func() bool { return len(w.lacking(key)) < len(w.healthy()) }
}
