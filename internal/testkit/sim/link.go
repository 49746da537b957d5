package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
)

// ErrRevoked is why a host halts when a manifest no longer names its key.
var ErrRevoked = errors.New("key revoked")

// These mirror the real links' timing.
const (
	redialEvery    = 300 * time.Millisecond
	silenceTimeout = 3 * time.Second
	// A link shows its rate once it has been full for so long.
	gaugeTime = 2 * time.Second
)

// Link is the wire between two hosts. Tests may change its fields at any time.
type Link struct {
	Delay, Jitter time.Duration
	// BytesPerSecond caps each direction; 0 is no cap.
	BytesPerSecond int
	// Loss is the share of packets that TCP must send again.
	Loss float64
	// Bytes counts the frames' bytes, both ways.
	Bytes int

	silent map[core.HostID]bool // By sender.
	sent   [2]tcpmodel.Sent     // The lower host's comes first.
}

// A real link puts a header on each frame, TLS adds to each record, and a quiet link sends empty frames.
const (
	frameHeader                 = 5
	recordBytes, recordOverhead = 16 << 10, 22
)

// Sent returns what real hosts would have given to TCP so far, on one direction of a link. It leaves out handshakes and manifests.
func (m *Mesh) Sent(from, to core.HostID) tcpmodel.Sent { return *m.Link(from, to).way(from, to) }

func (l *Link) way(from, to core.HostID) *tcpmodel.Sent {
	if from < to {
		return &l.sent[0]
	}
	return &l.sent[1]
}

// Link returns the wire between two hosts.
func (m *Mesh) Link(a, b core.HostID) *Link {
	key := manifest.Link{A: min(a, b), B: max(a, b)}
	if m.links[key] == nil {
		m.links[key] = &Link{Delay: 2 * time.Millisecond, silent: map[core.HostID]bool{}}
	}
	return m.links[key]
}

// Silence makes what one host sends to another vanish, or ends that. A
// connection that lost a frame carries no more, and times out.
func (m *Mesh) Silence(from, to core.HostID, silent bool) { m.Link(from, to).silent[from] = silent }

// Partition silences every link between the given hosts and the rest, both ways.
func (m *Mesh) Partition(side ...core.HostID) {
	for _, a := range side {
		for _, b := range m.Hosts {
			if !slices.Contains(side, b.ID) {
				m.Silence(a, b.ID, true)
				m.Silence(b.ID, a, true)
			}
		}
	}
}

// Heal ends all silence.
func (m *Mesh) Heal() {
	for _, link := range m.links {
		clear(link.silent)
	}
}

// ResetLink ends the connection between two hosts, losing what is in flight.
func (m *Mesh) ResetLink(a, b core.HostID) {
	for _, h := range m.byID[a] {
		if h.life != nil {
			h.life.Reset(b)
		}
	}
}

// end is one host's end of a connection.
type end struct {
	life           *life
	other          *end
	link           *Link
	closed, broken bool
	began          time.Duration
	wireFree       time.Duration // When the last frame will have left.
	fullSince      time.Duration
	gauged         bool
	wroteAt        time.Duration
	lastArrival    time.Duration
	throttledUntil time.Duration
}

func (l *life) peers() []core.HostID { return slices.Sorted(maps.Keys(l.ends)) }

func mayLink(chain *manifest.Chain, a, b *Host) bool {
	m := chain.Latest()
	return m.Linked(a.ID, b.ID) && m.Hosts[a.ID].Key == a.Signer.Public() && m.Hosts[b.ID].Key == b.Signer.Public()
}

func (l *life) dialAll() {
	for _, neighbour := range l.env.Manifest().Neighbours(l.host.ID) {
		l.dial(neighbour, 0)
	}
}

// dial tries to connect after a wait, and again until there is a connection.
func (l *life) dial(to core.HostID, wait time.Duration) {
	mesh := l.host.mesh
	link := mesh.Link(l.host.ID, to)
	mesh.After(wait+4*link.Delay, func() {
		if !l.alive() || l.ends[to] != nil || !l.host.Chain.Latest().Linked(l.host.ID, to) {
			return
		}
		for _, peer := range mesh.byID[to] {
			if peer.life != nil && !l.paused && !peer.life.paused && !link.silent[to] && !link.silent[l.host.ID] && l.connect(peer.life, link) {
				return
			}
		}
		l.dial(to, redialEvery)
	})
}

