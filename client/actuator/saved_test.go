package actuator_test

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/durable/durabletest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestOrdersComeThoughAStateThatIsSavedInTheBackgroundCannotBe(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, h.first, h.now)
		tooltest.Must(0, os.Mkdir(s.state+".new", 0o700)) // Each write begins with this file.
		var failing, stray atomic.Bool
		config := s.config()
		config.Saved = func(err error) { failing.Store(err != nil) }
		config.Stray = func(o *verify.Outcome) { stray.Store(o.Slot == h.foreignAmount.GetSlot()) }
		s.listed = []*client.Result{h.foreignAmount, h.last}
		r := run(t, config)
		select {
		case <-r.orders:
			r.answer <- nil
		case <-time.After(time.Minute):
			t.Fatal("no order came")
		}
		if time.Sleep(time.Second); !failing.Load() || !stray.Load() {
			t.Errorf("told of the disk: %v, and of the amount with other steps: %v", failing.Load(), stray.Load())
		}
		tooltest.Must(0, os.Remove(s.state+".new"))
		if time.Sleep(2 * time.Second); failing.Load() {
			t.Error("the write is not tried again")
		}
		tooltest.Must(os.Stat(s.state))
	})
}

func TestOrdersComeThoughAStateThatIsSavedInTheBackgroundCannotBeUsed(t *testing.T) {
	h := loadHistory(t)
	durabletest.EachHarm(t, func(t *testing.T, harm durabletest.Harm) {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(t, h.first, h.now)
			config := s.config()
			tooltest.Must(0, tooltest.Must(actuator.Open(config)).Close())
			wantAside := harm(t, s.state)
			if _, err := actuator.Open(config); err == nil {
				t.Fatal("a program that relies on its record is given a new one")
			}
			config.Saved, s.listed = func(error) {}, []*client.Result{h.last}
			r := run(t, config)
			select {
			case <-r.orders:
				r.answer <- nil
			case <-time.After(time.Minute):
				t.Fatal("no order came")
			}
			synctest.Wait()
			wantAside()
		})
	})
}

func TestStateOfAnotherAuthorityIsLostToAProgramThatSavesInTheBackground(t *testing.T) {
	h := loadHistory(t)
	config := newScript(t, h.first, h.now).config()
	config.Saved = func(error) {}
	for _, start := range []struct {
		authority string
		lost      error
	}{{"south", nil}, {"main", actuator.ErrForeign}, {"main", nil}} {
		config.Authority = start.authority
		a := tooltest.Must(actuator.Open(config))
		if tooltest.Must(0, a.Close()); !errors.Is(a.Lost(), start.lost) {
			t.Errorf("got %v, want %v", a.Lost(), start.lost)
		}
	}
}
