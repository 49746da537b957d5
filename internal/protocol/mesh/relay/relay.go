// Package relay carries packets across the mesh, and signs and logs all that it
// sends and receives. It implements core.Net on top of core.Links.
package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// Accepted describes a frame whose signature was good. It is valid only during the event, but for Skipped.
type Accepted struct {
	Header block.Header
	// Skipped holds the roots of the blocks between the connection's last frame and this one.
	Skipped []keys.Hash
	// First says that nothing joins the frame to an earlier one: the connection is new, or the chain broke.
	First bool
	// Traffic says that the frame held a proof, a round's packet or a message, and Watched a heartbeat or a report.
	// A frame with neither was caused by audits.
	Traffic, Watched bool
}

// Passage names a frame by its sender, and its number on the connection, from 1.
type Passage struct {
	From   core.HostID
	Serial uint64
}

// Traffic counts packets and their bytes.
type Traffic struct{ Packets, Bytes uint64 }

func (t *Traffic) add(p *block.Packet) {
	t.Packets++
	t.Bytes += uint64(len(p.Raw))
}

// Stats are a relay's counts since it started.
type Stats struct {
	Blocks, FramesSent, FramesReceived, BytesSent, BytesReceived uint64
	// FramesAhead is the part of FramesSent that was unsigned.
	FramesAhead uint64
	// FramesRefused were malformed, badly signed or out of order.
	FramesRefused uint64
	// Signatures counts those checked: of frames, of floods and seals, and of inclusion proofs whose group MAC failed.
	Signatures uint64
	// Sent counts a packet once for each link that it left by. Relayed is the part of that from other hosts,
	// and Routed the part of Relayed that was not flooded.
	Sent, Relayed, Routed, Delivered [core.NumClasses]Traffic
	// Packets were dropped for a full queue, a link that was down, a bad route or
	// a forgery, for being replays, for an origin over its allowance, or by containment.
	Overflowed, Unroutable, Rejected, Replayed, Limited, Contained uint64
	// Stale packets had waited too long for a link, or were floods that the neighbour had meanwhile sent.
	Stale uint64
}

// Relay is a host's link to the mesh. Only the loop may touch it.
type Relay struct {
	// Built fires for each block of this host. Watchers copy what they keep.
	Built core.Event[*block.Built]
	// Accepted fires for each frame of a neighbour's current incarnation.
	Accepted core.Event[*Accepted]
	// Passed fires for each frame with a round's packets.
	Passed core.Event[Passage]
	// Builder holds the host's chain.
	Builder *block.Builder
	// Build turns each draft into frames, and is Builder.Build unless wrapped. Frames go to the slices that the draft has afterwards.
	Build func(*block.Draft) block.Built

	env         *core.Env
	groupMACs   *block.GroupMACs
	links       []*link // Those that are up, by neighbour.
	spare       spares
	neighbours  map[core.HostID]*neighbour
	manifest    *manifest.Manifest // The last one seen.
	urgentPrice time.Duration
	shaped      shape
	floods      floods
	nonce       uint32
	serial      uint64 // Counts packets into the queues.
	stats       Stats

	batch    batch
	joiner   joiner
	accepted Accepted
	outbound
}

// shape is the mesh of the newest manifest, once that has been needed.
type shape struct {
	graph      *graph.Graph
	isJunction bool
}

func (r *Relay) shape() *shape {
	if m := r.env.Manifest(); r.shaped.graph == nil {
		r.shaped.graph = m.Graph()
		r.shaped.isJunction = m.Junctions(r.shaped.graph).Has(int(r.env.Self))
	}
	return &r.shaped
}

// neighbour is what outlasts a connection, so that a reset does not wipe the slate.
type neighbour struct {
	checks               pace.Allowance
	forwarded, sealed    forwarded
	urgent, proofs, bulk [maxFlows]pace.Allowance // By origin.
	// newest is the header of its last frame.
	newest block.Header
	// allBulk is what bulk counts, for all origins together.
	allBulk pace.Allowance
	// uncovered counts what it has sent ahead and never signed for.
	uncovered pace.Allowance
	// spoiler says that it has sent something false. A false signature triples the cost of its batch, so its frames are checked apart.
	spoiler bool
	conduct Conduct
}

