package signing

import (
	"bytes"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// A voter that floods several ballots signs them once. Each is still a statement of its own, which
// carries the leaves of the whole batch, so every proof about a ballot works on it as on any other.
const (
	// PurposeBallot marks the only statements that may be signed in a batch.
	PurposeBallot keys.Purpose = "ballot"
	// PurposeBatch marks the signature of a batch, whose body is its leaves.
	PurposeBatch keys.Purpose = "ballot batch"
	// batchedBallot stands for PurposeBallot in the encoding of a statement that has a Batch.
	batchedBallot = "batched ballot"

	// LeafSize is enough against a second preimage. Only the signer could find a collision, since a ballot holds its shares.
	LeafSize = 16
	// MaxBatch is the most leaves in a batch.
	MaxBatch = 128

	// MaxLeavesBeforeHash leaves room in a batch for what WithHash adds.
	MaxLeavesBeforeHash = (MaxBatch*LeafSize - tailSize) / LeafSize
	tailSize            = len(keys.Hash{}) + 1
)

// WithHash returns the body of a batch that also covers a hash. The odd byte at its end says that no part of the hash is a leaf.
// Others may choose what is hashed, so in 2^64 tries they could make such a part stand for a ballot of their own making.
func WithHash(leaves []byte, hash keys.Hash) []byte { return slices.Concat(leaves, hash[:], []byte{0}) }

func (s *Statement) batched() bool { return len(s.Batch) > 0 && s.Purpose == PurposeBallot }

// Leaf returns what stands for the statement in a batch.
func (s *Statement) Leaf(m *manifest.Manifest) []byte {
	digest := s.Digest(m)
	return digest[:LeafSize]
}

func (s *Statement) inBatch(digest keys.Hash) bool {
	leaves := s.Batch
	if n := len(leaves) - tailSize; n >= 0 && n%LeafSize == 0 {
		leaves = leaves[:n]
	}
	for leaf := range slices.Chunk(leaves, LeafSize) {
		if bytes.Equal(leaf, digest[:LeafSize]) {
			return true
		}
	}
	return false
}
