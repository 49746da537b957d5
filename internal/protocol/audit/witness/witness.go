// Package witness audits the logs of other hosts, and answers audits of this one's.
//
// A host is watched from two sides. Its neighbours follow its chain frame by
// frame: they compare heads with each other around it, and spot-check the frames
// that it claims to have received. Its witnesses, drawn from the manifest, compare
// its checkpoints and replay a sample of its blocks in full. Either side alone
// exposes a fork, so it does not help a forker if all of its witnesses collude.
package witness

import (
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/request"
)

const (
	// One source may have a packet handled every packetGap, in bursts of packetBurst. Honest hosts stay far below.
	packetGap   = 25 * time.Millisecond
	packetBurst = 64
	// ownHeaders covers the blocks that a neighbour's audited records mostly cite.
	ownHeaders = 256
)

// Log keeps this host's blocks. Record and Page are called beside the loop.
type Log interface {
	// Append copies a record of this incarnation.
	Append(height uint64, at time.Time, record []byte)
	// Record returns a recent record of this incarnation, or nil.
	Record(height uint64) []byte
	// Page returns up to size bytes from the given position, or from the first one after it that is still kept.
	Page(from block.LogPosition, size int) (block.Page, error)
}

// Cost is what audits have cost this host since it started, apart from carrying their packets.
type Cost struct {
	// CPU is the time spent in this package, by Stopwatch.
	CPU time.Duration
	// Floods counts the searches for a neighbour's other neighbour.
	Floods uint64
	// Briefs and Replays count the blocks checked in brief and in full, Unanswered the challenges that timed out.
	Briefs, Replays, Unanswered uint64
}

// Witness is a host's part in audits. Only the loop may touch it.
type Witness struct {
	// Log holds the latest blocks in memory, unless it is replaced before Started.
	Log Log
	// Stopwatch starts timing the calling goroutine's use of the CPU. It feeds only Cost, and stands still unless it is replaced.
	Stopwatch func() (stop func() time.Duration)

	env     *core.Env
	relay   *relay.Relay
	cost    Cost
	origins pace.Allowances[core.Inlet]
	// own holds this host's latest headers, by height. Replays read it beside the loop.
	own [ownHeaders]atomic.Pointer[block.Header]

	// These are worked out when needed, and dropped when the manifest changes; drawn also when the quarantined hosts do.
	drawn map[core.HostID][]core.HostID
	graph *graph.Graph

	neighbours map[core.HostID]*neighbour
	wards      map[core.HostID]*[]Span // The latest checkpoints of the hosts that this one is a witness of.
	ticking    core.Timer
	nextTick   time.Duration
	floods     pace.Allowance

	requests   *request.Matcher
	challenges uint64 // How many it has signed.
	// oldCheckpoints, by ward and reporter, limits the replays that a liar can cause.
	oldCheckpoints pace.Allowances[[2]core.HostID]
	refusals       map[core.HostID]*refusal
	server
}

// New makes the host a witness, and has it log what r builds.
func New(env *core.Env, r *relay.Relay) *Witness {
	w := &Witness{
		Log: &memoryLog{}, Stopwatch: stoppedWatch, env: env, relay: r,
		origins: pace.Allowances[core.Inlet]{}, drawn: map[core.HostID][]core.HostID{},
		neighbours: core.PerKey[*neighbour](env), wards: core.PerKey[*[]Span](env), oldCheckpoints: pace.Allowances[[2]core.HostID]{},
		requests: request.NewMatcher(env, maxAnswer), refusals: core.PerKey[*refusal](env), server: server{askers: core.PerKey[*asker](env)},
	}
	r.Built.Watch(func(built *block.Built) {
		header := built.Header
		w.own[header.Height%ownHeaders].Store(&header)
		w.Log.Append(header.Height, env.Wall(), built.Record)
	})
	r.Accepted.Watch(w.accepted)
	env.Ports[core.PortWitness] = w.receive
	env.ManifestChanged.Watch(func() {
		w.graph = nil
		w.forget()
	})
	env.StandingChanged.Watch(w.forget)
	env.OnNewKey(w.dropUnshown)
	env.Started.Watch(w.recallUnshown)
	return w
}

// Cost returns the totals so far.
func (w *Witness) Cost() Cost { return w.cost }

func (w *Witness) forget() {
	clear(w.drawn)
	for _, n := range w.neighbours {
		n.around = nil
	}
}

func (w *Witness) receive(packet core.Packet) {
	r := wire.NewReader(packet.Payload)
	kind := r.Byte()
	if kind == PacketAnswer && !packet.Flooded {
		defer w.charge(w.Stopwatch())
		w.requests.Receive(packet) // It needs an ID that we chose, so it needs no allowance.
		return
	}
	if packet.Flooded && kind != PacketHead && kind != PacketLastSearch {
		return
	}
	// Fetches have a line of their own, which bounds them. One that is dropped costs an audit seconds.
	if kind != PacketFetch && !w.origins.Take(packet.Inlet(), w.env.Now(), packetGap, packetBurst) {
		return
	}
	defer w.charge(w.Stopwatch())
	switch kind {
	case PacketHead, PacketLastSearch:
		heads := wire.List(r, 1+maxEnds, block.ReadHeader)
		if r.Finish() == nil && len(heads) > 0 && !w.env.Standing.Quarantined(heads[0].Host) {
			w.shownHeads(packet, heads)
		}
	case PacketCheckpoint:
		span := readSpan(r)
		if r.Finish() == nil && span.sound() && !w.env.Standing.Quarantined(span.Header.Host) {
			w.shownCheckpoint(packet, span)
		}
	case PacketChallenge:
		c := readChallenge(r)
		if r.Finish() == nil && c.Brief && len(packet.Path) == 2 && len(c.Heights) <= maxBriefs {
			w.challenged(packet.Path.Reversed(), c)
		}
	case PacketSignedChallenge:
		w.challengedInFull(packet)
	case PacketFetch:
		id, from := r.Fixed64(), r.Fixed64()
		w.fetched(fetch{packet.Path.Reversed(), id, block.LogPosition(from), pageFor(min(fetchSize, len(packet.Payload)))})
	}
}

func stoppedWatch() func() time.Duration { return func() time.Duration { return 0 } }

func (w *Witness) charge(stop func() time.Duration) { w.cost.CPU += stop() }

// work runs a job off the loop, on a worker that rounds and proofs do not need.
func (w *Witness) work(compute, done func()) {
	var took time.Duration
	w.env.Work(core.Routine, func() {
		stop := w.Stopwatch()
		compute()
		took = stop()
	}, func() {
		defer w.charge(w.Stopwatch())
		w.cost.CPU += took
		done()
	})
}

func (w *Witness) send(path core.Path, payload []byte) bool {
	return len(path) > 1 && w.env.Net.Send(path, core.PortWitness, core.ClassAudit, payload)
}

// genuine checks a header that some other host has shown.
func (w *Witness) genuine(h *block.Header) bool {
	statement := h.Statement()
	return statement.VerifyCurrent(w.env.Chain) == nil
}

func (w *Witness) report(proof *core.Proof, culprit core.HostID) {
	if proof != nil && !w.env.Standing.Quarantined(culprit) {
		w.env.Standing.Report(*proof)
	}
}
