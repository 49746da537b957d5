// Package director makes a scenario's events happen. Every machine's director
// follows all events, from the plan and from what the labs have seen, and
// carries out the part that falls on its own hosts.
package director

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
)

// Hosts are those of one machine, real or simulated.
type Hosts interface {
	Here(host int) bool
	// Up reports whether a host runs here and is not paused.
	Up(host int) bool
	// Each calls do for all of them, in any order or at once.
	Each(do func(host int, h Host) error) error
	// Install hands a host a longer chain of manifests.
	Install(ctx context.Context, host int, chain *manifest.Chain) error
}

// Host is what events can do to one host. fleet.Member describes the methods.
type Host interface {
	Become(fleet.Condition) error
	Spoil(disk string) error
	Reset(neighbours []int)
	Rekey(secret keys.Secret, chain *manifest.Chain, rebuilt bool) error
}

// Config is what a director needs.
type Config struct {
	Plan     *plan.Plan
	Network  *setup.Network
	Suite    keys.Suite
	Recorder *history.Recorder
	Hosts    Hosts
	Now      func() history.Time
	// Share tells the other machines of a sighting that sets off an event or shows a new acting host.
	Share func(voting.Sighting)
	// Announce is told, in words, of each event's start and end.
	Announce func(string)
	// Profiles is the folder for the hosts' profiles.
	Profiles string
}

// Director is safe for concurrent use.
type Director struct {
	Config
	plan   *plan.Plan
	picker *plan.Picker
	wake   chan struct{}

	// seen has its own lock, so that agents never wait for an event to be carried out.
	seen struct {
		sync.Mutex
		acting     []int
		actingSlot []uint64
		// triggers holds, for each event with `on`, when it was set off, or history.Never.
		triggers []history.Time
	}

	mu        sync.Mutex
	effects   []effect // one for each event
	profiling bool
	lastKill  []int
	chain     *manifest.Chain
	// uninstalled says that no host here has been given the newest manifest.
	uninstalled bool
}

type phase int

const (
	scheduled phase = iota
	armed           // its time has come, and it waits for its `on`
	inForce
	over
)

type effect struct {
	scenario.Event
	targets plan.Targets
	hosts   []int // its targets, less those that have been readmitted since
	phase   phase
	// start is when it was due to begin. Its end and its flaps count from there, so that machines agree on them.
	start   history.Time
	flaps   int
	entry   int // its place in the record's effects
	touched []int
}

// New returns a director that has started nothing.
func New(c Config) *Director {
	p := c.Plan
	d := &Director{Config: c, plan: p, chain: c.Network.Chain, wake: make(chan struct{}, 1)}
	d.picker = p.NewPicker(func(host int) (witnesses []int) {
		for _, id := range witness.Draw(d.chain.Latest(), manifest.HostID(host)) {
			witnesses = append(witnesses, int(id))
		}
		return witnesses
	})
	for _, authority := range p.Authorities {
		d.seen.acting = append(d.seen.acting, authority.Hosts[0])
	}
	d.seen.actingSlot = make([]uint64, len(p.Authorities))
	for _, event := range p.Scenario.Events {
		d.effects = append(d.effects, effect{Event: event})
		d.seen.triggers = append(d.seen.triggers, history.Never)
	}
	return d
}

// Saw takes a sighting by an agent on this machine.
func (d *Director) Saw(s voting.Sighting) {
	if d.Heard(s) {
		d.Share(s)
	}
}

// Heard takes a sighting from any machine, and reports whether it was news.
func (d *Director) Heard(s voting.Sighting) (news bool) {
	d.seen.Lock()
	defer d.seen.Unlock()
	if a := s.Slot.Authority; s.Kind == scenario.OnSaved && s.Host >= 0 && s.Slot.Number > d.seen.actingSlot[a] {
		news = d.seen.acting[a] != s.Host
		d.seen.acting[a], d.seen.actingSlot[a] = s.Host, s.Slot.Number
	}
	for i, event := range d.plan.Scenario.Events {
		if event.On == s.Kind && event.At <= s.At && d.seen.triggers[i] == history.Never {
			d.seen.triggers[i], news = s.At, true
			select {
			case d.wake <- struct{}{}:
			default:
			}
		}
	}
	return news
}

func (d *Director) acting() []int {
	d.seen.Lock()
	defer d.seen.Unlock()
	return slices.Clone(d.seen.acting)
}

// Run carries out the events until ctx ends.
func (d *Director) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		wait, err := d.Step(ctx)
		if err != nil {
			return err
		}
		select {
		case <-time.After(wait):
		case <-d.wake:
		case <-ctx.Done():
		}
	}
	return nil
}

// Step does the next thing that is due, and says how long the director can then wait unless it hears news.
func (d *Director) Step(ctx context.Context) (wait time.Duration, err error) {
	wait, err = d.step()
	if err == nil && d.install(ctx) {
		wait = min(wait, installEvery)
	}
	return wait, err
}