// link is one connection to a neighbour.
type link struct {
	peer core.HostID
	*neighbour

	// last is the header of the last frame received; its height is 0 before the first.
	last    block.Header
	closing bool // The connection is being reset.
	refused bool // The last frame was.

	inbox
	arrears
	lead

	queue      queue
	background background
	brake      brake
	declared   declared
	bustle     bustle
	// crossed holds the floods that the neighbour has sent too, since the queue was last empty.
	crossed recent
	// budget is the size of a full frame, which follows the link's speed.
	budget int
	// large says that the last frame was large enough to show a slow link. One has done so, until slowUntil.
	large     bool
	slowUntil time.Duration
	// blocked says that a LinkDrained is due. filledAt is when a full frame caused that, or 0.
	blocked  bool
	filledAt time.Duration
	// eager says that what is queued has waited for the link already.
	eager bool
	// urgentDue is when the first of the urgent packets must leave, and auditDue the first audit.
	urgentDue, auditDue time.Duration
	// packets are those that are about to leave. So many of the first press, and so many have gone ahead. full says that more would not fit.
	packets         []block.Packet
	pressing, ahead int
	// prompt says that the frame being built must not wait for the neighbour's tick, and foremost that it must wait for nothing.
	full, prompt, foremost bool
}

// New makes env's Net. It comes before the other cores, so that a link is ready when they hear of it.
func New(env *core.Env) *Relay {
	r := &Relay{env: env, manifest: env.Manifest(), urgentPrice: urgentPrice(env.Manifest()), groupMACs: block.NewGroupMACs(env.Author), nonce: env.Rand.Uint32()}
	r.included, r.neighbours = map[run]bool{}, core.PerKey[*neighbour](env)
	r.Builder = block.NewBuilder(env.Author, r.groupMACs)
	r.Build = r.Builder.Build
	env.Net, env.ReceiveFrame, env.Reminders = r, r.receive, r
	env.Tick.Watch(r.readInTick)
	env.Ticked.Watch(r.endTick)
	env.Idle.Watch(r.TakeFrames)
	env.Hurry.Watch(func() { r.hurried = true })
	env.Flush.Watch(r.flush)
	env.LinkUp.Watch(r.linkUp)
	env.LinkDown.Watch(r.linkDown)
	env.LinkDrained.Watch(r.linkDrained)
	env.ManifestChanged.Watch(r.manifestChanged)
	return r
}

// Follow makes the first block name the head of the last incarnation's chain.
func (r *Relay) Follow(head keys.Hash) { r.Builder.Head = head }

// Stats returns the counts so far.
func (r *Relay) Stats() Stats { return r.stats }

// Up reports whether there is a connection to a neighbour.
func (r *Relay) Up(neighbour core.HostID) bool { return r.link(neighbour) != nil }

// Queued returns about how many bytes wait for a neighbour.
func (r *Relay) Queued(neighbour core.HostID) int {
	if l := r.link(neighbour); l != nil {
		return l.queue.bytes + l.background.queue.bytes
	}
	return 0
}

func (r *Relay) link(peer core.HostID) *link {
	for _, l := range r.links {
		if l.peer == peer {
			return l
		}
	}
	return nil
}

func (r *Relay) linkUp(peer core.HostID) {
	if r.neighbours[peer] == nil {
		r.neighbours[peer] = &neighbour{}
	}
	r.links = append(r.links, &link{peer: peer, neighbour: r.neighbours[peer], budget: startBudget, queue: queue{spare: &r.spare}, background: background{queue: queue{spare: &r.spare}}})
	slices.SortFunc(r.links, func(a, b *link) int { return cmp.Compare(a.peer, b.peer) })
	r.fitLines()
}

func (r *Relay) linkDown(peer core.HostID) {
	l := r.link(peer)
	if l == nil {
		return
	}
	if r.manifest == r.env.Manifest() {
		r.batch.include(l, len(l.unread))
		r.TakeFrames() // The cores get a connection's last frames before they hear of its end.
	} else {
		l.closing = true // A new manifest has ended it, and the cores are not ready for packets until they have seen that.
	}
	r.links = slices.DeleteFunc(r.links, func(other *link) bool { return other == l })
	r.Builder.Forget(peer)
	r.writeOff(l)
}

// manifestChanged forgets what replaced keys have sent, since their successors may count their incarnations afresh.
func (r *Relay) manifestChanged() {
	m := r.env.Manifest()
	for id := range r.manifest.Hosts {
		if m.Hosts[id].Key == r.manifest.Hosts[id].Key {
			continue
		}
		if id < len(r.floods.origins) {
			r.floods.origins[id] = origin{}
		}
		for _, n := range r.neighbours {
			n.forwarded.forget(core.HostID(id))
			n.sealed.forget(core.HostID(id))
		}
	}
	for i := range r.floods.origins {
		for _, s := range r.floods.origins[i].sources {
			if s != nil {
				s.perFlood, s.tree, s.trail = 0, nil, nil
			}
		}
	}
	r.manifest, r.urgentPrice, r.shaped = m, urgentPrice(m), shape{}
	r.fitLines()
}

