package main

import (
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestStatusSaysWhenItCannotJudgeSuspects(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		mesh.AwaitReady("a", "b")
		var said strings.Builder
		command := newStatusCommand()
		command.SetOut(&said)
		command.SetArgs([]string{"--dir", string(mesh.Folder("a"))})
		if err := command.ExecuteContext(t.Context()); !strings.Contains(said.String(), "cannot tell whether any relay is suspect") {
			t.Errorf("it returns %v, and says:\n%s", err, &said)
		}
	})
}
