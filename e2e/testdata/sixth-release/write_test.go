// This test wrote network.tar.gz. It builds only in a checkout of commit d3151040:
//
//	cp write_test.go CHECKOUT/internal/daemon/host/hosttest/ && cd CHECKOUT && go build -o /tmp/ ./cmd/qmesh ./cmd/qmesh-gateway
//	OUT=/tmp/network QMESH=/tmp/qmesh go test ./internal/daemon/host/hosttest -run WriteNetwork
//	rm -r /tmp/network/hosts/[b-g]/data/log && tar -C /tmp/network -czf network.tar.gz .
//
// The hosts are that commit's own. They only have some packets kept from them, as a relay could do.
package hosttest

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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
		return call.View > 0 || (call.Kind == quorum.CallCommit || call.Kind == quorum.CallStop) && self > 2
	}
	for _, name := range names {
		m.stops[name] = func() {}
		options := m.Options(name)
		options.Build = func(env *core.Env, post func(func())) *node.Node {
			env.Boot.ID++ // So the stores are from another boot, also on the machine that wrote them.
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
		}
		go host.Run(ctx, options)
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
		Inconclusive  bool   `json:",omitempty"`
	}
	var facts struct {
		Network       string
		Stopped       time.Time
		Credentials   map[string]string
		Pruned, Saved []outcome
		Locked        outcome
	}
	facts.Network, facts.Credentials = m.Chain.Latest().NetworkID().String(), map[string]string{}
	// These are the votes of agents a to g, by option.
	votes := map[string]string{"undecided": "0011100", "undecided-too": "0011100"}
	for id, name := range names {
		agent := m.Agent(name)
		go func() {
			for motion, err := range agent.Motions(ctx) {
				switch vote := cmp.Or(votes[motion.GetId()], "0000000")[id]; {
				case err != nil:
				case vote == '-':
					_, _ = agent.Abstain(ctx, motion)
				default:
					_, _ = agent.Vote(ctx, motion, motion.GetOptions()[vote-'0'])
				}
			}
		}()
		facts.Credentials[name] = m.Credential(manifest.AgentID(id))
	}
	proposer := m.Agent("a")
	motion := func(authority, id string) *client.Proposal {
		p := &client.Proposal{Authority: authority, Id: id, Body: []byte("feeder 7"), Options: []string{"shed", "hold"}}
		if id == "other-authority" {
			p.ValidForMs = 30_000
		}
		return p
	}
	decide := func(authority, id string) outcome {
		result, err := proposer.Decide(ctx, motion(authority, id))
		undecided := strings.HasPrefix(id, "undecided")
		if result.GetState() != client.Saved || result.GetWinner() != map[bool]string{false: "shed"}[undecided] {
			t.Fatal(result, err)
		}
		return outcome{authority, id, result.GetSlot(), result.GetEvidence(), undecided}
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

	// An actuator and a gateway on host f carry out the orders of "side".
	check(os.MkdirAll(filepath.Join(out, "gateway"), 0o700))
	var acted, commanded atomic.Int32
	orders, err := actuator.Open(actuator.Config{Host: m.Agent("f"), Network: facts.Network, Authority: "side", State: filepath.Join(out, "actuator.state")})
	check(err)
	go orders.Run(ctx, func(context.Context, actuator.Order) error { acted.Add(1); return nil })
	device, _ := rtu.FreeAddress("127.0.0.1")
	_, err = rtu.RTU{
		Input: func(uint16) uint16 { return 49000 }, Coil: func(uint16) bool { return commanded.Load() > 0 }, SetCoil: func(uint16, bool) { commanded.Add(1) },
	}.Serve(device)
	check(err)
	check(os.WriteFile(filepath.Join(out, "gateway", "agent"), []byte(facts.Credentials["f"]), 0o600))
	settings := filepath.Join(out, "gateway", "gateway.toml")
	check(os.WriteFile(settings, fmt.Appendf(nil, `mesh = { api = "unix:%s", network = %q, authority = "side", state = "state", credential_file = "agent" }
device.rtu = { protocol = "modbus", address = %q, poll = "50ms" }
point.frequency = { device = "rtu", at = "input 0", type = "uint16", scale = 0.001 }
[question."feeder 7"]
point = "frequency"
options = ["shed", "hold"]
vote = [{ below = 49.5, choose = "shed" }]
otherwise = "hold"
write = [{ device = "rtu", at = "coil 0", when = "shed", value = 1 }]
`, m.Socket("f"), facts.Network, device), 0o600))
	gateway := exec.CommandContext(ctx, os.Getenv("QMESH")+"-gateway", "run", settings)
	gateway.Stderr = os.Stderr
	check(gateway.Start())
	time.Sleep(3 * time.Second)

	archive := filepath.Join(out, "archive")
	facts.Pruned = []outcome{decide("main", "pruned-1"), decide("side", "pruned-2"), decide("main", "pruned-3")}
	time.Sleep(4 * time.Second)
	qmesh("a", "archive", archive)
	for _, name := range append(names, names...) { // The first hosts delete only once others have been shown the archive.
		t.Logf("%s", qmesh(name, "prune", archive, "--keep", "0s"))
	}
	facts.Saved = append(facts.Saved, decide("main", "first-term"), decide("side", "other-authority"))
	amend(func(a *manifest.Authority) { a.WinPermille = 550 })
	time.Sleep(3 * time.Second)
	m.Convict("g", "a")
	facts.Saved = append(facts.Saved, decide("main", "second-term"), decide("main", "undecided"), decide("side", "undecided-too"))
	time.Sleep(4 * time.Second)
	qmesh("a", "archive", archive)
	for _, o := range facts.Saved {
		check(os.WriteFile(filepath.Join(out, o.ID+".json"), qmesh("b", "export", fmt.Sprint(o.Authority, "/", o.Slot)), 0o600))
	}
	check(os.WriteFile(filepath.Join(out, "proof.json"), qmesh("b", "export", "--host", "g"), 0o600))

	qmesh("a", "send", "b", "consumed", "--as", "a", "--expiry", "24h", "--until", "acknowledged")
	qmesh("b", "listen", "--as", "b", "--count", "1", "--cursor", filepath.Join(out, "b.cursor"))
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

	if acted.Load() == 0 || commanded.Load() == 0 {
		t.Fatal(acted.Load(), commanded.Load())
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
