package main

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func printedCredential(t *testing.T, folder config.Folder, flags ...string) string {
	t.Helper()
	var out strings.Builder
	command := newCredentialCommand()
	command.SetOut(&out)
	command.SetArgs(append(flags, "--dir", string(folder)))
	if err := command.Execute(); err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(out.String())
}

// credentialWorks waits until host a answers at all.
func credentialWorks(t *testing.T, mesh *hosttest.Mesh, token string) bool {
	var status int
	hosttest.Eventually(t, "an answer", func() bool {
		status, _ = hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.AgentServiceDescribeProcedure, token, "{}")
		return status != 0
	})
	return status == http.StatusOK
}

func TestReplacedCredentialHasEndedEvenIfTheCommandCannotDialItsHost(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		folder := mesh.Folder("a")
		old := printedCredential(t, folder)
		if !credentialWorks(t, mesh, old) {
			t.Fatal("the first credential is refused")
		}
		tooltest.Must(0, os.WriteFile(folder.ConfigFile(), []byte(`api = "unix:elsewhere.sock"`), 0o600))
		successor := printedCredential(t, folder, "--replace")
		if credentialWorks(t, mesh, old) || !credentialWorks(t, mesh, successor) {
			t.Error("the old credential works, or its successor does not")
		}
	})
}

func TestRestoredKeyFileRevivesNoCredential(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		folder := mesh.Folder("a")
		dead := []string{printedCredential(t, folder)}
		credentialWorks(t, mesh, dead[0])
		dead = append(dead, printedCredential(t, folder, "--replace"))
		backup := tooltest.Must(os.ReadFile(folder.KeyFile()))
		live := printedCredential(t, folder, "--replace")

		mesh.Stop("a")
		tooltest.Must(0, os.WriteFile(folder.KeyFile(), backup, 0o600))
		agent := printedCredential(t, folder, "a", "--replace")
		mesh.Start("a")
		for i, token := range dead {
			if credentialWorks(t, mesh, token) {
				t.Errorf("credential %d works again", i)
			}
		}
		if !credentialWorks(t, mesh, live) || !credentialWorks(t, mesh, agent) || printedCredential(t, folder) != live {
			t.Error("a present credential is refused, or the key file has not been mended")
		}
	})
}

func TestRestoredKeyFileRevivesNoCredentialOnALostDiskWithNoNeighbour(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		folder := mesh.Folder("a")
		dead, backup := printedCredential(t, folder), tooltest.Must(os.ReadFile(folder.KeyFile()))
		credentialWorks(t, mesh, dead)
		printedCredential(t, folder, "--replace")
		mesh.Stop("a")
		mesh.Stop("b")
		mesh.Wipe("a")
		tooltest.Must(0, os.WriteFile(folder.KeyFile(), backup, 0o600))
		mesh.Start("a")
		if credentialWorks(t, mesh, dead) {
			t.Error("the replaced credential works again")
		}
	})
}

func TestNeighbourEndsACredentialThatARestoredFolderRevived(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		folder := mesh.Folder("a")
		dead, backup := printedCredential(t, folder), tooltest.Must(os.ReadFile(folder.KeyFile()))
		credentialWorks(t, mesh, dead)
		live := printedCredential(t, folder, "--replace")
		hosttest.Eventually(t, "the neighbour's copy", func() (kept bool) {
			mesh.Do("b", func(n *node.Node) {
				n.Env.Disk.Scan("replaced-copies", nil, func(_, _ []byte) bool { kept = true; return false })
			})
			return kept
		})
		mesh.Stop("a")
		mesh.Stop("b")
		mesh.Wipe("a")
		tooltest.Must(0, os.WriteFile(folder.KeyFile(), backup, 0o600))
		mesh.Start("a")
		mesh.Start("b")
		hosttest.Eventually(t, "the key file to be mended", func() bool { return printedCredential(t, folder) == live })
		if credentialWorks(t, mesh, dead) || !credentialWorks(t, mesh, live) {
			t.Error("the replaced credential works again, or its successor does not")
		}
	})
}

