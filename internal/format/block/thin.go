package block

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// The forms of a record. A thinned one has only the hashes of some receipts and runs. It has the same root, and answers no audit.
const (
	formFull = iota
	formBrief
	formThinned
)

// DecodeKept is DecodeRecord for a log on disk, whose older records may be thinned.
func DecodeKept(data []byte) (*Record, error) { return decodeRecord(data, formThinned) }

// cause returns the neighbour on whose account a run was sent: the one that it came from, or else the one that it is for.
func (l *sentLeaf) cause() manifest.HostID {
	if l.tag == tagForwarded {
		return l.inclusionProof.header.Host
	}
	return l.to
}

// Weigh adds up about how many of the record's bytes each neighbour has caused.
func (record *Record) Weigh(bytes map[manifest.HostID]int) {
	for i := range record.Received {
		in := &record.Received[i]
		bytes[in.Header.Host] += len(in.raw) + len(in.Entries)
	}
	for _, out := range record.Sent {
		for j := range out.leaves {
			bytes[out.leaves[j].cause()] += len(out.raw[j])
		}
	}
}

// Without encodes a full record, thinned of all that one neighbour has caused. It returns nil if nothing else is in it.
func (record *Record) Without(neighbour manifest.HostID) []byte {
	w, others := wire.Writer{formThinned}, false
	// elide writes a leaf's hash in its place, if it is the neighbour's.
	elide := func(cause manifest.HostID, leaf []byte) bool {
		if w.Bool(cause == neighbour); cause != neighbour {
			others = true
			return false
		}
		hash := keys.Sum(leaf)
		w.Raw(hash[:])
		return true
	}
	w.Count(len(record.Received))
	for i := range record.Received {
		if in := &record.Received[i]; !elide(in.Header.Host, in.raw) {
			in.leaf.inclusionProof.put(&w)
			in.Entries.put(&w)
		}
	}
	w.Count(len(record.Sent))
	for _, out := range record.Sent {
		wire.PutID(&w, out.To)
		w.Raw(out.sent.nodes[0][:])
		w.Count(len(out.leaves))
		for j := range out.leaves {
			if !elide(out.leaves[j].cause(), out.raw[j]) {
				w.Raw(out.raw[j])
			}
		}
		putHashes(&w, out.top.nodes[1:out.top.leaves])
	}
	if record.Header.putRootless(&w); !others {
		return nil
	}
	return w
}

// readElided reports whether a thinned record has only the hash of its next leaf, and then adds that to a tree.
func (record *Record) readElided(r *wire.Reader, to *tree) bool {
	if !record.IsThinned || !r.Bool() {
		return false
	}
	var hash keys.Hash
	r.Fill(hash[:])
	to.add(hash)
	return true
}

func withoutElided(all []Received) []Received {
	return slices.DeleteFunc(all, func(in Received) bool { return in.raw == nil })
}
