package actuator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestStepWaitsForTheOpenRoundBeforeIt(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	var h *history
	var other, restore, crossing *client.Result
	hosttest.Test(t, func(t *testing.T) {
		m := startMesh(t, 5*time.Second)
		save := func(id string, kw uint64) *client.Result {
			s := step.Step{Order: step.Order{KW: kw}}
			return hosttest.Win(t, m.Agent("a"), &client.Proposal{Authority: "main", Id: id + "/", Body: s.Body(), Options: step.Options()})
		}
		h = &history{first: m.Chain, older: save("first", 1000), now: time.Now()}
		other, restore, crossing = decide(t, m, "main", "other", "feeder", time.Minute), save("restore", 0), save("crossing", 1000)
	})
	for name, c := range map[string]struct {
		open, saved *client.Result
		waits       bool
	}{
		"an earlier step": {restore, crossing, true}, "a later step": {crossing, restore, false}, "another question": {other, crossing, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newTicking(t, h)
			s.listed = []*client.Result{{Slot: c.open.GetSlot(), State: client.Open, Motion: c.open.GetMotion()}, c.saved, {Slot: crossing.GetSlot() + 100, State: client.Open}}
			r := s.start()
			s.until(crossing)
			for _, waits := range []bool{c.waits, false} {
				time.Sleep(1500 * time.Millisecond)
				if err := r.Current(t.Context(), h.older.GetMotion().GetOpened().AsTime()); (err != nil) != waits {
					t.Errorf("with the round of %s, it should wait: %v, and the answer is %v", name, waits, err)
				}
				s.with(func() { s.listed[0] = c.open })
			}
		})
	}
}
