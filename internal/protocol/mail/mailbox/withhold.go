package mailbox

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
)

// A message that is on a disk comes again after a restart, unless that disk has its confirm too. So its sender is told that it is
// consumed only once each host that has written it has synced the confirm, or once it has expired. One that no host has written costs no sync.

// hungAfter is how long a sync may keep back the word of messages that do not depend on it.
const hungAfter = 5 * time.Second

// withheld is what a stream has consumed, and this host's disk could still bring back.
type withheld struct {
	// written is in the order of the messages' numbers.
	written []writtenRun
	// The word of all that follow the first waits too, so as to go once and in order. That ends at yieldAt.
	yieldAt time.Duration
	yielded bool
	// tell passes on as much as may go of the word of some messages.
	tell func(mark.Range)
	// awaited says that somebody listens for it. Otherwise it is worth no sync of its own.
	awaited bool
}

type writtenRun struct {
	mark.Range
	expires time.Duration
	// syncs is how many had begun when it was consumed.
	syncs uint64
}

func (w *withheld) isAwaited() bool { return w.awaited }

func (m *Mailbox) await(w *withheld) {
	w.awaited = true
	m.savePromptly()
}

func (w *withheld) any() bool { return len(w.written) > 0 }

// span covers all of the written runs.
func (w *withheld) span() mark.Range {
	if !w.any() {
		return mark.Range{}
	}
	return mark.Range{First: w.written[0].First, Last: w.written[len(w.written)-1].Last}
}

// limit returns how far the word may go of a stream that is consumed up to some number.
func (w *withheld) limit(consumed uint64) uint64 {
	if w.any() && !w.yielded {
		return min(consumed, w.written[0].First-1)
	}
	return consumed
}

// from returns the index of the first written run that reaches a number.
func (w *withheld) from(number uint64) int {
	at, _ := slices.BinarySearchFunc(w.written, number, func(r writtenRun, number uint64) int { return cmp.Compare(r.Last, number) })
	return at
}

// withhold is for a written run that has just been consumed up to last.
func (m *Mailbox) withhold(w *withheld, r *run, last uint64, tell func(mark.Range)) {
	if !w.any() {
		*w, m.unsaved.withheld = withheld{tell: tell, yieldAt: math.MaxInt64}, append(m.unsaved.withheld, w)
	}
	w.written = slices.Insert(w.written, w.from(r.first), writtenRun{mark.Range{First: r.first, Last: last}, r.Deadline, m.unsaved.syncs})
	m.expiry.By(r.Deadline)
}

// yieldTo is for any run that has just been consumed. Behind a disk that hangs, it would end undeliverable.
func (m *Mailbox) yieldTo(w *withheld, r *run) {
	if now := m.env.Now(); w.any() && !w.yielded && r.Deadline > now {
		w.yieldAt = min(w.yieldAt, now+hungAfter, (now+r.Deadline)/2)
		m.expiry.By(w.yieldAt)
	}
}

// tellWithheld lets go of the written runs that can come no more.
func (m *Mailbox) tellWithheld(gone func(writtenRun) bool) {
	m.unsaved.withheld = slices.DeleteFunc(m.unsaved.withheld, func(w *withheld) bool {
		first := w.written[0].First
		freed := extract(&w.written, gone)
		if w.yielded {
			for _, r := range freed {
				w.tell(r.Range)
			}
		} else if w.yielded = w.yieldAt <= m.env.Now(); w.yielded || len(freed) > 0 {
			w.tell(mark.Range{First: first, Last: math.MaxUint64})
		}
		return !w.any()
	})
}

// withheldNow is for a sync that begins now, and returns the test for the runs that it covers.
func (m *Mailbox) withheldNow() func(writtenRun) bool {
	m.unsaved.syncs++
	begun := m.unsaved.syncs
	return func(r writtenRun) bool { return r.syncs < begun }
}

func (m *Mailbox) expireWithheld(lookBy func(time.Duration)) {
	m.tellWithheld(func(r writtenRun) bool {
		lookBy(r.expires)
		return r.expires <= m.env.Now()
	})
	for _, w := range m.unsaved.withheld {
		lookBy(w.yieldAt)
	}
}

func (m *Mailbox) withholdStatus(r *inRun, last uint64) {
	s := r.stream
	m.withhold(&s.withheld, &r.run, last, func(mark.Range) {
		p := m.peerOf(s.From)
		if s.statusDue(p); p != nil && p.hurried {
			m.hurryAnswer(s)
		}
	})
	m.await(&s.withheld)
}

// noteLasting takes from a status how far each run cannot come again from the disk of the receiver's host.
func (s *outStream) noteLasting(told *status) {
	for _, r := range s.overlapping(1, told.consumed.Sequence) {
		switch {
		case told.flags&flagNoStore != 0 && (r.mayRepeat || r.sentTo != s.lane.peer.channel.Life()): // An earlier start may have written it.
		case r.first <= told.unsynced.Last:
			r.lasting = max(r.lasting, min(told.consumed.Sequence, told.unsynced.First-1))
		default:
			r.lasting = max(r.lasting, told.consumed.Sequence)
		}
	}
}

func (m *Mailbox) withholdReceipt(r *outRun, last uint64) {
	s := r.stream
	m.withhold(&s.withheld, &r.run, last, func(freed mark.Range) {
		for _, receipt := range s.describe(freed.First, min(freed.Last, s.consumed.Sequence)) {
			if receipt.State == Consumed {
				s.reportFinal(receipt)
			}
		}
		m.hurry()
	})
}

// reportFinal leaves out what is withheld.
func (s *outStream) reportFinal(r Receipt) {
	if s.port == nil || s.port.closed {
		return
	}
	if w := &s.withheld; r.State == Consumed && w.any() && w.written[0].First <= r.Last {
		s.port.m.await(w)
		r.Last = w.limit(r.Last)
		for at := w.from(r.First); at < len(w.written) && w.written[at].First <= r.Last; at++ {
			if r.First < w.written[at].First {
				s.port.report(s.receipt(r.First, w.written[at].First-1, Consumed))
			}
			r.First = w.written[at].Last + 1
		}
	}
	if r.First <= r.Last {
		s.port.report(r)
	}
}
