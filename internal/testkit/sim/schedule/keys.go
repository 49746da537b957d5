package schedule

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const (
	// keysOneIn says how many schedules end with a history of keys.
	keysOneIn = 7
	keyEvents = 6
	// spreadTime lets a proof or a manifest reach every host that is running.
	spreadTime = 2 * time.Second
)

// keyHistory is a mesh of its own, in which only keys and manifests change, and clocks and disks fail.
type keyHistory struct {
	*sim.Mesh
	w     *world
	chain *manifest.Chain
	// guilty holds the hosts that have cheated, and have not been readmitted.
	guilty wire.Bits
	// retired holds the keys that honest hosts have rotated out, and the manifests that had them.
	retired []signing.Author
}

// tryKeys is Q1 and Q2 across rotations, readmissions, stolen old keys and, last, two manifests with one number.
func (w *world) tryKeys() {
	if w.seed%keysOneIn != 0 {
		return
	}
	options := sim.Options{Body: drawNetwork(rand.New(rand.NewPCG(w.seed, 2))), Seed: w.chance}
	if w.Trace != nil {
		options.Log = slog.NewTextHandler(w.Trace, &slog.HandlerOptions{ReplaceAttr: withoutWallTime})
	}
	k := &keyHistory{Mesh: sim.New(options), w: w}
	k.chain = k.Chain
	w.tell("a history of keys begins, on the links %v", k.chain.Latest().Links)
	k.Run(spreadTime)
	for range keyEvents {
		pick(k.Rand, k.cheat, k.rotate, k.rotate, k.rotateBehindAHostsBack, k.stealOldKey, k.readmit, k.loseDisk)(pick(k.Rand, k.Hosts...))
		k.Run(spreadTime)
		k.check()
	}
	k.fork()
}

func (k *keyHistory) check() {
	for _, h := range k.Hosts {
		for _, other := range k.Hosts {
			switch out, guilty := h.Node.Quarantine.Quarantined(other.ID), k.guilty.Has(int(other.ID)); {
			case out && !guilty:
				k.w.broke("Q1", "host %d shuts out honest host %d, under manifest %d", h.ID, other.ID, h.Chain.Latest().Number)
			case guilty && !out && !k.guilty.Has(int(h.ID)):
				k.w.broke("Q2", "host %d has let culprit %d back in, although nobody readmitted it", h.ID, other.ID)
			}
		}
	}
}

// cheat lets one host at a time be proved guilty.
func (k *keyHistory) cheat(h *sim.Host) {
	if k.guilty.Count() == 0 {
		k.w.tell("host %d cheats", h.ID)
		k.guilty.Add(int(h.ID))
		k.show(k.another(h), h.Node.Env.Author())
	}
}

func (k *keyHistory) another(h *sim.Host) *sim.Host {
	return k.Hosts[(int(h.ID)+1+k.Rand.IntN(len(k.Hosts)-1))%len(k.Hosts)]
}

// show gives a host the proof that a key has forked its log. The host's clock may be wrong meanwhile.
func (k *keyHistory) show(to *sim.Host, culprit signing.Author) {
	var headers [2]block.Header
	for i := range headers {
		h := &headers[i]
		*h = block.Header{Host: culprit.Host, Height: 1, Root: keys.Hash{byte(i)}}
		statement := h.Statement()
		statement.Sign(culprit.Manifest, culprit.Signer)
		h.Manifest, h.Signature = statement.Manifest, statement.Signature
	}
	to.ClockError = k.skew()
	to.Do(func(n *node.Node) {
		n.Quarantine.Report(block.ForkProof(&headers[0], &headers[1], headers[1].Head(), nil))
	})
	k.Run(10 * time.Millisecond)
	to.ClockError = 0
}

func (k *keyHistory) skew() time.Duration { return pick(k.Rand, 0, -time.Hour, 30*time.Minute) }

// draftKey returns the next manifest, by the office's clock, with a new key for a host.
func (k *keyHistory) draftKey(h *sim.Host, readmitted ...core.HostID) (*manifest.Draft, keys.Signer) {
	last := k.chain.Latest()
	draft := last.Next(sim.Epoch.Add(k.Now()+k.skew()), "")
	signer := sim.Cheap.NewSigner(k.Secrets[h.ID].Signing.Derive(fmt.Sprint("manifest ", draft.Number)))
	draft.Hosts[h.ID] = setup.Enrol(h.Name, "sim:0", signer, agentsEach)
	draft.SetRotations(last, readmitted...)
	return draft, signer
}

