package relay

import "github.com/quarantine-mesh/qmesh/internal/protocol/core"

// Unsettled returns how many accounts of what came ahead are kept for a neighbour.
func (r *Relay) Unsettled(neighbour core.HostID) int { return len(r.link(neighbour).unsettled) }

// WriteInTurn sends any bytes as the connection's next frame.
func (r *Relay) WriteInTurn(neighbour core.HostID, frame []byte) {
	r.env.Links.Write(neighbour, r.link(neighbour).appendTrailer(frame, true), false)
}

// InTurn returns a frame as WriteInTurn would write it.
func (r *Relay) InTurn(neighbour core.HostID, frame []byte) []byte {
	return r.link(neighbour).appendTrailer(frame, true)
}
