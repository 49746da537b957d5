package round

import (
	"math/rand/v2"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// closerLags is how many times the lag a host adds to a closer's time. A step passes several hosts, which are likely to be as late.
const closerLags = 6

// attendance says for how long other closers leave a slot to the one that is at work on it.
// Honest closers therefore do not contest a slot, and one that only looks busy gets a bounded time, once.
type attendance struct {
	member int
	until  time.Duration
	// stage is the furthest that any closer has got, and reached is when. lastStep, unless 0, is how long that took from the stage before.
	stage             uint64
	reached, lastStep time.Duration
	// tried holds the closers that have had their time for a first step.
	tried wire.Bits
	// leading holds the time at which each closer first got further than all others.
	leading map[int]time.Duration
}

// attend notes a closer's verified call, and reports whether the slot is now that closer's.
func (sl *slot) attend(member int, stage uint64) bool {
	t, now, pace := &sl.closing.attendance, sl.env.Now(), quorum.Pace(sl.Agreement)
	hold := pace / 2
	switch {
	case stage > t.stage:
		if t.leading == nil {
			t.leading = map[int]time.Duration{}
		}
		if _, led := t.leading[member]; !led {
			t.leading[member] = now
		}
		// Slow steps earn more time, and so does each closer after the first, so that even a very slow mesh ends a view.
		limit := t.leading[member] + time.Duration(len(t.leading))*2*hold
		until := min(now+max(hold, 2*(now-t.reached)), limit)
		if t.stage > 0 {
			t.lastStep = max(now-t.reached, 1)
			if t.member == member {
				sl.auth.share.step = t.lastStep
			}
		}
		t.stage, t.reached, sl.auth.share.heardAt = stage, now, now
		if until <= now {
			return false
		}
		t.member, t.until = member, until
	case now >= t.until && !t.tried.Has(member):
		// Liars are too few to clear the list by themselves.
		if 2*t.tried.Count() >= len(sl.Members) {
			t.tried = nil
		}
		t.tried.Add(member)
		t.member, t.until, t.reached = member, now+hold, now
	}
	return t.member == member && now < t.until
}

// attended reports whether the slot should be left alone: a closer is at work on it, or a call or its record waits to be checked here.
// On an overloaded mesh a closer that seems silent is only slow, and each rival would make it slower.
func (sl *slot) attended() bool {
	until := sl.closing.attendance.until
	return sl.busy > 0 || sl.offered > 0 || (until > 0 && sl.env.Now() < until+closerLags*sl.lag())
}

// sitsOut reports whether this host leaves a turn of closing out. On an overloaded mesh a closer's call takes several turns
// to be heard, and each would add a rival. Every host draws the same lot. A backlog's turns are far apart already.
func (sl *slot) sitsOut(turn uint64) bool {
	length, lot := turnLength(sl.Agreement), rand.New(rand.NewPCG(turn, uint64(sl.auth.id))).Float64()
	apart := length
	if sl.rationed() {
		apart = time.Duration(sl.turnsApart()) * length
	}
	return lot >= float64(apart)/float64(length+2*sl.lag())
}
