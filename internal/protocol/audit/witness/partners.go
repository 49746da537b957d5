package witness

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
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
)

// partner is another neighbour of a neighbour. The two compare what they have been shown.
type partner struct {
	behind          bool // The neighbour's chain has moved since it was last sent a head.
	sentAt, heardAt time.Duration
	awaited         time.Duration // Since when it has owed a sign of life, or 0.
	misses          int
	found           core.Path // A path that a flood has found.
}

// pathAround returns a shortest path to a host that avoids a neighbour and all quarantined hosts, or nil.
func (w *Witness) pathAround(n *neighbour, to core.HostID) core.Path {
	if n.around == nil {
		tree := w.without(n.host).BFS(int(w.env.Self))
		n.around = map[core.HostID]core.Path{}
		for _, host := range slices.Concat(w.env.Manifest().Neighbours(n.host), w.witnesses(n.host)) {
			var path core.Path
			for _, hop := range tree.Path(int(host)) {
				path = append(path, core.HostID(hop))
			}
			n.around[host] = path
		}
	}
	return n.around[to]
}

// compareHeads shows a neighbour's latest header to the partner that has waited longest
// for it. It reports whether another visit is needed.
func (w *Witness) compareHeads(n *neighbour, moved bool) (again bool) {
	var next *partner
	var nextHost core.HostID
	for _, host := range w.env.Manifest().Neighbours(n.host) {
		if len(w.pathAround(n, host)) < 2 {
			continue // It is this host, or only the neighbour joins the two.
		}
		p := n.partner(host)
		if p.awaited != 0 && p.misses < maxMisses {
			wait := partnerWait << (2 * p.misses)
			if w.env.Overload() > 0 {
				wait += time.Minute // Put off, and not given up, or a forker could hide behind a flood.
			}
			again = true
			if w.env.Now()-p.awaited > wait {
				w.search(n, host, p)
			}
		}
		p.behind = p.behind || moved
		if !p.behind {
			continue
		}
		again = again || next != nil
		if next == nil || p.sentAt < next.sentAt {
			next, nextHost = p, host
		}
	}
	if next != nil {
		path := next.found
		if path == nil || slices.ContainsFunc(path, w.env.Standing.Quarantined) {
			path = w.pathAround(n, nextHost)
		}
		w.showHead(n, next, path)
		if next.awaited == 0 && w.env.Now()-next.heardAt > replyGap {
			next.awaited, again = w.env.Now(), true
		}
	}
	return again
}

func (n *neighbour) partner(host core.HostID) *partner {
	if n.partners[host] == nil {
		n.partners[host] = &partner{sentAt: -idlePeriod, heardAt: -idlePeriod}
	}
	return n.partners[host]
}

func (w *Witness) showHead(n *neighbour, p *partner, path core.Path) {
	latest := n.spans.latest()
	p.behind, p.sentAt = false, w.env.Now()
	w.cost.Heads++
	w.send(path, EncodeSpan(PacketHead, &Span{Header: latest.Header}))
}

// search floods the header to a partner that its path does not reach: first
// nearby, and the last time everywhere, which finds any honest path.
func (w *Witness) search(n *neighbour, host core.HostID, p *partner) {
	if !w.floods.Take(w.env.Now(), floodGap, floodBurst) {
		return
	}
	p.misses++
	tree := w.without(n.host).BFS(int(w.env.Self))
	var scope wire.Bits
	for _, v := range tree.Order {
		if p.misses == maxMisses || tree.Distance[v] <= (tree.Distance[host]+4)*p.misses {
			scope.Add(v)
		}
	}
	w.cost.Floods++
	w.env.Net.Flood(scope, core.PortWitness, core.ClassAudit, EncodeSpan(PacketHead, &Span{Header: n.spans.latest().Header}))
}

// shownHead compares a header that a partner or a witness was shown with the chain that this host was.
func (w *Witness) shownHead(packet core.Packet, shown Span) {
	subject, m := shown.Header.Host, w.env.Manifest()
	isPartner := m.Linked(subject, packet.Origin)
	if !m.Linked(w.env.Self, subject) || !isPartner && !slices.Contains(w.witnesses(subject), packet.Origin) {
		return
	}
	n := w.neighbour(subject)
	latest := n.spans.latest()
	if proof := n.spans.fork(&shown); proof != nil && w.genuine(&shown.Header) {
		w.report(proof, subject)
	} else if held, ok := n.ahead[packet.Origin]; (latest == nil || after(&shown.Header, &latest.Header)) &&
		(!ok || after(&held.Header, &shown.Header) || held.Header.Incarnation != shown.Header.Incarnation) && w.genuine(&shown.Header) {
		n.ahead[packet.Origin] = shown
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
	if latest != nil && (packet.Flooded || w.env.Now()-p.sentAt >= replyGap) {
		w.showHead(n, p, back)
	}
}

// after reports whether a header comes later in its host's life than another.
func after(a, b *block.Header) bool {
	order := a.Incarnation.Compare(b.Incarnation)
	return order > 0 || order == 0 && a.Height > b.Height
}
