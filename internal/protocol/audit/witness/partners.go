package witness

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

const (
	// A partner is answered unless it has been sent a head within replyGap, and
	// counts as out of reach if nothing comes from it within partnerWait.
	replyGap    = 2500 * time.Millisecond
	partnerWait = 3500 * time.Millisecond
	// maxMisses is how often a silent partner is searched for before it is left to its witnesses.
	// The count is cleared when it is heard from, and its path is tried again with each new head.
	maxMisses = 3
	// One host floods at most once in floodGap.
	floodGap   = 15 * time.Second
	floodBurst = 2
	// maxDetours is how many other paths stand in for a flood.
	maxDetours = 3
	// maxEnds is how many ends of runs go with each head, for an idlePeriod, which outlasts the searches for a partner.
	maxEnds = 8
)

// end is the last header of a run of a neighbour's frames.
type end struct {
	header block.Header
	at     time.Duration
}

// partner is another neighbour of a neighbour. The two compare what they have been shown.
type partner struct {
	host            core.HostID
	behind          bool // The neighbour's chain has moved since it was last sent a head.
	sentAt, heardAt time.Duration
	awaited         time.Duration // Since when it has owed a sign of life, or 0.
	misses          int
	missedUntil     time.Duration // An idlePeriod after it was last found out of reach. Until then it is shown all ends.
	found           core.Path     // A path that a flood has found.
}

// pathAround returns a cheapest path to a host that avoids a neighbour and all quarantined hosts, or nil.
func (w *Witness) pathAround(n *neighbour, to core.HostID) core.Path {
	if n.around == nil {
		tree := w.without(n.host).Cheapest(int(w.env.Self), w.env.Manifest().Mesh().Cost)
		n.around = map[core.HostID]core.Path{}
		for _, host := range slices.Concat(w.env.Manifest().Neighbours(n.host), w.witnesses(n.host)) {
			n.around[host] = route.Hosts(tree.Path(int(host)))
		}
	}
	return n.around[to]
}

// compareHeads shows a neighbour's latest header to the partner that has waited longest
// for it. It reports whether another visit is needed.
func (w *Witness) compareHeads(n *neighbour, moved bool) (again bool) {
	var next *partner
	for _, host := range w.env.Manifest().Neighbours(n.host) {
		if len(w.pathAround(n, host)) < 2 {
			continue // It is this host, or only the neighbour joins the two.
		}
		p := n.partner(host)
		if p.misses > 0 {
			p.missedUntil = w.env.Now() + idlePeriod
			n.heldUntil = p.missedUntil
		}
		if p.awaited != 0 && p.misses < maxMisses {
			again = true
			if w.env.Now()-p.awaited > partnerWait<<(2*p.misses) {
				w.search(n, p)
			}
		}
		p.behind = p.behind || moved
		if !p.behind {
			continue
		}
		again = again || next != nil
		if next == nil || p.sentAt < next.sentAt {
			next = p
		}
	}
	if next != nil {
		w.compareWith(n, next)
		again = again || next.awaited != 0 && next.misses < maxMisses
	}
	return again
}

// compareWith shows a partner the neighbour's heads, and awaits its own unless they have just come.
func (w *Witness) compareWith(n *neighbour, p *partner) {
	path := p.found
	if path == nil || slices.ContainsFunc(path, w.env.Standing.Quarantined) {
		path = w.pathAround(n, p.host)
	}
	w.showHeads(n, p, path)
	if p.awaited == 0 && w.env.Now()-p.heardAt > replyGap {
		p.awaited = w.env.Now()
	}
}

// ended takes the last header of a run of frames that a restart or a new connection has cut off. No later
// head rests on it, so a fork within the run shows only there. It goes to all partners at once, before more runs can push it out.
func (w *Witness) ended(n *neighbour, last block.Header) {
	if w.env.Standing.Quarantined(n.host) || w.env.Standing.Quarantined(w.env.Self) {
		return
	}
	defer w.charge(w.Stopwatch())
	n.addEnd(last, w.env.Now())
	for _, host := range w.env.Manifest().Neighbours(n.host) {
		if len(w.pathAround(n, host)) > 1 {
			p := n.partner(host)
			p.heardAt = -idlePeriod // What it has said so far does not show that this will reach it.
			w.compareWith(n, p)
			if len(n.ends) == maxEnds && w.env.Now()-n.ends[0].at < idlePeriod {
				w.tryDetour(n, p) // The next end pushes one out, perhaps before a search has carried it.
			}
		}
	}
	w.visitWithin(n, quietPeriod)
}

func (n *neighbour) addEnd(last block.Header, now time.Duration) {
	n.ends = append(n.ends[max(0, len(n.ends)+1-maxEnds):], end{last, now})
}

