// Package demo is a small scenario, and a commentary on it for a first-time user.
// Every line of the commentary comes from the hosts' public API, checked offline.
package demo

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

//go:embed demo.toml mesh.csv
var files embed.FS

// spreadTime is how long the commentary lets a proof travel before it asks the hosts about it.
const spreadTime = 500 * time.Millisecond

// Scenario returns the demo's scenario, with overrides as for scenario.Load.
func Scenario(sets []string) (s *scenario.Scenario, err error) {
	dir, err := os.MkdirTemp("", "qmesh-demo-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := os.CopyFS(dir, files); err != nil {
		return nil, err
	}
	return scenario.Load(filepath.Join(dir, "demo.toml"), sets)
}

// Narrate describes rounds and proofs as the agents see them, until ctx ends.
func Narrate(ctx context.Context, f *fleet.Fleet, sightings <-chan voting.Sighting, out io.Writer) error {
	chain := f.Network.Chain
	network, err := verify.Open(fmt.Sprintf("%x", [32]byte(chain.Latest().NetworkID())), chain.Files()...)
	if err != nil {
		return err
	}
	n := narrator{Fleet: f, network: network, out: out, agent: f.Agent(f.Plan.Authorities[0].Proposers[0])}
	for host, address := range f.Consoles {
		viewer := credential.FirstViewer(f.Network.Secrets[host])
		_, err = fmt.Fprintln(out, "Live console:", console.Address(address, viewer))
	}
	var culprit int
	var spread <-chan time.Time
	for err == nil {
		select {
		case <-spread:
			err = n.contained(ctx, culprit)
		case s := <-sightings:
			switch s.Kind {
			case scenario.OnSaved:
				err = n.saved(ctx, s)
			case scenario.OnProof:
				culprit, spread = s.Host, time.After(spreadTime)
				err = n.proved(ctx, s)
			}
		case <-ctx.Done():
			return nil
		}
	}
	if errors.Is(err, context.Canceled) { // The run ended in the middle of a question.
		return nil
	}
	return err
}

type narrator struct {
	*fleet.Fleet
	network *verify.Network
	agent   *client.Agent
	out     io.Writer
}

func (n narrator) say(at time.Duration, format string, args ...any) error {
	_, err := fmt.Fprintf(n.out, "%6.1f s  %s\n", at.Seconds(), fmt.Sprintf(format, args...))
	return err
}

func (n narrator) saved(ctx context.Context, s voting.Sighting) error {
	result, err := n.Agent(n.Plan.Messengers[s.Host]).Result(ctx, n.Plan.Authorities[s.Slot.Authority].Name, s.Slot.Number)
	if err != nil {
		return err
	}
	outcome, err := n.network.Outcome(result.GetEvidence())
	if err != nil {
		return err
	}
	verdict := string(outcome.Verdict)
	if outcome.Winner != "" {
		verdict = fmt.Sprintf("%q wins", outcome.Winner)
	}
	round, _ := n.Plan.RoundOf(s.Slot.Authority, outcome.ID)
	return n.say(s.At, "%s saved in %d ms, and its tally verifies: %s, with %d yes and %d no of %d agents", outcome.ID,
		(s.At - n.Plan.Opens(round)).Milliseconds(), verdict, outcome.Votes[plan.Yes], outcome.Votes[plan.No], outcome.Agents)
}

func (n narrator) proved(ctx context.Context, s voting.Sighting) error {
	culprit := n.Plan.Hosts[s.Host]
	for events, err := range n.agent.Follow(ctx, &client.Interest{Alarms: true}) {
		if err != nil {
			return err
		}
		for _, alarm := range events.GetAlarms() {
			if alarm.GetHost() != culprit {
				continue
			}
			checked, err := n.network.Proof(alarm.GetEvidence())
			if err != nil {
				return err
			}
			return n.say(s.At, "a proof of %d bytes against %s verifies offline: %s", len(alarm.GetEvidence()), culprit, checked.Explanation)
		}
	}
	return nil
}

func (n narrator) contained(ctx context.Context, culprit int) error {
	states := map[qmeshv1.HostView_State]int{}
	for host, m := range n.Members {
		if host == culprit {
			continue
		}
		answer, err := m.Operator.Hosts(ctx, connect.NewRequest(&qmeshv1.HostsRequest{TroubledOnly: true, Near: true}))
		if err != nil {
			return err
		}
		for _, view := range answer.Msg.GetHosts() {
			if view.GetName() == n.Plan.Hosts[culprit] {
				states[view.GetState()]++
			}
		}
	}
	return n.say(n.Time.Now(), "%d of the %d other hosts have contained %s: it has lost its vote, and they carry on without it",
		states[qmeshv1.HostView_STATE_REMOVED]+states[qmeshv1.HostView_STATE_CONFINED], len(n.Members)-1, n.Plan.Hosts[culprit])
}
