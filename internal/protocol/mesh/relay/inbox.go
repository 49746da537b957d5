package relay

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// Frames with no proof or vote give way to all other events, until a link has so many waiting.
	maxUnreadFrames, maxUnreadBytes = 128, maxHeld
	// frameCost and kiBCost are about what a server takes to check and serve one.
	frameCost, kiBCost = 50 * time.Microsecond, 4 * time.Microsecond
	// Nothing that a tick has read leaves before its end. Among many votes that could take seconds, and the packets would be stale.
	longestReading = 500 * time.Millisecond
)

type unread struct {
	from *link
	data []byte
	// serial counts the connection's frames up to this one, and behind its packets that have come ahead.
	serial uint64
	behind int
	part   part
	// joiner is what the reading of its packetsAlone has left for its chainAlone. It stays empty unless the frame was signed.
	joiner *joiner
}

// joiner is a signed frame, as far as the connection's chain needs it.
type joiner struct {
	block.Outline
	statement        core.Statement
	traffic, watched bool
}

// cost is about what reading a frame takes. One that only joins the chain has been decoded and checked.
func (u *unread) cost() time.Duration {
	if u.part == chainAlone {
		return frameCost / 10
	}
	return frameCost + kiBCost*time.Duration(len(u.data)>>10)
}

// part is how much of a signed frame is read. One that overtakes others gives up its packets at once, and joins the chain in its turn.
type part uint8

const (
	whole part = iota
	packetsAlone
	chainAlone
)

// inbox holds a link's frames that give way to votes.
type inbox struct {
	unread      []unread
	unreadBytes int
	framesIn    uint64
	// So many of them are read as soon as the loop is free, and so many by the tick that is under way.
	soon, inTick int
	// lately is the bytes that ticks have read. It halves at each.
	lately int
}

// A byte follows each frame. Its bits say that a proof or a round waits for the frame, that its
// receiver may send ahead, and that the frame holds nothing which must keep its place among messages.
const (
	trailerPressing = 1 << iota
	trailerCredit
	trailerOvertakes
)

func (l *link) trailer(now time.Duration) (trailer byte) {
	if l.foremost {
		trailer |= trailerPressing
	}
	if l.grants(now) {
		trailer |= trailerCredit
	}
	if l.foremost && l.pressing == len(l.packets) {
		trailer |= trailerOvertakes
	}
	return trailer
}

func cutTrailer(data []byte) (frame []byte, trailer byte) {
	if len(data) == 0 {
		return nil, 0
	}
	return data[:len(data)-1], data[len(data)-1]
}

func (r *Relay) receive(from core.HostID, data []byte, bulk bool) {
	l := r.link(from)
	if l == nil || l.closing {
		return
	}
	r.stats.FramesReceived++
	r.stats.BytesReceived += uint64(len(data))
	r.env.NoteFrame(len(data))
	data, trailer := cutTrailer(data)
	l.granted = trailer&trailerCredit != 0
	ahead := block.CountAhead(data)
	l.framesIn, l.came = l.framesIn+1, l.came+ahead
	frame := unread{from: l, data: data, serial: l.framesIn, behind: l.came}
	if l.overtakes(ahead) {
		r.batch.waiting = append(r.batch.waiting, frame)
		return
	}
	if trailer&trailerOvertakes != 0 && ahead == 0 && len(l.unread) > 0 && l.last.Height > 0 {
		frame.part, frame.joiner = packetsAlone, new(joiner)
		r.batch.waiting = append(r.batch.waiting, frame)
		frame.part, trailer = chainAlone, 0
	}
	l.unread, l.unreadBytes = append(l.unread, frame), l.unreadBytes+len(data)
	if trailer&trailerPressing != 0 || ahead > 0 {
		r.batch.include(l, len(l.unread))
		return
	}
	for len(l.unread) > maxUnreadFrames || l.unreadBytes > maxUnreadBytes {
		r.batch.include(l, 1)
	}
	if little := bulk && len(l.unread) < maxBatchFrames && l.unreadBytes < maxBudget; little || frame.part == chainAlone || r.holds() && (bulk || len(data) >= minBudget) {
		r.env.WantTick()
	} else {
		l.soon = len(l.unread)
		r.readSoon()
	}
}

// include moves the first of a link's unread frames to the batch.
func (b *batch) include(l *link, count int) {
	for _, frame := range l.unread[:count] {
		b.waiting, l.unreadBytes = append(b.waiting, frame), l.unreadBytes-len(frame.data)
	}
	l.unread = slices.Delete(l.unread, 0, count)
	for _, first := range []*int{&l.soon, &l.inTick} {
		*first -= min(*first, count)
	}
}

// readSoon has the links take turns at one frame each, whenever the loop is free.
func (r *Relay) readSoon() {
	b := &r.batch
	if b.reading {
		return
	}
	b.reading = true
	r.env.Later(func() {
		b.reading = false
		for range r.links {
			b.turn++
			if l := r.links[b.turn%uint(len(r.links))]; l.soon > 0 {
				b.include(l, 1)
				break
			}
		}
		if slices.ContainsFunc(r.links, func(l *link) bool { return l.soon > 0 }) {
			r.readSoon()
		}
	})
}

// readInTick reads the frames that had come when the tick began, in as many slices as that takes. The links share them by the byte, for longestReading at most.
func (r *Relay) readInTick() {
	b := &r.batch
	defer r.TakeFrames()
	if b.readUntil == 0 {
		b.readUntil = r.env.Now() + longestReading
		for _, l := range r.links {
			l.inTick, l.lately = len(l.unread), l.lately/2
		}
	}
	for l := r.leastRead(); l != nil && r.env.Now() < b.readUntil; l = r.leastRead() {
		size := len(l.unread[0].data)
		if !r.env.Affords(l.unread[0].cost()) {
			return
		}
		l.lately += size
		b.include(l, 1)
	}
	b.readUntil = 0
}

// leastRead returns the link whose turn it is in a tick, or nil.
func (r *Relay) leastRead() (least *link) {
	for _, l := range r.links {
		if l.inTick > 0 && (least == nil || l.lately < least.lately) {
			least = l
		}
	}
	return least
}

// endTick lets the messages leave, and asks for another tick if frames are left over.
func (r *Relay) endTick() {
	r.releaseBulk()
	r.restsTurn = true
	if slices.ContainsFunc(r.links, func(l *link) bool { return l.inTick > 0 }) {
		r.env.WantTick()
	}
}
