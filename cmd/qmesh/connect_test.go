package main

import (
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// A host joins the two parts again if the first names no authority.
func TestSplittingARoundLosesNoDigitOfAnID(t *testing.T) {
	for _, round := range []string{"north/feeder/7", "north/feeder/007", "north/feeder/0", "north/2027/01/09"} {
		name, slot := parseRound(round)
		if slot != 0 {
			name = fmt.Sprintf("%s/%d", name, slot)
		}
		if name != round {
			t.Errorf("%s is asked for as %s", round, name)
		}
	}
}

func TestReplacedCredentialIsNotCalledAMissingAgent(t *testing.T) {
	tooltest.Slow(t)
	t.Setenv(credentialVariable, "")
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		mesh.AwaitReady("a", "b")
		old := tooltest.Must(typed("credential a --dir %s", mesh.Folder("a")))
		tooltest.Must(typed("credential a --replace --dir %s", mesh.Folder("a")))
		t.Setenv(credentialVariable, old)
		wantFailure(t, refusalOf("propose main m --as a --dir %s", mesh.Folder("a")), "refuses the credential in $"+credentialVariable)
	})
}
