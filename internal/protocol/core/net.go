package core

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// Packet is what a core receives. It may keep Payload and Path, but not change them.
type Packet struct {
	Port  Port
	Class Class
	// Origin is certain for a flood, which it signed, and for a packet whose Path
	// has one hop. Otherwise relays that collude could have forged it, so cores
	// sign or seal what they send.
	Origin HostID
	// Path runs from Origin to this host over links of the manifest, without a
	// loop. For a flood it is what the relays recorded: a hint, but for its last hop.
	Path    Path
	Flooded bool
	Payload []byte
	// Up leads up the tree of a flood that has one, if that holds this host.
	Up Path
	// Tree is that tree's code.
	Tree []byte
	// Ring is where a flood goes.
	Ring *scope.Ring
	// Raw is the whole packet.
	Raw []byte
	// Seal is nil unless the origin has signed a routed packet. The relay has checked it, under the origin's present key.
	Seal *block.PacketSeal
}

// Inlet is a stated origin, and the neighbour by which its packet came. Relays that
// forge an origin spend nothing of the allowance that it has behind another neighbour.
type Inlet struct{ Origin, Neighbour HostID }

// Inlet returns the way by which the packet came.
func (p Packet) Inlet() Inlet { return Inlet{p.Origin, p.Path[max(0, len(p.Path)-2)]} }

// Floods for PortAnswer have one allowance of their own, whatever their class. Each takes this much of it, or this much for each KiB.
const (
	AnswerPrice       = time.Second / 4
	AnswerPricePerKiB = time.Second / 8
)

// Net carries packets across the mesh, at most once and with no promise of
// arrival. It copies payloads. Its
// methods return false, having sent nothing, if the link is down or the queue full.
type Net interface {
	// Send sends a packet along path, which begins with this host and has at least one hop.
	Send(path Path, port Port, class Class, payload []byte) bool
	// SendPacket is Send for a packet that has been made for that path, perhaps beside the loop.
	SendPacket(path Path, packet block.Packet) bool
	// Flood signs a packet and sends it to every other host in scope that can be
	// reached through hosts in scope. An empty scope is the whole mesh. It also
	// returns false once the host is over its rate of floods in that class.
	Flood(scope wire.Bits, port Port, class Class, payload []byte) bool
	// Cast is Flood for a course that may have a ring, or a tree.
	Cast(course block.Course, port Port, class Class, payload []byte) bool
	// Room returns how many more bytes of bundles the link to a neighbour would take soon.
	Room(neighbour HostID) int
}

// Links carries whole frames to neighbours, in order, over authenticated
// connections. A connection that ends loses the frames in flight. Manifests
// travel beside the frames: a neighbour is given each one that this host
// holds before any frame written later.
type Links interface {
	// Write queues a copy of a frame. It drops the frame if the link is down. The neighbour may leave one of bulk until its tick.
	Write(to HostID, frame []byte, bulk bool)
	// Backlog returns how many written bytes the connection has not taken yet.
	Backlog(to HostID) int
	// AwaitDrain asks for one LinkDrained, once the backlog is gone.
	AwaitDrain(to HostID)
	// Stall returns how long the connection took to accept its last write. A busy loop adds to that only if the write had to wait.
	Stall(to HostID) time.Duration
	// Rate returns the bytes a second that the link has carried when it was full, or 0 if it has not been.
	Rate(to HostID) int
	// Throttle stops reading from a neighbour for a while.
	Throttle(from HostID, d time.Duration)
	// Reset ends the connection; LinkDown follows, and another connection is made.
	Reset(to HostID)
}

// Reminders tell a host that it was resumed from a snapshot of its memory. Its next frame would then fork its log, and convict it.
type Reminders interface {
	// ReminderFor returns the last that a neighbour is known to have signed, for a greeting.
	ReminderFor(neighbour HostID) []byte
	// Recollect returns the incarnation of this host that has signed a reminder, or a zero one. forgotten says that it is this one, which does not remember that.
	Recollect(reminder []byte) (signer Incarnation, forgotten bool)
}
