package round

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A closer needs one nudge of the many that it gets, and those that it drops come again in the next turn.
const nudgeGap, nudgeBurst = 2 * time.Millisecond, 1000

// triesInOrder is how many closers may come to nothing before a slot loses its place in the queue.
const triesInOrder = 4

func (a *authority) chaseSoon() {
	if a.chaser != nil {
		a.chaser.Stop()
	}
	a.chaser = a.env.After(0, a.chase)
}

// chase tells the closer whose turn it is about overdue slots. That also fetches an outcome which this host merely missed.
func (a *authority) chase() {
	a.chaser = nil
	overdue := slices.DeleteFunc(a.live(), func(sl *slot) bool { return !sl.closing.left })
	if len(overdue) == 0 {
		return
	}
	now, newest := a.env.Wall(), overdue[len(overdue)-1]
	length := turnLength(newest.Agreement)
	a.chaser = a.env.After(length-time.Duration(nanos(now)%uint64(length)), a.chase)
	turn := turnAt(newest.Agreement, now)
	overdue = slices.DeleteFunc(overdue, func(sl *slot) bool { return now.Before(sl.Start()) || sl.attended(turn) })
	// The oldest has waited longest, the newest matters most, and one that cannot be closed must hold up no other.
	for pick := range min(a.room(turn), len(overdue)) {
		anyOne := int(turn % uint64(len(overdue)))
		at := [closingAtOnce]int{0, len(overdue) - 1, anyOne}[pick]
		if overdue[at].closing.attempts > triesInOrder {
			at = anyOne
		}
		overdue[at].nudge(turn)
		overdue = slices.Delete(overdue, at, at+1)
	}
}

func (sl *slot) nudge(turn uint64) {
	for range turnsPerPace {
		closer := sl.Members[closerOf(sl.Agreement, turn)].Host
		if closer == sl.env.Self {
			sl.close(turn)
			return
		}
		if sl.env.Standing.Quarantined(closer) || !sl.env.Manifest().Active(closer) {
			turn++
			continue
		}
		call := sl.auth.address(&Call{Kind: CallOverdue, Slot: sl.Slot, Value: &sl.cause, Turn: turn})
		sl.env.Routes.Send(closer, core.PortRound, core.ClassRound, call.Encode())
		return
	}
}

// onNudge handles nudges, and the records that answer them. Neither needs its sender's signature: each carries its own.
func (s *Service) onNudge(p core.Packet) {
	if !s.mayServe(p, nudgeGap, nudgeBurst) {
		return
	}
	c, err := DecodeCall(p.Payload)
	if err != nil {
		return
	}
	a := s.called(c.Slot)
	if a == nil || !a.takeHandover(c.Handover) {
		return
	}
	if c.Kind == CallOutcome {
		a.offerFrom(source{host: p.Origin}, c.Record())
	}
	if c.Kind != CallOverdue {
		return
	}
	if now := (tally.Slot{Authority: a.id, Term: a.termAt(c.Slot.Number), Number: c.Slot.Number}); now.Term > c.Slot.Term {
		s.env.Routes.Reply(p, core.PortRound, core.ClassRound, a.address(&Call{Kind: CallHandover, Slot: now}).Encode())
	}
	sl, record := a.hear(c.Value)
	if record != nil {
		s.env.Routes.Reply(p, core.PortRound, core.ClassRound, a.address(OutcomeCall(record)).Encode())
	}
	if sl == nil || closerOf(sl.Agreement, c.Turn) != sl.member || !sl.turnIsNear(c) {
		return
	}
	if sl.closing.left {
		sl.close(c.Turn)
	} else if len(sl.closing.early) < maxWaitingCalls/2 {
		sl.closing.early = append(sl.closing.early, func() { sl.close(c.Turn) })
	}
}

// inlet is one neighbour's side of the mesh, for one port.
type inlet struct {
	neighbour core.HostID
	port      core.Port
}

// mayServe rations the work that unsigned packets can ask for.
func (s *Service) mayServe(p core.Packet, gap time.Duration, burst int) bool {
	from := inlet{p.Path[max(0, len(p.Path)-2)], p.Port}
	allowance := s.allowances[from]
	may := allowance.Take(s.env.Now(), gap, burst)
	s.allowances[from] = allowance
	return may
}
