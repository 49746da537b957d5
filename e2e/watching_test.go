package e2e

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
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
	time.Sleep(16 * time.Second) // Rounds that go on for less are a burst, and their end is no concern.

	mesh.Host("d").Signal(syscall.SIGKILL)
	mesh.Host("e").Pause()
	mesh.Host("f").Signal(syscall.SIGKILL)
	hosts := awaitOutput(t, c, "status", 1, "3 down: d, e, f", "too few of its 7 voting hosts") + c.Qmesh("hosts").Want(1, "(4): a b c g")
	if strings.Contains(strings.ReplaceAll(hosts, "cannot tell whether any relay is suspect", ""), "suspect") {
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

func TestARoundIsExplainedAlikeAWeekLater(t *testing.T) {
	t.Parallel()
	mesh := hosttest.New(t, sim.Layout("a-b b-c c-a c-d"))
	names := strings.Fields("a b c")
	for _, name := range names {
		mesh.Start(name)
		hosttest.KeepVoting(t, mesh.Agent(name))
	}
	mesh.AwaitReady(names...)
	result, err := mesh.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "storm", Options: []string{"shed", "hold"}, ValidForMs: 600_000})
	must(t, err)
	explained := func() {
		for _, name := range names {
			hosttest.Eventually(t, name+" to name the missing host", func() bool {
				why := harness.Qmesh(t, "why", fmt.Sprint("main/", result.GetSlot()), "--dir", string(mesh.Folder(name)))
				why.Wait()
				return strings.Contains(why.Output(), "1 of the voting hosts (d): no answer")
			})
		}
	}
	explained()
	for _, name := range names {
		synced := make(chan error)
		hosttest.Eventually(t, name+" to store the list", func() (stored bool) {
			mesh.Do(name, func(n *node.Node) {
				n.Env.Disk.Scan("rolls", nil, func(_, _ []byte) bool { stored = true; return false })
			})
			return stored
		})
		mesh.Do(name, func(n *node.Node) { n.Env.Disk.Sync(func(err error) { synced <- err }) })
		must(t, <-synced)
	}
	for _, name := range names {
		mesh.Stop(name)
	}
	mesh.Wall = func() time.Time { return time.Now().Add(8 * 24 * time.Hour) }
	for _, name := range append(names, "d") {
		mesh.Start(name)
	}
	explained()
}

func TestCommandsReachAHostWhoseCertificateDoesNotNameTheAddressThatItListensOn(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, "a-b")
	a := mesh.Host("a")
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	named := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"a.example"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour)}
	pair := slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: tooltest.Must(x509.CreateCertificate(nil, named, named, public, private))}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: tooltest.Must(x509.MarshalPKCS8PrivateKey(private))}),
	)
	a.Configure(fmt.Sprintf("api = '%s:7443'\ntls_cert = %q\ntls_key = %[2]q", mesh.IP, writeFile(t, "pair.pem", string(pair))))
	a.Start()
	awaitOutput(t, a, "status", 3, "no neighbour is connected")
}
