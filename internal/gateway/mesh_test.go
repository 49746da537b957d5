package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// runOn runs a whole gateway for a real host's agent, at a substation of its own. If full is set, no state can be saved.
func runOn(t *testing.T, mesh *hosttest.Mesh, agent string, full bool, moreKeys ...string) *bench {
	b := &bench{t: t, values: map[string]float64{"frequency": 50}, locks: map[string]*site{}}
	head := fmt.Sprintf(`mesh = { api = "unix:%s", credential_file = "agent.credential", authority = "main", state = "state", closer = %q, network = "%s" %s }`,
		mesh.Socket(agent), agent, mesh.Chain.Latest().NetworkID(), strings.Join(append([]string{""}, moreKeys...), ", "))
	b.site = &site{bench: b, booted: time.Now(), path: folderWith(t, strings.Replace(stationTables, meshTable, head, 1)+counted)}
	_, credential := mesh.Dial(agent)
	tooltest.Must(0, os.WriteFile(filepath.Join(filepath.Dir(b.path), "agent.credential"), []byte(credential), 0o600))
	for _, file := range []string{stateFile, "orders.state"} {
		if full { // Each write begins with such a file.
			tooltest.Must(0, os.MkdirAll(filepath.Join(filepath.Dir(b.stateFile()), file+".new"), 0o700))
		}
	}
	b.runWhole()
	t.Cleanup(func() { b.stop() })
	return b
}

// runWhole starts the gateway as its program does.
func (b *bench) runWhole() {
	g := tooltest.Must(loadWith(b.path, slog.New(slog.NewTextHandler(b, nil)), b.protocols()))
	b.g, g.machine = g, b.site
	ctx, cancel := context.WithCancel(b.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := g.Run(ctx); err != nil {
			b.t.Errorf("a gateway ended: %v", err)
		}
	})
	b.stop = func() {
		cancel()
		running.Wait()
	}
}

// fourHosts have a gateway's agent each, of the same name. The first has a dispatcher too.
func fourHosts(t *testing.T) *hosttest.Mesh {
	body := sim.Layout("a-b b-c c-d d-a a-c")
	main := &body.Authorities[0]
	main.Proposers, body.Agents = append(main.Proposers, manifest.AgentID(len(body.Agents))), append(body.Agents, manifest.Agent{Name: "dispatcher"})
	mesh := hosttest.Start(t, body)
	mesh.AwaitReady("a", "b", "c", "d")
	return mesh
}

func TestMeshShedsAndRestoresAndOnlyAnOrderByHandClosesWhatACrewOpened(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := fourHosts(t)
		plain, full, crew, other := runOn(t, mesh, "a", false), runOn(t, mesh, "b", true), runOn(t, mesh, "c", false), runOn(t, mesh, "d", false)
		all := func(hertz float64) {
			for _, b := range []*bench{plain, full, crew, other} {
				b.with(func() { b.values["frequency"] = hertz })
			}
		}
		byHand := func(agent, question, option string) string {
			result := tooltest.Must(mesh.Agent(agent).Decide(hosttest.Context(t), &client.Proposal{
				Authority: "main", Id: agent + " " + question, Body: []byte(question), Options: []string{option, "hold"}, ValidForMs: 10_000,
			}))
			return result.GetWinner()
		}
		crew.set("position", 1)
		other.set("position", 1)
		if time.Sleep(5 * second); (*full.g.shown.Load())["bad_disk"] != 1 || (*plain.g.shown.Load())["bad_disk"] != 0 {
			t.Error("the disk that fails does not show before the order")
		}

		all(49.3)
		plain.want(10*second, "trip=1", "")
		full.want(0, "trip=1", "")
		all(50)
		plain.want(time.Minute, "shut=1", "")
		crew.want(0, "", heldBack)

		if byHand("a", "restore", "restore") != "" || byHand("a", "close c/feeder", "close") != "" {
			t.Error("a substation's agent has had an order by hand saved")
		}
		byHand("dispatcher", "restore", "restore")
		crew.want(5*second, "", heldBack)
		byHand("dispatcher", "close c/feeder", "close")
		crew.want(5*second, "shut=1", "")
		other.want(0, "", heldBack)
		full.want(0, "", missed)
	})
}
