package presence

import (
	"encoding/binary"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/gossip"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// The first byte of a packet on core.PortPresence.
const (
	packetNews     = 2 // Announcements.
	packetGreeting = 3 // First on a connection: the sender's clock, its announcement, and the one it holds of the receiver.
	packetAlarm    = 4
	packetOrphan   = 5
	packetQuestion = 6 // To any host: the sender's announcement, which asks for the receiver's.
	packetAnswer   = 7
)

const (
	maxAnnouncement = 192
	maxNews         = gossip.MaxBatch
	// A lone restart passes at wire speed. When all hosts start at once, their announcements share a frame in each flushGap.
	flushGap = 200 * time.Millisecond
	// A neighbour may cause one check in checkGap, with a burst of two for each host.
	checkGap = 5 * time.Millisecond
	// resyncAfter is when a neighbour is asked again for what was dropped unchecked.
	resyncAfter = time.Second
)

// item is one of the things about a host that all others are told.
type item byte

const (
	itemAnnouncement item = iota
	itemOrphan
	itemFirstAlarm
	itemLatestAlarm
	numItems
	// itemFormerAlarm is about a key that the host no longer uses.
	itemFormerAlarm
)

// keyOf ends with a part of the host's key, so that a new key's items have an allowance of their own.
func (x *exchange) keyOf(host core.HostID, what item) gossip.Key {
	return itemKey(host, what, x.env.Manifest().Hosts[host].Key)
}

func itemKey(host core.HostID, what item, public keys.Public) (key gossip.Key) {
	binary.LittleEndian.PutUint32(key[:], uint32(host))
	key[4] = byte(what)
	copy(key[5:], public[:])
	return key
}

func hostOf(key gossip.Key) core.HostID { return core.HostID(binary.LittleEndian.Uint32(key[:])) }

// exchange keeps the neighbours' announcements and alarms equal to this host's.
type exchange struct {
	presence *Presence
	env      *core.Env
	gossip   *gossip.Gossip
	peers    map[core.HostID]*peer
	caughtUp func()
}

// peer is a neighbour. It outlives connections.
type peer struct {
	checks, asks pace.Allowance
	resyncing    bool
}

func (x *exchange) init(p *Presence) {
	env := p.env
	*x = exchange{presence: p, env: env, peers: core.PerKey[*peer](env), caughtUp: env.CatchUp.Need("what peers know of its last start")}
	x.gossip = gossip.New(env, gossip.Set{Port: core.PortPresence, FlushGap: flushGap, Items: x.items, Packet: x.packet, Rank: x.rank, Batch: x.batch, Receive: x.receive})
	ofNeighbours := env.Ports[core.PortPresence]
	env.Ports[core.PortPresence] = func(p core.Packet) {
		if !x.takeAsked(p) {
			ofNeighbours(p)
		}
	}
	env.LinkUp.Watch(x.greet)
	env.Started.Watch(func() {
		if len(env.Manifest().Neighbours(env.Self)) == 0 {
			x.caughtUp()
		}
	})
}

// held returns an item's bytes, or nil.
func (x *exchange) held(host core.HostID, what item) []byte {
	e := x.presence.known(host)
	switch {
	case e == nil:
	case what == itemAnnouncement:
		return e.announcement
	case what == itemOrphan && !e.awaiting && e.announced.Compare(e.newest) < 0 && len(e.orphan) < core.MaxPayload:
		return e.orphan
	case what == itemFirstAlarm && e.first != nil && e.first.Newer != e.twin.Newer:
		return e.first.Evidence
	case what == itemLatestAlarm && e.twin != nil && e.twin.Kind.Conclusive() && e.twin.Key == x.env.Manifest().Hosts[host].Key:
		return e.twin.Evidence
	}
	return nil
}

// items leaves out the present keys of quarantined hosts, which have no claim on other hosts' links.
func (x *exchange) items(yield func(gossip.Key, []byte) bool) {
	for host := range core.HostID(len(x.env.Manifest().Hosts)) {
		for what := range numItems {
			held := x.held(host, what)
			if held != nil && !x.env.Standing.Quarantined(host) && !yield(x.keyOf(host, what), held) {
				return
			}
		}
	}
	for twin := range x.presence.formerAlarms {
		if !yield(itemKey(twin.Host, itemFormerAlarm, twin.Key), twin.Key[:]) { // Any about that key is as good.
			return
		}
	}
}

func (x *exchange) packet(key gossip.Key) []byte {
	what := item(key[4])
	if what == itemFormerAlarm {
		for twin := range x.presence.formerAlarms {
			if key == itemKey(twin.Host, what, twin.Key) {
				return EncodeAlarm(twin.Evidence)
			}
		}
	}
	held := x.held(hostOf(key), what)
	switch {
	case held == nil:
		return nil
	case what == itemAnnouncement:
		return EncodeNews(held)
	case what == itemOrphan:
		return EncodeOrphan(held)
	}
	return EncodeAlarm(held)
}

// rank puts first the announcements of a neighbour's fellow members, and its own. Its history needs those.
func (x *exchange) rank(to core.HostID, key gossip.Key) gossip.Rank {
	switch host := hostOf(key); {
	case item(key[4]) != itemAnnouncement || host == to:
		return gossip.Urgent
	case scope.Of(x.env.Manifest()).Fellows(to, host):
		return gossip.Near
	}
	return gossip.Far
}

func (x *exchange) batch(keys []gossip.Key) []byte {
	var held [][]byte
	for _, key := range keys {
		if announcement := x.held(hostOf(key), itemAnnouncement); announcement != nil {
			held = append(held, announcement)
		}
	}
	if held == nil {
		return nil
	}
	return EncodeNews(held...)
}

func (x *exchange) spread(host core.HostID, what item) {
	if !x.env.Standing.Quarantined(host) {
		x.gossip.Spread(x.keyOf(host, what))
	}
}

// show gives a neighbour the announcement that is held of some host, as when it has sent an older one.
func (x *exchange) show(neighbour, host core.HostID) {
	x.gossip.Give(neighbour, x.keyOf(host, itemAnnouncement))
}

// greet opens a connection, at once: a twin may hold the link for only a moment.
func (x *exchange) greet(host core.HostID) {
	if alarm := x.packet(x.keyOf(x.env.Self, itemLatestAlarm)); alarm != nil {
		x.gossip.Post(host, alarm)
	}
	greeting := wire.Writer{packetGreeting}
	greeting.Int(x.env.Wall().UnixMilli())
	news := [][]byte{x.presence.entry(x.env.Self).announcement}
	if theirs := x.presence.entry(host).announcement; theirs != nil {
		news = append(news, theirs)
	}
	x.gossip.Post(host, encodeNews(greeting, news))
}

func (x *exchange) receive(from core.HostID, packet []byte) {
	afford := func() bool { return x.afford(from) }
	body := packet[1:]
	switch packet[0] {
	case packetNews:
		x.readNews(from, wire.NewReader(body))
	case packetGreeting:
		r := wire.NewReader(body)
		wall := time.UnixMilli(r.Int())
		x.env.HearClock(from, wall)
		x.presence.doubtClock(wall)
		x.readNews(from, r)
		if !x.presence.leaving {
			x.caughtUp()
		}
	case packetOrphan:
		x.presence.takeOrphan(body, afford)
	case packetAlarm:
		if x.presence.wantsAlarm(body) && incarnation.TwinKind(body[0]).Conclusive() && afford() {
			x.presence.raise(body)
		}
	}
}

func (x *exchange) readNews(from core.HostID, r *wire.Reader) {
	for _, encoded := range wire.List(r, maxNews, func(r *wire.Reader) []byte { return r.Bytes(maxAnnouncement) }) {
		a, err := incarnation.DecodeAnnouncement(encoded)
		// A confined host's neighbours must still tell its incarnations apart.
		if err != nil || !x.presence.current(&a.Statement) || x.env.Standing.Quarantined(a.Host) && a.Host != from && a.Host != x.env.Self {
			continue
		}
		if x.presence.learn(&a, encoded, func() bool { return x.afford(from) }) {
			x.gossip.Skip(from, x.keyOf(a.Host, itemAnnouncement))
		} else if x.presence.entry(a.Host).announced.Compare(a.Incarnation) > 0 {
			x.show(from, a.Host)
		}
	}
}

// afford spends one of a neighbour's checks. When they run out, it is asked again later.
func (x *exchange) afford(host core.HostID) bool {
	n := core.Entry(x.peers, host)
	if n.checks.Take(x.env.Now(), checkGap, 2*len(x.env.Manifest().Hosts)) {
		return true
	}
	if !n.resyncing {
		n.resyncing = true
		x.env.After(resyncAfter, func() {
			n.resyncing = false
			x.gossip.Compare(host)
		})
	}
	return false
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

// EncodeOrphan returns the packet that passes a statement of an unannounced incarnation to a neighbour.
func EncodeOrphan(statement []byte) []byte { return append([]byte{packetOrphan}, statement...) }
