// Package gossip keeps a set of items equal on all hosts. A host pushes each new item to its
// neighbours, and neighbours compare summaries to find what a lost connection kept from them.
// The owner of the set checks and stores the items, and decides which are new.
package gossip

import (
	"iter"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// A flush gives each neighbour up to flushItems packets or flushBytes. After flushBurst, flushes keep to Set.FlushGap.
	flushItems = 128
	flushBytes = 32 << 10
	flushBurst = 3

	// A neighbour gets one summary answered in answerGap, and a quarantined one in trickleGap, after answerBurst.
	answerGap   = time.Second
	trickleGap  = 30 * time.Second
	answerBurst = 4

	// Whoever can change an item makes every link carry it. So each key is spread at 256 bytes a second
	// at most, after a burst of 8 kB, and an item counts as 512 bytes at least. Only its latest version waits.
	byteTime     = 4 * time.Millisecond
	spreadBurst  = 32 * time.Second
	leastCharged = 512
	manySpreads  = 256
)

// Key names an item. The owner of the set bounds how many there are.
type Key = [32]byte

// Set is what the owner of the items provides. All packets travel one hop, and none of the owner's may begin with a zero byte.
type Set struct {
	Port core.Port
	// FlushGap lets items that come in a storm share frames.
	FlushGap time.Duration
	// Items yields each key in a fixed order, with bytes that differ between versions of its item.
	Items iter.Seq2[Key, []byte]
	// Packet returns the packet that carries an item, or nil if there is none to give any more.
	Packet func(Key) []byte
	// Rank, unless nil, says which items are routine. Batch returns the packet for up to MaxBatch of those, or nil.
	Rank  func(to core.HostID, key Key) Rank
	Batch func([]Key) []byte
	// Receive takes any packet of a neighbour's that is not a summary.
	Receive func(from core.HostID, packet []byte)
	// Compared, unless nil, is called when a neighbour's summary has been answered.
	Compared func()
}

// Gossip is one set's traffic with the neighbours.
type Gossip struct {
	set   Set
	env   *core.Env
	peers map[core.HostID]*peer
	// spreads has the keys that have lately been spread.
	spreads map[Key]*spread
	tidying bool
	flushes pace.Allowance
	wake    *core.Alarm
	due     bool
}

// peer is a neighbour. It outlives connections, though not its key, so that making a new one clears no debt.
type peer struct {
	up bool
	// A key in a queue is sent only while owed has it, with that rank.
	queues [numRanks][backlog + 1][]Key
	owed   map[Key]Rank
	// routine is what such items have had of a slow link. Unless holdsUntil is 0, they wait for that.
	routine    pace.Allowance
	holdsUntil time.Duration
	// tell says that it is owed our summary, and ask that we want its own in return.
	tell, ask bool
	// summary is its latest on this connection.
	summary    *summary
	unanswered bool
	answers    pace.Allowance
}

type spread struct {
	allowance pace.Allowance
	waiting   bool
}

// New begins to serve the set's port.
func New(env *core.Env, set Set) *Gossip {
	g := &Gossip{set: set, env: env, peers: core.PerKey[*peer](env), spreads: map[Key]*spread{}}
	g.wake = core.NewAlarm(env, func() { g.due = true })
	env.Ports[set.Port] = g.receive
	env.Idle.Watch(g.flush)
	env.LinkUp.Watch(func(host core.HostID) {
		p := g.peer(host)
		*p = peer{up: true, tell: true, owed: map[Key]Rank{}, answers: p.answers}
		g.due = true
	})
	env.LinkDown.Watch(func(host core.HostID) { g.peer(host).up = false })
	return g
}

func (g *Gossip) peer(host core.HostID) *peer {
	if g.peers[host] == nil {
		g.peers[host] = &peer{owed: map[Key]Rank{}}
	}
	return g.peers[host]
}

// connected yields the neighbours whose links are up, in a fixed order.
func (g *Gossip) connected(yield func(core.HostID, *peer) bool) {
	for _, host := range g.env.Manifest().Neighbours(g.env.Self) {
		if p := g.peers[host]; p != nil && p.up && !yield(host, p) {
			return
		}
	}
}

