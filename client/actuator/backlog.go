package actuator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// backlog says which slots passed out of force unread, as while the program was down for longer than any order lasts.
// Their orders have expired, but what they did may stand, so Config.Seen must have them. It is the host's word, which could only withhold one.
type backlog struct {
	// Next is the first slot that has been neither read nor put in the range. It is 0 until the voters have spoken of a recent slot, since a wrong clock must not say where to begin.
	Next uint64 `json:"next"`
	// The unread slots lie from From to before Below.
	From  uint64 `json:"from,omitempty"`
	Below uint64 `json:"below,omitempty"`
	// Read holds the stretches of that range which were read before a later absence, in rising order. Pruning them hides nothing.
	Read []interval.Span `json:"read,omitempty"`
}

// maxRead bounds backlog.Read. A stretch that it drops is read again.
const maxRead = 64

// extend puts the slots from Next up to a given one in the range.
func (b *backlog) extend(below uint64) {
	if b.From == b.Below {
		b.From, b.Read = b.Next, nil
	} else if b.Below < b.Next {
		b.Read = slices.DeleteFunc(slices.Clone(b.Read), func(s interval.Span) bool { return s.From >= b.Below })
		b.Read = append(b.Read[max(0, len(b.Read)-maxRead+1):], interval.Span{From: b.Below, Below: b.Next})
	}
	b.Next, b.Below = below, below
}

// lastUnread returns the newest unbroken stretch of unread slots before a given one. It is empty if there is none.
func (b *backlog) lastUnread(below uint64) interval.Span {
	for _, read := range slices.Backward(b.Read) {
		if read.Below < below {
			return interval.Span{From: read.Below, Below: below}
		}
		below = min(below, read.From)
	}
	return interval.Span{From: min(b.From, below), Below: below}
}

// beginBacklog gives a file of an earlier release its backlog: all since its last order may be unread.
func (s *state) beginBacklog(now time.Time) {
	for _, r := range slices.Backward(s.Orders) {
		if s.Backlog.Next == 0 && r.From.Before(now) {
			s.Backlog.Next = r.Through
		}
	}
}

// beginBacklogAt is given a recent slot that the voters have settled. It needs a.mu.
func (a *Actuator) beginBacklogAt(slot uint64) {
	if b := &a.state.Backlog; b.Next == 0 && a.config.Seen != nil {
		b.Next, a.unsaved = slot, true
	}
}

// rewindBacklog goes back to the last order, from a place that is still to come. The slots on the way there may have been
// unused only because all clocks were ahead. A clock that is behind every order is wrong itself, and changes nothing.
func (s *state) rewindBacklog(now time.Time) {
	was := s.Backlog
	s.Backlog = backlog{}
	switch s.beginBacklog(now); {
	case s.Backlog.Next == 0 && (len(s.Orders) > 0 || was.From < was.Below):
		s.Backlog = was
	case was.From < was.Below:
		s.Backlog.Next = min(s.Backlog.Next, was.From)
	}
}

// noteBacklog brings the backlog up to the present. It needs the turn that readBacklog holds.
func (a *Actuator) noteBacklog() {
	oldest, present := a.window()
	latest := a.slotAt(a.clock.Own().Add(tally.ClockAllowance))
	a.mu.Lock()
	defer a.mu.Unlock()
	b := &a.state.Backlog
	if b.Next > latest {
		a.state.rewindBacklog(a.clock.Own())
		a.behind = 0
	}
	if b.Below > max(present, b.From) { // The clock was ahead, or is now behind.
		b.Next, b.Below, b.Read, a.behind = max(oldest, b.From), max(oldest, b.From), nil, 0
	}
	if a.passKnown(oldest); b.Next != 0 && b.Next < oldest {
		b.extend(oldest)
	}
	a.passKnown(present)
}

// passKnown moves the backlog's place past the slots that have been read, up to a given one. It needs a.mu.
func (a *Actuator) passKnown(below uint64) {
	for b := &a.state.Backlog; b.Next != 0 && b.Next < below && a.knows(b.Next); {
		_, round := a.known[b.Next] // Pruning ends at a round, and the next start must know that this was read.
		b.Next++
		a.unsaved = a.unsaved || round || b.Next%slotsAtOnce == 0
	}
}

func (a *Actuator) keepBacklog(ctx context.Context) {
	for ; a.config.Seen != nil && ctx.Err() == nil; pause(ctx, rereadAfter, nil) {
		if a.readBacklog(ctx, 0) != nil { // Current says why, to a caller that it matters to.
			signal(a.stuck)
		}
		_ = a.retireMarked(ctx) // So it does here.
	}
}

// readBacklog reads the backlog from its newest slot back to a given one, and stops at one whose outcome is unknown or pruned.
func (a *Actuator) readBacklog(ctx context.Context, since uint64) error {
	batches := 0
	return a.inTurns(ctx, func() (bool, error) {
		batches++
		return a.readBatch(ctx, since, batches == 1)
	})
}

// inTurns reads batches of older slots until one is the last, or fails.
func (a *Actuator) inTurns(ctx context.Context, batch func() (done bool, err error)) (err error) {
	for done := false; !done && err == nil; {
		select {
		case a.catchingUp <- struct{}{}: // Each batch takes a turn, so a long reading holds up no short one.
			done, err = batch()
			<-a.catchingUp
		case <-ctx.Done():
			return fmt.Errorf("older slots of %q are still being read", a.config.Authority)
		}
	}
	return err
}

// readBatch lets the backlog grow only at the first, or the reading would chase the slots that pass meanwhile.
func (a *Actuator) readBatch(ctx context.Context, since uint64, first bool) (done bool, err error) {
	if first {
		a.noteBacklog()
	}
	a.mu.Lock()
	unread := a.state.Backlog.lastUnread(a.state.Backlog.Below)
	a.state.Backlog.Below = unread.Below
	a.mu.Unlock()
	below, floor := unread.Below, max(unread.From, since)
	if below <= floor {
		return true, nil
	}
	from := below - min(slotsAtOnce, below-floor)
	results, err := a.config.Host.SlotsWithEvidence(ctx, a.config.Authority, from, uint32(below-from))
	if err != nil {
		return false, err
	}
	judged := a.take(ctx, results)
	for _, r := range results {
		if r.GetState() == client.Archived && r.GetSlot() < below {
			a.notePruned(r.GetSlot() + 1)
		}
	}
	for _, r := range slices.Backward(results) {
		known := (r.GetState() == client.Saved && judged) || r.GetUnused() || (holdsNoTally(r) && r.GetState() != client.Archived)
		if r.GetSlot() != below-1 || !known {
			break
		}
		below--
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.state.Backlog.Below = below; below > from {
		return false, fmt.Errorf("slot %d of %q passed unread, and its outcome is not known", below-1, a.config.Authority)
	}
	return false, nil
}