// step takes the earliest step if it is due, and otherwise says how long that will be.
func (d *Director) step() (wait time.Duration, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	first, due := -1, history.Never
	for i := range d.effects {
		if at := d.due(i); at < due {
			first, due = i, at
		}
	}
	if wait := due - d.Now(); wait > 0 {
		return wait, nil
	}
	switch e := &d.effects[first]; {
	case e.phase == scheduled:
		// Picking in the order of the schedule gives every machine the same hosts. Only the acting hosts must wait.
		e.phase = armed
		if e.Pick != scenario.PickAuthorities {
			d.picker.Pick(first, d.acting())
		}
	case e.phase == armed:
		err = d.begin(first, due)
	case e.For > 0 && due == e.start+e.For:
		err = d.end(first)
	default:
		e.flaps++
		err = d.apply(e)
	}
	if err != nil {
		return 0, fmt.Errorf("event %s at %v: %w", d.effects[first].Do, d.effects[first].At, err)
	}
	return 0, nil
}

// due returns the time of an event's next step.
func (d *Director) due(i int) history.Time {
	switch e := &d.effects[i]; {
	case e.phase == scheduled, e.phase == armed && e.On == "":
		return e.At
	case e.phase == armed:
		d.seen.Lock()
		defer d.seen.Unlock()
		return d.seen.triggers[i]
	case e.phase == inForce:
		due := history.Never
		if e.For > 0 {
			due = e.start + e.For
		}
		if e.Flap > 0 {
			due = min(due, e.start+time.Duration(e.flaps+1)*e.flapStep())
		}
		return due
	}
	return history.Never
}

// flapStep is half a period for a cut, which goes off and comes on again in each.
func (e *effect) flapStep() time.Duration {
	if e.Do == scenario.CutLinks {
		return e.Flap / 2
	}
	return e.Flap
}

func (d *Director) begin(i int, due history.Time) error {
	e := &d.effects[i]
	e.phase, e.start, e.targets = inForce, due, d.picker.Pick(i, d.acting())
	e.hosts, e.touched = slices.Clone(e.targets.Hosts), slices.Clone(e.targets.Hosts)
	for _, link := range e.targets.Links {
		e.touched = append(e.touched, d.plan.Links[link].A, d.plan.Links[link].B)
	}
	if e.Do.IsAttack() {
		e.touched = d.colluders()
	}
	d.Recorder.Update(func(r *history.Record) {
		e.entry = len(r.Effects)
		r.Effects = append(r.Effects, history.Effect{Event: i, Targets: e.targets, From: d.Now(), Until: history.Never})
	})
	var err error
	switch e.Do {
	case scenario.Revoke:
		err = d.signManifest(nil)
	case scenario.Readmit:
		err = d.readmit(e.hosts)
	case scenario.Rotate:
		err = d.rotate(e.hosts)
	}
	err = errors.Join(err, d.apply(e))
	d.Announce(fmt.Sprintf("%s: %s", e.Do, d.describe(e.targets)))
	return err
}

func (d *Director) end(i int) error {
	e := &d.effects[i]
	e.phase = over
	d.picker.Undone(i)
	var err error
	if e.Do == scenario.Revoke {
		err = d.readmit(e.hosts)
	}
	err = errors.Join(err, d.apply(e))
	d.Recorder.Update(func(r *history.Record) { r.Effects[e.entry].Until = d.Now() })
	d.Announce(fmt.Sprintf("%s ends: %s", e.Do, d.describe(e.targets)))
	return err
}

// apply brings the hosts that an event touches up to date with it.
func (d *Director) apply(e *effect) error {
	return d.Hosts.Each(func(host int, m Host) error {
		if !slices.Contains(e.touched, host) {
			return nil
		}
		err := m.Become(d.condition(host))
		switch {
		case e.phase == inForce && e.Do == scenario.Kill:
			err = errors.Join(err, m.Spoil(e.Disk))
		case e.phase == inForce && e.Do == scenario.ResetLinks:
			m.Reset(d.farEnds(host, e.targets.Links))
		}
		return err
	})
}

func (d *Director) describe(targets plan.Targets) string {
	const mostNamed = 8
	var names []string
	for _, host := range targets.Hosts {
		names = append(names, d.plan.Hosts[host])
	}
	switch {
	case len(names) == 1:
		return "host " + names[0]
	case len(names) > mostNamed:
		return fmt.Sprint(len(names), " hosts")
	case len(names) > 0:
		return fmt.Sprint("hosts ", names)
	}
	return fmt.Sprint(len(targets.Links), " links")
}

// StartHosts starts this machine's hosts, under no fault.
func (d *Director) StartHosts() error { return d.change(func() {}) }

// Profile starts or ends the hosts' profiles.
func (d *Director) Profile(on bool) error { return d.change(func() { d.profiling = on }) }

// LastKill kills this machine's share of f hosts of the first electorate. It returns
// all f, and the honest hosts of that electorate that still run here.
func (d *Director) LastKill() (killed, survivors []int, err error) {
	err = d.change(func() {
		down := d.hostsUnder(func(e *effect) bool {
			return e.phase == inForce && (e.Do == scenario.Kill || e.Do == scenario.Pause || e.Do == scenario.Revoke)
		})
		d.lastKill = d.plan.LastKill(d.acting()[0], slices.Concat(down, d.colluders()))
		killed = d.lastKill
		survivors = slices.DeleteFunc(slices.Clone(d.plan.Authorities[0].Electorate), func(host int) bool {
			return slices.Contains(d.colluders(), host)
		})
	})
	return killed, slices.DeleteFunc(survivors, func(host int) bool { return !d.Hosts.Up(host) }), err
}

func (d *Director) change(change func()) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
	return d.Hosts.Each(func(host int, m Host) error { return m.Become(d.condition(host)) })
}