func (k *keyHistory) sign(draft *manifest.Draft) *manifest.Chain {
	longer, err := k.Sign(k.chain, draft, nil)
	if err != nil {
		panic(err)
	}
	return longer
}

// rekey reports whether the operator's tools, and some honest host, let a new key in.
func (k *keyHistory) rekey(h *sim.Host, readmitted ...core.HostID) bool {
	draft, signer := k.draftKey(h, readmitted...)
	h.NextKey = signer.Public()
	at := k.Hosts[slices.IndexFunc(k.Hosts, func(other *sim.Host) bool { return other.Node != nil && !k.guilty.Has(int(other.ID)) })]
	longer, err := k.Sign(k.chain, draft, at)
	if err == nil {
		err = at.Judge(longer)
	}
	if err != nil {
		k.w.tell("host %d refuses a new key for host %d: %v", at.ID, h.ID, err)
		k.w.count("rotations refused")
		return false
	}
	k.w.tell("manifest %d, dated %v, gives host %d a new key, and readmits %v", draft.Number, draft.Issued.Sub(sim.Epoch), h.ID, readmitted)
	k.chain = longer
	k.restartWith(h, signer, k.chain)
	for _, other := range k.Hosts {
		if other.Node != nil {
			other.Install(k.chain)
		}
	}
	return true
}

func (k *keyHistory) restartWith(h *sim.Host, signer keys.Signer, chain *manifest.Chain) {
	h.Crash()
	h.OldSigners, h.Signer, h.Chain = append(h.OldSigners, h.Signer), signer, chain
	h.Start()
}

func (k *keyHistory) rotate(h *sim.Host) {
	old := signing.Author{Host: h.ID, Signer: h.Signer, Manifest: k.chain.Latest()}
	if k.rekey(h) && !k.guilty.Has(int(h.ID)) {
		k.w.count("plain rotations")
		k.retired = append(k.retired, old)
	}
}

// rotateBehindAHostsBack has a host that was down meet the thief of the retired key before it hears of the rotation.
func (k *keyHistory) rotateBehindAHostsBack(h *sim.Host) {
	absent, retired := k.another(h), len(k.retired)
	absent.Crash()
	k.rotate(h)
	k.Run(spreadTime)
	k.Partition(absent.ID)
	absent.Start()
	if len(k.retired) > retired {
		k.stealOldKey(absent)
	}
	k.Heal()
	k.Run(spreadTime)
}

func (k *keyHistory) stealOldKey(shownTo *sim.Host) {
	if len(k.retired) > 0 {
		old := k.retired[len(k.retired)-1]
		k.w.tell("a thief shows host %d a fork by the key that host %d had in manifest %d", shownTo.ID, old.Host, old.Manifest.Number)
		k.w.count("old keys stolen")
		k.show(shownTo, old)
	}
}

func (k *keyHistory) readmit(*sim.Host) {
	for _, host := range slices.Collect(k.guilty.All()) {
		if k.rekey(k.Hosts[host], core.HostID(host)) {
			k.guilty.Remove(host)
		}
	}
}

func (k *keyHistory) loseDisk(h *sim.Host) {
	k.w.tell("host %d loses its disk", h.ID)
	h.Crash()
	h.Disk = sim.NewDisk()
	h.Start()
}

// fork gives some hosts a manifest with a new key, and the rest another with that number. Simulated
// links compare no hashes, so they stand for liars that carry every byte from one branch to the other.
func (k *keyHistory) fork() {
	rekeyed := pick(k.Rand, k.Hosts...)
	if k.guilty.Has(int(rekeyed.ID)) {
		return
	}
	draft, signer := k.draftKey(rekeyed)
	left, right := k.sign(draft), k.sign(k.chain.Latest().Next(draft.Issued, "drafted again"))
	k.w.count("forked manifests")
	for _, h := range k.Hosts {
		h.Crash()
		h.Chain = pick(k.Rand, left, right)
	}
	k.restartWith(rekeyed, signer, left)
	var everyone wire.Bits
	for _, h := range k.Hosts {
		k.w.tell("host %d is on the branch with host %d's new key: %v", h.ID, rekeyed.ID, h.Chain == left)
		everyone.Add(int(h.ID))
		h.Start()
	}
	k.Run(spreadTime)
	for _, h := range k.Hosts {
		h.Do(func(n *node.Node) { n.Env.Net.Flood(everyone, core.PortRelay, core.ClassRound, nil) })
	}
	k.Run(spreadTime)
	k.check()
}
