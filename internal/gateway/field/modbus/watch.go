package modbus

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// A unit that has said nothing for quietLimit is probed every watchEvery, which also keeps its connection from lying idle.
	// It is dead if it has also missed so many requests in a row.
	watchEvery, quietLimit, deadAfterMisses = time.Second, 3 * time.Second, 3
	// The pauses that are tried after none double from shortestPause to longestPause. The first stands in until a unit has been measured.
	shortestPause, longestPause = 25 * time.Millisecond, 400 * time.Millisecond
	// measureEvery is the least time between two measurements of a unit's pause.
	measureEvery = time.Minute
)

// signs is what a unit's answers show of its health. The zero value is that of one that has not been asked.
type signs struct {
	mu    sync.Mutex
	heard time.Time
	// misses counts the unanswered requests since then, and why is the last one's error.
	misses int
	why    error
	// missed is when a request last went unanswered.
	missed time.Time
	// costly is set if one of those requests has kept the other units from being read.
	costly bool
}

func (s *signs) note(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if answered(err) {
		s.heard, s.misses, s.costly = time.Now(), 0, false
	} else {
		s.missed, s.misses, s.why = time.Now(), s.misses+1, err
	}
}

func (s *signs) heardSince(moment time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heard.After(moment)
}

func (s *signs) missedSince(moment time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.missed.After(moment)
}

func (s *signs) fault() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.misses < deadAfterMisses || time.Since(s.heard) < quietLimit {
		return nil
	}
	return s.why
}

// watch learns, before there is a command, whether a unit answers and what pause it needs.
func (c *client) watch(ctx context.Context) {
	a, probes := &asker{client: c}, c.probes()
	// The unit's pause was last measured then. It is again if the unit has missed a request since, as it may have been changed.
	var measured time.Time
	for echoes := false; ctx.Err() == nil; field.Sleep(ctx, watchEvery) {
		due := measured.IsZero() || (time.Since(measured) >= measureEvery && c.signs.missedSince(measured))
		due = due && !echoes && c.settings.Pause.Or(0) == 0
		if !due && c.signs.heardSince(time.Now().Add(-quietLimit)) {
			continue
		}
		err := a.inTurn(ctx, otherPolls, func() (err error) {
			if echoes { // It may take any request for a command.
				_, err = c.link.connect(ctx, c)
				c.signs.note(err)
			} else {
				var answer reply
				answer, err = c.link.exchange(ctx, request{client: c, pdu: probes[0]})
				echoes = bytes.Equal(answer.pdu, probes[0])
			}
			return err
		})
		if !answered(err) {
			probes = append(probes[1:], probes[0])
		} else if due && !echoes && a.measurePause(ctx, probes[0]) {
			measured = time.Now()
		}
	}
}

// probes returns reads of which a unit answers at least one, if only with an exception. A point that takes commands comes last.
func (c *client) probes() (reads [][]byte) {
	firstRegisters := []point{{register: register{table: input, encoding: bit}}, {register: register{table: holding, encoding: bit}}}
	for _, p := range slices.Concat(c.points[:min(len(c.points), 1)], firstRegisters, c.outputs[:min(len(c.outputs), 1)]) {
		reads = append(reads, block{p}.request())
	}
	return reads
}

// measurePause repeats a read ever later after its reply, until the unit answers that too. It reports whether it has come to an end.
func (a *asker) measurePause(ctx context.Context, read []byte) bool {
	r := request{client: a.client, pdu: read}
	for pause := time.Duration(0); pause <= longestPause; pause = max(2*pause, shortestPause) {
		repeated := false
		err := a.inTurn(ctx, otherPolls, func() error {
			_, err := a.link.exchange(ctx, r)
			if !answered(err) { // It may have come too soon itself. The line has been quiet since.
				_, err = a.link.exchange(ctx, r)
			}
			if repeated = answered(err) && field.Sleep(ctx, pause); !repeated {
				return errors.Join(err, ctx.Err())
			}
			if _, err = a.link.exchange(ctx, r); answered(err) {
				a.pause = withMargin(pause)
			} else if pause < longestPause {
				a.pause = max(a.pause, withMargin(2*pause))
			} else {
				a.pause = withMargin(shortestPause) // No pause helps.
			}
			return err
		})
		if !repeated || answered(err) {
			return repeated
		}
	}
	return true
}

func withMargin(pause time.Duration) time.Duration { return pause + pause/4 }
