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
	perHop         = 260 * time.Microsecond // What a call or a reply spends in a relay, with its wait for the loop.
	messagingCores = 0.02                   // What any steady flow of messages costs in ticks, beside its bytes.

	// With no rounds or messages, a thin link in a dead end carries restingSpurBytes outward in a second for each main link
	// of its hub, whose log it follows. About as many come back in all.
	restingSpurBytes = 75
	// steadyMessages is how many a second make a steady flow.
	steadyMessages = 160
	// messageBytes is what a message takes of a link beside its payload.
	messageBytes = 60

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
	// detour is how much longer than the quickest paths the honest ones are taken to be.
	detour = 1.5
	// timeoutTrips is the round trips that the first timeout adds, beyond those in which other work goes on.
	timeoutTrips = 0.5
	// A round needs two syncs, and each may wait for one that has begun.
	syncsPerRound = 4
	// A close vote leaves only lastPart of the deadline, for two steps and three of those syncs.
	lastPart, lastSteps, lastSyncs = 0.35, 2, 3
)

// A host's neighbours check checksASecond of its blocks between them, and each leastChecks.
const checksASecond, leastChecks = 6, 2

// secondCoreGain is the most that a second core is counted for. The loop is about half of a busy host's time, and the cores share a cache.
const secondCoreGain = 1.5

// usable is the share of a link or a core that may be planned for, and of a deadline that may go in waiting.
const usable = 0.8

// These are fitted together to played runs, calm and flooded, so each is only near what its name says. journal/pricing-links.md has the method.
const (
	// Bytes on a link. A frame's include the headers of TLS, TCP and IP, and answerBytes are those that come back for it.
	callBytes         = 380.0
	callBytesPerVoter = 2.1
	routedReplyBytes  = 430.0
	floodedReplyBytes = 84.0
	bundleBytes       = 25.0
	docketBytes       = 71.0
	frameBytes        = 57.0
	parcelBytes       = 60.0
	answerBytes       = 150.0
	rootBytes         = 36.0
	checkpointBytes   = 1.1
	checkedBytes      = 190.0

	// replyFrames is how many a reply causes on each link of its tree.
	replyFrames = 1.1
	// An outcome has the bytes of outcomeCalls, and takes outcomeFrames. An attacked step floods floodsPerStep calls and lists.
	outcomeCalls  = 2.1
	outcomeFrames = 1.3
	floodsPerStep = 1.6
	// firstJunctions is how many list or check the bundle of a host that is no junction.
	firstJunctions = 3.3
	// activeShare is the part of a period in which one round keeps hosts busy.
	activeShare = 0.1

	// The most that there is time for while hosts are busy, in a second or in their gap.
	framesASecond  = 2200.0
	parcelsASecond = 13.0
	blocksASecond  = 450.0
	bundlesAGap    = 0.85
	docketsAGap    = 19.0

	// A frame costs signedShare of a signature to make and to check, and a parcel sealedShare more to check.
	signedShare = 1.3
	sealedShare = 2.0
	jobsPerVote = 3.1
	// A junction sorts its larger batches of parcels in jobs.
	sortsPerBundle = 0.064
	sortsASecond   = 77.0

	// Bytes a second on an idle link. The log's part grows with the root of a host's links, and the heads' frames with the root of their number.
	idleLinkBytes  = 300.0
	idleLogBytes   = 600.0
	headFrameBytes = 700.0
	headBytes      = 60.0
	// Those bound an idle link's load, and idleMean of that is its mean beside rounds.
	idleMean = 0.61
	// idleCores is for each link: heartbeats and audits.
	idleCores = 0.00066
)
