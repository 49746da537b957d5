package block

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxPackets is the most packets in one frame.
const MaxPackets = 1024

// Run is the packets of a frame that have one provenance: the sender's own, or
// floods, or sealed packets, or some of one group that the sender received. A run that covers earlier ones has none.
type Run struct {
	Packets []Packet
	// Floods has each of the Packets decoded, in a run of floods that was received.
	Floods []Flood
	// From is the host before the sender for a forwarded run, and otherwise the sender.
	From manifest.HostID
	// At is where From sent a forwarded run.
	At Position

	tag            byte
	inclusionProof []byte
	groupMAC       GroupMAC
	carried        uint64  // Which of entries are in Packets.
	entries        Entries // For a forwarded run, the whole group.
}

func (p *Packet) runTag() byte {
	switch {
	case p.Flooded:
		return tagFloods
	case p.Seal != nil:
		return tagSealed
	case p.Group != nil:
		return tagForwarded
	}
	return tagOwn
}

// Forwarded reports whether the run came to its sender under an inclusion proof.
func (r *Run) Forwarded() bool { return r.tag == tagForwarded }

// Flooded reports whether the run holds floods.
func (r *Run) Flooded() bool { return r.tag == tagFloods }

// Sealed reports whether the run holds sealed packets.
func (r *Run) Sealed() bool { return r.tag == tagSealed }

func (r *Run) leafTag() byte {
	if r.tag == tagSealed || r.tag == tagCovered {
		return tagFloods
	}
	return r.tag
}

// putLeaf says "I gave host to these packets, and this is where they came from".
func (r *Run) putLeaf(w *wire.Writer, to manifest.HostID) {
	w.Byte(r.leafTag())
	wire.PutID(w, to)
	if r.Forwarded() {
		w.Raw(r.inclusionProof)
		w.Uint(r.carried)
	}
	r.entries.put(w)
}

// putLinkLeaf says "these are the roots of my last blocks before this one".
func putLinkLeaf(w *wire.Writer, skipped []keys.Hash) {
	w.Byte(tagLink)
	putHashes(w, skipped)
}

// cut is a group in the making.
type cut struct {
	next    manifest.HostID
	class   wire.Class
	entries Entries
}

// slice works out one neighbour's part of a block's tree. Sender and receiver both do, from the same packets.
type slice struct {
	// sent has the link leaf and then a leaf for each run.
	sent tree
	// top has the root of sent and then a leaf for each cut.
	top tree
	// cuts begins with the receipt.
	cuts []cut
	// places gives each packet's cut and its index there.
	places []place
	leaves wire.Writer
	// linkSize is where the runs' leaves begin in leaves.
	linkSize int
}

type place struct{ cut, index int }

func (s *slice) commit(to manifest.HostID, skipped []keys.Hash, runs []Run) keys.Hash {
	s.sent.reset()
	s.leaves, s.places, s.cuts = s.leaves[:0], s.places[:0], s.cuts[:0]
	s.open(to, 0)
	putLinkLeaf(&s.leaves, skipped)
	s.linkSize = len(s.leaves)
	s.sent.add(keys.Sum(s.leaves))
	for i := range runs {
		start := len(s.leaves)
		runs[i].putLeaf(&s.leaves, to)
		s.sent.add(keys.Sum(s.leaves[start:]))
		if runs[i].tag == tagCovered {
			s.cuts[0].entries = append(s.cuts[0].entries, runs[i].entries...)
		}
		for j := range runs[i].Packets {
			s.place(to, &runs[i].Packets[j])
		}
	}
	s.top.reset()
	s.top.add(s.sent.build())
	for i := range s.cuts {
		c := &s.cuts[i]
		s.top.add(groupLeaf(to, c.next, keys.Sum(c.entries)))
	}
	return s.top.build()
}

func (s *slice) place(to manifest.HostID, p *Packet) {
	at := 0
	if !p.SelfSigned() {
		if next := p.Route().After(to); next != to {
			at = s.cutFor(next, p.Entry.Class())
		}
	}
	c := &s.cuts[at]
	s.places = append(s.places, place{at, c.entries.Len()})
	c.entries = append(c.entries, p.Listed()[:]...)
}

func (s *slice) cutFor(next manifest.HostID, class wire.Class) int {
	for at := len(s.cuts) - 1; at > 0; at-- {
		if c := &s.cuts[at]; c.next == next && c.class == class {
			if c.entries.Len() < MaxGroup {
				return at
			}
			break
		}
	}
	return s.open(next, class)
}

// open adds a cut, on the buffer of an earlier one if it can.
func (s *slice) open(next manifest.HostID, class wire.Class) int {
	at := len(s.cuts)
	s.cuts = slices.Grow(s.cuts, 1)[:at+1]
	s.cuts[at] = cut{next: next, class: class, entries: s.cuts[at].entries[:0]}
	return at
}
