package gossip

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Items travel in the class of proofs, ahead of votes. When thousands of hosts start at once, their announcements would so shut
// a slow link for many seconds. Such routine items share packets, and get only a part of a link that is declared slow.

const (
	// MaxBatch is the most routine items in a packet.
	MaxBatch = 32
	// They take one part in routineShare of a slow link, or in crowdedShare while frames wait for it, after a burst of routineBurst.
	routineShare, crowdedShare, routineBurst = 4, 16, 200 * time.Millisecond
	// More than a batch for a backup link wait for backupWait, in which its far end gets them by the faster ways.
	backupWait = 5 * time.Second
)

// Rank is an item's place among those that wait for a neighbour.
type Rank int

// An item is Urgent, or else routine: Near if the neighbour will soon need it, or Far.
const (
	Urgent Rank = iota
	Near
	Far
	numRanks
)

// A rank's news goes ahead of its backlog.
const (
	news = iota
	backlog
)

// owe queues an item for a neighbour, unless it waits already.
func (p *peer) owe(key Key, rank Rank, age int) {
	if was, waits := p.owed[key]; !waits || rank < was {
		p.owed[key], p.queues[rank][age] = rank, append(p.queues[rank][age], key)
	}
}

// next returns up to so many keys from the front of a queue, and how much of it they stand for.
func (p *peer) next(rank Rank, queue []Key, most int) (keys []Key, taken int) {
	for ; taken < len(queue) && len(keys) < most; taken++ {
		if now, waits := p.owed[queue[taken]]; waits && now == rank {
			keys = append(keys, queue[taken])
		}
	}
	return keys, taken
}

func (g *Gossip) rank(to core.HostID, key Key) Rank {
	if g.set.Rank == nil {
		return Urgent
	}
	return g.set.Rank(to, key)
}

// send reports whether the neighbour has been sent all that it is owed.
func (g *Gossip) send(host core.HostID, p *peer) bool {
	g.spareBackup(host, p)
	if p.tell {
		own := summarise(g.set.Items, g.env.Rand.Uint64())
		own.asks = p.ask
		if !g.Post(host, own.encode()) {
			return false
		}
		p.tell, p.ask = false, false
	}
	items, size := 0, 0
	for rank := range numRanks {
		for age := range p.queues[rank] {
			for queue := &p.queues[rank][age]; len(*queue) > 0; {
				keys, taken := p.next(rank, *queue, g.room(host, p, rank))
				packet := g.pack(rank, keys)
				if taken == 0 || items >= flushItems || size >= flushBytes || packet != nil && !g.Post(host, packet) {
					return false
				}
				for _, key := range keys {
					delete(p.owed, key)
				}
				g.charge(host, p, rank, len(packet))
				*queue, items, size = (*queue)[taken:], items+1, size+len(packet)
			}
			p.queues[rank][age] = nil
		}
	}
	if len(p.owed) == 0 && items > 1 {
		p.owed = map[Key]Rank{} // A map never shrinks.
	}
	return true
}

func (g *Gossip) pack(rank Rank, keys []Key) []byte {
	switch {
	case len(keys) == 0:
		return nil
	case rank == Urgent:
		return g.set.Packet(keys[0])
	}
	return g.set.Batch(keys)
}

// room returns how many items of a rank may go in the next packet. A vote cannot overtake one that has begun to leave, so a slow link gets small ones.
func (g *Gossip) room(host core.HostID, p *peer, rank Rank) int {
	switch now := g.env.Now(); {
	case rank == Urgent:
		return 1
	case p.holdsUntil > 0 || p.routine.Debt(now) > routineBurst:
		return 0
	case g.env.Manifest().Line(g.env.Self, host).Paced() > 0:
		return MaxBatch / 8
	}
	return MaxBatch
}

func (g *Gossip) charge(host core.HostID, p *peer, rank Rank, bytes int) {
	rate, share := g.env.Manifest().Line(g.env.Self, host).Paced(), routineShare
	if rate == 0 || rank == Urgent {
		return
	}
	if g.env.Links.Backlog(host) > 0 {
		share = crowdedShare
	}
	p.routine.Spend(g.env.Now(), time.Duration(share*bytes)*time.Second/time.Duration(rate))
}

// spareBackup holds a storm of routine news back from a backup link, and then has the two ends find out what either still lacks.
func (g *Gossip) spareBackup(host core.HostID, p *peer) {
	switch now := g.env.Now(); {
	case p.holdsUntil == 0:
		if len(p.queues[Near][news])+len(p.queues[Far][news]) > MaxBatch && g.env.Manifest().Mesh().Backup(int(g.env.Self), int(host)) {
			p.holdsUntil = now + backupWait
		}
	case now >= p.holdsUntil:
		for key, rank := range p.owed {
			if rank != Urgent {
				delete(p.owed, key)
			}
		}
		clear(p.queues[Near:])
		p.holdsUntil, p.tell, p.ask = 0, true, true
	}
}
