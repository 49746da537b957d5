package tally

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// maxView keeps sums of views from overflowing. Each view needs a quorum in the one before, so none comes near it.
const maxView = 1<<31 - 1

// maxRanks bounds the pairings that one census costs.
const maxRanks = 32

// ReadView reads the number of a view, or a rank.
func ReadView(r *wire.Reader) uint64 { return uint64(r.Below(maxView)) }

// Census shows that a quorum has entered a view, and the rank of the lock that each of them holds.
type Census struct {
	View uint64
	// Asked is zero in a census of view changes. In a census of answers it is the
	// hash of the recovering hosts' nonces, so answers never pass for view changes.
	Asked  keys.Hash
	Groups []Group // In rising order of rank.
}

// Group is the members of a census whose locks have one rank.
type Group struct {
	Rank uint64
	Certificate
}

// CensusDigest is what a host signs to say that it has synced view, and holds a lock of that rank.
func (a Agreement) CensusDigest(view uint64, asked keys.Hash, rank uint64) keys.Hash {
	return a.digest("view", func(w *wire.Writer) {
		w.Uint(view)
		w.Raw(asked[:])
		w.Uint(rank)
	})
}

// Put appends the census.
func (c *Census) Put(w *wire.Writer) {
	w.Uint(c.View)
	w.Raw(c.Asked[:])
	wire.PutList(w, c.Groups, func(w *wire.Writer, g Group) {
		w.Uint(g.Rank)
		g.Put(w)
	})
}

// ReadCensus reads what Put wrote.
func ReadCensus(r *wire.Reader) *Census {
	c := &Census{View: ReadView(r)}
	r.Fill(c.Asked[:])
	c.Groups = wire.List(r, maxRanks, func(r *wire.Reader) Group { return Group{ReadView(r), ReadCertificate(r)} })
	for i, g := range c.Groups {
		if g.Rank > c.View || (i > 0 && g.Rank <= c.Groups[i-1].Rank) {
			r.Fail("rank %d is out of order, or not from before view %d", g.Rank, c.View)
		}
	}
	if c.View == 0 || len(c.Groups) == 0 {
		r.Fail("a census needs a view and a voter")
	}
	return c
}

// Members returns everyone in the census.
func (c *Census) Members() (members wire.Bits) {
	for _, g := range c.Groups {
		for member := range g.Members.All() {
			members.Add(member)
		}
	}
	return members
}

// Highest returns the highest rank that anyone in the census holds.
func (c *Census) Highest() uint64 { return c.Groups[len(c.Groups)-1].Rank }

// Verify checks that a quorum signed the census.
func (c *Census) Verify(chain *manifest.Chain, a Agreement) error {
	if !a.IsQuorum(c.Members()) {
		return invalid("view %d has no quorum", c.View)
	}
	claims := make([]keys.Claim, len(c.Groups))
	for i, g := range c.Groups {
		claims[i] = a.Claim(g.Certificate, a.CensusDigest(c.View, c.Asked, g.Rank))
	}
	return check(chain, claims, nil)
}
