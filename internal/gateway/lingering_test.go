package gateway

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestGatewayThatIsStoppedDuringAHungWriteRunsUntilThatEnds(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.with(func() { b.diskDelay = time.Minute })
		time.Sleep(probeEvery + second)
		b.with(func() { b.diskDelay = 0 })
		ctx, terminate := context.WithCancel(b.t.Context())
		running, stop := b.g.untilTheDiskAnswers(ctx, b.g.mesh.State)
		defer stop()
		terminate()
		if time.Sleep(30 * second); running.Err() != nil || !strings.Contains(b.logged(), "cannot stop") {
			t.Errorf("its work has ended with %v. The log:\n%s", running.Err(), b.logged())
		}
		if time.Sleep(31 * second); running.Err() == nil {
			t.Error("it does not stop")
		}
		if left, _ := filepath.Glob(filepath.Join(b.g.mesh.State, flushFile+"*")); len(left) > 0 {
			t.Errorf("it leaves %q", left)
		}
	})
}

func TestClosedFeederIsCalledUnclosableOnceItsGatewaysFaultHasLasted(t *testing.T) {
	for name, fault := range map[string]func(*bench){
		"a dead meter": func(b *bench) { b.values["frequency"] = 0 },
		"a hung disk":  func(b *bench) { b.diskDelay = time.Minute },
		"no orders":    func(b *bench) { b.g.shown.Store(&map[string]float64{"blind": 1}) },
	} {
		onTable(t, dualUse, func(b *bench) {
			for range 2 {
				b.with(func() { fault(b) })
				if time.Sleep(8 * second); b.reported().CannotClose != "" {
					t.Errorf("soon after %s it reports %+v", name, b.reported())
				}
				if time.Sleep(8 * second); b.reported().CannotClose == "" {
					t.Errorf("long after %s it reports %+v", name, b.reported())
				}
				b.with(func() { b.diskDelay, b.values["frequency"] = 0, 50 })
				b.g.shown.Store(nil)
				if time.Sleep(time.Minute); b.reported().CannotClose != "" {
					t.Errorf("without %s it reports %+v", name, b.reported())
				}
			}
		})
	}
}

func TestCloseThatAStandDownHasStoppedSaysWhatItTakesAfterTheResume(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.standDown()
		b.shed("trip=1")
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
		b.resume()
		b.want(5*second, "", heldBack)
		if why := b.reported().Why; strings.Contains(why, "stands down") || !strings.Contains(why, "new order") {
			t.Errorf("it says %q", why)
		}
	})
}

func TestCloseThatWaitsForAHungDiskSaysSo(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		b.with(func() { b.diskDelay = 20 * second })
		b.order("restore", "restore")
		b.want(15*second, "", heldBack)
		if why := b.reported().Why; !strings.Contains(why, "disk") {
			t.Errorf("it says %q", why)
		}
		b.with(func() { b.diskDelay = 0 })
		b.want(10*second, "shut=1", "")
	})
}

func TestDiskThatHasHungSinceTheStartGivesNoOtherReason(t *testing.T) {
	d := newHungDisk(filepath.Join(t.TempDir(), stateFile))
	d.owned = func() bool { return false }
	d.note("orders.state", errFull)
	if err := d.replace(nil); !errors.Is(err, errHungDisk) {
		t.Errorf("a write ends with %v", err)
	}
	for range 100 { // A map has no order.
		if err := d.trouble(); !errors.Is(err, errHungDisk) {
			t.Fatalf("its trouble is %v", err)
		}
	}
}
