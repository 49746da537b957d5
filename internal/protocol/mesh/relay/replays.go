package relay

import (
	"encoding/binary"
	"maps"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// generation is about as many packets as a link's queue can hold.
const generation = 7000

// recent remembers at least the last generation of hashes, by their first 64 bits. The zero value is empty.
type recent struct{ young, old map[uint64]bool }

func mark(hash *keys.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

func (r *recent) has(hash *keys.Hash) bool { return r.young[mark(hash)] || r.old[mark(hash)] }

func (r *recent) forget() {
	clear(r.young)
	clear(r.old)
}

// add reports whether it had to forget a generation first.
func (r *recent) add(hash *keys.Hash) (forgot bool) {
	forgot = len(r.young) >= generation
	if forgot {
		r.young, r.old = r.old, r.young
		clear(r.young)
	}
	if r.young == nil {
		r.young = map[uint64]bool{}
	}
	r.young[mark(hash)] = true
	return forgot
}

// forwarded lets one neighbour pass on each routed packet once. The route is
// under a packet's hash, so a replay must come from the same neighbour. Recent
// packets are known by hash, and all others by the age of their inclusion proofs.
type forwarded struct {
	recent
	// For each host behind the neighbour: its newest block among all packets, among
	// those before the young generation, and among those that have been forgotten.
	newest, beforeYoung, forgotten map[core.HostID]block.Position
}

func newForwarded() *forwarded { return &forwarded{newest: map[core.HostID]block.Position{}} }

// fresh reports whether a packet is new, and notes it.
func (f *forwarded) fresh(run *block.Run, hash *keys.Hash) bool {
	if run.At.Compare(f.forgotten[run.From]) <= 0 || f.has(hash) {
		return false
	}
	if f.add(hash) {
		f.forgotten, f.beforeYoung = f.beforeYoung, maps.Clone(f.newest)
	}
	if run.At.Compare(f.newest[run.From]) > 0 {
		f.newest[run.From] = run.At
	}
	return true
}

// forget is for a host whose key was replaced, and which may count its incarnations afresh.
func (f *forwarded) forget(host core.HostID) {
	delete(f.newest, host)
	delete(f.beforeYoung, host)
	delete(f.forgotten, host)
}
