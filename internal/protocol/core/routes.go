package core

import (
	"time"
)

// Routes chooses paths from this host, and learns from what becomes of the packets sent on them.
type Routes interface {
	// Path returns the path to use to another host, or nil if none is known now.
	// The caller must not change it.
	Path(to HostID) Path
	// Send sends a packet on Path(to), and returns that path and whether the
	// packet left. While paths to the host keep being Lost, it also sends some packets by other
	// paths, and floods some, which arrive marked Flooded if any honest path exists.
	Send(to HostID, port Port, class Class, payload []byte) (Path, bool)
	// Searches reports whether Send would now flood a packet for a host, if it is not too large.
	Searches(to HostID) bool
	// TryWait returns how long the next packet for a host whose paths are being Lost should wait, so that such packets fill no link.
	TryWait() time.Duration
	// Reply answers a packet along the way it came, and by flood too if it came by one.
	Reply(to Packet, port Port, class Class, payload []byte) bool
	// Delivered reports an authentic answer, not a flooded one, to a packet sent on path.
	Delivered(path Path, roundTrip time.Duration)
	// Lost reports that a packet sent on path got no answer in time. Path then
	// climbs to disjoint paths, and to a flooded search.
	Lost(path Path)
	// Crowded reports that a path delivers less than there is to send, or too late.
	// A detour then gets a Trial, and is taken if it answers within roundTrip.
	Crowded(path Path, roundTrip time.Duration)
	// Trial returns a path that may be better than the one in use, once, or nil. The caller sends a packet along it and
	// reports the answer as Delivered. While a caller keeps asking, Path leaves a working path only for one that has answered.
	Trial(to HostID) Path
	// Hint offers the way back of an authentic packet, and reports whether it has become the next path to try.
	Hint(path Path) bool
	// Probe returns beginnings of a path that is in doubt. The caller sends along each a packet that relays
	// cannot tell from its others, and reports the answers as Delivered. If a relay's is overdue, broken is called.
	Probe(path Path, size int, broken func()) []Path
	// Refused reports that a host left its audits unanswered. Paths avoid it for a while, when they can.
	Refused(host HostID)
}
