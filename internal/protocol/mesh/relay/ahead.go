package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A round's packets that carry their origin's signature wait for no block. Each hop checks that signature and passes
// the packet on, and the link's next signed frame covers it. model/ahead.pml has the rules.
const (
	// coverDelay is the longest that a host waits before it covers a packet, and coverWithin how long its neighbour waits for that.
	coverDelay, coverWithin = 250 * time.Millisecond, 30 * time.Second
	// On a thin line a frame is dear, so a cover waits longer for one to ride in.
	thinCoverDelay = time.Second
	// Each packet that a neighbour never covers costs it uncoveredPrice of its credit. A crash or two use none up.
	uncoveredPrice = time.Second
	creditDepth    = 2 * block.MaxAhead * uncoveredPrice
)

var (
	errNoCredit    = errors.New("it is unsigned, and its sender has no credit for that")
	errNotCovering = errors.New("it does not cover what went ahead of it")
)

// lead is what this host has sent ahead on a connection.
type lead struct {
	// introduced says that a signed frame has named this incarnation, and granted that the neighbour gives credit.
	introduced, granted bool
	owed                block.Entries
	coverBy             time.Duration
}

// arrears is what a neighbour has sent ahead on a connection.
type arrears struct {
	// credited says that the neighbour has been told that it may. That holds until the connection ends.
	credited bool
	// signer is the header of its last signed frame.
	signer core.Statement
	// So many packets have come ahead, if their frames are to be believed, and so many have been covered.
	came, covered int
	// awaited has those in between that have been read.
	awaited []awaited
}

// awaited is a packet that nobody has signed for. If its own signature was checked, it is sound or has a forgery.
type awaited struct {
	entry   block.Entry
	at      time.Duration
	sound   bool
	forgery *block.Envelope
}

func (l *link) coverDue() time.Duration {
	if len(l.owed) == 0 {
		return never
	}
	return l.coverBy
}

func (r *Relay) coverDelay(l *link) time.Duration {
	if r.env.Manifest().Line(r.env.Self, l.peer).Thin() {
		return thinCoverDelay
	}
	return coverDelay
}

func (l *link) overdueAt() time.Duration {
	if len(l.awaited) == 0 || l.closing {
		return never
	}
	return l.awaited[0].at + coverWithin
}

// goesAhead reports whether the packets that press on a link can leave unsigned.
func (l *link) goesAhead() bool {
	return l.introduced && l.granted && l.pressing > 0 && l.owed.Len()+l.pressing <= block.MaxAhead &&
		!slices.ContainsFunc(l.packets[:l.pressing], func(p block.Packet) bool { return !p.SelfSigned() || p.Entry.Class() != core.ClassRound })
}

// sendAhead writes the frames that need no block. Whatever else their links have picked follows in one.
func (r *Relay) sendAhead(now time.Duration) {
	for _, l := range r.links {
		if l.goesAhead() {
			l.ahead = l.pressing
			r.draft.Slices = append(r.draft.Slices, block.Slice{To: l.peer, Packets: l.packets[:l.ahead:l.ahead]})
		}
	}
	if len(r.draft.Slices) == 0 {
		return
	}
	r.draft.Ahead = true
	for i, frame := range r.Build(&r.draft).Frames {
		slice := &r.draft.Slices[i]
		if l := r.link(slice.To); l != nil && len(slice.Packets) > 0 {
			r.write(l, frame, now)
			r.stats.FramesAhead++
			if len(l.owed) == 0 {
				l.coverBy = now + r.coverDelay(l)
			}
			for j := range slice.Packets {
				l.owed = append(l.owed, slice.Packets[j].Listed()[:]...)
			}
		}
	}
	r.draft.Ahead, r.draft.Slices = false, r.draft.Slices[:0]
}

// grants reports whether the neighbour may send ahead, for a frame that will tell it so.
func (l *link) grants(now time.Duration) bool {
	l.credited = l.credited || l.uncovered.Debt(now) < creditDepth
	return l.credited
}

// hasCredit reports whether a frame that came ahead can be taken.
func (l *link) hasCredit(f *block.Frame) bool {
	count := len(l.awaited)
	for i := range f.Runs {
		count += len(f.Runs[i].Packets)
	}
	return l.credited && l.last.Height > 0 && count <= block.MaxAhead
}

// overtakes reports whether so many packets that have come ahead may be read before the link's earlier frames, and their covers.
func (l *link) overtakes(count int) bool {
	return count > 0 && l.last.Height > 0 && l.came-l.covered <= block.MaxAhead
}

// readAhead comes before any of the frame's signatures is checked. Those are judged by the sender's manifest.
func (r *Relay) readAhead(in *incoming) error {
	if in.Header.Manifest > r.env.Manifest().Number {
		return manifest.ErrCannotJudge
	}
	if in.from.spoiler && !in.from.hasCredit(&in.Frame) { // Only its frames are read one by one. Others' credit may lie in the same batch.
		return errNoCredit
	}
	return nil
}

func (r *Relay) openAhead(in *incoming, now time.Duration) error {
	l := in.from
	if !l.hasCredit(&in.Frame) {
		return errNoCredit
	}
	for i := range in.Runs {
		for j := range in.Runs[i].Packets {
			l.awaited = append(l.awaited, awaited{entry: *in.Runs[i].Packets[j].Listed(), at: now})
		}
	}
	r.sift(in)
	if r.env.Presence.Heard(&l.signer) {
		r.takePackets(in, now)
	}
	return nil
}

// noteVerdict is for an arrival among the last so many that are awaited.
func (l *link) noteVerdict(count int, a *arrival, sound bool) {
	for i := len(l.awaited) - count; i < len(l.awaited); i++ {
		if w := &l.awaited[i]; w.entry == *a.packet.Listed() {
			if w.sound = sound; !sound {
				w.forgery = new(a.Envelope)
			}
		}
	}
}

// settle holds a signed frame against what went ahead of it.
func (r *Relay) settle(l *link, f *block.Outline, behind int) error {
	count := behind - l.covered
	for _, w := range l.awaited {
		if w.forgery == nil {
			continue
		}
		if proof := f.ForgedAhead(r.env.Chain, w.forgery); proof != nil {
			r.report(l, proof)
			break
		}
	}
	covers := count == f.Covered.Len() && count <= len(l.awaited)
	for i := 0; covers && i < count; i++ {
		covers = l.awaited[i].entry == *f.Covered.At(i)
	}
	if !covers {
		r.cut(l)
		return errNotCovering
	}
	l.awaited, l.covered = slices.Delete(l.awaited, 0, count), behind
	return nil
}

// writeOff follows the end of a connection. Of what came ahead the log gets only what this host has checked, since it signs for that alone.
func (r *Relay) writeOff(l *link) {
	l.uncovered.Spend(r.env.Now(), time.Duration(len(l.awaited))*uncoveredPrice)
	var sound block.Entries
	for _, w := range l.awaited {
		if w.sound {
			sound = append(sound, w.entry[:]...)
		}
	}
	for _, slice := range []block.Slice{{To: l.peer, Covers: l.owed}, {To: r.env.Self, Covers: sound}} {
		if slice.Unsent = true; len(slice.Covers) > 0 {
			r.unsent = append(r.unsent, slice)
		}
	}
}

// logUnsent comes before a flush writes any frame, so that each slice finds room in its block.
func (r *Relay) logUnsent(now time.Duration) {
	for _, slice := range r.unsent {
		r.draft.Slices = append(r.draft.Slices, slice)
		r.build(now)
	}
	r.unsent = nil
}
