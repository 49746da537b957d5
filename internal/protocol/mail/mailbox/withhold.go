package mailbox

import (
	"cmp"
	"slices"
	"time"
)

// A message that is on a disk comes again after a restart, unless that disk has its confirm too. So each host that has written a
// message withholds the word that it is consumed until then, or until it has expired. One that no host has written costs no sync.

// hungAfter is how long a sync may keep the word of later messages back.
const hungAfter = 5 * time.Second

// withheld is the part of a stream of which that word must wait: from first on, until the disk has the confirm of last.
type withheld struct {
	first, last uint64
	// expires is when the written ones have.
	expires time.Duration
	// yieldAt is when the word goes all the same, for the sake of later messages, or 0.
	yieldAt time.Duration
	// tell passes the word on, from some number as far as it may go.
	tell func(first uint64)
	// awaited says that somebody listens for it. Otherwise it is worth no sync of its own.
	awaited bool
}

func (w *withheld) isAwaited() bool { return w.awaited }

func (m *Mailbox) await(w *withheld) {
	w.awaited = true
	m.savePromptly()
}

func (w *withheld) any() bool { return w.last > 0 }

// limit returns how far a stream that is consumed up to some number may be called so.
func (w *withheld) limit(consumed uint64) uint64 {
	if w.any() {
		return min(consumed, w.first-1)
	}
	return consumed
}

// withhold is for written messages that have just been consumed.
func (m *Mailbox) withhold(w *withheld, more withheld) {
	if !w.any() {
		*w, m.unsaved.withheld = more, append(m.unsaved.withheld, w)
	}
	w.first, w.last, w.expires = min(w.first, more.first), max(w.last, more.last), max(w.expires, more.expires)
	m.expiry.By(w.expires)
}

// tellWithheld passes on the word of each stream up to the number that safe gives.
func (m *Mailbox) tellWithheld(safe func(*withheld) uint64) {
	m.unsaved.withheld = slices.DeleteFunc(m.unsaved.withheld, func(w *withheld) bool {
		if was, through := *w, safe(w); through >= w.first {
			if w.first, w.yieldAt = through+1, 0; through >= w.last {
				*w = withheld{}
			}
			was.tell(was.first)
		}
		return !w.any()
	})
}

// withheldNow returns what a sync that begins now makes safe.
func (m *Mailbox) withheldNow() func(*withheld) uint64 {
	lasts := make(map[*withheld]uint64, len(m.unsaved.withheld))
	for _, w := range m.unsaved.withheld {
		lasts[w] = w.last
	}
	return func(w *withheld) uint64 { return lasts[w] }
}

func (m *Mailbox) withholdStatus(r *inRun, last uint64) {
	s := r.stream
	m.withhold(&s.withheld, withheld{first: r.first, last: last, expires: r.Deadline, tell: func(uint64) {
		p := m.peerOf(s.From)
		if s.statusDue(p); p != nil && p.hurried {
			m.hurryAnswer(s)
		}
	}})
	m.await(&s.withheld)
}

// yieldTo is for a run that has just been consumed. The word goes in order, so a disk that hangs
// would have it end undeliverable behind a withheld one. The other host then keeps the confirm alone.
func (m *Mailbox) yieldTo(w *withheld, r *run) {
	if w.any() && r.first > w.first && r.Deadline > m.env.Now() {
		w.yieldAt = min(cmp.Or(w.yieldAt, m.env.Now()+hungAfter), r.Deadline)
		m.expiry.By(w.yieldAt)
	}
}

func (w *withheld) ends() time.Duration { return min(w.expires, cmp.Or(w.yieldAt, w.expires)) }

func (m *Mailbox) withholdReceipt(r *outRun, last uint64) {
	s := r.stream
	m.withhold(&s.withheld, withheld{first: r.first, last: last, expires: r.Deadline, tell: func(first uint64) {
		for _, receipt := range s.describe(first, s.consumed.Sequence) {
			if receipt.State == Consumed {
				s.reportFinal(receipt)
			}
		}
		m.hurry()
	}})
}

// reportFinal leaves out what is withheld.
func (s *outStream) reportFinal(r Receipt) {
	if s.port == nil || s.port.closed {
		return
	}
	if safe := s.withheld.limit(r.Last); r.State == Consumed && safe < r.Last {
		r.Last = safe
		s.port.m.await(&s.withheld)
	}
	if r.First <= r.Last {
		s.port.report(r)
	}
}
