package block

import (
	"encoding/binary"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxRoute is the most hosts in a route or a trail.
const MaxRoute = 255

const (
	entrySize   = 5 + hashSize
	routeOffset = 6 // The label, a nonce of four bytes, and the route's length.
	// maxPacket leaves room for the longest route, or for a flood's envelope and the widest course.
	maxPacket = wire.MaxPayload + 2320 + MaxTree
)

// label holds a packet's class and port in one byte.
func label(class wire.Class, port wire.Port) byte { return byte(class)<<6 | byte(port) }

// Entry is what blocks and logs keep of a packet. A flood's destination is its origin.
type Entry [entrySize]byte

func newEntry(origin, destination manifest.HostID, label byte, hash keys.Hash) (e Entry) {
	binary.BigEndian.PutUint16(e[0:], uint16(origin))
	binary.BigEndian.PutUint16(e[2:], uint16(destination))
	e[4] = label
	copy(e[5:], hash[:])
	return e
}

// Origin returns the host that the packet claims to come from.
func (e *Entry) Origin() manifest.HostID { return Route(e[:]).At(0) }

// Destination returns the host that the packet is for.
func (e *Entry) Destination() manifest.HostID { return Route(e[:]).At(1) }

// Class returns the packet's class.
func (e *Entry) Class() wire.Class { return wire.Class(e[4] >> 6) }

// Port returns the packet's port, which may be one that this build does not know.
func (e *Entry) Port() wire.Port { return wire.Port(e[4] & 63) }

// Hash covers the whole packet, but not a flood's trail.
func (e *Entry) Hash() *keys.Hash { return (*keys.Hash)(e[5:]) }

// Entries is a list of entries, end to end.
type Entries []byte

// Len returns the number of entries.
func (e Entries) Len() int { return len(e) / entrySize }

// At returns entry i.
func (e Entries) At(i int) *Entry { return (*Entry)(e[i*entrySize:]) }

func (e Entries) has(entry *Entry) bool {
	for i := range e.Len() {
		if *e.At(i) == *entry {
			return true
		}
	}
	return false
}

func (e Entries) put(w *wire.Writer) {
	w.Count(e.Len())
	w.Raw(e)
}

func readEntries(r *wire.Reader, most int) Entries { return r.Raw(r.Count(most) * entrySize) }

// Route is a list of hosts at two bytes each, which a relay reads without decoding it.
type Route []byte

// Len returns the number of hosts.
func (r Route) Len() int { return len(r) / 2 }

// At returns host i.
func (r Route) At(i int) manifest.HostID { return manifest.HostID(binary.BigEndian.Uint16(r[2*i:])) }

// Index returns the first place of a host, or -1.
func (r Route) Index(host manifest.HostID) int {
	for i := range r.Len() {
		if r.At(i) == host {
			return i
		}
	}
	return -1
}

// After returns the host that follows the given one, or that host itself if none does.
func (r Route) After(host manifest.HostID) manifest.HostID {
	if at := r.Index(host); at >= 0 && at+1 < r.Len() {
		return r.At(at + 1)
	}
	return host
}

// Append adds hosts at the end.
func (r Route) Append(hosts ...manifest.HostID) Route {
	for _, host := range hosts {
		r = binary.BigEndian.AppendUint16(r, uint16(host))
	}
	return r
}

// Path decodes the route, with room for one more host.
func (r Route) Path() manifest.Path {
	hosts := make(manifest.Path, r.Len(), r.Len()+1)
	for i := range hosts {
		hosts[i] = r.At(i)
	}
	return hosts
}

// Packet is a routed packet or a flood, with what a relay needs to pass it on.
type Packet struct {
	Entry   Entry
	Flooded bool
	// Index is the packet's place in Group.
	Index uint8
	// Group is what a routed packet came in, or nil if it is the host's own.
	Group *Group
	// Seal is nil unless the origin has signed a routed packet. It then needs no Group.
	Seal *PacketSeal
	// Raw is the packet as its origin wrote it.
	Raw []byte
	// Trail lists the hosts that a flood has passed, from its origin to its sender. Nobody signs it.
	Trail Route
}

// NewPacket makes a routed packet. The path has 2 to MaxRoute hosts. The nonce
// sets it apart from earlier packets with the same content, which relays would take it to replay.
func NewPacket(hosts manifest.Path, port wire.Port, class wire.Class, nonce uint32, payload []byte) Packet {
	raw := make([]byte, 0, routeOffset+2*len(hosts)+len(payload))
	raw = binary.BigEndian.AppendUint32(append(raw, label(class, port)), nonce)
	raw = Route(append(raw, byte(len(hosts)))).Append(hosts...)
	packet, _ := ParsePacket(append(raw, payload...))
	return packet
}

// ParsePacket reads and hashes a routed packet. It returns false for a malformed one.
func ParsePacket(raw []byte) (Packet, bool) {
	if len(raw) < routeOffset {
		return Packet{}, false
	}
	hosts := int(raw[routeOffset-1])
	if size := len(raw) - routeOffset - 2*hosts; hosts < 2 || size < 0 || size > wire.MaxPayload {
		return Packet{}, false
	}
	route := Route(raw[routeOffset:])
	return Packet{Raw: raw, Entry: newEntry(route.At(0), route.At(hosts-1), raw[0], keys.Sum(raw))}, true
}

// Route returns a routed packet's hosts, from its origin to its destination.
func (p *Packet) Route() Route { return p.Raw[routeOffset : routeOffset+2*int(p.Raw[routeOffset-1])] }

// Payload returns a routed packet's payload.
func (p *Packet) Payload() []byte { return p.Raw[routeOffset+len(p.Route()):] }
