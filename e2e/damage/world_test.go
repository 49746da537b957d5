package damage

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// manifests is the length of the chain. Each after the first begins a term of "east".
const manifests = 5

// world is a network in which a, b, c and the victim v vote in "main". v is a real process, and the others run inside the test,
// which hands them proofs. r votes nowhere, and starts last. The culprits never run; they are the voters of "east".
type world struct {
	*setup.Network
	t      *testing.T
	dir    string
	victim *harness.Process
	// said is what the victim's earlier processes have printed.
	said  string
	loops sync.Map
}

func newWorld(t *testing.T) *world {
	links := "a-b b-c c-a v-a v-b v-c r-a"
	for n := range 2*proofKinds + 1 {
		links += fmt.Sprintf(" %[1]s-a %[1]s-b", culprit(n))
	}
	body := sim.Layout(links)
	ip := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	for i := range body.Hosts {
		body.Hosts[i].Address = fmt.Sprint(ip, ":", 7400+i)
	}
	main := &body.Authorities[0]
	east := manifest.Authority{Name: "east", Voters: main.Voters[5:], Openers: []core.HostID{5}, Proposers: []manifest.AgentID{5}}
	main.Voters, main.Period, main.Deadline = main.Voters[:4], 200*time.Millisecond, 2*time.Second
	body.Authorities = append(body.Authorities, east)

	parent := tooltest.Must(os.MkdirTemp("", "qm")) // t.TempDir is too long for a socket's path.
	t.Cleanup(func() { _ = os.RemoveAll(parent) })
	w := &world{t: t, dir: parent, Network: tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, body))}
	for w.Chain.Latest().Number < manifests {
		draft := w.Chain.Latest().Next(time.Now(), "")
		last := &draft.Hosts[len(draft.Hosts)-1]
		*last = setup.Enrol(last.Name, last.Address, keys.Standard.NewSigner(keys.Seed{9, byte(draft.Number)}), 1)
		draft.SetTerms(w.Chain.Latest())
		draft.Sign(keys.Standard.NewSigner(w.Operator.Signing))
		w.Chain = tooltest.Must(w.Chain.Extend(draft.Encode()))
	}
	for _, name := range []string{"a", "b", "c", "r", "v"} {
		folder := w.folder(name)
		tooltest.Must(0, folder.SaveChain(w.Chain))
		tooltest.Must(0, config.SaveKey(folder.KeyFile(), w.Secrets[w.id(name)]))
		if name != "v" { // Or they would pass for recovered hosts, and wait for the culprits.
			tooltest.Must(0, folder.MarkUnstarted())
		}
		tooltest.Must(0, os.WriteFile(folder.ConfigFile(), []byte("reserve_mib = 1\nlog_budget_mib = 64\n"), 0o600))
	}
	tooltest.Must(0, config.SaveKey(w.folder("v").NextKeyFile(), keys.NewSecret()))
	return w
}

func (w *world) id(name string) core.HostID {
	id, _ := w.Chain.Latest().HostByName(name)
	return id
}

func (w *world) folder(name string) config.Folder { return config.Folder(filepath.Join(w.dir, name)) }

// unhurried never finds itself short of processor time, which the other cases take.
type unhurried struct{ core.Loop }

func (unhurried) Overload() time.Duration { return 0 }
func (unhurried) Used() time.Duration     { return 0 }

func (w *world) start(name string) {
	var running sync.WaitGroup
	w.t.Cleanup(running.Wait)
	running.Go(func() {
		err := host.Run(w.t.Context(), host.Options{
			Folder: w.folder(name), SharesProcess: true, Log: slog.New(slog.DiscardHandler),
			Build: func(env *core.Env, post func(func())) *node.Node {
				env.Loop = unhurried{env.Loop}
				n := node.New(env)
				env.Started.Watch(func() { w.loops.Store(name, func(f func(*node.Node)) { post(func() { f(n) }) }) })
				return n
			},
		})
		if err != nil {
			w.t.Errorf("host %s stopped: %v", name, err)
		}
	})
}

// do runs f on the loop of a host inside the test.
func (w *world) do(name string, f func(*node.Node)) {
	hosttest.Eventually(w.t, "the loop of "+name, func() bool {
		post, started := w.loops.Load(name)
		if !started {
			return false
		}
		done := make(chan struct{})
		post.(func(func(*node.Node)))(func(n *node.Node) { f(n); close(done) })
		select {
		case <-done:
			return true
		case <-time.After(hosttest.WaitLimit):
			return false
		}
	})
}

func (w *world) startVictim() {
	if w.victim != nil {
		w.said += w.victim.Output()
	}
	w.victim = harness.Qmesh(w.t, "run", "--dir", string(w.folder("v")))
}

func (w *world) agent(name string) *client.Agent {
	conn := tooltest.Must(client.Dial(w.folder(name).Path("api.sock")))
	w.t.Cleanup(conn.Close)
	return conn.Agent(w.Secrets[w.id(name)].Credential(name))
}

// briefly is the context of one look at a host that may be down.
func (w *world) briefly() context.Context {
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
	w.t.Cleanup(cancel)
	return ctx
}
