package witness

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// checkpointEvery fixes the heights of checkpoints, so that all neighbours report the same ones.
	checkpointEvery = 128
	// A host that races its chain gets a checkpoint sent every checkpointGap at most.
	checkpointGap   = 200 * time.Millisecond
	checkpointBurst = 8
	// maxDetour is the longest path around a host that is taken to one of its witnesses.
	maxDetour = 8
	// wardSpans is how many checkpoints a witness keeps of each host.
	wardSpans = 32
)

func (w *Witness) without(hosts ...core.HostID) *graph.Graph {
	if w.graph == nil {
		w.graph = w.env.Manifest().Graph()
	}
	return w.graph.Without(func(v int) bool {
		return slices.Contains(hosts, core.HostID(v)) || w.env.Standing.Quarantined(core.HostID(v))
	})
}

// sendCheckpoint passes the span that covers a checkpoint to the witness whose turn it is.
func (w *Witness) sendCheckpoint(n *neighbour, span *Span) {
	if w.env.Standing.Quarantined(n.host) || !n.checkpoints.Take(w.env.Now(), checkpointGap, checkpointBurst) {
		return
	}
	defer w.charge(w.Stopwatch())
	witnesses := w.witnesses(n.host)
	if len(witnesses) == 0 {
		return
	}
	witness := witnesses[span.Header.Height/checkpointEvery%uint64(len(witnesses))]
	if witness == w.env.Self {
		w.checkpoint(core.Path{witness}, *span)
		return
	}
	path := w.pathAround(n, witness)
	if len(path) == 0 || len(path) > maxDetour+1 {
		path = w.env.Routes.Path(witness)
	}
	w.send(path, EncodeCheckpoint(span))
}

func (w *Witness) shownCheckpoint(packet core.Packet, span Span) {
	ward := span.Header.Host
	if w.env.Manifest().Linked(ward, packet.Origin) && slices.Contains(w.witnesses(ward), w.env.Self) &&
		span.Header.Height/checkpointEvery != span.first()/checkpointEvery && w.genuine(&span.Header) {
		w.checkpoint(packet.Path.Reversed(), span)
	}
}

// checkpoint compares a genuine span with the others of its checkpoint. The first
// one of each also commits the host to the blocks before it, so they are sampled.
func (w *Witness) checkpoint(toSender core.Path, span Span) {
	ward, number := span.Header.Host, span.Header.Height/checkpointEvery
	held := core.Entry(w.wards, ward)
	w.report(forkAmong(*held, &span), ward)
	if slices.ContainsFunc(*held, func(s Span) bool {
		return s.Header.Incarnation == span.Header.Incarnation && s.Header.Height/checkpointEvery == number
	}) {
		return
	}
	*held = append((*held)[max(0, len(*held)+1-wardSpans):], span)
	if statement := span.Header.Statement(); !w.env.Presence.Observe(&statement) {
		return
	}
	// Either the checkpoint is old, or the host has answered for blocks that are not of its chain. A sound reporter can tell which.
	if state := core.Entry(w.refusals, ward); state.passed(span.Header.Incarnation, span.Header.Height) {
		if len(toSender) > 1 {
			w.send(toSender, EncodeHeads(state.replayed))
		} else {
			w.shownHead(w.neighbour(ward), w.env.Self, state.replayed)
		}
		if !w.oldCheckpoints.Take([2]core.HostID{ward, toSender[len(toSender)-1]}, w.env.Now(), busyPeriod, checkpointBurst) {
			return
		}
	}

	challenge := Challenge{Incarnation: span.Header.Incarnation}
	for back := range uint64(checkpointEvery) {
		if w.env.Rand.IntN(w.env.Manifest().Settings.AuditOneIn) == 0 {
			challenge.Heights = append(challenge.Heights, number*checkpointEvery-back)
		}
	}
	if len(challenge.Heights) == 0 {
		return
	}
	// The host could answer with a clean block made for the occasion, so a neighbour is shown one of the answers.
	passed := false
	w.challenge(w.env.Routes.Path(ward), challenge, func(shown *block.Header) {
		if n := w.neighbours[ward]; n != nil {
			w.compare(n, shown)
		} else if !passed {
			passed = w.send(toSender, EncodeHeads(*shown))
		}
	})
}
