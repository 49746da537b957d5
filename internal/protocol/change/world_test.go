package change_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const period = 2 * time.Second

// world has ten hosts that are all neighbours. Hosts 0 to 4 vote yes to everything, and the office publishes at host 9.
type world struct {
	*sim.Mesh
	t      *testing.T
	at     *sim.Host
	rounds int
}

func newWorld(t *testing.T, changes ...func(*manifest.Body)) *world {
	var edges []string
	for b := 1; b < 10; b++ {
		for a := range b {
			edges = append(edges, fmt.Sprintf("h%d-h%d", a, b))
		}
	}
	body := sim.Layout(strings.Join(edges, " "))
	body.Issued, body.Authorities[0].Voters = sim.Epoch, body.Authorities[0].Voters[:5]
	for _, change := range changes {
		change(&body)
	}
	w := &world{t: t, Mesh: sim.New(sim.Options{Body: body, Seed: 1, Build: build})}
	w.at = w.Hosts[9]
	w.Run(5 * period)
	return w
}

func build(env *core.Env) *node.Node {
	n := node.New(env)
	env.Started.Watch(n.Watch.Start)
	n.Rounds.Motions.Watch(func(open round.Open) {
		for _, agent := range open.Agents {
			env.After(time.Millisecond, func() { n.Rounds.Vote(agent, open.Motion.Slot.Authority, open.Motion.Slot.Number, 0) })
		}
	})
	return n
}

func (w *world) save() *tally.Record {
	w.t.Helper()
	w.Run(period - w.Now()%period + period/8)
	w.rounds++
	opened := tooltest.Must(w.Hosts[0].Propose(0, tally.Question{ID: fmt.Sprint("motion ", w.rounds), Options: []string{"yes", "no"}}))
	w.Run(period)
	record := w.Hosts[0].Node.Rounds.History.Log(0).Record(opened.Motion.Slot.Number)
	if record == nil || !record.Saved() {
		w.t.Fatal("no tally is saved")
	}
	return record
}

func (w *world) draft(changes ...func(*manifest.Body)) *manifest.Draft {
	last := w.Chain.Latest()
	draft := last.Next(sim.Epoch.Add(w.Now()), "")
	for _, change := range changes {
		change(&draft.Body)
	}
	draft.SetTerms(last)
	return draft
}

// sign makes the office's checks first.
func (w *world) sign(draft *manifest.Draft) (*manifest.Chain, error) {
	if err := errors.Join(change.CheckDraft(w.Chain, &draft.Body), change.CheckClearance(w.Chain, &draft.Body)); err != nil {
		return nil, err
	}
	return w.signUnchecked(draft), nil
}

// signUnchecked is what an earlier release's tools do.
func (w *world) signUnchecked(draft *manifest.Draft) *manifest.Chain {
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	return tooltest.Must(w.Chain.Extend(draft.Encode()))
}

func (w *world) publish(draft *manifest.Draft) {
	w.t.Helper()
	longer, err := w.sign(draft)
	if err == nil {
		err = w.at.Publish(longer)
	}
	w.want("", err)
	w.Chain = longer
	w.Run(period)
}

// want demands a refusal with some words, or none if they are empty.
func (w *world) want(words string, err error) {
	w.t.Helper()
	refusal, refused := errors.AsType[change.Refusal](err)
	if (words == "" && err != nil) || (words != "" && (!refused || !strings.Contains(refusal.Error(), words))) {
		w.t.Fatalf("want the refusal %q, got %v", words, err)
	}
}

func drop(hosts ...core.HostID) func(*manifest.Body) {
	return func(b *manifest.Body) { b.Drop(hosts...) }
}

func revoke(hosts ...core.HostID) func(*manifest.Body) {
	return func(b *manifest.Body) {
		b.Drop(hosts...)
		for _, host := range hosts {
			b.Hosts[host].Revoked = true
		}
	}
}

func retireAgents(agents ...manifest.AgentID) func(*manifest.Body) {
	return func(b *manifest.Body) {
		for _, agent := range agents {
			b.Agents[agent].Retired = true
		}
	}
}

func retireAuthority(b *manifest.Body) { b.Authorities[0].Retired = true }

func nextSigner(host core.HostID) keys.Signer { return sim.Cheap.NewSigner(keys.Seed{100, byte(host)}) }

// readmit gives hosts the keys of new machines.
func readmit(hosts ...core.HostID) func(*manifest.Body) {
	return func(b *manifest.Body) {
		for _, host := range hosts {
			b.Hosts[host] = setup.Enrol(b.Hosts[host].Name, "sim:0", nextSigner(host), 1)
		}
	}
}

// rotate also puts the next keys on the hosts' machines.
func (w *world) rotate(hosts ...core.HostID) func(*manifest.Body) {
	return func(b *manifest.Body) {
		readmit(hosts...)(b)
		b.SetRotations(w.Chain.Latest())
		for _, host := range hosts {
			w.Hosts[host].NextKey = nextSigner(host).Public()
		}
	}
}
