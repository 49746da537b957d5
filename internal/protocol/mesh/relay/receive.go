package relay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Each neighbour may cause one signature check in checkInterval, after a burst.
// Past that the host stops reading from it, and the neighbour's own fair queues decide what waits.
const (
	checkInterval = 50 * time.Microsecond
	checkBurst    = time.Second
	// refusalChecks is the price of a frame that is refused.
	refusalChecks = 400
	// A removed host pays this many times as much, and for its bytes too. That leaves it a trickle.
	removedPrice = 80
	removedBytes = 1 << 10
	// blockChecks is the least price of each block of a chain, which audits must remember. No honest chain runs half as fast as that allows.
	blockChecks = 4
	// groupsPerCheck is how many groups cost as much as a signature.
	groupsPerCheck = 32
)

// shuns reports whether a neighbour is sending garbage and is over its share. Others' frames
// that were read before a throttle took hold are still served.
func (r *Relay) shuns(l *link, now time.Duration) bool {
	if !l.closing && l.last.Height == 0 && l.checks.Debt(now) > checkBurst {
		r.cut(l) // A throttle ends with its connection, so a new one is refused until the debt is paid.
	}
	return l.closing || (l.refused && l.checks.Debt(now) > checkBurst)
}

// cut ends a connection.
func (r *Relay) cut(l *link) {
	if !l.closing {
		l.closing = true
		r.env.Links.Reset(l.peer)
	}
}

// serve handles a frame whose signatures have been checked, and charges its sender for that.
func (r *Relay) serve(in *incoming, now time.Duration) {
	l, checks, least := in.from, refusalChecks, 0
	if l.closing {
		return
	}
	if err := r.open(in, now); err != nil {
		r.stats.FramesRefused++
		r.env.Log.Debug("frame refused", "from", l.peer, "reason", err)
		l.refused, l.spoiler = true, true
	} else if l.refused, checks = false, 0; in.part != chainAlone {
		checks, least = in.Groups()/groupsPerCheck, blockChecks*(1+len(in.Skipped))
	}
	if in.part != chainAlone {
		r.noteConduct(in)
	}
	r.stats.Signatures += uint64(in.signatures)
	checks += in.signatures
	if r.env.Standing.Carriage(l.peer) == core.Removed {
		checks = (max(1, checks) + len(in.data)/removedBytes) * removedPrice
	}
	l.checks.Spend(now, time.Duration(max(checks, least))*checkInterval)
	if debt := l.checks.Debt(now); debt > checkBurst {
		r.env.Links.Throttle(l.peer, debt-checkBurst)
	}
}

func (r *Relay) open(in *incoming, now time.Duration) error {
	l, f := in.from, &in.Frame
	if in.err != nil {
		return in.err
	}
	if in.part == chainAlone {
		if in.joiner.Header.Height == 0 {
			return core.ErrBadSignature
		}
		return r.join(l, in.joiner, in.behind, now)
	}
	l.noteTraffic(f, now)
	if f.Ahead {
		return r.openAhead(in, now)
	}
	if !r.isSigned(in) {
		return core.ErrBadSignature
	}
	j := &r.joiner
	j.Outline, j.statement = f.Outline, f.Accept()
	if j.traffic, j.watched = contents(f); in.part == packetsAlone {
		*in.joiner = *j
		in.joiner.Covered = slices.Clone(j.Covered)
	} else if err := r.join(l, j, in.behind, now); err != nil {
		return err
	}
	r.logReceipt(f.Receipt, now)
	r.sift(in)
	if r.env.Presence.Heard(&j.statement) {
		r.takePackets(in, now)
	} else {
		r.takePresence(l, f)
	}
	return nil
}

// isSigned takes a frame that overtakes only if it is a later one of the connection's incarnation.
func (r *Relay) isSigned(in *incoming) bool {
	last := &in.from.last
	return r.batch.verdicts[in.check] && (in.part == whole || in.Header.Incarnation == last.Incarnation && in.Header.Height > last.Height)
}

// join adds a signed frame to the connection's chain. So many of the connection's packets had come ahead of it.
func (r *Relay) join(l *link, j *joiner, behind int, now time.Duration) error {
	joined, err := r.follow(l, &j.Outline)
	if err = errors.Join(err, r.settle(l, &j.Outline, behind)); err != nil {
		return err
	}
	if !joined { // Audits begin a span for it, as they do for MaxGap blocks.
		l.checks.Spend(now, block.MaxGap*blockChecks*checkInterval)
	}
	if l.newest, l.signer = j.Header, j.statement; r.env.Presence.Heard(&j.statement) {
		r.accepted = Accepted{Header: j.Header, Skipped: j.Skipped, First: !joined, Traffic: j.traffic, Watched: j.watched}
		r.Accepted.Fire(&r.accepted)
	}
	return nil
}

func (r *Relay) takePackets(in *incoming, now time.Duration) {
	l := in.from
	if hasVotes(&in.Frame) {
		r.votingUntil = now + votingLull
		r.Passed.Fire(Passage{l.peer, in.serial})
	}
	for i := range in.Runs {
		if run := &in.Runs[i]; len(run.Packets) > 0 && !run.Packets[0].SelfSigned() {
			r.takeRun(in, i, now)
		}
	}
	r.takeFloods(in, now)
	for i := range in.sealed {
		r.takeSealed(l, &in.sealed[i], now)
	}
}

