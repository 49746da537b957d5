package block

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxReceipts is the most frames that one block logs as received.
const MaxReceipts = 256

// Draft is what a host has received since its last block, and what it sends with the next. It is not empty.
type Draft struct {
	Receipts []*Group
	Slices   []Slice
	// Ahead asks for unsigned frames, and no block. Each slice then has only packets, at most MaxAhead, which are SelfSigned.
	Ahead bool
}

// Slice is the packets for one neighbour: at most MaxPackets, which fit in a
// frame. Packets of one group should be side by side and in order, to share an inclusion proof.
type Slice struct {
	To      manifest.HostID
	Packets []Packet
	// Covers lists those that have gone ahead. They count towards MaxPackets.
	Covers Entries
	// Unsent says that only the log gets the slice. One to the host itself covers what came ahead on a connection that has ended.
	Unsent bool
}

// Built is a signed block, or only frames for a draft that goes ahead.
type Built struct {
	Header Header
	// Frames has a frame for each of the draft's slices. They are good until the next Build.
	Frames [][]byte
	// Record is the block as the log keeps it, good until the next Build.
	Record []byte
}

// Builder keeps the chain of one incarnation.
type Builder struct {
	// Height and Head are those of the last block. Before the first, Head may name the last incarnation's.
	Height uint64
	Head   keys.Hash

	author    func() signing.Author
	groupMACs *GroupMACs
	roots     [MaxGap]keys.Hash
	// made has the start of the head after each of the last keptHeads blocks, by the remainder of its height less one.
	made []uint32
	// told has the height of the last frame on each connection.
	told map[manifest.HostID]uint64

	// Buffers that are used again for each block.
	slice           slice
	top, receipts   tree
	runs            []Run
	skipped         []keys.Hash
	frames          [][]byte
	record, scratch wire.Writer
	path            path
}

// NewBuilder begins the chain of an incarnation.
func NewBuilder(author func() signing.Author, groupMACs *GroupMACs) *Builder {
	return &Builder{author: author, groupMACs: groupMACs, told: map[manifest.HostID]uint64{}}
}

// Clone returns a builder at the same point of the chain. A host that goes on with both has forked its log.
func (s *Builder) Clone() *Builder {
	twin := NewBuilder(s.author, s.groupMACs)
	twin.Height, twin.Head, twin.roots, twin.told = s.Height, s.Head, s.roots, maps.Clone(s.told)
	twin.made = slices.Clone(s.made)
	return twin
}

// keptHeads is more blocks than a host makes in the seconds before it gives up a dead connection.
const keptHeads = 1 << 14

func (s *Builder) noteHead() {
	at := int((s.Height - 1) % keptHeads)
	s.made = append(s.made, make([]uint32, max(0, at+1-len(s.made)))...)
	s.made[at] = binary.BigEndian.Uint32(s.Head[:])
}

// Disowns reports whether a header of this incarnation is surely none of this builder's. It checks no signature.
func (s *Builder) Disowns(h *Header) bool {
	if h.Height == 0 || h.Height > s.Height {
		return h.Height > 0
	}
	head, at := h.Head(), int((h.Height-1)%keptHeads)
	return s.Height-h.Height < keptHeads && at < len(s.made) && s.made[at] != binary.BigEndian.Uint32(head[:])
}

// Forget notes that a connection has ended, so that the first frame on the next stands alone.
func (s *Builder) Forget(neighbour manifest.HostID) { delete(s.told, neighbour) }

// Owes reports whether the next block must have a slice for a neighbour, if only an empty one.
func (s *Builder) Owes(neighbour manifest.HostID) bool {
	last := s.told[neighbour]
	return last > 0 && s.Height+1-last >= MaxGap
}

