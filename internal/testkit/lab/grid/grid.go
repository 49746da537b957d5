// Package grid holds two demonstrations, of an automatic shed and of a dispatcher's: a simulated grid, and at each
// substation an RTU, a gateway and a host process. One substation is in an intruder's hands.
package grid

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	authority = "main"
	// waitLimit ends a demonstration that hangs. It watches for afterwards once the load is back, in case a breaker is told again.
	waitLimit, afterwards = 5 * time.Minute, 2 * time.Second
	// Two generators trip. The gateways' table sheds firstMW for the first, and deepMW in all for both.
	firstMW, secondMW, deepMW = 30, 50, 60
	lookEvery                 = 50 * time.Millisecond
	// A shed that is still short shedEnds after its first trip stays so: a stall has let an order expire, and the sag has eased.
	shedEnds = 20 * time.Second
)

// ErrNoPermit ends a run in which all else was right.
var ErrNoPermit = errors.New("left open with an alarm, as happens if the machine stalls between a trip and its reading")

type demo struct {
	hosts
	out      io.Writer
	power    power
	tripped  atomic.Pointer[time.Time]
	proved   atomic.Bool
	printing sync.Mutex
}

// Run makes dir, plays the event and tells of it on out. It returns an error unless the load is shed in two stages and
// restored, no breaker is told anything twice, and the liar is proved guilty. The program must answer hostproc.Subcommand.
func Run(ctx context.Context, dir string, out io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	d := &demo{hosts: hosts{dir: dir}, out: out, power: power{hertz: nominalHertz}}
	defer func() { err = errors.Join(err, d.Close()) }()
	fmt.Fprintf(out, "%d substations, each with a Modbus RTU, a gateway and a host.\nAn intruder holds %s: its meter will ask for 100 MW, and its host will sign two ballots.\n", len(substations), substations[liar].name)
	if err := d.build(ctx); err != nil {
		return err
	}
	conns, err := d.awaitReady(ctx)
	if err != nil {
		return err
	}
	told := make(chan error, 1)
	go func() { told <- d.narrate(ctx, conns[0].Agent(d.network.Credential(0))) }()

	d.tripped.Store(new(time.Now()))
	d.power.generate(-firstMW)
	d.say("a %d MW generator trips", firstMW)
	d.awaitShed(ctx, firstMW, "open")
	d.power.generate(-secondMW)
	d.say("a %d MW generator trips too, and the sag deepens", secondMW)
	d.awaitShed(ctx, deepMW, "open")
	d.power.generate(firstMW + secondMW)
	d.say("%d MW of reserves come on line", firstMW+secondMW)
	d.awaitShed(ctx, feederMW, "close")
	field.Sleep(ctx, afterwards)
	cancel()
	return errors.Join(<-told, d.judge())
}

func (d *demo) say(format string, args ...any) {
	d.printing.Lock()
	defer d.printing.Unlock()
	fmt.Fprintf(d.out, "%5.1f s  %s\n", time.Since(*d.tripped.Load()).Seconds(), fmt.Sprintf(format, args...))
}

// awaitShed waits until so much is shed, and says which breakers have moved.
func (d *demo) awaitShed(ctx context.Context, mw int, verb string) {
	before := d.power.breakersNow()
	began, unmoved := d.power.shedMW(), time.Now()
	for d.power.shedMW() != mw && time.Since(unmoved) < shedEnds {
		if verb == "close" || d.power.shedMW() == began {
			unmoved = time.Now()
		}
		if verb == "close" && d.hasLostPermit() || !field.Sleep(ctx, lookEvery) {
			return
		}
	}
	var moved []string
	for i, b := range d.power.breakersNow() {
		if b.open != before[i].open {
			moved = append(moved, substations[i].name)
		}
	}
	d.say("%s %s their breakers: %d MW is shed", strings.Join(moved, ", "), verb, d.power.shedMW())
}

// A close may be held back only until the voters have answered. One that needs a person stays so.
var heldBack, needsAPerson = regexp.MustCompile(`alarm=held_back`), regexp.MustCompile(`alarm=held_back.*[Oo]nly an (order by hand|operator)`)

func (d *demo) hasAlarm(i int, alarm *regexp.Regexp) bool {
	log, _ := os.ReadFile(d.Folder(i).Path("gateway.log")) // One that cannot be read has no alarm.
	return alarm.Match(log)
}

// hasLostPermit reports whether a breaker with no lockout has been left to a person.
func (d *demo) hasLostPermit() bool {
	for i, b := range d.power.breakersNow() {
		if b.open && i != lockedOut && d.hasAlarm(i, needsAPerson) {
			return true
		}
	}
	return false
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
			d.say("at %.2f Hz %s", d.power.frequency(), describe(outcome))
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
	question, order := "whether to restore", o.Winner
	if o.Ordered {
		question, order = "how many MW to shed", "at least "+o.Amount.AtLeast+" MW"
	}
	if o.Winner == "" && (!o.Ordered || o.Amount.AtLeast == "") {
		return fmt.Sprintf("%s asks %s, and the tally orders nothing", o.Opener, question)
	} else if o.Ordered && o.Winner != "" {
		order = o.Winner + " MW"
	}
	return fmt.Sprintf("%s asks %s. The votes: %s\n         the tally verifies, and orders %s", o.Opener, question, strings.Join(votes, ", "), order)
}

func (d *demo) judge() (err error) {
	if !d.hasAlarm(lockedOut, heldBack) {
		err = fmt.Errorf("%s raised no alarm for its lockout", substations[lockedOut].name)
	}
	var leftOpen []string
	for i, got := range d.power.breakersNow() {
		var want breaker
		if (i+1)*feederMW <= deepMW {
			want.opens, want.closes = 1, 1
		}
		if i == lockedOut {
			want.open, want.closes = true, 0
		}
		if got != want && got == (breaker{open: true, opens: want.opens}) && d.hasAlarm(i, needsAPerson) {
			leftOpen = append(leftOpen, substations[i].name)
		} else if got != want {
			err = errors.Join(err, fmt.Errorf("the breaker of %s is %+v, and not %+v", substations[i].name, got, want))
		}
	}
	if !d.proved.Load() {
		err = errors.Join(err, fmt.Errorf("%s was not proved guilty", substations[liar].name))
	}
	if err == nil && leftOpen != nil {
		return fmt.Errorf("%s: %w", strings.Join(leftOpen, ", "), ErrNoPermit)
	}
	if err == nil {
		fmt.Fprintf(d.out, "%d breakers opened and %d closed again, on one command each. A lockout keeps %s open, and its gateway raises an alarm.\n",
			deepMW/feederMW, deepMW/feederMW-1, substations[lockedOut].name)
	}
	return err
}
