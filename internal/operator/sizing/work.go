package sizing

import "time"

// Work counts what a host's loop does, by kind.
type Work struct {
	// Blocks are signed and logged. Frames and KiB are sent or received.
	Blocks, Frames, KiB float64
	// Signatures are those of frames and calls, which are checked singly. Bundles are checked in batches by junctions.
	Signatures, Bundles float64
	// Packets are those of rounds that are addressed to the host. Votes are the rounds that it votes in, without their jobs.
	Packets, Votes float64
}

// Price returns how long the work takes on the reference core.
func (w Work) Price() time.Duration {
	return times(w.Blocks, perBlock) + times(w.Frames, perFrame) + times(w.KiB, perKiB) +
		times(w.Signatures, perSignature) + times(w.Bundles, perBundle) + times(w.Packets, perPacket) + times(w.Votes, perVote)
}
