package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/channel"
)

const (
	// maxEarly bounds the statuses that wait, in order, for a channel that takes none. Without them
	// a sender may hear "may have arrived" for messages that were consumed between many gaps.
	maxEarly = 64 << 10
	// maxBlocked bounds the pairs that one host can have waiting for room. Past it, a pair's dropped
	// runs are not asked for again, and end as a gap.
	maxBlocked = 4096
)

// peer is the mailbox's end of the channel to one host.
type peer struct {
	m       *Mailbox
	channel *channel.Channel
	due     bool // in Mailbox.duePeers

	// As the sender's host.
	lanes []*outLane
	turns []*outLane // those with something to send, next first
	gaps  []*outStream
	taken int64

	// As the receiver's host.
	streams  int
	early    wire.Writer
	statuses []*inStream
	blocked  []*block
	blocking bool // in inbox.blocking
}

// block is a pair whose runs are being dropped for want of room.
type block struct {
	stream Stream // of the first run dropped
	size   int
	// owed is the record still to send, or 0.
	owed  recordKind
	ready bool
}

// Reset implements channel.End.
func (p *peer) Reset() {
	p.early, p.blocked = nil, nil
	for _, lane := range p.lanes {
		lane.restart()
	}
}

// Leads implements channel.End.
func (p *peer) Leads() bool {
	return slices.ContainsFunc(p.lanes, func(l *outLane) bool { return l.bytes > 0 })
}

// Taken implements channel.End.
func (p *peer) Taken() int64 { return p.taken }

// Pending implements channel.End. Statuses can wait for the commit that is due.
func (p *peer) Pending() bool {
	return len(p.turns) > 0 || len(p.gaps) > 0 || !p.due && (len(p.statuses) > 0 || len(p.early) > 0 ||
		slices.ContainsFunc(p.blocked, func(b *block) bool { return b.owed != 0 }))
}

// OwesAck implements channel.End.
func (p *peer) OwesAck() {
	if !p.due {
		p.due = true
		p.m.duePeers = append(p.m.duePeers, p)
		p.m.commits.soon(0)
	}
}

// Fill implements channel.End. Lanes take turns by runs, so that a long queue delays no other.
func (p *peer) Fill(w *wire.Writer, size int) {
	p.fillAnswers(w, size)
	recorder, now := &p.m.recorder, p.m.env.Now()
	for len(p.gaps) > 0 && len(*w) < size {
		s := p.gaps[0]
		p.gaps, s.gapDue = p.gaps[1:], false
		if len(s.runs) == 0 && s.lane.peer == p {
			recorder.putRun(w, s.Stream, s.consumed, &run{first: s.accepted + 1, deadline: now})
		}
	}
	for len(p.turns) > 0 && len(*w) < size {
		lane := p.turns[0]
		p.turns = slices.Delete(p.turns, 0, 1)
		if lane.resume && !lane.paused {
			lane.resume = false
			recorder.put(w, kindResume, lane.put)
		}
		if len(lane.unsent) > 0 && !lane.paused {
			r := lane.unsent[0]
			lane.unsent[0], lane.unsent = nil, lane.unsent[1:]
			if !r.done && r.deadline > now {
				r.left = true
				recorder.putRun(w, r.stream.Stream, r.stream.consumed, &r.run)
			}
		}
		if lane.queued = len(lane.unsent) > 0 && !lane.paused; lane.queued {
			p.turns = append(p.turns, lane)
		}
	}
}

func (p *peer) fillAnswers(w *wire.Writer, size int) {
	w.Raw(p.early)
	p.early = nil
	sent := 0
	for ; sent < len(p.statuses) && len(*w) < size; sent++ {
		if s := p.statuses[sent]; s.statusTo == p {
			s.statusTo = nil
			p.m.recorder.putStatus(w, s.Stream, s.synced, s.consumed)
		}
	}
	p.statuses = slices.Delete(p.statuses, 0, sent)
	for _, b := range p.blocked {
		if b.owed != 0 {
			p.m.recorder.put(w, b.owed, b.stream.pair().put)
			b.owed = 0
		}
	}
}

// statusNow sends a stream's status as it stands, ahead of any later one.
func (p *peer) statusNow(s *inStream) {
	if len(p.early) < maxEarly {
		p.m.recorder.putStatus(&p.early, s.Stream, s.synced, s.consumed)
	}
}

// Record implements channel.End.
func (p *peer) Record(record []byte) error {
	r := wire.NewReader(record)
	switch kind := recordKind(r.Byte()); kind {
	case kindRun, kindDatedRun:
		stream, known, deadline := readStream(r), readMark(r), p.channel.Local(readMillis(r))
		if kind == kindDatedRun {
			left := time.UnixMilli(r.Int()).Sub(p.m.env.Wall())
			deadline = min(deadline, p.m.env.Now()+min(max(left, 0), MaxExpiry))
		}
		if messages := readMessages(r); r.Finish() == nil {
			messages.deadline = min(deadline, p.m.env.Now()+MaxExpiry)
			p.receiveRun(stream, known, messages)
		}
	case kindStatus:
		stream, synced, consumed := readStream(r), readSequence(r), readMark(r)
		if s := p.m.out.streams[stream]; r.Finish() == nil && s != nil && s.lane.peer == p {
			p.m.applyStatus(s, synced, consumed)
		}
	case kindBusy, kindReady:
		if lane := p.m.out.lanes[readPair(r)]; r.Finish() == nil && lane != nil && lane.peer == p {
			if lane.paused = kind == kindBusy; !lane.paused {
				lane.resume = true
				lane.rewind()
			}
		}
	case kindResume:
		if resumed := readPair(r); r.Finish() == nil {
			p.blocked = slices.DeleteFunc(p.blocked, func(b *block) bool { return b.stream.pair() == resumed })
		}
	default:
		r.Fail("unknown kind %d", kind)
	}
	return r.Err()
}

// maySend reports whether the pair runs from the peer's host to this one. It is what makes a message
// authentic: the channel vouches for the host, and the manifest for its agents.
func (p *peer) maySend(agents pair) bool {
	from, known := p.m.hostOf(agents.From)
	to, ours := p.m.hostOf(agents.To)
	return known && ours && from == p.channel.Host && to == p.m.env.Self
}

func (p *peer) receiveRun(stream Stream, known Mark, r run) {
	blocked := slices.ContainsFunc(p.blocked, func(b *block) bool { return b.stream.pair() == stream.pair() })
	if blocked && r.payloads.count > 0 {
		return
	}
	// A pair that is not allowed waits like one without room, for the manifest that the peer may have.
	if p.maySend(stream.pair()) && p.m.takeRun(p, stream, known, r) || blocked || len(p.blocked) >= maxBlocked {
		return
	}
	p.blocked = append(p.blocked, &block{stream: stream, size: r.size, owed: kindBusy})
	if !p.blocking {
		p.blocking = true
		p.m.in.blocking = append(p.m.in.blocking, p)
	}
	p.OwesAck()
	p.channel.Wake()
}

// unblock tells the peer of the pairs that there is room for, and reports whether all are told.
func (p *peer) unblock() bool {
	p.blocking = false
	for _, b := range p.blocked {
		if !b.ready && p.m.canTake(p, b.stream, b.size) {
			b.ready, b.owed = true, kindReady
			p.channel.Wake()
		}
		p.blocking = p.blocking || !b.ready
	}
	return !p.blocking
}
