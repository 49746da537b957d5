package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestEnrollingAgainDoesNotCallOffARotation(t *testing.T) {
	dir := t.TempDir()
	enrolled := func(flags ...string) string {
		var out strings.Builder
		command := newEnrolCommand()
		command.SetOut(&out)
		command.SetArgs(append(flags, "h", "--dir", dir, "--address", "127.0.0.1:7400", "--seats", "1", "--out", filepath.Join(dir, "h.enrolment")))
		if err := command.Execute(); err != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	if first, next, again := enrolled(), enrolled("--rotate"), enrolled(); next == first || again != next {
		t.Errorf("at first %swith --rotate %sand then %s", first, next, again)
	}
}

func TestANextKeyThatWasRenamedDoesNotPassForANewMachines(t *testing.T) {
	network, folder := tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, sim.Layout("a-b"))), config.Folder(t.TempDir())
	tooltest.Must(0, errors.Join(config.SaveKey(folder.KeyFile(), network.Secrets[0]), folder.SaveChain(network.Chain)))
	for _, rotate := range []bool{false, true} {
		if _, _, err := secretToEnrol(folder, "a", rotate); err != nil {
			t.Fatal(err)
		}
	}
	tooltest.Must(0, os.Rename(folder.NextKeyFile(), folder.KeyFile()))
	if _, _, err := secretToEnrol(folder, "a", false); err == nil || !strings.Contains(err.Error(), "new, empty folder") {
		t.Errorf("enrolling gives %v", err)
	}
}