func TestPrintingACredentialLeavesARotationToTheHost(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, sim.Layout("a-b"))
		folder, next := mesh.Folder("a"), keys.Secret{Signing: keys.Seed{7}, Credentials: mesh.Secrets[0].Credentials}
		draft := mesh.Chain.Latest().Next(time.Now(), "")
		draft.Hosts[0] = setup.Enrol("a", draft.Hosts[0].Address, keys.Standard.NewSigner(next.Signing), 1)
		draft.SetTerms(mesh.Chain.Latest())
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		tooltest.Must(0, config.SaveKey(folder.NextKeyFile(), next))
		tooltest.Must(0, folder.SaveChain(tooltest.Must(mesh.Chain.Extend(draft.Encode()))))
		if printedCredential(t, folder) != next.OperatorCredential() {
			t.Error("it is not the host's credential")
		}
		if _, err := os.Stat(folder.NextKeyFile()); err != nil {
			t.Error(err)
		}
	})
}

func TestHostThatRefusesItsAgentsIsNotReady(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b a-c a-d b-c b-d c-d a-e b-e"))
		folder := mesh.Folder("a")
		credential, backup := printedCredential(t, folder), tooltest.Must(os.ReadFile(folder.KeyFile()))
		restore := mesh.Backup("a")
		mesh.Stop("a")
		mesh.Stop("e")
		tooltest.Must(0, os.WriteFile(folder.KeyFile(), backup, 0o600))
		restore()
		status := func() string {
			_, said := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.OperatorServiceStatusProcedure, credential, "{}")
			return strings.ReplaceAll(string(said), " ", "")
		}
		time.Sleep(time.Minute)
		if said := status(); !strings.Contains(said, "refusesitsagents") || strings.Contains(said, `"ready":true`) {
			t.Errorf("its status is %s", said)
		}
		mesh.Start("e")
		hosttest.Eventually(t, "the host to be ready", func() bool { return strings.Contains(status(), `"ready":true`) })
	})
}

func TestRestoredFolderRevivesNoCredentialWithNoNeighbour(t *testing.T) {
	tooltest.Slow(t)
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
		if status, _ := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.OperatorServiceHostsProcedure, dead, "{}"); status == http.StatusOK {
			t.Error("the replaced credential lists the hosts")
		}
		if _, said := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.OperatorServiceStatusProcedure, dead, "{}"); !strings.Contains(string(said), "refuses its agents") {
			t.Errorf("its status is only %s", said)
		}
		if status, said := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.AdminServiceInstallManifestProcedure, dead, "{}"); status != http.StatusBadRequest {
			t.Errorf("it does not look at a manifest: %d %s", status, said)
		}
		printedCredential(t, folder, "--all", "--replace")
		renewed := printedCredential(t, folder)
		if credentialWorks(t, mesh, dead) || !credentialWorks(t, mesh, renewed) {
			t.Error("replacing all credentials does not end the wait, or revives the old one")
		}
		mesh.Stop("a")
		mesh.Start("a")
		if !credentialWorks(t, mesh, renewed) {
			t.Error("an ordinary start waits for a neighbour")
		}
	})
}

func TestRecoveredHostBesideADeadNeighbourTakesNoCredentialUntilAllAreReplaced(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b a-c"))
		folder := mesh.Folder("a")
		dead, backup := printedCredential(t, folder), tooltest.Must(os.ReadFile(folder.KeyFile()))
		mesh.AwaitReady("a")
		mesh.Stop("b")
		printedCredential(t, folder, "--replace")
		mesh.Stop("a")
		mesh.Stop("c")
		mesh.Wipe("a")
		tooltest.Must(0, os.WriteFile(folder.KeyFile(), backup, 0o600))
		mesh.Start("b")
		mesh.Start("a")
		time.Sleep(20 * time.Second)
		mesh.Stop("a")
		mesh.Start("a")
		if time.Sleep(20 * time.Second); credentialWorks(t, mesh, dead) {
			t.Error("the replaced credential works again")
		}
		if _, said := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.OperatorServiceStatusProcedure, dead, "{}"); !strings.Contains(string(said), "no answer from c") {
			t.Errorf("its status is only %s", said)
		}
		printedCredential(t, folder, "--all", "--replace")
		if credentialWorks(t, mesh, dead) || !credentialWorks(t, mesh, printedCredential(t, folder)) {
			t.Error("replacing all credentials does not end the wait, or revives the old one")
		}
	})
}
