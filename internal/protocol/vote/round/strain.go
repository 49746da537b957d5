package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// strainLag is a wait for the processor that only a queue explains.
	strainLag = 20 * time.Millisecond
	// strainProbe is the time between probes, and strainAfter how long a queue must stand to be more than a burst of rounds.
	strainProbe = 200 * time.Millisecond
	strainAfter = 600 * time.Millisecond
	// strainMemory is how long closing stays slow afterwards.
	strainMemory = 20 * time.Second
)

// strain tells whether this host is short of processor time. Closing a slot costs more than
// its round did, so an overloaded mesh that closed each failed round at once would never catch up.
type strain struct {
	probing bool
	// calm is when a probe last came straight back, or probing began. wanted is when closing last asked.
	calm, wanted time.Duration
	// easeUntil is when the last overload is forgotten.
	easeUntil time.Duration
}

// overloaded reports whether work has been queueing without a break. It probes only while it is being asked.
func (s *Service) overloaded() bool {
	t, now := &s.strain, s.env.Now()
	if t.wanted = now; !t.probing {
		t.probing, t.calm = true, now
		s.probe(now)
	}
	overloaded := now-t.calm > strainAfter
	if overloaded {
		t.easeUntil = now + strainMemory
	}
	return overloaded
}

func (s *Service) probe(due time.Duration) {
	t := &s.strain
	s.env.Work(core.Urgent, func() {}, func() {
		now := s.env.Now()
		if now-due < strainLag {
			t.calm = now
		}
		if t.probing = now-t.wanted < maxPace; t.probing {
			s.env.After(strainProbe, func() { s.probe(now + strainProbe) })
		}
	})
}
