package tooltest

import (
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

// shortestStall is far longer than a busy machine keeps a sleeper waiting.
const shortestStall = 500 * time.Millisecond

// Aftermath is how long hosts may take after a stall to have their links and paths again.
const Aftermath = 15 * time.Second

// Stalls holds the times for which this process did not run, as when the whole machine is frozen, or the disk of the tests' folders took no write.
type Stalls struct {
	mu sync.Mutex
	// ran is when a write last ended.
	ran   time.Time
	spans [][2]time.Time
}

// WatchStalls measures them until the test ends.
func WatchStalls(t testing.TB) *Stalls {
	s, ctx := &Stalls{ran: time.Now()}, t.Context()
	probe := Must(os.CreateTemp("", "stalls"))
	Must(0, os.Remove(probe.Name()))
	go func() {
		defer func() { _ = probe.Close() }()
		for ; ctx.Err() == nil; time.Sleep(shortestStall / 10) {
			_, _ = probe.WriteAt([]byte{1}, 0) // Only the time that these take is a stall, and no failure is.
			_ = probe.Sync()
			s.runsAt(time.Now())
		}
	}()
	return s
}

func (s *Stalls) runsAt(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spans, s.ran = s.upTo(now), now
}

// upTo includes a stall that still lasts.
func (s *Stalls) upTo(now time.Time) [][2]time.Time {
	if now.Sub(s.ran) < shortestStall {
		return s.spans
	}
	return append(s.spans, [2]time.Time{s.ran, now})
}

// Excused returns the start and end of each stall so far. On an idle machine none is an excuse.
func (s *Stalls) Excused() [][2]time.Time {
	if Idle() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.upTo(time.Now()))
}

// Excuse reports whether one of those has overlapped a stretch of time.
func (s *Stalls) Excuse(from, to time.Time) bool {
	return slices.ContainsFunc(s.Excused(), func(span [2]time.Time) bool { return span[0].Before(to) && span[1].After(from) })
}
