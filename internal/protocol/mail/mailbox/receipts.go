package mailbox

import (
	"cmp"
	"slices"
)

// Receipts calls done with the state of the messages first to last of a stream, once that is on
// disk. Numbers that this host never took, or has forgotten, are left out.
func (m *Mailbox) Receipts(stream Stream, first, last uint64, done func([]Receipt, error)) {
	var receipts []Receipt
	if s := m.out.streams[stream]; s != nil {
		receipts = s.describe(first, last)
	}
	m.Sync(func(err error) { done(receipts, err) })
}

func (s *outStream) describe(first, last uint64) []Receipt {
	all := slices.Clone(s.outcomes)
	for _, r := range s.overlapping(first, last) {
		all = append(all, r.receipt(r.state()))
	}
	slices.SortFunc(all, func(a, b Receipt) int { return cmp.Compare(a.First, b.First) })
	var receipts []Receipt
	for _, r := range all {
		if r.First, r.Last = max(r.First, first), min(r.Last, last); r.First <= r.Last {
			receipts = appendReceipt(receipts, r)
		}
	}
	return receipts
}

// overlapping returns the unfinished runs that hold any of the messages first to last.
func (s *outStream) overlapping(first, last uint64) []*outRun {
	from, _ := slices.BinarySearchFunc(s.runs, first, func(r *outRun, first uint64) int { return cmp.Compare(r.last(), first) })
	to := from
	for to < len(s.runs) && s.runs[to].first <= last {
		to++
	}
	return s.runs[from:to]
}

// state holds once the run is on this host's disk.
func (r *outRun) state() State {
	if r.last() <= r.stream.acknowledged {
		return Acknowledged
	}
	return Queued
}

func (r *outRun) receipt(state State) Receipt {
	return Receipt{Stream: r.stream.Stream, First: r.first, Last: r.last(), State: state}
}

// record remembers an outcome. They come out of order when a later message has an earlier deadline.
func (s *outStream) record(outcome Receipt) {
	at := len(s.outcomes)
	for at > 0 && s.outcomes[at-1].First > outcome.First {
		at--
	}
	if at == len(s.outcomes) {
		s.outcomes = appendReceipt(s.outcomes, outcome)
	} else {
		s.outcomes = slices.Insert(s.outcomes, at, outcome)
	}
	if len(s.outcomes) > keptOutcomes {
		s.outcomes = slices.Delete(s.outcomes, 0, 1)
	}
}

// tell has the stream's port hear of runs that have become queued or acknowledged.
func (s *outStream) tell() {
	if p := s.port; p != nil && !p.closed && !s.untold {
		s.untold = true
		p.untold = append(p.untold, s)
		p.wake(0)
	}
}

// repeat reports again on messages that a sender has sent again, not knowing how they stand.
func (s *outStream) repeat(first, last uint64) {
	for _, r := range s.overlapping(first, last) {
		r.told = 0
	}
	s.tell()
	// What is forgotten, or not yet safe from a restart, gets the one answer that is always true.
	unknown := func(first, last uint64) {
		s.port.report(Receipt{Stream: s.Stream, First: first, Last: last, State: Undeliverable, MayHaveArrived: true})
	}
	for _, known := range s.describe(first, last) {
		if known.First > first {
			unknown(first, known.First-1)
		}
		switch first = known.Last + 1; known.State {
		case Consumed:
			s.port.report(known)
		case Undeliverable:
			unknown(known.First, known.Last)
		default:
		}
	}
	if first <= last {
		unknown(first, last)
	}
}