// Build signs the next block, and makes its frames.
func (s *Builder) Build(draft *Draft) Built {
	s.frames = slices.Grow(s.frames[:0], len(draft.Slices))[:len(draft.Slices)] // This uncovers earlier buffers.
	if draft.Ahead {
		for i := range draft.Slices {
			s.frames[i] = s.appendAhead(s.frames[i][:0], draft.Slices[i].Packets)
		}
		return Built{Frames: s.frames}
	}
	s.top.reset()
	s.record = s.record[:0]
	s.addReceipts(draft.Receipts)
	leaf := len(s.top.nodes)
	s.record.Count(len(draft.Slices))
	for i := range draft.Slices {
		s.frames[i] = s.addSlice(s.frames[i][:0], &draft.Slices[i])
	}

	author := s.author()
	header := Header{Host: author.Host, Incarnation: author.Incarnation, Height: s.Height + 1, Prev: s.Head, Root: s.top.build()}
	statement := author.Sign(Purpose, header.Statement().Body)
	header.Manifest, header.Signature = statement.Manifest, statement.Signature
	s.Height, s.Head, s.roots[header.Height%MaxGap] = header.Height, header.Head(), header.Root
	s.noteHead()

	header.putRootless(&s.record)
	for i := range s.frames {
		s.path, leaf = s.top.appendPath(s.path[:0], leaf), leaf+1
		trailer := inclusionProof{header, s.path}
		trailer.put((*wire.Writer)(&s.frames[i]))
	}
	return Built{Header: header, Frames: s.frames, Record: s.record}
}

func (s *Builder) addReceipts(receipts []*Group) {
	s.record.Bool(false) // Not brief.
	s.record.Count(len(receipts))
	s.receipts.reset()
	for _, receipt := range receipts {
		s.scratch = s.scratch[:0]
		putReceiptLeaf(&s.scratch, receipt.InclusionProof, keys.Sum(receipt.Entries))
		s.receipts.add(keys.Sum(s.scratch))
		s.record.Raw(receipt.InclusionProof)
		receipt.Entries.put(&s.record)
	}
	if len(receipts) > 0 {
		s.top.add(s.receipts.build())
	}
}

func (s *Builder) addSlice(frame wire.Writer, out *Slice) []byte {
	told := s.told[out.To]
	s.skipped = s.skipped[:0]
	if told > 0 && s.Height-told < MaxGap {
		for height := told + 1; height <= s.Height; height++ {
			s.skipped = append(s.skipped, s.roots[height%MaxGap])
		}
	}
	if !out.Unsent {
		s.told[out.To] = s.Height + 1
	}
	s.cutRuns(out.Covers, out.Packets)
	putHashes(&frame, s.skipped)
	s.putRuns(&frame)
	s.top.add(s.slice.commit(out.To, s.skipped, s.runs))

	groups, author := s.slice.top.nodes[1:s.slice.top.leaves], s.author()
	frame.Count(len(s.slice.cuts) - 1)
	for i := 1; i < len(s.slice.cuts); i++ {
		groupMAC, _ := s.groupMACs.groupMAC(&author, author.Host, out.To, s.slice.cuts[i].next, &groups[i], Position{author.Incarnation, s.Height + 1})
		frame.Raw(groupMAC[:])
	}

	wire.PutID(&s.record, out.To)
	s.record.Raw(s.slice.sent.nodes[0][:])
	s.record.Count(len(s.runs))
	s.record.Raw(s.slice.leaves[s.slice.linkSize:])
	putHashes(&s.record, groups)
	clear(s.runs)
	return frame
}

func (s *Builder) putRuns(frame *wire.Writer) {
	frame.Count(len(s.runs))
	for i := range s.runs {
		s.runs[i].put(frame)
	}
}

// cutRuns divides a frame's content into runs.
func (s *Builder) cutRuns(covered Entries, packets []Packet) {
	s.runs, s.scratch = appendCovers(s.runs[:0], covered), s.scratch[:0]
	for len(packets) > 0 {
		n := 1
		for n < min(len(packets), MaxGroup) && continues(&packets[n-1], &packets[n]) {
			n++
		}
		run, start := Run{Packets: packets[:n], tag: packets[0].runTag()}, len(s.scratch)
		if group := packets[0].Group; run.Forwarded() {
			run.inclusionProof, run.groupMAC = group.InclusionProof, group.GroupMAC
			s.scratch.Raw(group.Entries)
		}
		for i := range run.Packets {
			p := &run.Packets[i]
			if run.Forwarded() {
				run.carried |= 1 << p.Index
				*Entries(s.scratch[start:]).At(int(p.Index)) = p.Entry
			} else {
				s.scratch.Raw(p.Listed()[:])
			}
		}
		run.entries = Entries(slices.Clip(s.scratch[start:]))
		s.runs, packets = append(s.runs, run), packets[n:]
	}
}

func continues(last, next *Packet) bool {
	if last.SelfSigned() || next.SelfSigned() {
		return last.runTag() == next.runTag()
	}
	return last.Group == next.Group && (next.Group == nil || last.Index < next.Index)
}