func (l *life) connect(peer *life, link *Link) bool {
	if slices.Contains(l.host.Shuns, peer.host.ID) || slices.Contains(peer.host.Shuns, l.host.ID) {
		return false
	}
	newest := l.host.Chain
	if peer.host.Chain.Latest().Number > newest.Latest().Number {
		newest = peer.host.Chain
	}
	if !mayLink(newest, l.host, peer.host) || !sharesProtocol(l.host, peer.host) {
		return false
	}
	l.host.Install(newest)
	peer.host.Install(newest)
	if old := peer.ends[l.host.ID]; old != nil {
		old.close()
		peer.run(func() { peer.env.LinkDown.Fire(l.host.ID) })
	}
	near, far := &end{life: l, link: link, began: l.host.mesh.now}, &end{life: peer, link: link, began: l.host.mesh.now}
	near.other, far.other = far, near
	l.ends[peer.host.ID], peer.ends[l.host.ID] = near, far
	l.run(func() { l.env.LinkUp.Fire(peer.host.ID) })
	peer.run(func() { peer.env.LinkUp.Fire(l.host.ID) })
	return true
}

// close ends this side. The other side hears of it, or else times out.
func (e *end) close() {
	e.closed = true
	peer := e.other.life.host.ID
	delete(e.life.ends, peer)
	notice := e.link.Delay
	if e.link.silent[e.life.host.ID] {
		notice = silenceTimeout
	}
	e.other.downAfter(notice)
	e.life.dial(peer, redialEvery)
}

func (e *end) downAfter(d time.Duration) {
	e.life.After(d, func() {
		if !e.closed {
			e.close()
			e.life.env.LinkDown.Fire(e.other.life.host.ID)
		}
	})
}

// carry sends size bytes, and runs arrive as an event of the other side.
func (e *end) carry(size int, arrive func()) {
	mesh := e.life.host.mesh
	if e.link.silent[e.life.host.ID] && !e.broken {
		e.broken = true
		e.other.downAfter(mesh.upTo(silenceTimeout))
	}
	if e.broken {
		return
	}
	e.count(size)
	if mesh.now > e.wireFree+time.Millisecond {
		e.fullSince = mesh.now
	}
	e.gauged = e.gauged || (e.link.BytesPerSecond > 0 && mesh.now-e.fullSince >= gaugeTime)
	e.wroteAt = max(mesh.now, e.life.host.BusyUntil)
	resending := tcpmodel.Stall(size, e.wroteAt-e.wireFree, e.link.Delay, e.link.Loss, mesh.Rand.Float64)
	e.wireFree = max(e.wireFree, e.wroteAt, e.other.throttledUntil)
	if e.link.BytesPerSecond > 0 {
		e.wireFree += time.Duration(size) * time.Second / time.Duration(e.link.BytesPerSecond)
	}
	e.lastArrival = max(e.lastArrival, e.wireFree+e.link.Delay+resending+mesh.upTo(e.link.Jitter))
	e.other.life.After(e.lastArrival-mesh.now, func() {
		if !e.other.closed {
			arrive()
		}
	})
}

// count books a frame, and the heartbeats since the last.
func (e *end) count(size int) {
	sent, now := e.link.way(e.life.host.ID, e.other.life.host.ID), e.life.host.mesh.now
	for range (now - max(e.wroteAt, e.began)) / e.life.env.Manifest().Mesh().Quiet(int(e.life.host.ID), int(e.other.life.host.ID)) {
		sent.Add(frameHeader + recordOverhead)
	}
	sent.Add(frameHeader + size + recordOverhead*(1+size/recordBytes))
	e.link.Bytes += size
}

func (l *life) Write(to core.HostID, frame []byte, bulk bool) {
	if len(frame) > core.MaxFrame {
		l.Reset(to)
	} else if e := l.ends[to]; e != nil {
		sent := bytes.Clone(frame)
		e.carry(len(sent), func() { e.other.life.env.ReceiveFrame(l.host.ID, sent, bulk) })
	}
}

func (l *life) Backlog(to core.HostID) int {
	e := l.ends[to]
	if e == nil || e.wireFree <= l.host.mesh.now {
		return 0
	}
	rate := e.link.BytesPerSecond
	if rate == 0 {
		rate = 1 << 30 // The peer has stopped reading.
	}
	return 1 + int((e.wireFree-l.host.mesh.now).Seconds()*float64(rate))
}

func (l *life) AwaitDrain(to core.HostID) {
	if e := l.ends[to]; e != nil {
		l.After(e.wireFree-l.host.mesh.now, func() {
			if l.Backlog(to) > 0 {
				l.AwaitDrain(to)
			} else if !e.closed {
				l.env.LinkDrained.Fire(to)
			}
		})
	}
}

func (l *life) Stall(to core.HostID) time.Duration {
	if e := l.ends[to]; e != nil {
		return e.wireFree - e.wroteAt
	}
	return 0
}

func (l *life) Rate(to core.HostID) int {
	if e := l.ends[to]; e != nil && e.gauged {
		return e.link.BytesPerSecond
	}
	return 0
}

func (l *life) Throttle(from core.HostID, d time.Duration) {
	if e := l.ends[from]; e != nil {
		e.throttledUntil = l.host.mesh.now + d
	}
}

func (l *life) Reset(to core.HostID) {
	switch e := l.ends[to]; {
	case e == nil:
	case l.alive():
		e.broken = true
		e.downAfter(0)
	default:
		e.close()
	}
}
