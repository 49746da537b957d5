package quarantine

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A neighbour that is behind gets batchSize proofs every batchGap, which it can check as they come.
	batchSize = 16
	batchGap  = 20 * time.Millisecond
	// compareGap limits how often one neighbour's list is answered.
	compareGap = 250 * time.Millisecond
	// recompareEvery repairs any loss that went unnoticed. A host without proofs has none to give, and sleeps.
	recompareEvery = 30 * time.Second
	// catchUpPatience is how long a starting host waits for proofs that a neighbour
	// lists, and for the other neighbours' lists. A liar could list some that never come.
	catchUpPatience = time.Second
)

// exchange moves proofs between this host and its neighbours.
type exchange struct {
	keeper *Keeper
	env    *core.Env
	peers  map[core.HostID]*peer

	own  lane
	line []*lane

	caughtUp  func() // Nil once called.
	patience  core.Timer
	recompare core.Timer
}

// peer is a neighbour. It outlives connections, so that making a new one clears no debt.
type peer struct {
	lane
	host core.HostID
	up   bool

	listed    bool   // It has listed its culprits on this connection.
	holding   []tag  // Its latest list.
	unread    []byte // A newer list, waiting for compareGap to pass.
	comparing bool

	owed    []*Record // What it lacks.
	tell    bool      // It is owed our list.
	sending bool
}

func (x *exchange) init(k *Keeper) {
	*x = exchange{keeper: k, env: k.env, peers: map[core.HostID]*peer{}, caughtUp: k.env.CatchUp.Need("proofs")}
	x.env.Ports[core.PortProof] = x.receive
	x.env.Idle.Watch(x.checkWaiting)
	x.env.LinkUp.Watch(func(host core.HostID) {
		p := x.peer(host)
		p.up, p.listed, p.owed = true, false, nil
		x.tell(p)
	})
	x.env.LinkDown.Watch(func(host core.HostID) { x.peer(host).up = false })
	x.env.Started.Watch(func() {
		if len(x.env.Manifest().Neighbours(x.env.Self)) == 0 {
			x.finishCatchUp()
		}
		x.compareLater()
	})
}

func (x *exchange) peer(host core.HostID) *peer {
	p := x.peers[host]
	if p == nil {
		p = &peer{host: host}
		p.missed = func() { x.tell(p) }
		x.peers[host] = p
	}
	return p
}

// connected returns the neighbours whose links are up, in a fixed order.
func (x *exchange) connected() (up []*peer) {
	for _, host := range x.env.Manifest().Neighbours(x.env.Self) {
		if p := x.peers[host]; p != nil && p.up {
			up = append(up, p)
		}
	}
	return up
}

func (x *exchange) receive(packet core.Packet) {
	if packet.Flooded || len(packet.Path) != 2 || len(packet.Payload) == 0 {
		return
	}
	switch from := x.peer(packet.Origin); packet.Payload[0] {
	case packetOffer:
		x.offered(from, packet.Payload)
	case packetHolding:
		from.unread = packet.Payload[1:]
		x.compare(from)
	}
}

// compare answers a neighbour's list with the proofs that it lacks, and asks for those that we do.
func (x *exchange) compare(p *peer) {
	if p.comparing || p.unread == nil {
		return
	}
	holding, err := readHolding(wire.NewReader(p.unread))
	p.unread, p.comparing = nil, true
	x.env.After(compareGap, func() {
		p.comparing = false
		x.compare(p)
	})
	if err != nil {
		return
	}
	known := make(map[tag]bool, len(holding))
	for _, t := range holding {
		known[t] = true
	}
	p.owed = slices.DeleteFunc(slices.Clone(x.keeper.records), func(r *Record) bool { return known[tagOf(r.Finding.Key)] })
	// On a new connection our own list is already on its way.
	p.holding, p.tell, p.listed = holding, p.tell || p.listed && x.lacks(holding), true
	x.send(p)
	if x.caughtUp != nil && x.patience == nil {
		x.patience = x.env.After(catchUpPatience, x.finishCatchUp)
	}
	x.checkCatchUp()
}

func (x *exchange) lacks(tags []tag) bool {
	return slices.ContainsFunc(tags, func(t tag) bool { return x.keeper.byTag[t] == nil })
}

func (x *exchange) checkCatchUp() {
	if x.caughtUp != nil && x.patience != nil &&
		!slices.ContainsFunc(x.connected(), func(p *peer) bool { return !p.listed || x.lacks(p.holding) }) {
		x.patience.Stop()
		x.finishCatchUp()
	}
}

func (x *exchange) finishCatchUp() {
	met := x.caughtUp
	x.caughtUp = nil
	met()
}

func (x *exchange) compareLater() {
	if x.recompare != nil || len(x.keeper.records) == 0 {
		return
	}
	x.recompare = x.env.After(recompareEvery+time.Duration(x.env.Rand.Int64N(int64(recompareEvery))), func() {
		x.recompare = nil
		for _, p := range x.connected() {
			x.tell(p)
		}
		x.compareLater()
	})
}

// spread passes a new proof to every neighbour but the one that it came from.
// It goes ahead of any backlog, and does not wait for the disk.
func (x *exchange) spread(record *Record, from *lane) {
	for _, p := range x.connected() {
		if &p.lane == from && p.host != record.Finding.Host {
			continue
		}
		if !x.post(p, x.offer(record)) {
			p.owed = append(p.owed, record)
			x.send(p)
		}
	}
	x.compareLater()
	x.checkCatchUp()
}

func (x *exchange) tell(p *peer) {
	p.tell = true
	x.send(p)
}

// send gives a neighbour the next batch of what it is owed.
func (x *exchange) send(p *peer) {
	if p.sending || !p.up {
		return
	}
	if p.tell {
		culprits := make([]keys.Public, len(x.keeper.records))
		for i, record := range x.keeper.records {
			culprits[i] = record.Finding.Key
		}
		p.tell = !x.post(p, EncodeHolding(culprits))
	}
	for sent := 0; sent < batchSize && len(p.owed) > 0 && x.post(p, x.offer(p.owed[0])); sent++ {
		p.owed = p.owed[1:]
	}
	if p.sending = p.tell || len(p.owed) > 0; p.sending {
		x.env.After(batchGap, func() {
			p.sending = false
			x.send(p)
		})
	}
}

// offer signs once for all neighbours.
func (x *exchange) offer(record *Record) []byte {
	if record.offer == nil {
		vouch := x.env.Sign(proof.PurposeVouch, proof.VouchBody(record.Proof, record.AsOf))
		record.offer = EncodeOffer(record.Finding.Key, &vouch, record.Proof)
	}
	return record.offer
}

func (x *exchange) post(p *peer, payload []byte) bool {
	return x.env.Net.Send(core.Path{x.env.Self, p.host}, core.PortProof, core.ClassProof, payload)
}
