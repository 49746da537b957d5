package relay

import (
	"encoding/binary"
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
	// arrears is nil for a frame that is out of turn.
	arrears *arrears
}

// inbox holds a link's frames that give way to votes.
type inbox struct {
	framesIn    uint16
	unread      []unread
	unreadBytes int
	// So many of them are read as soon as the loop is free, and so many by the tick that is under way.
	soon, inTick int
	// lately is the bytes that ticks have read. It halves at each.
	lately int
}

// A frame's trailer is twice the count of the connection's frames, plus 1 if it is pressing.
// So a stray frame is refused alone, and the two ends still agree on what is to be signed for.
func (l *link) appendTrailer(frame []byte, pressing bool) []byte {
	l.framesOut++
	trailer := 2 * l.framesOut
	if pressing {
		trailer++
	}
	return binary.BigEndian.AppendUint16(frame, trailer)
}

func (b *inbox) cutTrailer(data []byte) (frame []byte, inTurn, pressing bool) {
	if len(data) < 2 {
		return nil, false, false
	}
	trailer := binary.BigEndian.Uint16(data[len(data)-2:])
	if inTurn = trailer&^1 == 2*(b.framesIn+1); inTurn {
		b.framesIn++
	}
	return data[:len(data)-2], inTurn, trailer&1 == 1
}

func (r *Relay) receive(from core.HostID, data []byte, bulk bool) {
	l := r.link(from)
	if l == nil || l.closing {
		return
	}
	r.stats.FramesReceived++
	r.stats.BytesReceived += uint64(len(data))
	r.env.NoteFrame(len(data))
	data, inTurn, pressing := l.cutTrailer(data)
	next := unread{from: l, data: data}
	if arrears := l.arrearsFor(inTurn && block.IsSigned(data), r.env.Now); inTurn { // After a stray frame too, a signed one falls due.
		next.arrears = arrears
	}
	l.unread, l.unreadBytes = append(l.unread, next), l.unreadBytes+len(data)
	if pressing {
		r.batch.include(l, l.overtakable(), len(l.unread))
		return
	}
	for len(l.unread) > maxUnreadFrames || l.unreadBytes > maxUnreadBytes {
		r.batch.include(l, 0, 1)
	}
	if little := bulk && len(l.unread) < maxBatchFrames && l.unreadBytes < maxBudget; little || r.holds() && (bulk || len(data) >= minBudget) {
		r.env.WantTick()
	} else {
		l.soon = len(l.unread)
		r.readSoon()
	}
}

// overtakable returns how many frames may stay unread if the last is read now. Signed ones are read in order.
func (l *link) overtakable() int {
	at := len(l.unread)
	for at > 0 && !block.IsSigned(l.unread[at-1].data) {
		at--
	}
	if at == len(l.unread) || l.last.Height == 0 || at > 0 && l.unread[at-1].arrears == nil {
		return 0
	}
	return at
}

// include moves some of a link's unread frames to the batch.
func (b *batch) include(l *link, from, to int) {
	for _, frame := range l.unread[from:to] {
		b.waiting, l.unreadBytes = append(b.waiting, frame), l.unreadBytes-len(frame.data)
	}
	l.unread = slices.Delete(l.unread, from, to)
	for _, first := range []*int{&l.soon, &l.inTick} {
		*first -= max(0, min(*first, to)-from)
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
				b.include(l, 0, 1)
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
		if !r.env.Affords(frameCost + kiBCost*time.Duration(size>>10)) {
			return
		}
		l.lately += size
		b.include(l, 0, 1)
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
	if slices.ContainsFunc(r.links, func(l *link) bool { return l.inTick > 0 }) {
		r.env.WantTick()
	}
}
