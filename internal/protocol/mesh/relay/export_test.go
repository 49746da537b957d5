package relay

import "github.com/quarantine-mesh/qmesh/internal/protocol/core"

// WriteFrame sends any bytes as a frame.
func (r *Relay) WriteFrame(neighbour core.HostID, frame []byte) {
	r.env.Links.Write(neighbour, appendTrailer(frame, true), false)
}

// AppendTrailer completes a frame for its link.
var AppendTrailer = appendTrailer
