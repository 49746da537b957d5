package actuator_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func wantOlderOrderSuperseded(t *testing.T, shown func(*history) []*client.Result) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		r := s.start()
		time.Sleep(10 * time.Second)
		s.until(h.last)
		s.with(func() { s.listed, s.hidden = shown(h), []*client.Result{h.newer} })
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

func TestNoOrderExpiresInSilence(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		r := s.start()
		s.send(h.older)
		r.begin(h.older)
		r.stop()
		time.Sleep(2 * time.Minute)

		config := s.config()
		config.Now, config.Missed = s.trueTime, nil
		if _, err := actuator.Open(config); err == nil {
			t.Fatal("an actuator opens that has nobody to tell")
		}
		config.Missed = func(o actuator.Order) { s.missed <- o }
		a := tooltest.Must(actuator.Open(config))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_ = a.Run(ctx, nil) // It ends with ctx.
		if tooltest.Must(0, a.Close()); len(s.missed) != 1 {
			t.Error("nobody is told of the order that was left half done")
		}
	})
}
