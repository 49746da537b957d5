package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
)

// awaitOutput runs a command until it exits with a code and prints all the texts, and returns what it printed.
func awaitOutput(t *testing.T, h *harness.Host, command string, code int, texts ...string) (printed string) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Log(printed)
		}
	}()
	hosttest.Eventually(t, fmt.Sprintf("%q to say %q", command, texts), func() bool {
		process := h.Qmesh(strings.Fields(command)...)
		got := process.Wait()
		printed = process.Want(got)
		return got == code && !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(printed, text) })
	})
	return printed
}

func TestEveryHostNamesTheDeadAndOnlyTheDeadAndRemembersWhoWasMissing(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, "a-b b-c c-d d-e e-f f-g g-a a-d b-e c-g b-f", "--deadline=6s")
	names := strings.Fields("a b c d e f g")
	mesh.Start(names...)
	for _, name := range names {
		hosttest.KeepVoting(t, mesh.Host(name).Agent(1))
	}
	proposer, c, g := mesh.Host("a").Agent(1), mesh.Host("c"), mesh.Host("g")
	proposing, stop := context.WithCancel(t.Context())
	defer stop()
	go keepProposing(proposing, proposer, "main")
	awaitOutput(t, g, "status", 0, "saved")

	mesh.Host("d").Signal(syscall.SIGKILL)
	mesh.Host("e").Pause()
	mesh.Host("f").Signal(syscall.SIGKILL)
	hosts := awaitOutput(t, c, "status", 1, "3 down: d, e, f", "too few of its 7 voting hosts") + c.Qmesh("hosts").Want(1, "(4): a b c g")
	if strings.Contains(hosts, "suspect") {
		t.Errorf("a healthy host is blamed:\n%s", hosts)
	}
	stop()
	opened, err := proposer.Propose(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "lost", Options: []string{"shed", "hold"}})
	must(t, err)
	why, missing := fmt.Sprint("why main/", opened.GetSlot()), "3 of the voting hosts (d, e, f): no answer"
	for _, name := range strings.Fields("a b c g") {
		awaitOutput(t, mesh.Host(name), why, 1, missing)
	}

	mesh.Host("e").Signal(syscall.SIGCONT)
	mesh.Start("d", "f")
	awaitOutput(t, mesh.Host("d"), why, 1, "A quorum agreed", missing)
	awaitOutput(t, g, "hosts", 0, "(7)")
	awaitOutput(t, g, "status", 1, "it has gone quiet")
	g.Qmesh("status", "--ready").Want(0)
}
