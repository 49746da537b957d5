package block

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxSealedPackets is the most packets under one signature, and maxSealPath the longest path to its root.
const MaxSealedPackets, maxSealPath = 16, 4

// PacketSeal is the origin's signature over a routed packet, and over others that left with it. Its envelope is that of a flood
// whose content no flood can have. So blocks list it as they list a flood, and a false one gives the same proof.
type PacketSeal struct {
	Envelope
	path  path
	entry Entry
}

func sealedLeaf(p *Packet) keys.Hash { return hashPair(tagSealed, p.Entry.Hash(), &keys.Hash{}) }

// sealedContent begins with bytes that are no number, and so no course.
func sealedContent(root keys.Hash) keys.Hash {
	content := [2 + hashSize]byte{0x80}
	copy(content[2:], root[:])
	return keys.Sum(content[:])
}

// SealPackets seals 1 to MaxSealedPackets of the author's routed packets, which share a port and a class. The sequence rises within an incarnation.
func SealPackets(author signing.Author, sequence uint64, packets []Packet) {
	t := tree{nodes: make([]keys.Hash, 0, 2*len(packets)+maxSealPath)}
	for i := range packets {
		t.add(sealedLeaf(&packets[i]))
	}
	e := Envelope{
		label: packets[0].Raw[0], Manifest: author.Manifest.Number, Origin: author.Host,
		Incarnation: author.Incarnation, Sequence: sequence, content: sealedContent(t.build()),
	}
	e.signature = author.Sign(FloodPurpose, e.Statement().Body).Signature
	entry, seals := e.entry(new(wire.Writer)), make([]PacketSeal, len(packets))
	for i := range packets {
		seals[i] = PacketSeal{e, t.appendPath(nil, i), entry}
		packets[i].Seal = &seals[i]
	}
}

// Size returns the bytes that the seal adds to its packet, at most.
func (s *PacketSeal) Size() int { return 104 + len(s.path) }

// Position orders the seals of one origin.
func (s *PacketSeal) Position() Position { return Position{s.Incarnation, s.Sequence} }

// PutSealed appends a packet and its seal.
func PutSealed(w *wire.Writer, raw []byte, s *PacketSeal) {
	w.Bytes(raw)
	w.Uint(s.Manifest)
	s.Incarnation.Put(w)
	w.Uint(s.Sequence)
	w.Raw(s.signature[:])
	s.path.put(w)
}

// ReadSealed reads what PutSealed wrote. It checks no signature. Any change to the packet gives the seal a Statement that its origin did not sign.
func ReadSealed(r *wire.Reader) Packet {
	p, ok := ParsePacket(r.Bytes(maxPacket))
	if !ok || p.Entry.Origin() >= manifest.MaxHosts {
		r.Fail("bad packet")
		return Packet{}
	}
	s := &PacketSeal{Envelope: Envelope{
		label: p.Raw[0], Origin: p.Entry.Origin(), Manifest: r.Uint(), Incarnation: signing.ReadIncarnation(r), Sequence: r.Uint(),
	}}
	r.Fill(s.signature[:])
	s.path = slices.Clone(readPath(r, maxSealPath))
	s.content = sealedContent(s.path.climb(sealedLeaf(&p)))
	w := wire.Borrow()
	defer w.Return()
	s.entry, p.Seal = s.Envelope.entry(w), s
	return p
}
