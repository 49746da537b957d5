package core

import "time"

// Routes chooses paths from this host, and learns from what becomes of the packets sent on them.
type Routes interface {
	// Path returns the path to use to another host, or nil if none is known now.
	// The caller must not change it.
	Path(to HostID) Path
	// Delivered reports an authentic answer to a packet sent on path.
	Delivered(path Path, roundTrip time.Duration)
	// Lost reports that a packet sent on path got no answer in time. Path then
	// climbs to disjoint paths, and to a flooded search.
	Lost(path Path)
}
