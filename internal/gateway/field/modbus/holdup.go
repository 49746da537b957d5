package modbus

import "time"

// A converter may go on trying a dead unit long after the gateway has given up, and nothing can call that off.
// If a try leaves the sound units unread for over longestHoldUp, the dead one is read only after each shunFor. Its commands do not wait.
const longestHoldUp, shunFor = 1500 * time.Millisecond, 30 * time.Second

// holdUp follows a link from one answer to the next.
type holdUp struct {
	// answered is set if the last request was. Otherwise by is the dead unit, if any, whose request began the silence, and since is when.
	answered bool
	by       *client
	since    time.Time
}

// note takes the end of a request. A unit that dies together with its link was not dead when the silence began, and is not blamed.
func (h *holdUp) note(unit *client, began time.Time, err error) {
	if h.answered && unit.signs.fault() != nil {
		h.by, h.since = unit, began
	}
	if h.by != nil && time.Since(h.since) > longestHoldUp {
		h.by.signs.noteCostly()
	}
	if h.answered = answered(err); h.answered {
		h.by = nil
	}
}

func (s *signs) noteCostly() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.costly = s.misses > 0
}

// shunned returns why the unit is not to be read now, if it is not.
func (s *signs) shunned() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.costly && time.Since(s.missed) < shunFor {
		return s.why
	}
	return nil
}
