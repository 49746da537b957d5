package presence

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// The first byte of a packet on core.PortPresence. All kinds travel one hop.
const (
	packetSummary  = 1 // A hash for each bucket of announcements. It asks for the buckets that differ.
	packetNews     = 2 // Announcements.
	packetGreeting = 3 // First on a connection: the sender's clock, its announcement, and the one it holds of the receiver.
	packetAlarm    = 4
	packetRelic    = 5
)

const (
	buckets         = 64
	maxAnnouncement = 192
	maxNews         = 128
	maxAlarms       = 8
	// A host flushes to all its neighbours at once, so one signature serves. A lone
	// restart passes at wire speed; a storm of them is batched, one flush in flushGap.
	flushGap   = 200 * time.Millisecond
	flushBurst = 3
	// A neighbour may cause one check in checkGap, with a burst of two for each host.
	checkGap = 5 * time.Millisecond
	// resyncAfter is when a neighbour is asked again for what was dropped unchecked.
	resyncAfter = time.Second
)

// gossip keeps the neighbours' tables of announcements and alarms equal to this host's.
type gossip struct {
	presence *Presence
	env      *core.Env
	peers    map[core.HostID]*peer
	flushes  pace.Allowance
	due      bool // Something is owed to a neighbour.
	waiting  bool // A timer will flush.
	caughtUp func()
}

type peer struct {
	up         bool
	ask        bool   // It is owed our summary.
	summary    []byte // Its own, not answered yet.
	owed       wire.Bits
	owedAlarms wire.Bits
	owedRelics wire.Bits
	checks     pace.Allowance
	resyncing  bool
}

func (g *gossip) init(p *Presence) {
	env := p.env
	*g = gossip{presence: p, env: env, peers: map[core.HostID]*peer{}, caughtUp: env.CatchUp.Need("what peers know of its last start")}
	env.Ports[core.PortPresence] = g.receive
	env.LinkUp.Watch(func(host core.HostID) {
		n := g.peer(host)
		n.up, n.ask, n.owed = true, true, nil
		g.greet(host, n)
	})
	env.LinkDown.Watch(func(host core.HostID) { g.peer(host).up = false })
	env.Idle.Watch(g.flush)
	env.Started.Watch(func() {
		if len(env.Manifest().Neighbours(env.Self)) == 0 {
			g.caughtUp()
		}
	})
}

func (g *gossip) peer(host core.HostID) *peer {
	if g.peers[host] == nil {
		g.peers[host] = &peer{}
	}
	return g.peers[host]
}

// greet opens a connection, at once: a twin may hold the link for only a moment.
func (g *gossip) greet(host core.HostID, n *peer) {
	if twin := g.presence.Twin(g.env.Self); twin != nil && twin.Kind.Conclusive() {
		g.post(host, EncodeAlarm(twin.Evidence))
	}
	n.owed.Add(int(g.env.Self))
	n.owed.Add(int(host))
	opening := wire.Writer{packetGreeting}
	opening.Int(g.env.Wall().UnixMilli())
	g.sendNews(host, n, opening)
	for _, twin := range g.presence.twins {
		if twin.Kind.Conclusive() {
			n.owedAlarms.Add(int(twin.Host))
		}
	}
	for id, e := range g.presence.hosts {
		if e.relic != nil && e.announcement != nil && !e.awaiting {
			n.owedRelics.Add(int(id))
		}
	}
	g.due = true
}

// show tells a shut-out neighbour of the incarnation that has replaced it.
func (g *gossip) show(host core.HostID) {
	g.peer(host).owed.Add(int(host))
	g.due = true
}

func (g *gossip) spreadAnnouncement(host core.HostID) {
	for _, n := range g.peers {
		n.owed.Add(int(host))
	}
	g.due = true
}

func (g *gossip) spreadAlarm(host core.HostID) {
	for _, n := range g.peers {
		n.owedAlarms.Add(int(host))
	}
	g.due = true
}

func (g *gossip) spreadRelic(host core.HostID) {
	for _, n := range g.peers {
		n.owedRelics.Add(int(host))
	}
	g.due = true
}

func (g *gossip) receive(packet core.Packet) {
	if packet.Flooded || len(packet.Path) != 2 || len(packet.Payload) == 0 {
		return
	}
	switch n, body := g.peer(packet.Origin), packet.Payload[1:]; packet.Payload[0] {
	case packetSummary:
		if len(body) == buckets*8 {
			n.summary, g.due = body, true
		}
	case packetNews:
		g.readNews(n, wire.NewReader(body))
	case packetGreeting:
		r := wire.NewReader(body)
		g.presence.doubtClock(time.UnixMilli(r.Int()))
		if g.readNews(n, r); !g.presence.leaving {
			g.caughtUp()
		}
	case packetRelic:
		g.presence.takeRelic(body, func() bool { return g.afford(n) })
	case packetAlarm:
		if g.presence.wantsAlarm(body) && incarnation.TwinKind(body[0]).Conclusive() && g.afford(n) {
			g.presence.raise(body)
		}
	}
}

