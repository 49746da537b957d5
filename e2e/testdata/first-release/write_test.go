// This test wrote network.tar.gz. It builds only in a checkout of commit 6679ffd:
//
//	cp write_test.go CHECKOUT/internal/host/hosttest/ && cd CHECKOUT && go build -o /tmp/qmesh ./cmd/qmesh
//	OUT=/tmp/network QMESH=/tmp/qmesh go test ./internal/host/hosttest -run WriteNetwork
//	rm -r /tmp/network/hosts/[b-g]/data/log && tar -C /tmp/network -czf network.tar.gz .
//
// The hosts are that commit's own. They only have some packets kept from them, as a relay could do.
package hosttest

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/config"
	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/host"
	"github.com/quarantine-mesh/qmesh/internal/keys"
	"github.com/quarantine-mesh/qmesh/internal/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/link"
	"github.com/quarantine-mesh/qmesh/internal/manifest"
	"github.com/quarantine-mesh/qmesh/internal/node"
	"github.com/quarantine-mesh/qmesh/internal/round"
	"github.com/quarantine-mesh/qmesh/internal/sim"
)

func TestWriteNetwork(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	out, ctx, names := os.Getenv("OUT"), t.Context(), strings.Fields("a b c d e f g")
	body := sim.Layout("a-b b-c c-d d-e e-f f-g g-a a-d b-e c-f a-f")
	body.Issued, body.Authorities[0].Period = time.Now(), time.Second
	body.Authorities = append(body.Authorities, body.Authorities[0])
	body.Authorities[1].Name = "side"
	m := New(t, body)

	var jammed atomic.Bool
	lost := func(self core.HostID, p core.Packet) bool {
		if !jammed.Load() {
			return false
		}
		_, call := intruder.CallIn(p.Port, p.Payload)
		if call == nil {
			return p.Port == core.PortMail
		}
		return call.View > 0 || (call.Kind == round.CallCommit || call.Kind == round.CallStop) && self > 2
	}
	for id, name := range names {
		m.stops[name] = func() {}
		go host.Run(ctx, host.Options{
			Folder: m.Folder(name), Configure: func(c *config.Config) { c.ReserveMiB = 0 }, Log: slog.New(slog.DiscardHandler), Dial: m.DialHost,
			Build: func(env *core.Env, post func(func())) *node.Node {
				n := m.build(env, post)
				for _, port := range []core.Port{core.PortGather, core.PortMail} {
					deliver := env.Ports[port]
					env.Ports[port] = func(p core.Packet) {
						if !lost(env.Self, p) {
							deliver(p)
						}
					}
				}
				return n
			},
			Listen: func(string) (net.Listener, error) {
				listener, err := link.Listen("127.0.0.1:0")
				m.addresses.Store(core.HostID(id), listener.Addr().String())
				return listener, err
			},
		})
	}
	m.AwaitReady(names...)
	qmesh := func(name string, args ...string) []byte {
		printed, err := exec.Command(os.Getenv("QMESH"), append(args, "--dir", string(m.Folder(name)))...).Output()
		if err != nil {
			t.Fatalf("%v on %s: %v: %s", args, name, err, printed)
		}
		return printed
	}
	type outcome struct {
		Authority, ID string
		Slot          uint64
		Evidence      []byte `json:",omitempty"`
	}
	var facts struct {
		Network       string
		Stopped       time.Time
		Credentials   map[string]string
		Pruned, Saved []outcome
		Locked        outcome
	}
	facts.Network, facts.Credentials = m.Chain.Latest().NetworkID().String(), map[string]string{}
	for id, name := range names {
		KeepVoting(t, m.Agent(name))
		facts.Credentials[name] = m.Credential(manifest.AgentID(id))
	}
	proposer := m.Agent("a")
	motion := func(authority, id string) *client.Proposal {
		return &client.Proposal{Authority: authority, Id: id, Body: []byte("feeder 7"), Options: []string{"shed", "hold"}}
	}
	decide := func(authority, id string) outcome {
		result, err := proposer.Decide(ctx, motion(authority, id))
		check(err)
		return outcome{authority, id, result.GetSlot(), result.GetEvidence()}
	}
	chain := m.Chain
	amend := func(change func(*manifest.Authority)) {
		draft := chain.Latest().Next(time.Now(), "")
		change(&draft.Authorities[0])
		draft.SetTerms(chain.Latest())
		draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
		var err error
		chain, err = chain.Extend(draft.Encode())
		check(err)
		file := filepath.Join(t.TempDir(), "next.manifest")
		check(os.WriteFile(file, draft.Encode(), 0o600))
		qmesh("a", "manifest", "publish", file)
	}

	archive := filepath.Join(out, "archive")
	facts.Pruned = []outcome{decide("main", "pruned-1"), decide("side", "pruned-2"), decide("main", "pruned-3")}
	time.Sleep(4 * time.Second)
	qmesh("a", "archive", archive)
	for _, name := range names {
		t.Logf("%s", qmesh(name, "prune", archive, "--keep", "0s"))
	}
	facts.Saved = append(facts.Saved, decide("main", "first-term"), decide("side", "other-authority"))
	amend(func(a *manifest.Authority) { a.WinPermille = 550 })
	time.Sleep(3 * time.Second)
	m.Convict("g", "a")
	facts.Saved = append(facts.Saved, decide("main", "second-term"))
	time.Sleep(4 * time.Second)
	qmesh("a", "archive", archive)
	for _, o := range facts.Saved {
		check(os.WriteFile(filepath.Join(out, o.ID+".json"), qmesh("b", "export", fmt.Sprint(o.Authority, "/", o.Slot)), 0o600))
	}
	check(os.WriteFile(filepath.Join(out, "proof.json"), qmesh("b", "export", "--host", "g"), 0o600))

	qmesh("a", "send", "b", "consumed", "--as", "a", "--expiry", "24h", "--until", "acknowledged")
	qmesh("b", "listen", "--as", "b", "--count", "1")
	qmesh("a", "send", "b", "acknowledged 1", "acknowledged 2", "--as", "a", "--expiry", "24h", "--until", "acknowledged")
	time.Sleep(time.Second)
	jammed.Store(true)
	qmesh("a", "send", "b", "queued 1", "queued 2", "--as", "a", "--expiry", "24h", "--until", "queued")

	opening, err := proposer.Propose(ctx, motion("main", "locked"))
	check(err)
	facts.Locked = outcome{Authority: "main", ID: "locked", Slot: opening.GetSlot()}
	time.Sleep(2 * time.Second)
	amend(func(a *manifest.Authority) { a.Voters = a.Voters[:6] })
	time.Sleep(3 * time.Second)
	t.Logf("%s", must(exec.Command(os.Getenv("QMESH"), "status", "--dir", string(m.Folder("a"))).Output()))
	if result, _ := m.Agent("e").Result(ctx, "main", opening.GetSlot()); result.GetState() != client.Overdue {
		t.Fatal(result)
	}

	// Copying the folders of idle hosts leaves what a kill would.
	facts.Stopped = time.Now()
	check(exec.Command("cp", "-r", filepath.Join(m.dir, "hosts"), out).Run())
	for _, name := range names {
		check(os.Remove(filepath.Join(out, "hosts", name, "api.sock")))
	}
	check(os.WriteFile(filepath.Join(out, "facts.json"), must(json.MarshalIndent(facts, "", " ")), 0o600))
}

func must(data []byte, _ error) []byte { return data }
