package block

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxGroup is the most packets in a group that is passed on. A relay that
// forwards part of a group lists the rest, and a proof lists them all.
const MaxGroup = 16

// Group is the packets of one frame that share a class and the receiver's next
// hop. Those that end at the receiver, floods included, are one group: the frame's receipt.
type Group struct {
	// InclusionProof shows that the frame's sender signed the group.
	InclusionProof []byte
	Entries        Entries
	// GroupMAC lets the next hop skip the inclusion proof's signature.
	GroupMAC GroupMAC
}

// Size returns the bytes that the group adds to a frame, at most, beside its packets.
func (g *Group) Size() int { return len(g.InclusionProof) + len(g.Entries) + len(g.GroupMAC) + 8 }

// groupLeaf says "I gave host to these packets, to pass to next".
func groupLeaf(to, next manifest.HostID, entries keys.Hash) keys.Hash {
	leaf := Route(append(make([]byte, 0, 5+hashSize), tagGroup)).Append(to, next)
	return keys.Sum(append(leaf, entries[:]...))
}

// inclusionProof is a header without its root, and the path to that root from a group's
// leaf. Any change to the group gives another root, which the signature does not cover.
type inclusionProof struct {
	header Header
	path   path
}

func (t *inclusionProof) put(w *wire.Writer) {
	t.header.putRootless(w)
	t.path.put(w)
}

func readInclusionProof(r *wire.Reader) inclusionProof {
	return inclusionProof{readRootless(r), readPath(r, maxGroupPath)}
}

// Position says in which block of its host a group was sent.
type Position struct {
	Incarnation signing.Incarnation
	Height      uint64
}

// Compare orders one host's positions from earlier to later.
func (p Position) Compare(other Position) int {
	return cmp.Or(p.Incarnation.Compare(other.Incarnation), cmp.Compare(p.Height, other.Height))
}

// GroupMAC is a MAC of a group's leaf and its position, under a key that the group's maker shares with the host two hops on.
type GroupMAC [16]byte

// GroupMACs makes and checks group MACs. It keeps a key for each path of two hops.
type GroupMACs struct {
	author   func() signing.Author
	manifest uint64
	keys     map[uint64]hash.Hash
	buffer   wire.Writer
}

// NewGroupMACs returns the group MACs of the author.
func NewGroupMACs(author func() signing.Author) *GroupMACs { return &GroupMACs{author: author} }

// groupMAC returns false unless from, via and to are a path of the manifest. This host is from or to.
func (s *GroupMACs) groupMAC(author *signing.Author, from, via, to manifest.HostID, leaf *keys.Hash, at Position) (GroupMAC, bool) {
	m := author.Manifest
	if s.manifest != m.Number {
		s.manifest, s.keys = m.Number, map[uint64]hash.Hash{}
	}
	hops := uint64(from)<<32 | uint64(via)<<16 | uint64(to)
	mac := s.keys[hops]
	if mac == nil {
		if !m.Linked(via, from) || !m.Linked(via, to) {
			return GroupMAC{}, false
		}
		secret, err := author.Signer.Shared(m.Hosts[from+to-author.Host].Seal)
		if err != nil {
			return GroupMAC{}, false
		}
		key := keys.Seed(secret).Derive(fmt.Sprintf("stamp %v %d %d", m.NetworkID(), from, to))
		mac = hmac.New(sha256.New, key[:])
		s.keys[hops] = mac
	}
	s.buffer = append(s.buffer[:0], leaf[:]...)
	at.Incarnation.Put(&s.buffer)
	s.buffer.Uint(at.Height)
	mac.Reset()
	mac.Write(s.buffer)
	return GroupMAC(mac.Sum(s.buffer[:0])), true
}

// Vouch reports whether a forwarded run's group MAC shows that its packets are what the host before the relay sent.
func (s *GroupMACs) Vouch(f *Frame, run *Run) bool {
	leaf := groupLeaf(f.Header.Host, f.to, keys.Sum(run.entries))
	author := s.author()
	want, ok := s.groupMAC(&author, run.From, f.Header.Host, author.Host, &leaf, run.At)
	return ok && hmac.Equal(want[:], run.groupMAC[:])
}