// follow checks the frame against the connection's last, and reports whether its chain leads on from that one.
func (r *Relay) follow(l *link, f *block.Outline) (bool, error) {
	last := l.last
	l.last = f.Header
	if l.last.Height == 0 {
		l.last = last
		return false, errors.New("no block has height 0")
	}
	if last.Height == 0 {
		return false, nil
	}
	next, proof := f.Follows(&last)
	if !next {
		r.cut(l)
		if l.last.Incarnation == last.Incarnation && l.last.Height == last.Height && l.last.Head() != last.Head() {
			fork := block.ForkProof(&last, &l.last, l.last.Head(), nil)
			r.report(l, &fork)
		}
		return false, fmt.Errorf("block %d is not the next after block %d", l.last.Height, last.Height)
	}
	if proof != nil {
		r.report(l, proof)
	}
	return proof == nil, nil
}

func (r *Relay) report(l *link, proof *core.Proof) {
	if !r.env.Standing.Quarantined(l.peer) {
		r.env.Standing.Report(*proof)
	}
}

// contents stops looking at the first packet of traffic.
func contents(f *block.Frame) (traffic, watched bool) {
	for i := range f.Runs {
		for j := range f.Runs[i].Packets {
			entry := &f.Runs[i].Packets[j].Entry
			if entry.Class() != core.ClassAudit {
				return true, watched
			}
			watched = watched || entry.Port() == core.PortWatch
		}
	}
	return len(f.Covered) > 0, watched
}

func hasVotes(f *block.Frame) bool {
	for i := range f.Runs {
		for j := range f.Runs[i].Packets {
			if f.Runs[i].Packets[j].Entry.Class() == core.ClassRound {
				return true
			}
		}
	}
	return false
}

// takePresence delivers all that an incarnation which is shut out may still say: enough to learn of its successor.
func (r *Relay) takePresence(l *link, f *block.Frame) {
	for i := range f.Runs {
		run := &f.Runs[i]
		for j := range run.Packets {
			p := &run.Packets[j]
			if p.SelfSigned() || p.Entry.Port() != core.PortPresence || p.Route().Len() != 2 || !r.cameBy(l, run, p.Route(), 1) {
				r.stats.Contained++
				continue
			}
			r.deliver(p, core.Packet{Path: p.Route().Path(), Payload: p.Payload()})
		}
	}
}

// takeRun passes on or delivers a run of routed packets, unless the neighbour changed or invented one.
func (r *Relay) takeRun(in *incoming, i int, now time.Duration) {
	l, f := in.from, &in.Frame
	run := &f.Runs[i]
	if !run.Forwarded() || !r.groupMACs.Vouch(f, run) {
		if run.Forwarded() {
			in.signatures++
		}
		if proof := f.CheckRun(r.env.Chain, i); proof != nil {
			r.stats.Rejected += uint64(len(run.Packets))
			r.report(l, proof)
			return
		}
	}
	for j := range run.Packets {
		r.takePacket(l, run, &run.Packets[j], now)
	}
}

// cameBy reports whether a route has this host at the given place, after the hosts that the packet really passed.
func (r *Relay) cameBy(l *link, run *block.Run, route block.Route, at int) bool {
	if at < 1 || route.At(at) != r.env.Self || route.At(at-1) != l.peer {
		return false
	}
	if run.Forwarded() {
		return at > 1 && route.At(at-2) == run.From
	}
	return at == 1
}

// trickles reports whether a packet is of the few kinds that a quarantined host may send. Bundles are
// others' replies, which go as far as the next junction.
func (r *Relay) trickles(p *block.Packet) bool {
	port := p.Entry.Port()
	if port == core.PortBundles {
		return r.env.Standing.Carriage(p.Entry.Origin()) != core.Removed && (p.Entry.Destination() == r.env.Self || !r.shape().isJunction)
	}
	return p.Route().Len() == 2 && (port == core.PortProof || port == core.PortPresence)
}

func (r *Relay) contains(p *block.Packet) bool {
	return r.env.Standing.Quarantined(p.Entry.Origin()) && !r.trickles(p)
}

func (r *Relay) takePacket(l *link, run *block.Run, p *block.Packet, now time.Duration) {
	switch at := p.Route().Index(r.env.Self); {
	case !r.cameBy(l, run, p.Route(), at):
		r.stats.Rejected++
	case r.contains(p):
		r.stats.Contained++
	case run.Forwarded() && !l.forwarded.fresh(run.From, run.At, p.Entry.Hash()):
		r.stats.Replayed++
		if at > 2 { // The first relay passes on whatever the origin repeats.
			l.conduct.Replayed++
		}
	default:
		r.carry(l, p, at, now)
	}
}

// carry passes on or delivers a genuine packet, whose route has this host at the given place.
func (r *Relay) carry(l *link, p *block.Packet, at int, now time.Duration) {
	switch route, origin := p.Route(), p.Entry.Origin(); {
	case at+1 < route.Len():
		next := r.link(route.At(at + 1))
		if next == nil || (at+2 < route.Len() && !r.env.Manifest().Linked(next.peer, route.At(at+2))) {
			r.stats.Unroutable++
			return
		}
		// Only a chain owes bundles their own share. They end at a junction, so their sender can burden no other.
		haste := ownHaste(p)
		if haste != withBundles || r.shape().isJunction {
			haste = l.hasteFor(p, now, r.urgentPriceFor(p))
		}
		if haste >= withBulk && r.env.Overload() > 0 && l.sheds(p, now) {
			r.stats.Limited++
			return
		}
		r.enqueue(next, p, l.peer, origin, haste, now)
	case hasteOf(p.Entry.Class()) >= withBulk && r.env.Overload() > 0 && l.overflows(p, now):
		r.stats.Limited++
	default:
		if path := route.Path(); r.walkable(path) {
			r.deliver(p, core.Packet{Path: path, Payload: p.Payload()})
		} else {
			r.stats.Rejected++
		}
	}
}
