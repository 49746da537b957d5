package actuator_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOrderIsNotHiddenThoughItIsOlderThanOneChallengeReaches(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-d d-a")
		main := &body.Authorities[0]
		main.Period, main.Deadline, main.MaxValidity = 100*time.Millisecond, 2*time.Second, 20*time.Minute
		m := hosttest.Start(t, body)
		m.AwaitReady("a", "b", "c", "d")
		hosttest.KeepVoting(t, m.Agent("a"), m.Agent("b"), m.Agent("c"), m.Agent("d"))
		older, newer := decide(t, m, "main", "older", "feeder 7", main.MaxValidity), decide(t, m, "main", "newer", "feeder 7", time.Second)
		time.Sleep((tally.MaxChallenged + 100) * main.Period)
		for host, honest := range map[actuator.Host]bool{m.Agent("a"): true, hiding{m.Agent("a"), newer.GetSlot()}: false} {
			config := newScript(t, m.Chain, time.Time{}).config()
			config.Host, config.Now = host, nil
			r, since := run(t, config), older.GetMotion().GetOpened().AsTime()
			time.Sleep(10 * time.Second)
			if word, signed := r.Current(t.Context(), since), r.Confirm(t.Context(), since); word != nil || (signed == nil) != honest {
				t.Errorf("honest: %v. By the host's word: %v. By the voters': %v", honest, word, signed)
			}
		}
	})
}
