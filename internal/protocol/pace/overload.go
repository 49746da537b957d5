package pace

import "time"

const (
	// lateTimer is a delay that only a queue for the processor explains.
	lateTimer = 2 * time.Millisecond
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
type Overload struct {
	level, at time.Duration
	late      bool // The last timer rang late.
}

// Note takes how late a timer rang.
func (e *Overload) Note(now, late time.Duration) {
	spell := now - e.at
	if !e.late {
		spell = min(spell, longestSpell)
	}
	e.late = late > lateTimer
	if e.late {
		e.level = min(e.level+min(spell, max(late, longestSpell))*riseSixths/6, burstLevel+MaxOverload)
	} else {
		e.level = max(e.level-(now-e.at)*fallSixths/6, 0)
	}
	e.at = now
}

// Wait returns the time to add between batches.
func (e *Overload) Wait() time.Duration { return max(0, e.level-burstLevel) }
