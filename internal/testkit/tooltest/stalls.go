package tooltest

import (
	"fmt"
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

// mostStalledPercent is the ceiling of a test that has asked for an excuse: it shows too little if stalls took more of its time.
// It applies once they add up to Aftermath. `.ci/run --freeze` takes 22%.
const mostStalledPercent = 50

// Stalls holds the times for which this process did not run, as when the whole machine is frozen, or the disk of the tests' folders took no write.
type Stalls struct {
	mu sync.Mutex
	// ran is when a write last ended.
	ran   time.Time
	spans [][2]time.Time
	// excuses counts the times that the test has been given one.
	excuses int
}

// WatchStalls measures them until the test ends. It then prints their share, and fails above the ceiling.
func WatchStalls(t testing.TB) *Stalls {
	began := time.Now()
	s, ctx := &Stalls{ran: began}, t.Context()
	t.Cleanup(func() {
		account, tolerable := s.account(began)
		if t.Log(account); !tolerable {
			t.Errorf("that is over %d%%, so this machine stalls too much to judge the test", mostStalledPercent)
		}
	})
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

// account ends with the last write, since the probe stops before the test's cleanups run.
func (s *Stalls) account(began time.Time) (text string, tolerable bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var stalled time.Duration
	watched := s.ran.Sub(began)
	for _, span := range s.spans {
		stalled += span[1].Sub(span[0])
	}
	percent := int(100 * stalled / max(1, watched))
	text = fmt.Sprintf("%d stalls took %d%% of %v, and were an excuse %d times", len(s.spans), percent, watched.Round(time.Second), s.excuses)
	return text, s.excuses == 0 || stalled < Aftermath || percent <= mostStalledPercent
}

// Excused returns the start and end of each stall so far, for a test that makes its own allowance for them.
func (s *Stalls) Excused() [][2]time.Time { return s.excuse(time.Time{}, time.Now()) }

// Excuse reports whether a stall has overlapped a stretch of time. Ask only about what has gone wrong, since each yes is counted.
func (s *Stalls) Excuse(from, to time.Time) bool { return len(s.excuse(from, to)) > 0 }

// excuse returns the stalls in a stretch of time. On an idle machine none is an excuse.
func (s *Stalls) excuse(from, to time.Time) [][2]time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	spans := slices.DeleteFunc(slices.Clone(s.upTo(time.Now())), func(span [2]time.Time) bool {
		return Idle() || !span[0].Before(to) || !span[1].After(from)
	})
	s.excuses += min(1, len(spans))
	return spans
}
