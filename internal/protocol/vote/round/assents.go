package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// assents gathers members' assents until they make a quorum whose sums are right.
type assents struct {
	*inquiry
	byMember map[int]*tally.Assent
	members  wire.Bits
	// enough says when to sum up. certified gets a certificate for each digest, once, and the inquiry stops.
	enough    func(members wire.Bits) bool
	certified func(map[keys.Hash]tally.Certificate)
	summing   bool
}

// newAssents returns a collection to which onReply adds what it accepts.
func (from caller) newAssents(onReply func(int, Reply), certified func(map[keys.Hash]tally.Certificate)) *assents {
	c := &assents{byMember: map[int]*tally.Assent{}, enough: from.IsQuorum, certified: certified}
	c.inquiry = from.newInquiry(onReply, c.sumUp)
	return c
}

// certify calls for assents to one digest. Reports go to onReport.
func (from caller) certify(c *Call, digest keys.Hash, onReport func(int, *Report), done func(tally.Certificate)) *assents {
	var collected *assents
	collected = from.newAssents(func(member int, reply Reply) {
		if reply.Report != nil {
			collected.answer(member)
			onReport(member, reply.Report)
		} else if reply.Assent != nil && reply.Assent.Digest == digest {
			collected.add(member, reply.Assent)
		}
	}, func(certificates map[keys.Hash]tally.Certificate) { done(certificates[digest]) })
	collected.expect = from.expecting(tally.PurposeAssent, digest)
	collected.ask(c)
	return collected
}

func (c *assents) stop() {
	if c != nil {
		c.inquiry.stop()
	}
}

func (c *assents) add(member int, assent *tally.Assent) {
	c.answer(member)
	if c.byMember[member] == nil && !c.spoilers[c.term()].Has(member) {
		c.byMember[member] = assent
		c.members.Add(member)
	}
}

// sumUp adds the shares first and checks once. Only if that fails does it hunt for the bad ones.
func (c *assents) sumUp() {
	if c.stopped || c.summing || !c.enough(c.members) {
		return
	}
	c.summing = true
	var all, bad []*tally.Assent
	for member := range c.members.All() {
		all = append(all, c.byMember[member])
	}
	var certificates map[keys.Hash]tally.Certificate
	a := c.Agreement
	c.env.Work(core.Urgent, func() {
		if certificates = sumAssents(a, all); certificates == nil {
			bad = hunt(all, func(some []*tally.Assent) bool { return sumAssents(a, some) != nil })
		}
	}, func() {
		c.summing = false
		for _, assent := range bad {
			member, _ := c.Member(assent.Statement.Host)
			c.members.Remove(member)
			c.noteSpoiler(member, assent)
		}
		switch {
		case c.stopped:
		case certificates == nil:
			c.sumUp()
		default:
			c.stop()
			c.certified(certificates)
		}
	})
}

// term names the electorate, as a slot without a number.
func (from caller) term() tally.Slot {
	return tally.Slot{Authority: from.Slot.Authority, Term: from.Slot.Term}
}

// noteSpoiler does without a member's shares for the rest of the term. A share that came without a signature
// proves nothing to others, but this host knows who sent it, and hunts for each such member only once.
func (c *assents) noteSpoiler(member int, assent *tally.Assent) {
	spoilers := c.spoilers[c.term()]
	spoilers.Add(member)
	c.spoilers[c.term()] = spoilers
	c.env.Log.Warn("a voter sent a false signature share", "authority", c.Name, "host", c.hostName(assent.Statement.Host))
	if assent.Statement.Signature != (keys.Signature{}) {
		c.env.Standing.Report(tally.Forgery(&assent.Statement))
	}
}

// sumAssents returns a certificate for each digest, or nil if any is wrong.
func sumAssents(a tally.Agreement, all []*tally.Assent) map[keys.Hash]tally.Certificate {
	byDigest := map[keys.Hash][]*tally.Assent{}
	for _, assent := range all {
		byDigest[assent.Digest] = append(byDigest[assent.Digest], assent)
	}
	certificates := map[keys.Hash]tally.Certificate{}
	var claims []keys.Claim
	for digest, group := range byDigest {
		certificate, err := a.AddAssents(group)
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

// hunt finds what spoils a set that is known to be bad, by halving it. It takes at most two checks an item.
func hunt[T any](items []T, good func([]T) bool) []T {
	if len(items) == 1 {
		return slices.Clone(items)
	}
	left, right := items[:len(items)/2], items[len(items)/2:]
	if good(left) {
		return hunt(right, good)
	}
	bad := hunt(left, good)
	if !good(right) {
		bad = append(bad, hunt(right, good)...)
	}
	return bad
}
