package sizing

import "time"

// The prices are fitted to running hosts on the reference core, one of an AMD EPYC server. They stand here and
// nowhere else: the lab's simulated hosts pay them, and the table in docs/sizing.md is checked against them.
const (
	// What Measure finds on the reference core.
	referenceSignature = 25 * time.Microsecond
	referencePairing   = 900 * time.Microsecond

	// CPU time, for each of Work's counts.
	perBlock     = 70 * time.Microsecond
	perFrame     = 15 * time.Microsecond
	perKiB       = 14 * time.Microsecond
	perSignature = 65 * time.Microsecond
	perBundle    = 28 * time.Microsecond
	perPacket    = 12 * time.Microsecond
	perVote      = 3000 * time.Microsecond
	// PerJob is the mean of the jobs beside the loop, which sign shares and check records.
	PerJob         = 800 * time.Microsecond
	perReplyTaken  = 35 * time.Microsecond  // At the host that opens the round.
	perHop         = 260 * time.Microsecond // What a call or a reply spends in a relay, with its wait for the loop.
	perIdleLink    = time.Millisecond       // In each second, for heartbeats and audits that find no frame to ride in.
	messagingCores = 0.02                   // What any steady flow of messages costs in ticks, beside its bytes.

	// Bytes on a link.
	replyBytes       = 67
	bundleBytes      = 220
	frameBytes       = 300
	callBytes        = 400
	callBytesPerHost = 0.5
	messageBytes     = 60 // Beside its payload.

	// Bytes a second on an idle link, with TLS and TCP. The log's part grows with the root of a host's links, and the heads' frames with the root of their number.
	idleLinkBytes, idleLogBytes = 300, 600
	headFrameBytes, headBytes   = 700, 60

	// Bytes of history for a round, with a short motion.
	outcomeBytes, outcomeBytesPerAgent = 450, 0.5

	// Bytes that reach the disk under ext4, with its journal and its whole blocks.
	diskIdleASecond     = 7 << 10
	diskPerRoundVoted   = 40 << 10
	diskPerRoundOpened  = 12 << 10 // Beside that.
	diskPerRoundRelayed = 8 << 10
	diskPerMessageSync  = 23 << 10
	diskPerMessage      = 80 // Beside its payload.
	// messageSyncsASecond is the most that a host makes, since messages that come during one share the next.
	messageSyncsASecond = 24
)

// What the protocol does in a round that is flooded.
const (
	repliesPerRound = 3
	callsPerRound   = 5
	jobsPerVote     = 4
	// bundleShare is the part of a period in which voters have replies waiting for a bundle.
	bundleShare = 0.6
	// crossings is how often a bundle crosses a link between junctions, on average: it may come from both ends.
	crossings = 1.2
	// framesASecond is the most that cross a link in both directions, or that a host signs, since they wait for each other.
	framesASecond = 160
	// detour is how much longer than the quickest paths the honest ones are taken to be.
	detour = 1.5
	// timeoutTrips is the round trips that the first timeout adds, beyond those in which other work goes on.
	timeoutTrips = 0.5
	// A round needs two syncs, and each may wait for one that has begun.
	syncsPerRound = 4
	// A close vote leaves only lastPart of the deadline, for two steps and three of those syncs.
	lastPart, lastSteps, lastSyncs = 0.35, 2, 3
)

// secondCoreGain is the most that a second core is counted for. The loop is about half of a busy host's time, and the cores share a cache.
const secondCoreGain = 1.5

// usable is the share of a link or a core that may be planned for, and of a deadline that may go in waiting.
const usable = 0.8
