package history_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Overloaded relays hold requests back, so that answers from far away take seconds.
func TestHostTakesSlowAnswersAndCatchesUp(t *testing.T) {
	var links []string
	for i := range 5 {
		links = append(links, fmt.Sprintf("h%d-h%d", i, i+1))
	}
	w := newWorld(t, sim.Layout(strings.Join(links, " ")))
	far := w.Hosts[5]
	late := map[*byte]bool{}
	w.tap = func(to core.HostID, p core.Packet) bool {
		if to != far.ID || late[&p.Payload[0]] {
			return true
		}
		late[&p.Payload[0]] = true
		env := far.Node.Env
		env.After(3*time.Second, func() { env.Ports[core.PortHistory](p) })
		return false
	}
	far.Crash()
	far.Start()
	if !w.RunUntil(20*time.Second, func() bool { return !far.Node.Rounds.History.Log(0).CatchingUp() }) {
		t.Error("the host has not caught up")
	}
}