// heads returns the packet that shows a neighbour's latest header, after the ends of its recent runs.
func (w *Witness) heads(n *neighbour, p *partner) []byte {
	var heads []block.Header
	for _, e := range n.ends {
		if now := w.env.Now(); now-e.at < idlePeriod || now < p.missedUntil {
			heads = append(heads, e.header)
		}
	}
	if n.last.Height != 0 {
		heads = append(heads, n.last)
	}
	return EncodeHeads(heads...)
}

func (n *neighbour) partner(host core.HostID) *partner {
	if n.partners[host] == nil {
		n.partners[host] = &partner{host: host, sentAt: -idlePeriod, heardAt: -idlePeriod}
	}
	return n.partners[host]
}

func (w *Witness) showHeads(n *neighbour, p *partner, path core.Path) {
	p.behind, p.sentAt = false, w.env.Now()
	w.send(path, w.heads(n, p))
}

// search floods the heads to a partner that has not been heard from: first nearby, and the last time
// everywhere, which finds any honest path. The partner answers that one in kind, since it may be its own packets that are dropped.
func (w *Witness) search(n *neighbour, p *partner) {
	kind, reach := PacketHead, p.misses+1
	if reach == maxMisses {
		kind, reach = PacketLastSearch, manifest.MaxHosts
	}
	if w.flood(n, p, kind, reach) {
		p.misses++
	}
}

// flood sends the heads some multiple of the way to a partner and a little beyond, and reports whether a flood was to be had.
func (w *Witness) flood(n *neighbour, p *partner, kind byte, reach int) bool {
	if !w.floods.Take(w.env.Now(), floodGap, floodBurst) {
		w.tryDetour(n, p)
		return false
	}
	around := w.without(n.host)
	tree, inside := around.BFS(int(w.env.Self)), make([]bool, around.Len())
	for _, v := range tree.Order {
		inside[v] = tree.Distance[v] <= (tree.Distance[p.host]+4)*reach
	}
	// No way leads through a dead end, and its links may be thin.
	around.TrimDeadEnds(inside, func(v int) bool { return v == int(w.env.Self) || v == int(p.host) })
	var scope wire.Bits
	for _, v := range tree.Order {
		if inside[v] {
			scope.Add(v)
		}
	}
	packet := w.heads(n, p)
	packet[0] = kind
	w.cost.Floods++
	w.env.Net.Flood(scope, core.PortWitness, core.ClassAudit, packet)
	return true
}

// tryDetour shows a partner the heads by other paths, each without one more of the relays that were tried. Partners
// that keep silent on purpose can use up the floods, and must not hide a fork behind a few droppers for that long.
func (w *Witness) tryDetour(n *neighbour, p *partner) {
	path, avoided := w.pathAround(n, p.host), []core.HostID{n.host}
	for len(path) > 2 && len(avoided) <= maxDetours {
		avoided = append(avoided, path[1+w.env.Rand.IntN(len(path)-2)])
		path = route.Hosts(w.without(avoided...).BFS(int(w.env.Self)).Path(int(p.host)))
		if path != nil {
			w.showHeads(n, p, path)
		}
	}
}

// shownHeads compares the headers that a partner or a witness was shown with the chains that this host was.
func (w *Witness) shownHeads(packet core.Packet, heads []block.Header) {
	subject, m := heads[0].Host, w.env.Manifest()
	isPartner := m.Linked(subject, packet.Origin)
	if !m.Linked(w.env.Self, subject) || !isPartner && !slices.Contains(w.witnesses(subject), packet.Origin) {
		return
	}
	n := w.neighbour(subject)
	for _, header := range heads {
		if !w.shownHead(n, packet.Origin, header) {
			return
		}
	}
	if !isPartner || slices.Contains(packet.Path, subject) {
		return
	}
	p := n.partner(packet.Origin)
	back := packet.Path.Reversed()
	if packet.Flooded || p.misses > 0 {
		p.found = back
	}
	p.awaited, p.misses, p.heardAt = 0, 0, w.env.Now()
	if (n.last.Height != 0 || len(n.ends) > 0) && (packet.Flooded || w.env.Now()-p.sentAt >= replyGap) {
		w.showHeads(n, p, back)
		if packet.Flooded && packet.Payload[0] == PacketLastSearch {
			w.flood(n, p, PacketHead, manifest.MaxHosts)
		}
	}
}

// shownHead compares a header with a neighbour's chain, now or once that reaches it. It returns false for one that is forged.
func (w *Witness) shownHead(n *neighbour, from core.HostID, header block.Header) bool {
	shown := Span{Header: header, Base: header.Prev}
	proof := forkAmong(n.spans, &shown)
	held, holds := n.ahead[from]
	ahead := after(&header, &n.last) && (!holds || after(&held, &header))
	if header.Host != n.host || !shown.sound() || (proof != nil || ahead) && !w.genuine(&header) {
		return false
	}
	w.report(proof, n.host)
	if ahead {
		n.ahead[from] = header
	}
	return true
}
