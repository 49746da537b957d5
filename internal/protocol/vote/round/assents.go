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
	collected.ask(c)
	return collected
}

func (c *assents) stop() {
	if c != nil {
		c.inquiry.stop()
	}
}

func (c *assents) add(member int, assent *tally.Assent) {
	if _, tried := c.byMember[member]; !tried {
		c.byMember[member] = assent
		c.members.Add(member)
		c.answer(member)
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
			c.env.Standing.Report(tally.Forgery(&assent.Statement))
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
