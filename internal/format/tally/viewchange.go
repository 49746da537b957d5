package tally

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// maxView keeps sums of views from overflowing. Each view needs a quorum in the one before, so none comes near it.
const maxView = 1<<31 - 1

// maxRanks bounds the pairings that one view-change certificate costs.
const maxRanks = 32

// ReadView reads the number of a view, or a rank.
func ReadView(r *wire.Reader) uint64 { return uint64(r.Below(maxView)) }

// ViewChange shows that a quorum has entered a view, and the rank of the lock that each of them holds.
type ViewChange struct {
	View uint64
	// Asked is zero in a view-change certificate of view changes. In a view-change certificate of answers it is the
	// hash of the recovering hosts' nonces, so answers never pass for view changes.
	Asked  keys.Hash
	Groups []Group // In rising order of rank.
}

// Group is the members of a view-change certificate whose locks have one rank.
type Group struct {
	Rank uint64
	Certificate
}

// ViewChangeDigest is what a host signs to say that it has synced view, and holds a lock of that rank.
func (a Agreement) ViewChangeDigest(view uint64, asked keys.Hash, rank uint64) keys.Hash {
	return a.digest("view", func(w *wire.Writer) {
		w.Uint(view)
		w.Raw(asked[:])
		w.Uint(rank)
	})
}

// Put appends the view-change certificate.
func (c *ViewChange) Put(w *wire.Writer) {
	w.Uint(c.View)
	w.Raw(c.Asked[:])
	wire.PutList(w, c.Groups, func(w *wire.Writer, g Group) {
		w.Uint(g.Rank)
		g.Put(w)
	})
}

// ReadViewChange reads what Put wrote.
func ReadViewChange(r *wire.Reader) *ViewChange {
	c := &ViewChange{View: ReadView(r)}
	r.Fill(c.Asked[:])
	c.Groups = wire.List(r, maxRanks, func(r *wire.Reader) Group { return Group{ReadView(r), ReadCertificate(r)} })
	for i, g := range c.Groups {
		if g.Rank > c.View || (i > 0 && g.Rank <= c.Groups[i-1].Rank) {
			r.Fail("rank %d is out of order, or not from before view %d", g.Rank, c.View)
		}
	}
	if c.View == 0 || len(c.Groups) == 0 {
		r.Fail("a view-change certificate needs a view and a voter")
	}
	return c
}

// Members returns everyone in the view-change certificate.
func (c *ViewChange) Members() (members wire.Bits) {
	for _, g := range c.Groups {
		for member := range g.Members.All() {
			members.Add(member)
		}
	}
	return members
}

// Highest returns the highest rank that anyone in the view-change certificate holds.
func (c *ViewChange) Highest() uint64 { return c.Groups[len(c.Groups)-1].Rank }

// Claims returns the sums that must be right, if the certificate names a quorum.
func (c *ViewChange) Claims(a Agreement) ([]keys.Claim, error) {
	if !a.IsQuorum(c.Members()) {
		return nil, invalid("view %d has no quorum", c.View)
	}
	claims := make([]keys.Claim, len(c.Groups))
	for i, g := range c.Groups {
		claims[i] = a.Claim(g.Certificate, a.ViewChangeDigest(c.View, c.Asked, g.Rank))
	}
	return claims, nil
}

// Verify checks that a quorum of a slot's electorate signed the certificate.
func (c *ViewChange) Verify(chain *manifest.Chain, slot Slot) error {
	a, err := Of(chain, slot)
	if err != nil {
		return err
	}
	claims, err := c.Claims(a)
	return check(chain, claims, err)
}
