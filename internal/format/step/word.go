package step

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const wordPurpose keys.Purpose = "gateway word"

// Rank places a step: Began is that of its order, in milliseconds since 1970.
type Rank struct {
	Began int64  `json:"began"`
	Slot  uint64 `json:"slot"`
}

// Rank returns the step's.
func (m *Motion) Rank() Rank { return Rank{m.Began().UnixMilli(), m.Slot} }

// ends reports whether a step voids another's trip of a feeder that it does not name. A later slot is not enough, since its order may have been replaced.
func (r Rank) ends(trip Rank) bool { return r.Slot > trip.Slot && r.Began >= trip.Began }

// Word is a gateway's, that no step up to one has some feeders off, or can still trip them.
type Word struct {
	Rank
	Feeders []int `json:"feeders"`
	// Signature is by the host of the gateway that closes those feeders.
	Signature []byte `json:"signature"`
}

// Claim returns what a gateway has its host sign.
func (w *Word) Claim(authority string) keys.Hash {
	return keys.Sum(encode("", []any{authority, w.Began, w.Slot, w.Feeders}))
}

// WordDigest is what a host signs for one of its agents.
func WordDigest(network keys.Hash, gateway string, claim keys.Hash) keys.Hash {
	var w wire.Writer
	w.Text(gateway)
	w.Raw(claim[:])
	return keys.Digest(network, 0, wordPurpose, w)
}

// Believes reports whether a word is that of the gateway which closes all its feeders.
func (t *Table) Believes(w *Word) bool {
	if len(w.Feeders) == 0 || !t.Lists(w.Feeders[0]) || len(w.Signature) != len(keys.Signature{}) {
		return false
	}
	closer := t.Feeder(w.Feeders[0]).Gateways[0]
	if slices.ContainsFunc(w.Feeders, func(at int) bool { return !t.Lists(at) || t.Feeder(at).Gateways[0] != closer }) {
		return false
	}
	gateway := t.body.Agents[closer]
	return keys.Standard.Verify(t.body.Hosts[gateway.Host].Key, WordDigest(t.network, gateway.Name, w.Claim(t.Authority)), keys.Signature(w.Signature))
}