func (g *gossip) readNews(n *peer, r *wire.Reader) {
	afford := func() bool { return g.afford(n) }
	for _, encoded := range wire.List(r, maxNews, func(r *wire.Reader) []byte { return r.Bytes(maxAnnouncement) }) {
		a, err := incarnation.DecodeAnnouncement(encoded)
		if err != nil || !g.presence.current(&a.Statement) {
			continue
		}
		if g.presence.learn(&a, encoded, afford) {
			n.owed.Remove(int(a.Host))
		} else if g.presence.entry(a.Host).announced.Compare(a.Incarnation) > 0 {
			n.owed.Add(int(a.Host))
			g.due = true
		}
	}
}

// afford spends one of a neighbour's checks. When they run out, it is asked again later.
func (g *gossip) afford(n *peer) bool {
	if n.checks.Take(g.env.Now(), checkGap, 2*len(g.env.Manifest().Hosts)) {
		return true
	}
	if !n.resyncing {
		n.resyncing = true
		g.env.After(resyncAfter, func() { n.resyncing, n.ask, g.due = false, true, true })
	}
	return false
}

func (g *gossip) flush() {
	if !g.due || g.waiting {
		return
	}
	if g.flushes.Take(g.env.Now(), flushGap, flushBurst) {
		g.due = false
		var summary []byte
		for _, host := range g.env.Manifest().Neighbours(g.env.Self) {
			if n := g.peers[host]; n != nil && n.up {
				if summary == nil && (n.ask || n.summary != nil) {
					summary = g.summarise()
				}
				g.flushTo(host, n, summary)
			}
		}
	}
	if g.waiting = g.due; g.waiting {
		g.env.After(flushGap, func() { g.waiting = false })
	}
}

func (g *gossip) flushTo(host core.HostID, n *peer, summary []byte) {
	if n.ask {
		n.ask = !g.post(host, append([]byte{packetSummary}, summary...))
	}
	if n.summary != nil {
		for id, e := range g.presence.hosts {
			if at := int(id) % buckets * 8; e.announcement != nil && [8]byte(summary[at:]) != [8]byte(n.summary[at:]) {
				n.owed.Add(int(id))
			}
		}
		n.summary = nil
	}
	g.sendNews(host, n, wire.Writer{packetNews})
	g.sendAlarms(host, n)
	g.sendRelic(host, n)
	g.due = g.due || n.ask || n.owed.Count() > 0 || n.owedAlarms.Count() > 0 || n.owedRelics.Count() > 0
}

func (g *gossip) sendNews(host core.HostID, n *peer, opening wire.Writer) {
	owed := slices.Collect(n.owed.All())
	owed = owed[:min(len(owed), maxNews)]
	var news [][]byte
	for _, id := range owed {
		if e := g.presence.entry(core.HostID(id)); e.announcement != nil {
			news = append(news, e.announcement)
		}
	}
	if len(news) == 0 || g.post(host, encodeNews(opening, news)) {
		for _, id := range owed {
			n.owed.Remove(id)
		}
	}
}

func (g *gossip) sendAlarms(host core.HostID, n *peer) {
	owed := slices.Collect(n.owedAlarms.All())
	for _, id := range owed[:min(len(owed), maxAlarms)] {
		if twin := g.presence.Twin(core.HostID(id)); !twin.Kind.Conclusive() || g.post(host, EncodeAlarm(twin.Evidence)) {
			n.owedAlarms.Remove(id)
		}
	}
}

// sendRelic sends one relic a flush, since they may be large. It draws which, so that liars' relics starve no other.
func (g *gossip) sendRelic(host core.HostID, n *peer) {
	owed := slices.Collect(n.owedRelics.All())
	if len(owed) == 0 {
		return
	}
	id := owed[g.env.Rand.IntN(len(owed))]
	if relic := g.presence.relic(core.HostID(id)); relic == nil || g.post(host, EncodeRelic(relic)) {
		n.owedRelics.Remove(id)
	}
}

// summarise hashes the announcements held, in buckets, so that a link that flaps costs little.
func (g *gossip) summarise() []byte {
	summary := make([]byte, 0, buckets*8)
	var held []byte
	for bucket := range buckets {
		held = held[:0]
		for id := bucket; id < len(g.env.Manifest().Hosts); id += buckets {
			if e := g.presence.hosts[core.HostID(id)]; e != nil {
				held = append(held, e.announcement...)
			}
		}
		sum := keys.Sum(held)
		summary = append(summary, sum[:8]...)
	}
	return summary
}

func (g *gossip) post(host core.HostID, payload []byte) bool {
	return g.env.Net.Send(core.Path{g.env.Self, host}, core.PortPresence, core.ClassProof, payload)
}

// EncodeNews returns the packet that passes encoded announcements to a neighbour.
func EncodeNews(announcements ...[]byte) []byte {
	return encodeNews(wire.Writer{packetNews}, announcements)
}

func encodeNews(w wire.Writer, announcements [][]byte) []byte {
	wire.PutList(&w, announcements, (*wire.Writer).Bytes)
	return w
}

// EncodeAlarm returns the packet that passes a twin alarm's evidence to a neighbour.
func EncodeAlarm(evidence []byte) []byte { return append([]byte{packetAlarm}, evidence...) }

// EncodeRelic returns the packet that passes a statement of an unannounced incarnation to a neighbour.
func EncodeRelic(statement []byte) []byte { return append([]byte{packetRelic}, statement...) }
