package quarantine

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/gossip"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	flushGap = 20 * time.Millisecond
	// recompareEvery repairs any loss that went unnoticed. A host without proofs has none to give, and sleeps.
	recompareEvery = 30 * time.Second
	// catchUpWait is how long a starting host waits for proofs that a neighbour's summary
	// shows, and for the other neighbours' summaries. A liar could show some that never come.
	catchUpWait = time.Second
)

// exchange moves proofs between this host and its neighbours.
type exchange struct {
	keeper *Keeper
	env    *core.Env
	gossip *gossip.Gossip

	// The lanes of neighbours outlive connections. Those of reporters hold one proof each.
	own                   lane
	neighbours, reporters map[core.HostID]*lane
	line                  []*lane

	caughtUp  func() // Nil once called.
	catchUp   core.Timer
	recompare core.Timer
}

func (x *exchange) init(k *Keeper) {
	*x = exchange{keeper: k, env: k.env, neighbours: core.PerKey[*lane](k.env), reporters: core.PerKey[*lane](k.env), caughtUp: k.env.CatchUp.Need("proofs")}
	x.env.Idle.Watch(x.checkWaiting) // Before the gossip's own watcher, which then sends what was found true.
	x.gossip = gossip.New(x.env, gossip.Set{
		Port: core.PortProof, FlushGap: flushGap, Items: x.culprits, Packet: x.offer, Receive: x.offered, Compared: x.compared,
	})
	x.env.Started.Watch(func() {
		if len(x.env.Manifest().Neighbours(x.env.Self)) == 0 {
			x.finishCatchUp()
		}
		x.compareLater()
	})
}

// culprits has no versions: any one proof against a key is as good as another.
func (x *exchange) culprits(yield func(gossip.Key, []byte) bool) {
	for _, record := range x.keeper.records {
		if !yield(record.Finding.Key, nil) {
			return
		}
	}
}

// offer signs once for all neighbours.
func (x *exchange) offer(culprit gossip.Key) []byte {
	record := x.keeper.byKey[culprit]
	if record.offer == nil {
		vouch := x.env.Sign(proof.PurposeVouch, proof.VouchBody(record.Proof, record.AsOf))
		record.offer = EncodeOffer(record.Finding.Key, &vouch, record.Proof)
	}
	return record.offer
}

// spread passes a new proof to every neighbour but the one that it came from. It does not wait for the disk.
func (x *exchange) spread(record *Record, o *Offer) {
	culprit := record.Finding.Key
	x.gossip.Spread(culprit)
	if o.culprit == culprit {
		x.gossip.Skip(o.Vouch.Host, culprit)
	}
	x.compareLater()
	x.checkCatchUp()
}

func (x *exchange) compared() {
	if x.caughtUp != nil && x.catchUp == nil {
		x.catchUp = x.env.After(catchUpWait, x.finishCatchUp)
	}
	x.checkCatchUp()
}

func (x *exchange) checkCatchUp() {
	if x.caughtUp != nil && x.catchUp != nil && !x.gossip.Behind() {
		x.catchUp.Stop()
		x.finishCatchUp()
	}
}

func (x *exchange) finishCatchUp() {
	x.env.After(0, x.caughtUp) // What it sets going may send, and this may be the end of a batch.
	x.caughtUp = nil
}

func (x *exchange) compareLater() {
	if x.recompare != nil || len(x.keeper.records) == 0 {
		return
	}
	x.recompare = x.env.After(recompareEvery+time.Duration(x.env.Rand.Int64N(int64(recompareEvery))), func() {
		x.recompare = nil
		for _, host := range x.env.Manifest().Neighbours(x.env.Self) {
			x.gossip.Compare(host)
		}
		x.compareLater()
	})
}
