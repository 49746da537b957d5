package main

import (
	"os"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRestoredFolderRevivesNoCredentialWithNoNeighbour(t *testing.T) {
	tooltest.ExpectFailure(t, "KS4", "the replaced credential works again")
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		folder := mesh.Folder("a")
		dead, backup := printedCredential(t, folder), tooltest.Must(os.ReadFile(folder.KeyFile()))
		credentialWorks(t, mesh, dead)
		restore := mesh.Backup("a")
		printedCredential(t, folder, "--replace")
		mesh.Stop("a")
		mesh.Stop("b")
		tooltest.Must(0, os.WriteFile(folder.KeyFile(), backup, 0o600))
		restore()
		if credentialWorks(t, mesh, dead) {
			t.Error("the replaced credential works again")
		}
	})
}
