package tree

import (
	"maps"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// When a hub dies, every tree through it fails, and if each opener found that out by a timeout, all would flood at once. The watch's reports
// take seconds. So a host floods the loss of a link at once, and trees go round it. Like those reports, that is a host's word on its own links.

const (
	// A loss is told after between one and two cutWaits, in which other links may go with it, or a new connection take its place.
	cutWait = 25 * time.Millisecond
	// cutLasts is how long trees keep off such a link. By then the watch knows, if it is still down.
	cutLasts = 6 * time.Second
	// A host keeps silent once it has heard of manyCuts in that time: a stall or a blackout has then ended links all over the mesh.
	manyCuts = 128
	// It tells of cutBurst losses, and then of one in cutGap, so a link that flaps costs little.
	cutGap, cutBurst = time.Minute, 3
	// Losses within accidentLasts count as one.
	accidentLasts = time.Second
)

// cuts holds the links that have just been lost.
type cuts struct {
	// until has an entry for each link of the manifest at most.
	until map[manifest.Link]time.Duration
	// untold holds this host's neighbours that it has yet to tell of.
	untold           wire.Bits
	telling, excuses pace.Allowance
	// The last excuse holds until accidentUntil.
	accidentUntil time.Duration
}

func (p *Planner) watchCuts() {
	p.cuts.until = map[manifest.Link]time.Duration{}
	p.env.Ports[core.PortCut] = p.onCut
	p.env.LinkDown.Watch(func(peer core.HostID) {
		if p.cuts.untold.Count() == 0 {
			p.env.After(cutWait+time.Duration(p.env.Rand.Int64N(int64(cutWait))), p.tellCuts)
		}
		p.cuts.untold.Add(int(peer))
		p.Cut.Fire()
	})
}

func (p *Planner) tellCuts() {
	m, now := p.env.Manifest(), p.env.Now()
	var lost []core.HostID
	for v := range p.cuts.untold.All() {
		// No tree has another way to a host with one link.
		if peer := core.HostID(v); p.down.Has(v) && m.Linked(p.env.Self, peer) && len(m.Neighbours(peer)) > 1 {
			lost = append(lost, peer)
		}
	}
	p.cuts.untold = nil
	maps.DeleteFunc(p.cuts.until, func(_ manifest.Link, until time.Duration) bool { return until <= now })
	if len(lost) > 0 && len(p.cuts.until) < manyCuts && p.cuts.telling.Take(now, cutGap, cutBurst) {
		var w wire.Writer
		wire.PutList(&w, lost, wire.PutID)
		p.env.Net.Flood(nil, core.PortCut, core.ClassRound, w)
	}
}

func (p *Planner) onCut(packet core.Packet) {
	r, m := wire.NewReader(packet.Payload), p.env.Manifest()
	lost := wire.List(r, len(m.Hosts), wire.ID[core.HostID])
	if r.Finish() != nil || !packet.Flooded || p.env.Standing.Quarantined(packet.Origin) {
		return
	}
	for _, peer := range lost {
		if m.Active(peer) && m.Linked(packet.Origin, peer) {
			p.cuts.until[manifest.Between(packet.Origin, peer)] = p.env.Now() + cutLasts
			p.Cut.Fire()
		}
	}
}

// lost reports whether either end has lately said that a link is down.
func (p *Planner) lost(a, b int) bool {
	from, to := core.HostID(a), core.HostID(b)
	until, told := p.cuts.until[manifest.Between(from, to)]
	return p.env.Outages.Down(from, to) || told && until > p.env.Now()
}

func (p *Planner) lostLinks(t *Tree) (count int) {
	for v := range t.hosts.All() {
		if parent := t.Parent[v]; parent != graph.Unreachable && p.lostBelow(parent, v) {
			count++
		}
	}
	return count
}

func (p *Planner) lostBelow(parent, v int) bool {
	return p.lost(parent, v) || parent == int(p.env.Self) && p.down.Has(v)
}

// Severs reports whether a tree's path to a host crosses a lost link.
func (p *Planner) Severs(t *Tree, host int) bool {
	for v := host; t.Parent[v] != graph.Unreachable && t.Parent[v] != v; v = t.Parent[v] {
		if p.lostBelow(t.Parent[v], v) {
			return true
		}
	}
	return false
}

// Broken reports whether a tree, which may be nil, has lost links since it was chosen.
func (p *Planner) Broken(t *Tree) bool { return t != nil && p.lostLinks(t) > t.lostAtFirst }

// Excuses reports whether lost links explain a tree's missing replies, so that no relay is to blame, and the next round needs no floods.
// A relay that drops replies could say so of its links each time, so that holds for a few trees only.
func (p *Planner) Excuses(t *Tree) bool {
	if now := p.env.Now(); !t.excused && p.Broken(t) {
		if now >= p.cuts.accidentUntil && p.cuts.excuses.Take(now, cutGap, cutBurst) {
			p.cuts.accidentUntil = now + accidentLasts
		}
		t.excused = now < p.cuts.accidentUntil
	}
	return t.excused
}
