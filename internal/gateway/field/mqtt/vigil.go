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
)

// vigil dates a broker's messages. Those that come after a pause may have waited in the socket, or in the broker, since it began.
type vigil struct{ awake atomic.Pointer[time.Time] }

func (v *vigil) wake(now time.Time) { v.awake.Store(&now) }

// arrival returns when a message that is read at some time has come, or the earliest that it can have.
func (v *vigil) arrival(now time.Time) time.Time {
	// The monotonic clock stands still while the machine is suspended.
	if awake := v.awake.Load(); awake != nil && max(now.Sub(*awake), now.Round(0).Sub(awake.Round(0))) > longPause {
		return *awake
	}
	return now
}

// keep runs until ctx ends or probe fails. After a pause it has the broker answer, which it does behind all that has waited.
func (v *vigil) keep(ctx context.Context, probe func() error) error {
	for field.Sleep(ctx, vigilEvery) {
		if now := time.Now(); v.arrival(now).Equal(now) {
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
