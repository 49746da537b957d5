package upgrade_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestFateOfTheSlotOfASwitchIsSoonKnown(t *testing.T) {
	tooltest.Slow(t)
	wantFateOfTheLastSlot(t, 0)
}

func TestFateOfTheSlotOfASwitchIsSoonKnownWithThreeOfTenOutWithVouchers(t *testing.T) {
	tooltest.Slow(t)
	wantFateOfTheLastSlot(t, 1, "h", "i", "j")
}

func TestFateOfTheSlotOfASwitchIsSoonKnownWithThreeOfTenOut(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "K39", "still waits")
	wantFateOfTheLastSlot(t, 0, "h", "i", "j")
}

// wantFateOfTheLastSlot asks what a proposer must know, once a switch has ended its call.
func wantFateOfTheLastSlot(t *testing.T, boot uint64, out ...string) {
	w := worldOnBoot(t, square+" a-e b-e b-f c-f c-g d-g a-h b-h b-i c-i c-j d-j", boot)
	w.Run(time.Minute)
	w.publish(w.sign("old", "new", 10*time.Second))
	slot := w.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(w.Now() + 10*time.Second))
	for _, name := range out {
		w.Host(name).Crash()
	}
	w.Run(20 * time.Second)
	var fates []history.Result
	for range 3 {
		if err := w.Hosts[0].Node.Rounds.History.Slots(0, slot-1, 3, func(r []history.Result) { fates = r }); err != nil {
			t.Fatal(err)
		}
		w.Run(10 * time.Second)
	}
	if len(fates) != 3 {
		t.Fatalf("it was told of %d slots", len(fates))
	}
	for _, fate := range fates {
		if fate.State != history.Empty {
			t.Errorf("the proposer still waits: %+v", fate)
		}
	}
}
