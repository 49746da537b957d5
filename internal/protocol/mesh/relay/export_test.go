package relay

import "github.com/quarantine-mesh/qmesh/internal/protocol/core"

// WriteFrame sends any bytes as a frame.
func (r *Relay) WriteFrame(neighbour core.HostID, frame []byte) {
	r.env.Links.Write(neighbour, AppendTrailer(frame, true), false)
}

// AppendTrailer completes a frame for its link.
func AppendTrailer(frame []byte, pressing bool) []byte {
	return append(frame, (&link{neighbour: &neighbour{}, foremost: pressing, pressing: 1}).trailer(0))
}

// The times of covers and of credit.
const CoverDelay, CoverWithin, UncoveredPrice, CreditDepth = coverDelay, coverWithin, uncoveredPrice, creditDepth
