package actuator_test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// Host d waits for its dead neighbour e to say which credentials were replaced.
func TestHostThatWaitsForADeadNeighbourGivesOrdersUnlessItsDataWasLost(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		harm  func(*hosttest.Mesh)
		reads bool
	}{
		"key file": {func(m *hosttest.Mesh) {
			time.Sleep(2 * time.Minute) // No voucher lasts so long.
			tooltest.Must(0, os.Chmod(m.Folder("d").KeyFile(), 0o400))
		}, true},
		"damage": {func(m *hosttest.Mesh) {
			for _, file := range tooltest.Must(filepath.Glob(filepath.Join(m.Folder("d").Data(), "store.*"))) {
				tooltest.Must(0, os.WriteFile(file, bytes.Repeat([]byte{7}, 1<<16), 0o600))
			}
		}, true},
		"loss": {func(m *hosttest.Mesh) { m.Wipe("d") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			hosttest.Test(t, func(t *testing.T) {
				m := startMesh(t, time.Second)
				m.Stop("e")
				m.Stop("d")
				c.harm(m)
				for range 2 { // The wait outlasts a restart, and so must its excuse.
					m.Start("d")
					time.Sleep(15 * time.Second)
					wantOnlyReads(t, m, c.reads)
					m.Stop("d")
				}
				if m.Start("d"); c.reads {
					wantAnOrder(t, m)
				}
				m.Start("e")
				time.Sleep(time.Minute)
				m.Stop("b")
				decide(t, m, "main", "needs d's vote", "feeder 8", time.Minute)
			})
		})
	}
}

func wantOnlyReads(t *testing.T, m *hosttest.Mesh, reads bool) {
	t.Helper()
	_, agent := m.Dial("d")
	for _, call := range []struct {
		procedure, credential, body string
		works                       bool
	}{
		{qmeshv1connect.AgentServicePollProcedure, agent, `{"results": true}`, reads},
		{qmeshv1connect.AgentServicePollProcedure, agent, `{"motions": true}`, false},
		{qmeshv1connect.AgentServiceVoteProcedure, agent, `{}`, false},
		{qmeshv1connect.AgentServiceDescribeProcedure, m.Secrets[3].OperatorCredential(), `{}`, false},
	} {
		want := map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}[call.works]
		if status, said := hosttest.HTTP(m.Socket("d"), http.MethodPost, call.procedure, call.credential, call.body); status != want {
			t.Fatalf("%s %s: %d %s", call.procedure, call.body, status, said)
		}
	}
	if !reads { // No session opens.
		return
	}
	brief, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := m.Agent("d").Vote(brief, &client.Motion{Authority: "main", Slot: 1}, "shed"); err == nil || !strings.Contains(err.Error(), "refuses its agents") {
		t.Errorf("a vote in a session: %v", err)
	}
}

func wantAnOrder(t *testing.T, m *hosttest.Mesh) {
	t.Helper()
	a := tooltest.Must(actuator.Open(actuator.Config{
		Host: m.Agent("d"), Network: m.Chain.Latest().NetworkID().String(), Authority: "main", State: filepath.Join(t.TempDir(), "orders"), Missed: func(actuator.Order) {},
	}))
	defer func() { _ = a.Close() }()
	ctx, got := context.WithTimeout(t.Context(), time.Minute)
	defer got()
	slot, ordered := decide(t, m, "main", "trip", "feeder 7", 2*time.Minute).GetSlot(), false
	_ = a.Run(ctx, func(_ context.Context, o actuator.Order) error { // It ends with the context.
		ordered = o.Slot == slot
		got()
		return nil
	})
	if !ordered {
		t.Error("the order never came")
	}
}
