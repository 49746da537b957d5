package sizing

import "time"

// The prices are measured on the reference core, one of an AMD EPYC server. They stand here and
// nowhere else: the tables in docs/sizing.md are checked against them.
const (
	// What Measure finds on the reference core.
	referenceSignature = 25 * time.Microsecond
	referencePairing   = 900 * time.Microsecond

	// CPU time.
	perRoundVoted  = 5200 * time.Microsecond // A ballot, two shares and the checks of the record.
	perReplyTaken  = 60 * time.Microsecond   // At the host that opens the round.
	perBundle      = 22 * time.Microsecond   // A voter's flooded replies: their signature, and the choice of links.
	perFrame       = 100 * time.Microsecond  // One out and one in, on one link.
	perKiB         = 19 * time.Microsecond   // Of floods, out or in on one link: hashed, queued, logged and encrypted.
	perMessage     = 2700 * time.Nanosecond  // Logged: sent, relayed or received.
	messagingCores = 0.042                   // What any steady flow of messages costs in frames and syncs.

	// Bytes on a link.
	replyBytes   = 67
	bundleBytes  = 220
	callBytes    = 600
	messageBytes = 60 // Beside its payload.

	// Bytes written to disk.
	diskPerRoundVoted = 10 << 10
	diskPerMessage    = 30
)

// What the protocol does in a round.
const (
	repliesPerRound = 3
	callsPerRound   = 4
	// floodFlushes is how often in a second a busy relay sends its waiting floods on.
	floodFlushes = 200
	// roundTrips is what an attacked round takes: three steps, and one timeout of one and a half.
	roundTrips = 4.5
	// syncsPerRound is how many syncs a round may wait for, one after the other.
	syncsPerRound = 2
)

// usable is the share of a link, a core or a deadline that may be planned for, since queues grow long beyond it.
const usable = 0.8
