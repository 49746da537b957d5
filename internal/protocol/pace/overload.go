package pace

import "time"

const (
	// lateTimer is a delay that only a queue for the processor explains.
	lateTimer = 2 * time.Millisecond
	// veryLateTimer is one that a busy host seldom has, and a host with no time left often.
	veryLateTimer = 10 * time.Millisecond
	// The level gains two thirds of the time in which timers ring late, and loses a sixth of the rest.
	// So it settles where a fifth of them do, and messages stop waiting 3 s after the last.
	riseSixths, fallSixths = 4, 1
	// longestSpell is the most time that one late timer speaks for. The next in a row speaks for as long as it is late.
	longestSpell = 100 * time.Millisecond
	// burstLevel is what a period's burst of rounds may raise the level to, at no cost to messages.
	burstLevel = 200 * time.Millisecond
	// MaxOverload keeps a message's journey well within its default lifetime.
	MaxOverload = 500 * time.Millisecond
)

// Overload works out how much longer a host that is short of processor time should gather messages
// into batches. A frame costs as much as a hundred packets, so waiting frees time for rounds.
// The zero value is that of a host with time to spare.
type Overload struct{ late, veryLate lateness }

// Note takes how late a timer rang.
func (e *Overload) Note(now, late time.Duration) {
	e.late.note(now, late, lateTimer)
	e.veryLate.note(now, late, veryLateTimer)
}

// Wait returns the time to add between batches.
func (e *Overload) Wait() time.Duration { return max(0, e.late.level-burstLevel) }

// Saturated reports whether longer waits have not been enough.
func (e *Overload) Saturated() bool { return e.veryLate.level > burstLevel+MaxOverload/2 }

// lateness follows the share of the time in which timers ring later than some limit.
type lateness struct {
	level, at time.Duration
	late      bool // The last timer did.
}

func (l *lateness) note(now, late, limit time.Duration) {
	spell := now - l.at
	if !l.late {
		spell = min(spell, longestSpell)
	}
	l.late = late > limit
	if l.late {
		l.level = min(l.level+min(spell, max(late, longestSpell))*riseSixths/6, burstLevel+MaxOverload)
	} else {
		l.level = max(l.level-(now-l.at)*fallSixths/6, 0)
	}
	l.at = now
}
