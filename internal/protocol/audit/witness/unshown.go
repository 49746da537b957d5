package witness

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// unshownTable has the heads of a neighbour that some partner has not answered, and after them the spans of its window, by their numbers.
// Either may be one half of a fork, so they outlast a restart.
const unshownTable core.Table = "unshown"

// olderSpans is how many spans from before a partner's silence are stored at each visit.
const olderSpans = 16

func headsKey(host core.HostID) []byte { return binary.BigEndian.AppendUint64(nil, uint64(host)) }

func spanKey(host core.HostID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(headsKey(host), number)
}

// storeUnshown writes only while a partner has been silent since an earlier visit.
func (w *Witness) storeUnshown(n *neighbour) {
	silent := slices.ContainsFunc(w.env.Manifest().Neighbours(n.host), func(host core.HostID) bool {
		p := n.partners[host]
		return p != nil && p.awaited != 0 && len(w.pathAround(n, host)) > 1
	})
	switch disk := w.env.Disk; {
	case disk.Err() != nil || n.last.Height == 0:
	case silent && n.stored != n.last:
		var heads []block.Header
		for _, e := range n.ends[max(0, len(n.ends)+1-maxEnds):] {
			heads = append(heads, e.header)
		}
		n.stored = n.last
		disk.Put(unshownTable, headsKey(n.host), EncodeHeads(append(heads, n.last)...))
		w.storeSpans(n)
		disk.Sync(func(error) {})
	case !silent && n.stored.Height != 0 && (len(n.ends) == 0 || w.env.Now()-n.ends[0].at > idlePeriod):
		n.stored, n.storedFrom, n.storedTo = block.Header{}, 0, 0
		w.dropUnshown(n.host)
	}
}

// storeSpans brings the stored spans up to the window's end, and a little nearer to its beginning.
func (w *Witness) storeSpans(n *neighbour) {
	put := func(from, to uint64) {
		for number := max(from, n.dropped); number < to; number++ {
			w.env.Disk.Put(unshownTable, spanKey(n.host, number), EncodeCheckpoint(&n.spans[number-n.dropped]))
		}
	}
	to := n.dropped + uint64(len(n.spans))
	if n.storedTo == 0 {
		n.storedFrom = to
	} else {
		put(n.storedTo-1, to) // The last has grown.
	}
	for number := n.storedFrom; number < min(n.dropped, n.storedTo); number++ {
		w.env.Disk.Delete(unshownTable, spanKey(n.host, number))
	}
	from := max(n.storedFrom, n.dropped+olderSpans) - olderSpans
	put(from, n.storedFrom)
	n.storedFrom, n.storedTo = from, to
}

func (w *Witness) dropUnshown(host core.HostID) {
	var rows [][]byte
	w.scanUnshown(host, func(key []byte, _ *wire.Reader) { rows = append(rows, key) })
	for _, key := range rows {
		w.env.Disk.Delete(unshownTable, key)
	}
}

func (w *Witness) scanUnshown(host core.HostID, visit func(key []byte, packet *wire.Reader)) {
	prefix := headsKey(host)
	w.env.Disk.Scan(unshownTable, prefix, func(key, value []byte) bool {
		own := bytes.HasPrefix(key, prefix)
		if own {
			visit(key, wire.NewReader(value[1:]))
		}
		return own
	})
}

// recallUnshown comes with the start, since a forker need never send another frame.
func (w *Witness) recallUnshown() {
	for key, _ := w.env.Disk.Last(unshownTable, []byte{0xff}); key != nil; {
		host := core.HostID(binary.BigEndian.Uint64(key))
		if !w.env.Manifest().Linked(w.env.Self, host) || !w.recallOf(w.neighbour(host)) {
			w.dropUnshown(host)
		}
		key, _ = w.env.Disk.Last(unshownTable, headsKey(host))
	}
}

// recallOf puts a neighbour's spans back, and takes its heads for ends of runs. It returns false if they are damaged, or of a replaced key.
func (w *Witness) recallOf(n *neighbour) bool {
	var heads []block.Header
	var kept window
	sound := true
	w.scanUnshown(n.host, func(key []byte, r *wire.Reader) {
		if number := key[len(headsKey(n.host)):]; len(number) == 0 {
			heads = wire.List(r, maxEnds, block.ReadHeader)
		} else {
			kept.dropped = binary.BigEndian.Uint64(number) - uint64(len(kept.spans))
			kept.spans, kept.begun = append(kept.spans, readSpan(r)), append(kept.begun, w.env.Now()-idlePeriod)
		}
		sound = sound && r.Finish() == nil
	})
	if !sound || len(heads) == 0 || slices.ContainsFunc(heads, func(h block.Header) bool { return h.Host != n.host || !w.genuine(&h) }) {
		return false
	}
	for _, h := range heads {
		n.ends, n.stored = append(n.ends, end{h, w.env.Now()}), h
	}
	kept.heldUntil = w.env.Now() + idlePeriod
	n.window, n.storedFrom, n.storedTo, n.active = kept, kept.dropped, kept.dropped+uint64(len(kept.spans)), true
	w.visitWithin(n, quietPeriod)
	return true
}

// Recall takes the last blocks of this host's earlier log, in order, before Started. They have heads that no partner had time to answer.
func (w *Witness) Recall(record *block.Record) {
	for i := range record.Received {
		if h := &record.Received[i].Header; w.env.Manifest().Linked(w.env.Self, h.Host) {
			w.neighbour(h.Host).logged = *h
		}
	}
}

// recallLogged comes with a neighbour's first frame.
func (w *Witness) recallLogged(n *neighbour) {
	if n.logged.Height != 0 && n.logged != n.stored && w.genuine(&n.logged) {
		n.addEnd(n.logged, w.env.Now())
	}
}
