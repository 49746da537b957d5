package mqtt

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// The vigil looks at the clock every vigilEvery. A gap of longPause means that the process has stood still.
	vigilEvery, longPause = 100 * time.Millisecond, time.Second
	// The broker is pinged every soundEvery for the sake of undated points. With no answer to a ping of the last longLag, its messages are late.
	soundEvery, longLag = 500 * time.Millisecond, 1500 * time.Millisecond
)

// vigil dates a broker's messages. Those that come after a pause may have waited in the socket, or in the broker, since it began.
// Those on a line that is too thin, or has stalled, are known only to be newer than the last ping that was answered ahead of them.
type vigil struct{ awake, sounded atomic.Pointer[time.Time] }

// sound notes that the broker has passed on all that it had at some time.
func (v *vigil) sound(asked time.Time) { v.sounded.Store(&asked) }

func (v *vigil) wake(now time.Time) { v.awake.Store(&now) }

// arrival returns when a message that is read at some time has come, or the earliest that it can have.
func (v *vigil) arrival(now time.Time) time.Time {
	earliest := now
	if awake := v.awake.Load(); overdue(awake, now, longPause) {
		earliest = *awake
	}
	if sounded := v.sounded.Load(); overdue(sounded, now, longLag) && sounded.Before(earliest) {
		earliest = *sounded
	}
	return earliest
}

// overdue goes by both clocks, since the monotonic one stands still while the machine is suspended.
func overdue(last *time.Time, now time.Time, limit time.Duration) bool {
	return last != nil && max(now.Sub(*last), now.Round(0).Sub(last.Round(0))) > limit
}

// keep runs until ctx ends or probe fails. After a pause it has the broker answer, which it does behind all that has waited.
func (v *vigil) keep(ctx context.Context, probe func() error) error {
	for field.Sleep(ctx, vigilEvery) {
		if now := time.Now(); !overdue(v.awake.Load(), now, longPause) {
			v.wake(now)
			continue
		}
		if err := probe(); err != nil {
			return err
		}
		v.wake(time.Now())
	}
	return nil
}