// Spread passes an item that is new, or has changed, to all neighbours.
func (g *Gossip) Spread(key Key) {
	s := core.Entry(g.spreads, key)
	g.tidySoon()
	wait := s.allowance.Debt(g.env.Now()) - spreadBurst
	switch {
	case s.waiting:
	case wait > 0:
		s.waiting = true
		g.env.After(wait, func() {
			s.waiting = false
			g.Spread(key)
		})
	default:
		s.allowance.Spend(g.env.Now(), time.Duration(max(len(g.set.Packet(key)), leastCharged))*byteTime)
		for host, p := range g.connected {
			p.owe(key, g.rank(host, key), news)
		}
		g.due = true
	}
}

// tidySoon forgets the allowances that are whole again. After a start of all hosts there is one for each.
func (g *Gossip) tidySoon() {
	if g.tidying || len(g.spreads) < manySpreads {
		return
	}
	g.tidying = true
	g.env.After(2*leastCharged*byteTime, func() {
		kept := map[Key]*spread{}
		for key, s := range g.spreads {
			if s.waiting || s.allowance.Debt(g.env.Now()) > 0 {
				kept[key] = s
			}
		}
		g.spreads, g.tidying = kept, false
		g.tidySoon()
	})
}

// Give passes an item to one neighbour, ahead of the routine ones.
func (g *Gossip) Give(host core.HostID, key Key) {
	g.peer(host).owe(key, Urgent, news)
	g.due = true
}

// Skip spares a neighbour an item that it has shown that it holds.
func (g *Gossip) Skip(host core.HostID, key Key) { delete(g.peer(host).owed, key) }

// Compare has a neighbour and this host find out again what either lacks.
func (g *Gossip) Compare(host core.HostID) {
	p := g.peer(host)
	p.tell, p.ask, g.due = true, true, true
}

// Behind reports whether some connected neighbour may hold an item that this host lacks.
func (g *Gossip) Behind() bool {
	for _, p := range g.connected {
		if p.summary == nil {
			return true
		}
		own := summarise(g.set.Items, p.summary.salt)
		for bucket, sum := range p.summary.sums {
			if sum != 0 && sum != own.sums[bucket] {
				return true
			}
		}
	}
	return false
}

func (g *Gossip) receive(packet core.Packet) {
	if packet.Flooded || len(packet.Path) != 2 || len(packet.Payload) == 0 {
		return
	}
	if packet.Payload[0] != packetSummary {
		g.set.Receive(packet.Origin, packet.Payload)
		return
	}
	if s := decodeSummary(packet.Payload); s != nil {
		p := g.peer(packet.Origin)
		p.summary, p.unanswered, g.due = s, true, true
	}
}

func (g *Gossip) flush() {
	if !g.due {
		return
	}
	g.due = false
	now := g.env.Now()
	if !g.flushes.Take(now, g.set.FlushGap, flushBurst) {
		g.wake.By(now + g.flushes.Wait(now, g.set.FlushGap, flushBurst))
		return
	}
	for host, p := range g.connected {
		if p.unanswered {
			g.answer(host, p)
		}
		if !g.send(host, p) {
			g.wake.By(now + g.set.FlushGap)
		}
	}
}

// answer owes a neighbour all items of the buckets in which its summary differs.
func (g *Gossip) answer(host core.HostID, p *peer) {
	now, gap := g.env.Now(), answerGap
	if g.env.Standing.Quarantined(host) {
		gap = trickleGap
	}
	if !p.answers.Take(now, gap, answerBurst) {
		g.wake.By(now + p.answers.Wait(now, gap, answerBurst))
		return
	}
	own := summarise(g.set.Items, p.summary.salt)
	for key := range g.set.Items {
		if own.sums[bucketOf(key)] != p.summary.sums[bucketOf(key)] {
			p.owe(key, g.rank(host, key), backlog)
		}
	}
	p.unanswered, p.tell = false, p.tell || p.summary.asks && own.sums != p.summary.sums
	if g.set.Compared != nil {
		g.set.Compared()
	}
}

// Post sends a packet to a neighbour at once.
func (g *Gossip) Post(host core.HostID, packet []byte) bool {
	return g.env.Net.Send(core.Path{g.env.Self, host}, g.set.Port, core.ClassProof, packet)
}