// Send implements core.Net.
func (r *Relay) Send(path core.Path, port core.Port, class core.Class, payload []byte) bool {
	if len(payload) > core.MaxPayload || !r.takes(path, class) {
		return false
	}
	r.nonce++
	return r.Enqueue(path[1], block.NewPacket(path, port, class, r.nonce, payload))
}

// SendPacket implements core.Net.
func (r *Relay) SendPacket(path core.Path, packet block.Packet) bool {
	return r.takes(path, packet.Entry.Class()) && r.Enqueue(path[1], packet)
}

// takes reports whether a packet of this host's can set out on a path.
func (r *Relay) takes(path core.Path, class core.Class) bool {
	if len(path) < 2 || len(path) > block.MaxRoute || path[0] != r.env.Self {
		return false
	}
	l := r.link(path[1])
	if l == nil || (len(path) > 2 && !r.env.Manifest().Linked(path[1], path[2])) {
		return false
	}
	// All of a host's own packets have one origin, so they take turns by destination.
	return l.queue.hasRoom(class, r.env.Self, path[len(path)-1])
}

// Room implements core.Net. A link that is down takes anything, and drops it.
func (r *Relay) Room(neighbour core.HostID) int {
	l := r.link(neighbour)
	if l == nil {
		return maxQueued
	}
	// Only this host's own count, or a liar that keeps the chain full would leave it none.
	return 2*l.voteBudget() - l.queue.ownBundles(r.env.Self)
}

// Enqueue queues a finished packet for a neighbour, in this host's own share and
// with no check of its content. It returns false if the link is down or that share is full.
func (r *Relay) Enqueue(to core.HostID, packet block.Packet) bool {
	l, class, flow := r.link(to), packet.Entry.Class(), packet.Entry.Destination()
	if l == nil || !l.queue.hasRoom(class, r.env.Self, flow) {
		return false
	}
	r.enqueue(l, &packet, r.env.Self, flow, ownHaste(&packet), r.env.Now())
	return true
}

func (r *Relay) enqueue(l *link, packet *block.Packet, from, flow core.HostID, haste haste, now time.Duration) {
	r.serial++
	it := r.spare.item()
	it.Packet, it.serial, it.haste, it.queuedAt = *packet, r.serial, haste, now
	l.noteQueued(it)
	if r.hold(l, it, from, flow) {
		return
	}
	if haste == afterAuditDelay && l.queue.count[haste] == 0 {
		l.auditDue = now + auditDelay
	}
	if haste == afterAuditDelay && !packet.Flooded && len(packet.Raw) >= minBudget { // It is worth a frame of its own.
		l.auditDue = now
	}
	if haste == withBulk && !packet.Flooded {
		r.env.ShortenTick(max(core.TickGap/4, journey/time.Duration(packet.Route().Len())))
	}
	if haste == atOnce {
		var due time.Duration
		if held := r.floods.of(packet.Entry.Destination()).hold; held.port == packet.Entry.Port() && !packet.Flooded {
			due = held.until
		}
		if l.queue.count[atOnce] == 0 || due < l.urgentDue {
			l.urgentDue = due
		}
	}
	if l.blocked && from != r.env.Self && !packet.Flooded {
		it.Raw = slices.Clone(it.Raw) // Or a small packet that waits would keep its whole frame in memory.
	}
	if class := packet.Entry.Class(); packet.Flooded && class == core.ClassRound && !r.source(packet.Entry.Origin(), class).opens {
		// Many closers may flood at once. In one lane with them, an opener's call would wait for each in turn at every hop.
		from += manifest.MaxHosts
	}
	r.stats.Overflowed += l.queue.push(it, from, flow)
}

// deliver hands a packet to its core, with what p says of its way.
func (r *Relay) deliver(packet *block.Packet, p core.Packet) { r.handOver(r.describe(packet, p)) }

func (r *Relay) describe(packet *block.Packet, p core.Packet) core.Packet {
	entry := &packet.Entry
	p.Port, p.Class, p.Origin, p.Flooded, p.Raw = entry.Port(), entry.Class(), entry.Origin(), packet.Flooded, packet.Raw
	p.Seal = packet.Seal
	r.stats.Delivered[p.Class].add(packet)
	return p
}

func (r *Relay) handOver(p core.Packet) {
	if p.Port < core.NumPorts && r.env.Ports[p.Port] != nil {
		r.env.Ports[p.Port](p)
	}
}

// walkable reports whether a path runs over links of the manifest, without a loop.
func (r *Relay) walkable(path core.Path) bool {
	m := r.env.Manifest()
	for i := 1; i < len(path); i++ {
		if !m.Linked(path[i-1], path[i]) || slices.Contains(path[:i], path[i]) {
			return false
		}
	}
	return true
}
