package witness

import (
	"encoding/binary"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// unshownTable maps a neighbour to the heads that some partner has not answered. They may be one half of a fork, so they outlast a restart.
const unshownTable core.Table = "unshown"

func (n *neighbour) rowKey() []byte { return binary.BigEndian.AppendUint64(nil, uint64(n.host)) }

// storeUnshown writes only while a partner has been silent since an earlier visit.
func (w *Witness) storeUnshown(n *neighbour) {
	silent := slices.ContainsFunc(w.env.Manifest().Neighbours(n.host), func(host core.HostID) bool {
		p := n.partners[host]
		return p != nil && p.awaited != 0 && len(w.pathAround(n, host)) > 1
	})
	switch disk := w.env.Disk; {
	case disk.Err() != nil:
	case silent && n.stored != n.last:
		var heads []block.Header
		for _, e := range n.ends[max(0, len(n.ends)+1-maxEnds):] {
			heads = append(heads, e.header)
		}
		n.stored = n.last
		disk.Put(unshownTable, n.rowKey(), EncodeHeads(append(heads, n.last)...))
		disk.Sync(func(error) {})
	case !silent && n.stored.Height != 0 && (len(n.ends) == 0 || w.env.Now()-n.ends[0].at > idlePeriod):
		n.stored = block.Header{}
		disk.Delete(unshownTable, n.rowKey())
	}
}

// recallUnshown comes with a neighbour's first frame. The heads that this host was shown before its start count as ends of runs.
func (w *Witness) recallUnshown(n *neighbour) {
	row := w.env.Disk.Get(unshownTable, n.rowKey())
	if row == nil {
		return
	}
	r := wire.NewReader(row[1:])
	heads := wire.List(r, maxEnds, block.ReadHeader)
	if r.Finish() != nil || slices.ContainsFunc(heads, func(h block.Header) bool { return h.Host != n.host || !w.genuine(&h) }) {
		w.env.Disk.Delete(unshownTable, n.rowKey()) // Its key has been replaced.
		return
	}
	for _, h := range heads {
		n.ends, n.stored = append(n.ends, end{h, w.env.Now()}), h
	}
}

// Recall takes the last blocks of this host's earlier log, in order, before Started. They have heads that no partner had time to answer.
func (w *Witness) Recall(record *block.Record) {
	for i := range record.Received {
		if h := &record.Received[i].Header; w.env.Manifest().Linked(w.env.Self, h.Host) {
			w.neighbour(h.Host).logged = *h
		}
	}
}

// recallLogged follows recallUnshown.
func (w *Witness) recallLogged(n *neighbour) {
	if n.logged.Height != 0 && n.logged != n.stored && w.genuine(&n.logged) {
		n.addEnd(n.logged, w.env.Now())
	}
}
