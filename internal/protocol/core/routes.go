package core

import (
	"time"
)

// Routes chooses paths from this host, and learns from what becomes of the packets sent on them.
type Routes interface {
	// Path returns the path to use to another host, or nil if none is known now.
	// The caller must not change it.
	Path(to HostID) Path
	// Detour returns a path that goes round some of the links of one that is full, or nil. Each call draws another.
	Detour(full Path) Path
	// Send sends a packet on Path(to), and returns that path and whether the
	// packet left. While paths to the host keep being Lost, it also sends some packets by other
	// paths, and floods some, which arrive marked Flooded if any honest path exists.
	Send(to HostID, port Port, class Class, payload []byte) (Path, bool)
	// Searches reports whether Send would now flood a packet for a host, if it is not too large.
	Searches(to HostID) bool
	// Reply answers a packet along the way it came, and by flood too if it came by one.
	Reply(to Packet, port Port, class Class, payload []byte) bool
	// Delivered reports an authentic answer, not a flooded one, to a packet sent on path.
	Delivered(path Path, roundTrip time.Duration)
	// Lost reports that a packet sent on path got no answer in time. Path then
	// climbs to disjoint paths, and to a flooded search.
	Lost(path Path)
	// Missed reports, after Lost, that the answer was one that the far end always gives. That is for people's reports, and moves no path.
	Missed(path Path)
	// Refused reports that a host left its audits unanswered. Paths avoid it for a while, when they can.
	Refused(host HostID)
}
