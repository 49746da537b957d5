package upgrade_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const square = "a-b b-c c-d d-a a-c"

// world runs the release "old", and has "new" staged.
type world struct {
	*sim.Mesh
	t *testing.T
	// mute names a release on which no round is saved.
	mute string
}

func newWorld(t *testing.T, links string) *world { return worldOnBoot(t, links, 0) }

// worldOnBoot has machines that keep vouchers, unless boot is 0.
func worldOnBoot(t *testing.T, links string, boot uint64) *world {
	w, body := &world{t: t}, sim.Layout(links)
	body.Issued = sim.Epoch
	w.Mesh = sim.New(sim.Options{Body: body, Seed: 1, Boot: boot, Stopped: true, Build: w.build})
	for _, h := range w.Hosts {
		h.Launcher = &sim.Launcher{Staged: []string{"old", "new"}, Flaws: map[string]sim.Flaw{}}
		h.Start()
	}
	w.Run(5 * time.Second)
	return w
}

func (w *world) build(env *core.Env) *node.Node {
	n := node.New(env)
	env.Started.Watch(n.Watch.Start)
	n.Rounds.Motions.Watch(func(open round.Open) {
		for _, agent := range open.Agents {
			env.After(time.Millisecond, func() { n.Rounds.Vote(agent, 0, open.Motion.Slot.Number, 0) })
		}
	})
	receive := env.Ports[core.PortGather]
	env.Ports[core.PortGather] = func(p core.Packet) {
		if w.Hosts[env.Self].Launcher.Running != w.mute {
			receive(p)
		}
	}
	return n
}

func (w *world) sign(from, to string, lead time.Duration, changes ...func(*manifest.Switch)) *manifest.Chain {
	draft := w.Chain.Latest().Next(sim.Epoch.Add(w.Now()), "")
	draft.Switch = manifest.Switch{From: sim.Release(from), To: sim.Release(to), At: draft.Issued.Add(lead), Format: 1}
	for _, change := range changes {
		change(&draft.Switch)
	}
	return tooltest.Must(w.Sign(w.Chain, draft, nil))
}

func (w *world) publish(longer *manifest.Chain) {
	w.t.Helper()
	if err := w.Hosts[0].Publish(longer); err != nil {
		w.t.Fatal(err)
	}
	w.Chain = longer
}

func (w *world) wantRefusal(longer *manifest.Chain, words string) {
	w.t.Helper()
	if refusal, _ := errors.AsType[change.Refusal](w.Hosts[0].Publish(longer)); !strings.Contains(string(refusal), words) {
		w.t.Fatalf("want the refusal %q, got %q", words, refusal)
	}
}

// want demands that just these hosts run the new release.
func (w *world) want(onNew string) {
	w.t.Helper()
	for _, h := range w.Hosts {
		if (h.Launcher.Running == "new") != slices.Contains(strings.Fields(onNew), h.Name) {
			w.t.Fatalf("at %v, %s runs %q at stage %d; want the new release on %q", w.Now(), h.Name, h.Launcher.Running, h.Launcher.Record.Stage, onNew)
		}
	}
}

func (w *world) wantTrouble(host, words string) {
	w.t.Helper()
	if trouble := w.Host(host).Node.Upgrade.Trouble(); !strings.Contains(trouble, words) {
		w.t.Errorf("%s says %q, and not %q", host, trouble, words)
	}
}

func (w *world) propose() error {
	id := tally.Dated("motion", w.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(w.Now())))
	_, err := w.Hosts[0].Propose(0, tally.Question{ID: id, Options: []string{"yes", "no"}})
	return err
}
