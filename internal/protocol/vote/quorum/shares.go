package quorum

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Shares gathers members' signed shares until they make a quorum whose sums are right.
type Shares struct {
	*Inquiry
	byMember map[int]*tally.SignedShare
	members  wire.Bits
	// Enough says when to sum up. certified gets a certificate for each digest, once, and the inquiry stops.
	Enough    func(members wire.Bits) bool
	certified func(map[keys.Hash]tally.Certificate)
	Summing   bool
}

// NewShares returns a collection to which onReply adds what it accepts.
func (from Caller) NewShares(onReply func(int, Reply), certified func(map[keys.Hash]tally.Certificate)) *Shares {
	c := &Shares{byMember: map[int]*tally.SignedShare{}, Enough: from.IsQuorum, certified: certified}
	c.Inquiry = from.NewInquiry(onReply, c.SumUp)
	return c
}

// Certify calls for signed shares to one digest. Reports go to onReport.
func (from Caller) Certify(c *Call, digest keys.Hash, onReport func(int, *Report), done func(tally.Certificate)) *Shares {
	var collected *Shares
	collected = from.NewShares(func(member int, reply Reply) {
		if reply.Report != nil {
			collected.MarkAnswered(member)
			onReport(member, reply.Report)
		} else if reply.SignedShare != nil && reply.SignedShare.Digest == digest {
			collected.Add(member, reply.SignedShare)
		}
	}, func(certificates map[keys.Hash]tally.Certificate) { done(certificates[digest]) })
	collected.Expect = from.Expecting(tally.PurposeSignedShare, digest)
	collected.Ask(c)
	return collected
}

// PreferTrusted waits a little for a quorum whose word stands, since an actuator takes no other while a handover waits.
// If there is none, it waits for one that any host can read, or else for one that the other hosts of the term can.
// The wait takes at most half of the time that is left.
func (c *Shares) PreferTrusted(left time.Duration) {
	if tally.InOffice(c.env.Chain, c.Slot.Authority, c.Slot.Term) {
		return
	}
	for _, grade := range []func(tally.Word, *manifest.Chain) bool{tally.Word.Stands, tally.Word.Backed, tally.Word.Trusted} {
		if enough := func(members wire.Bits) bool { return grade(tally.Word{Slot: c.Slot, Members: members}, c.env.Chain) }; enough(c.Everyone()) {
			c.prefer(enough, left)
			return
		}
	}
}

func (c *Shares) prefer(enough func(wire.Bits) bool, left time.Duration) {
	c.Enough = enough
	c.env.After(min(Pace(c.Agreement)/8, max(0, left/2)), func() {
		c.Enough = c.IsQuorum
		c.SumUp()
	})
}

// Stop ends the inquiry, if there is one.
func (c *Shares) Stop() {
	if c != nil {
		c.Inquiry.Stop()
	}
}

// Add takes a member's first share.
func (c *Shares) Add(member int, signedShare *tally.SignedShare) {
	c.MarkAnswered(member)
	if c.byMember[member] == nil && !c.desk.spoilers[c.term()].Has(member) {
		c.byMember[member] = signedShare
		c.members.Add(member)
	}
}

// SumUp adds the shares first and checks once. Only if that fails does it hunt for the bad ones.
func (c *Shares) SumUp() {
	if c.Stopped || c.Summing || !c.Enough(c.members) {
		return
	}
	c.Summing = true
	var all, bad []*tally.SignedShare
	for member := range c.members.All() {
		all = append(all, c.byMember[member])
	}
	var certificates map[keys.Hash]tally.Certificate
	a := c.Agreement
	c.env.Work(c.urgency(), func() {
		certificates = sumSignedShares(a, all)
		if certificates == nil {
			bad = Hunt(all, func(some []*tally.SignedShare) bool { return sumSignedShares(a, some) != nil })
		}
	}, func() {
		c.Summing = false
		for _, signedShare := range bad {
			member, _ := c.Member(signedShare.Statement.Host)
			c.members.Remove(member)
			c.noteSpoiler(member, signedShare)
		}
		switch {
		case c.Stopped:
		case certificates == nil:
			c.SumUp()
		default:
			c.Stop()
			c.certified(certificates)
		}
	})
}

// term names the electorate, as a slot without a number.
func (from Caller) term() tally.Slot {
	return tally.Slot{Authority: from.Slot.Authority, Term: from.Slot.Term}
}

// noteSpoiler does without a member's shares for the rest of the term. A share that came without a signature
// proves nothing to others, but this host knows who sent it, and hunts for each such member only once.
func (c *Shares) noteSpoiler(member int, signedShare *tally.SignedShare) {
	spoilers := c.desk.spoilers[c.term()]
	spoilers.Add(member)
	c.desk.spoilers[c.term()] = spoilers
	c.env.Log.Warn("a voter sent a false signature share", "authority", c.Name, "host", c.env.Manifest().Hosts[signedShare.Statement.Host].Name)
	if signedShare.Statement.Signature != (keys.Signature{}) {
		c.env.Standing.Report(tally.Forgery(&signedShare.Statement))
	}
	c.env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 1, Path: core.Path{c.env.Self, signedShare.Statement.Host}})
}

// sumSignedShares returns a certificate for each digest, or nil if any is wrong.
func sumSignedShares(a tally.Agreement, all []*tally.SignedShare) map[keys.Hash]tally.Certificate {
	byDigest := map[keys.Hash][]*tally.SignedShare{}
	for _, signedShare := range all {
		byDigest[signedShare.Digest] = append(byDigest[signedShare.Digest], signedShare)
	}
	certificates := map[keys.Hash]tally.Certificate{}
	var claims []keys.Claim
	for digest, group := range byDigest {
		certificate, err := a.AddSignedShares(group)
		if err != nil {
			return nil
		}
		certificates[digest] = certificate
		claims = append(claims, a.Claim(certificate, digest))
	}
	if !a.Manifest.Suite.Check(claims...) {
		return nil
	}
	return certificates
}

// Hunt finds what spoils a set that is known to be bad, by halving it. It names only what
// has failed alone, and takes at most two checks an item.
func Hunt[T any](items []T, good func([]T) bool) (bad []T) {
	if len(items) == 1 {
		return slices.Clone(items)
	}
	for _, half := range [][]T{items[:len(items)/2], items[len(items)/2:]} {
		if !good(half) {
			bad = append(bad, Hunt(half, good)...)
		}
	}
	return bad
}
