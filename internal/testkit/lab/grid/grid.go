// Package grid is a demonstration from measurement to breaker: a simulated grid, and at each
// substation a Modbus RTU, a gateway and a host process. One substation is in an intruder's hands.
package grid

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	authority = "main"
	// waitLimit bounds the whole demonstration. It watches for afterwards once the frequency is back, in case a breaker is told again.
	waitLimit, afterwards = time.Minute, 3 * time.Second
	recoveredHertz        = 49.95
	lookEvery             = 50 * time.Millisecond
)

type demo struct {
	out     io.Writer
	network *setup.Network
	power   power
	tripped atomic.Pointer[time.Time]
	proved  atomic.Bool
	// undo ends what has been started, last first.
	undo     []func() error
	printing sync.Mutex
}

// Run makes dir, plays the event and tells of it on out. It returns an error unless exactly the lost power
// is shed, each breaker is told once, and the liar is proved guilty. The program must answer hostproc.Subcommand.
func Run(ctx context.Context, dir string, out io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	d := &demo{out: out, power: power{hertz: nominalHertz}}
	defer func() {
		for _, undo := range slices.Backward(d.undo) {
			err = errors.Join(err, undo())
		}
	}()
	fmt.Fprintf(out, "%d substations, each with a Modbus RTU, a gateway and a host.\nAn intruder holds %s: its meter will ask for 100 MW, and its host will sign two ballots.\n", len(substations), substations[liar].name)
	if err := d.build(ctx, dir); err != nil {
		return err
	}
	observer, err := d.awaitHosts(ctx, dir)
	if err != nil {
		return err
	}
	told := make(chan error, 1)
	go func() { told <- d.narrate(ctx, observer) }()

	d.tripped.Store(new(time.Now()))
	d.power.loseGenerator()
	d.say("a %d MW generator trips", lostMW)
	d.await(ctx, func(hertz float64) bool { return hertz < nominalHertz-0.9*lostMW*hertzPerMW }, "the frequency has sagged to %.2f Hz")
	d.await(ctx, func(hertz float64) bool { return hertz > recoveredHertz }, "the frequency is back at %.2f Hz")
	field.Sleep(ctx, afterwards)
	cancel()
	return errors.Join(<-told, d.judge())
}

func (d *demo) say(format string, args ...any) {
	d.printing.Lock()
	defer d.printing.Unlock()
	fmt.Fprintf(d.out, "%5.1f s  %s\n", time.Since(*d.tripped.Load()).Seconds(), fmt.Sprintf(format, args...))
}

func (d *demo) await(ctx context.Context, reached func(hertz float64) bool, format string) {
	for field.Sleep(ctx, lookEvery) {
		if hertz := d.power.frequency(); reached(hertz) {
			d.say(format, hertz)
			return
		}
	}
}

// awaitHosts returns an agent of an honest host, once every host is able to vote.
func (d *demo) awaitHosts(ctx context.Context, dir string) (observer *client.Agent, err error) {
	for i, s := range slices.Backward(substations[:]) {
		conn, err := client.Dial("unix:" + setup.HostFolder(dir, s.name).Path("api.sock"))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, conn.Close)
		observer = conn.Agent(d.network.Credential(manifest.AgentID(i)))
		viewer := client.Service(conn, credential.FirstViewer(d.network.Secrets[i]), qmeshv1connect.NewOperatorServiceClient)
		for ready := false; !ready; {
			if !field.Sleep(ctx, lookEvery) {
				return nil, fmt.Errorf("host %s is not ready: %w", s.name, ctx.Err())
			}
			answer, err := viewer.Ready(ctx, connect.NewRequest(&qmeshv1.ReadyRequest{}))
			ready = err == nil && answer.Msg.GetReady()
		}
	}
	return observer, nil
}

// narrate tells of tallies and proofs, by their evidence alone, until ctx ends.
func (d *demo) narrate(ctx context.Context, observer *client.Agent) error {
	network, err := verify.Open(d.identity(), d.network.Chain.Files()...)
	if err != nil {
		return err
	}
	for events := range observer.Follow(ctx, &client.Interest{Results: true, Alarms: true, Evidence: true}) {
		for _, alarm := range events.GetAlarms() {
			proof, err := network.Proof(alarm.GetEvidence())
			if err != nil {
				return err
			}
			d.proved.Store(proof.Host == substations[liar].name)
			d.say("%s is quarantined, by a proof that verifies: %s", proof.Host, proof.Offence)
		}
		for _, result := range events.GetResults() {
			if result.GetState() != client.Saved {
				continue
			}
			outcome, err := network.Outcome(result.GetEvidence())
			if err != nil {
				return err
			}
			d.say("%s", describe(outcome))
		}
	}
	return nil
}

func describe(o *verify.Outcome) string {
	var votes []string
	for _, s := range substations {
		if vote := o.Ballots[s.name]; vote != "" {
			votes = append(votes, s.name+" "+vote)
		}
	}
	if o.Winner == "" {
		return fmt.Sprintf("%s asks again, and the gateways order nothing more", o.Opener)
	}
	return fmt.Sprintf("%s asks how many MW to shed. The votes: %s\n         the tally verifies, and orders %s MW", o.Opener, strings.Join(votes, ", "), o.Winner)
}

func (d *demo) judge() (err error) {
	for i, commands := range d.power.commandsSoFar() {
		want := 0
		if (i+1)*feederMW <= lostMW {
			want = 1
		}
		if commands != want {
			err = errors.Join(err, fmt.Errorf("the breaker of %s got %d commands, and not %d", substations[i].name, commands, want))
		}
	}
	if !d.proved.Load() {
		err = errors.Join(err, fmt.Errorf("%s was not proved guilty", substations[liar].name))
	}
	if err == nil {
		fmt.Fprintf(d.out, "%d MW lost and %d MW shed. %d breakers opened, on one command each, and %d stayed closed.\n", lostMW, lostMW, lostMW/feederMW, len(substations)-lostMW/feederMW)
	}
	return err
}
