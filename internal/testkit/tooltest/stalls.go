package tooltest

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// shortestStall is far longer than a busy machine keeps a sleeper waiting.
const shortestStall = 500 * time.Millisecond

// Stalls holds the times for which this process did not run, as when the whole machine is frozen.
type Stalls struct {
	mu    sync.Mutex
	ran   time.Time
	spans [][2]time.Time
}

// WatchStalls measures them until the test ends.
func WatchStalls(t testing.TB) *Stalls {
	s, ctx := &Stalls{ran: time.Now()}, t.Context()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(shortestStall / 25) {
			s.runsAt(time.Now())
		}
	}()
	return s
}

func (s *Stalls) runsAt(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.ran) >= shortestStall {
		s.spans = append(s.spans, [2]time.Time{s.ran, now})
	}
	s.ran = now
}

// Excused returns the start and end of each stall so far. On an idle machine none is an excuse.
func (s *Stalls) Excused() [][2]time.Time {
	if Idle() {
		return nil
	}
	s.runsAt(time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.spans)
}

// Excuse reports whether one of those has overlapped a stretch of time.
func (s *Stalls) Excuse(from, to time.Time) bool {
	return slices.ContainsFunc(s.Excused(), func(span [2]time.Time) bool { return span[0].Before(to) && span[1].After(from) })
}
