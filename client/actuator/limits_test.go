package actuator_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func wantOlderOrderSuperseded(t *testing.T, shown func(*history) []*client.Result) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		r := s.start()
		time.Sleep(10 * time.Second)
		s.until(h.last)
		s.with(func() { s.listed = shown(h) })
		s.send(h.older)
		if order := <-r.orders; !order.Superseded && !order.Unsure {
			t.Error("the older order passes for the newest")
		}
	})
}

func TestHonestHostLetsNoOlderOrderStand(t *testing.T) {
	wantOlderOrderSuperseded(t, func(h *history) []*client.Result { return []*client.Result{h.older, h.newer} })
}

func TestHostThatHidesANewerOrderLetsNoOlderOneStand(t *testing.T) {
	tooltest.ExpectFailure(t, "K10", "passes for the newest")
	wantOlderOrderSuperseded(t, func(h *history) []*client.Result { return []*client.Result{h.older} })
}

// wantOrderAfterAStall holds an order of a minute up where it is recorded as begun, as a slow disk does.
func wantOrderAfterAStall(t *testing.T, stall time.Duration) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		config := s.config()
		config.Now, config.Log = s.trueTime, slog.New(onBegun{slog.Default().Handler(), func() { time.Sleep(stall) }})
		r := run(t, config)
		s.until(h.older)
		s.send(h.older)
		select {
		case <-r.orders:
		case <-time.After(2 * time.Minute):
			t.Error("the order never comes")
		}
	})
}

func TestOrderComesThoughItsRecordTakesASecond(t *testing.T) { wantOrderAfterAStall(t, time.Second) }

func TestOrderComesThoughItsRecordTakesAsLongAsItLasts(t *testing.T) {
	tooltest.ExpectFailure(t, "KW4", "never comes")
	wantOrderAfterAStall(t, 90*time.Second)
}
