package tree

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// The root of a tree sees only the first dropper on each branch, so alone it needs about ten trees to find them all. When a
// tree has failed, its relays therefore say what came to them. A link has a faulty end if less arrived than left.
// Every opener hears that of every failed tree. It goes by such hearsay only once its own tree has failed.

const (
	// A link that has lost one reply in lossyShare is lossy. One that has carried soundReplies, and is not, clears its sender.
	lossyShare, soundReplies = 5, 6
	// inquestPeriods is how long an inquest counts.
	inquestPeriods = 2
)

// Standing is what a relay says of its own part in a call.
type Standing byte

// Any of these may be set.
const (
	// Accounted is set in every account.
	Accounted Standing = 1 << iota
	// Heard says that the call came, and Spread that it must since have reached the relay's children.
	Heard
	Spread
	// Replied says that it sent a reply of its own up the tree.
	Replied
	// Settled says that all which it has sent up must have arrived.
	Settled
)

// Inquest holds the accounts of one failed tree.
type Inquest struct {
	manifest *manifest.Manifest
	// order has each host of the tree but the root, after its parent.
	order  []core.HostID
	relays []account
}

type account struct {
	parent core.HostID
	// arrived is how many voters' replies the parent says that it got from this host.
	arrived  uint16
	standing Standing
	held     bool
	// at is when the account came.
	at time.Duration
}

func (a account) is(s Standing) bool { return a.standing&s != 0 }

// Opens reports whether this host makes trees.
func (p *Planner) Opens() bool { return p.tolls != nil }

// Inquire begins an inquest into a tree of the newest manifest. It returns nil on a host that makes no trees.
func (p *Planner) Inquire(root core.HostID, code []byte) *Inquest {
	if !p.Opens() {
		return nil
	}
	m := p.env.Manifest()
	q := &Inquest{manifest: m, relays: make([]account, len(m.Hosts))}
	block.ReadTree(m, root, code, func(parent, host core.HostID) {
		q.order, q.relays[host] = append(q.order, host), account{parent: parent, held: true}
	})
	p.inquests = append(p.inquests, q)
	p.env.After(inquestPeriods*core.ShortestPeriod(m), func() {
		p.inquests = slices.DeleteFunc(p.inquests, func(other *Inquest) bool { return other == q })
	})
	return q
}

// Stands takes a relay's word on itself.
func (q *Inquest) Stands(host core.HostID, s Standing, now time.Duration) {
	if int(host) < len(q.relays) {
		q.relays[host].standing, q.relays[host].at = s|Accounted, now
	}
}

// Got takes a relay's word on the replies that a neighbour brought.
func (q *Inquest) Got(host, from core.HostID, replies int) {
	if int(from) < len(q.relays) && q.relays[from].held && q.relays[from].parent == host {
		q.relays[from].arrived = uint16(replies)
	}
}

// crossing is what the accounts say of one way over a link.
type crossing struct {
	replies, lost int32
	callLost      bool
}

func (c crossing) lossy() bool { return c.callLost || c.lost > 0 && c.lost*lossyShare >= c.replies }

// compare adds up each link's losses. An honest relay's account comes soon after one of its neighbours'. So where those on both sides
// came before some time, the relays between that gave none are mute, and answer for all that they were sent.
func (q *Inquest) compare(before time.Duration, way func(from, to core.HostID) *crossing) {
	spread, mute := make([]bool, len(q.relays)), make([]bool, len(q.relays))
	for _, v := range q.order {
		own, parent := q.relays[v], q.relays[v].parent
		sent := spread[parent] && own.at < before || q.relays[parent].is(Spread)
		mute[v] = !own.is(Accounted) && (mute[parent] || q.relays[parent].is(Accounted) && q.relays[parent].at < before)
		spread[v] = sent && mute[v]
		if sent && own.is(Accounted) && !own.is(Heard) {
			way(parent, v).callLost = true
		}
	}
	// Of the replies that a relay has, it must have passed on those that are due.
	has, due := make([]int32, len(q.relays)), make([]int32, len(q.relays))
	for _, v := range slices.Backward(q.order) {
		own, left, sure := q.relays[v], due[v], int32(0)
		switch {
		case own.is(Settled) && own.is(Replied):
			left, sure = has[v]+1, has[v]+1
		case own.is(Settled):
			left, sure = has[v], has[v]
		case mute[v]:
			sure = left
		}
		if arrived := int32(own.arrived); q.relays[own.parent].is(Accounted) {
			has[own.parent], due[own.parent] = has[own.parent]+arrived, due[own.parent]+min(arrived, sure)
			if left > 0 {
				c := way(v, own.parent)
				c.replies, c.lost = c.replies+left, c.lost+max(0, left-arrived)
			}
		} else if mute[own.parent] && own.at < before {
			due[own.parent] += sure
		}
	}
}

// Heed makes suspects of the relays that the inquests find to have sent over a lossy link and no sound one, and of the other lossy links.
func (p *Planner) Heed() {
	if len(p.inquests) == 0 {
		return
	}
	atlas, doubts := p.atlases.Current(), p.suspicion()
	ways := make([][2]crossing, atlas.EdgeIndexes())
	way := func(from, to core.HostID) *crossing {
		both := &ways[atlas.EdgeIndex(int(from), int(to))]
		if from < to {
			return &both[0]
		}
		return &both[1]
	}
	for _, q := range p.inquests {
		if q.manifest == atlas.Manifest {
			q.compare(p.env.Now()-core.BundleGap(q.manifest)*3/2, way)
		}
	}
	for host := range atlas.Len() {
		var lossy []int
		sound := host == int(p.env.Self)
		for _, peer := range atlas.Neighbours(host) {
			if c := way(core.HostID(host), core.HostID(peer)); c.lossy() {
				lossy = append(lossy, peer)
			} else if c.replies >= soundReplies {
				sound = true
			}
		}
		for _, peer := range lossy {
			if sound {
				doubts.Distrust(host, peer)
			} else {
				doubts.Condemn(host)
			}
		}
	}
}
