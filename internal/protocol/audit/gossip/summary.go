package gossip

import (
	"encoding/binary"
	"iter"
	"maps"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	packetSummary = 0
	buckets       = 64
)

// summary has one size whatever the set holds. An empty bucket's sum is 0.
type summary struct {
	// asks wants the receiver's own summary in return, if the two differ.
	asks bool
	// salt is drawn afresh, so that nobody can make items whose hashes cancel.
	salt uint64
	sums [buckets]uint64
}

func bucketOf(k Key) int { return int(k[0]) % buckets }

func summarise(items iter.Seq2[Key, []byte], salt uint64) *summary {
	s := &summary{salt: salt}
	var hashed []byte
	for key, version := range items {
		hashed = append(append(binary.BigEndian.AppendUint64(hashed[:0], salt), key[:]...), version...)
		hash := keys.Sum(hashed)
		s.sums[bucketOf(key)] ^= binary.BigEndian.Uint64(hash[:])
	}
	return s
}

// EncodeSummary returns a packet that claims to hold the items, and asks for all others.
func EncodeSummary(items map[Key][]byte) []byte { return summarise(maps.All(items), 0).encode() }

func (s *summary) encode() []byte {
	w := wire.Writer{packetSummary}
	w.Bool(s.asks)
	w.Fixed64(s.salt)
	for _, sum := range s.sums {
		w.Fixed64(sum)
	}
	return w
}

// decodeSummary returns nil for a malformed packet.
func decodeSummary(packet []byte) *summary {
	r := wire.NewReader(packet[1:])
	s := &summary{asks: r.Bool(), salt: r.Fixed64()}
	for bucket := range s.sums {
		s.sums[bucket] = r.Fixed64()
	}
	if r.Finish() != nil {
		return nil
	}
	return s
}
