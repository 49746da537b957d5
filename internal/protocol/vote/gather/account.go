package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/tree"
)

// When a tree has brought no quorum, its opener asks for an inquest. Each host of the tree then floods an account of what it relayed.

const (
	// What a host has sent on counts as lost if it has not reached the neighbour within one part in hopShare of the period.
	hopShare = 32
	// An authority's openers get one inquest a period, after inquestBurst.
	inquestBurst = 3
	// maxAccountBytes bounds the accounts that wait for a bundle.
	maxAccountBytes = 1 << 10
)

// inquestID names a call together with its tree.
type inquestID [4]byte

// passage is what has come through this host in answer to one call.
type passage struct {
	parent core.HostID
	// heardAt is when the call came, and lastAt when a reply last went up.
	heardAt, lastAt time.Duration
	replied         bool
	voters          wire.Bits
	brought         []brought
}

// brought counts the voters whose replies a neighbour has brought.
type brought struct {
	from    core.HostID
	replies int
}

func (p *passage) add(voter, from core.HostID, now time.Duration) {
	if p.voters.Has(int(voter)) {
		return
	}
	p.voters.Add(int(voter))
	at := slices.IndexFunc(p.brought, func(b brought) bool { return b.from == from })
	if at < 0 {
		at, p.brought = len(p.brought), append(p.brought, brought{from: from})
	}
	p.brought[at].replies++
	p.lastAt = now
}

// noteRelayed counts a reply that goes on up its call's tree.
func (g *Gatherer) noteRelayed(p *block.Packet, from, next core.HostID) {
	c := g.callers[p.Entry.Destination()]
	if c == nil {
		return
	}
	if l, err := DecodeLoneReply(withoutMAC(p.Payload())); err == nil {
		if heard := c.find(l.Tag); heard != nil && heard.passage != nil && heard.passage.parent == next {
			heard.passage.add(p.Entry.Origin(), from, g.env.Now())
		}
	}
}

// openInquest returns false for one that is known, or over its opener's allowance.
func (g *Gatherer) openInquest(root core.HostID, m *CallMessage) (id inquestID, fresh bool) {
	if len(m.Failed) == 0 || !g.opens(root, m.Authority) {
		return id, false
	}
	tag, manifest := m.failedTag(), g.env.Manifest()
	sum := keys.Sum(slices.Concat(block.Route{}.Append(root), tag[:], m.Failed))
	id = inquestID(sum[:])
	if _, known := g.inquests[id]; known || !g.inquired.Take(seat{root, m.Authority}, g.env.Now(), manifest.Authorities[m.Authority].Period, inquestBurst) {
		return id, false
	}
	g.inquests[id] = g.trees.Inquire(root, m.Failed)
	g.env.After(core.ShortestPeriod(manifest), func() { delete(g.inquests, id) })
	return id, true
}

// seat is an opener of an authority.
type seat struct {
	opener    core.HostID
	authority manifest.AuthorityID
}

// hearInquest has this host's account flooded, if a call asks for one of a tree that holds it.
func (g *Gatherer) hearInquest(root core.HostID, c *caller, m *CallMessage) {
	id, fresh := g.openInquest(root, m)
	if !fresh {
		return
	}
	var p *passage
	if heard := c.find(m.failedTag()); heard != nil {
		p = heard.passage
	}
	if p != nil || block.PlaceIn(g.env.Manifest(), root, m.Failed, g.env.Self).Up != nil {
		g.account(root, id, p)
	}
}

// inquire has a call's next message ask for an inquest into the tree of a call that has failed: itself, or the one before.
func (c *Call) inquire(failed *Call) {
	if c.message.Failed = nil; failed.tree == nil || failed.tree.Manifest != c.g.env.Manifest() || failed.isQuorum(failed.routed) {
		return
	}
	c.message.Failed = failed.tree.Code
	if id, fresh := c.g.openInquest(c.g.env.Self, &c.message); fresh {
		c.g.account(c.g.env.Self, id, &failed.passage)
	} else {
		c.message.Failed = nil
	}
}

// account takes nil for a call that never came.
func (g *Gatherer) account(root core.HostID, id inquestID, p *passage) {
	w, standing, o := wire.Writer(id[:]), tree.Accounted, &g.outbox
	if p == nil {
		p = &passage{}
	} else {
		standing = p.standing(g.env.Now() - core.ShortestPeriod(g.env.Manifest())/hopShare)
	}
	w.Byte(byte(standing))
	w.Count(len(p.brought))
	for _, b := range p.brought {
		wire.PutID(&w, b.from)
		w.Count(b.replies)
	}
	g.takeAccounts(g.env.Self, w)
	if len(o.accounts.Data)+len(w) <= maxAccountBytes {
		o.accounts = Entry{Caller: root, Form: Accounts, Data: append(o.accounts.Data, w...)}
		g.floodSoon()
	}
}

// standing takes the time by which all that was sent on must have arrived.
func (p *passage) standing(arrived time.Duration) tree.Standing {
	s := tree.Accounted | tree.Heard
	if p.heardAt <= arrived {
		s |= tree.Spread
	}
	if p.replied {
		s |= tree.Replied
	}
	if p.lastAt <= arrived {
		s |= tree.Settled
	}
	return s
}

func (g *Gatherer) takeAccounts(host core.HostID, data []byte) {
	for r := wire.NewReader(data); r.Left() > 0 && r.Err() == nil; {
		var id inquestID
		r.Fill(id[:])
		inquest, standing := g.inquests[id], tree.Standing(r.Byte())
		if inquest == nil {
			inquest = &tree.Inquest{}
		}
		inquest.Stands(host, standing, g.env.Now())
		for n := r.Count(maxAccountBytes); n > 0 && r.Err() == nil; n-- {
			inquest.Got(host, wire.ID[core.HostID](r), r.Below(manifest.MaxHosts))
		}
	}
}
