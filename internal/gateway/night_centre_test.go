package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

var errNotAgreed = errors.New("the voters have not agreed")

// nightCentre is a dispatcher's host. It does for its desks what package dispatch does on a real one.
type nightCentre struct {
	night *night
	nightHost
	agent string
	// desks is by authority, and is empty while the host is off. disk holds their memories meanwhile.
	desks map[string]*nightDesk
	disk  map[string][]byte
	halt  context.CancelFunc
	// touched is when the voters last answered it.
	touched time.Time
	// busy is set while an event has the host or its link.
	busy    bool
	motions int
}

// nightDesk is one desk in one run of its host.
type nightDesk struct {
	*desk.Desk
	centre    *nightCentre
	authority string
	ctx       context.Context
	// turn is held from a step's planning until its tally.
	turn chan struct{}
	// trouble is why the last step that was due has failed.
	trouble error
}

func (c *nightCentre) String() string { return c.agent }

func (n *night) buildCentres() {
	for _, agent := range nightDispatchers {
		c := &nightCentre{night: n, agent: agent, disk: map[string][]byte{}}
		n.with(func() { n.centres = append(n.centres, c) })
		c.start()
	}
}

func (c *nightCentre) start() {
	n := c.night
	n.with(func() {
		var ctx context.Context
		ctx, c.halt = context.WithCancel(n.ctx)
		c.nightHost, c.desks, c.touched = nightHost{editions: len(n.editions)}, map[string]*nightDesk{}, time.Time{}
		for _, authority := range n.authorities {
			var memory desk.Memory
			if kept := c.disk[authority]; kept != nil {
				tooltest.Must(0, json.Unmarshal(kept, &memory))
			}
			d := &nightDesk{centre: c, authority: authority, ctx: ctx, turn: make(chan struct{}, 1)}
			d.Desk, c.desks[authority] = desk.New(n.newest().tables[authority], []string{c.agent}, memory, n.now()), d
			d.TableAt = func(opened time.Time) *step.Table { return n.tableAt(&c.nightHost, authority, opened) }
			n.parts.Go(d.lead)
		}
		c.follow()
		for _, d := range c.desks {
			d.PastRead = true
		}
	})
}

func (c *nightCentre) stop() {
	c.night.with(func() {
		for authority, d := range c.desks {
			c.disk[authority] = tooltest.Must(json.Marshal(d.Memory))
		}
		c.halt()
		c.cut, c.desks = true, nil
	})
}

// follow gives the desks what the host has got since, from the newest back, as a listing does. It needs the night's lock.
func (c *nightCentre) follow() {
	n := c.night
	fresh := n.fetch(&c.nightHost)
	for authority, d := range c.desks {
		d.Table = n.editions[c.editions-1].tables[authority]
		for _, o := range slices.Backward(fresh) {
			if o.Authority == authority {
				d.take(o)
			}
		}
	}
}

func (d *nightDesk) take(o *verify.Outcome) {
	n := d.centre.night
	if given, is := o.Directive(); is && step.Judge(given, d.Table, n.tableAt(&d.centre.nightHost, d.authority, o.Opened)) == nil {
		d.Directed(given, n.now())
	} else if m, is := o.Step(); is {
		d.Saved(n.now(), m)
	}
}

// at gives a function the desk's time, under the night's lock.
func (d *nightDesk) at(use func(now time.Time)) {
	d.centre.night.with(func() { use(d.centre.night.now()) })
}

// put returns a motion's tally if Switch has won it. id makes the motion's of one that no other has.
func (d *nightDesk) put(body []byte, id func(string) string, stands func() bool) (*verify.Outcome, error) {
	c, p := d.centre, &client.Proposal{Authority: d.authority, Body: body, Options: step.Options(), ValidForMs: uint32(step.ValidFor.Milliseconds())}
	d.at(func(time.Time) { c.motions++; p.Id = id(fmt.Sprint(c.agent, c.motions)) })
	o, err := c.night.decide(d.ctx, &c.nightHost, c.agent, p, stands)
	if err == nil && o.Winner != step.Switch {
		err = errNotAgreed
	}
	return o, cmp.Or(err, d.ctx.Err())
}

func (d *nightDesk) propose(s *step.Step, planned uint64) error {
	_, err := d.put(s.Body(), s.MotionID, func() bool { return d.Standing.Slot == planned })
	if errors.Is(err, errNotAgreed) {
		d.at(func(time.Time) { d.Held() })
	}
	return err
}

func (d *nightDesk) enact(given *step.Directive) error {
	d.at(func(now time.Time) { given.After = d.Board.Ahead(now) })
	o, err := d.put(given.Body(), given.MotionID, nil)
	if err == nil {
		given.Slot, given.Expires = o.Slot, o.Expires
	}
	return err
}

// lead carries the order on, and gives the directives that are due, until the host stops.
func (d *nightDesk) lead() {
	c := d.centre
	for notBefore := (time.Time{}); field.Sleep(d.ctx, second/2); {
		var next *step.Step
		var given *step.Directive
		var planned uint64
		d.turn <- struct{}{}
		d.at(func(now time.Time) {
			if c.night.hasQuorum(&c.nightHost) {
				c.touched = time.Now()
				d.InTouch(now)
			}
			if given, planned = d.NextDirective(now), d.Standing.Slot; !time.Now().Before(notBefore) {
				next, _ = d.Next(now)
				d.trouble = nil
			}
		})
		if next != nil {
			if err := d.propose(next, planned); err != nil && !errors.Is(err, errReplanned) {
				d.at(func(time.Time) { d.trouble, notBefore = err, time.Now().Add(5*second) })
			}
		}
		if <-d.turn; given != nil {
			_ = d.enact(given) // The desk gives it again if need be.
		}
	}
}

// takeTurn waits for the desk's own step, and then asks the gateways for their reports if it has only just started.
func (d *nightDesk) takeTurn() (done func()) {
	d.turn <- struct{}{}
	var unheard bool
	if d.at(func(now time.Time) { unheard = d.Unheard(now) }); unheard {
		_, _ = d.put([]byte(step.RollCall), step.Notes{}.MotionID, nil) // Gateways vote to hold it.
		time.Sleep(second)
	}
	return func() { <-d.turn }
}

// order is `qmesh shed --yes`.
func (d *nightDesk) order(request *qmeshv1.OrderRequest) (err error) {
	defer d.takeTurn()()
	var sparing []*step.Directive
	d.at(func(now time.Time) {
		if _, _, err = d.Plan(d.centre.agent, request, now); err == nil {
			sparing, err = d.Sparing(d.centre.agent, request, now)
		}
	})
	for _, given := range sparing {
		if err := d.enact(given); err != nil {
			return err
		}
	}
	for again := err == nil; again; again = errors.Is(err, errReplanned) {
		var first *step.Step
		var planned uint64
		d.at(func(now time.Time) {
			first, _, err = d.Plan(d.centre.agent, request, now)
			planned = d.Standing.Slot
		})
		if err == nil {
			err = d.propose(first, planned)
		}
	}
	return err
}

// direct is `qmesh open`, `close`, `stand-down` and `resume`. Those exit with 0 if the answer says done.
func (d *nightDesk) direct(action qmeshv1.DirectRequest_Action, feeder string) (r *qmeshv1.DirectResponse, err error) {
	var given *step.Directive
	done := d.takeTurn()
	if d.at(func(now time.Time) {
		given, err = d.Direct(d.centre.agent, &qmeshv1.DirectRequest{Action: action, Feeder: feeder}, now)
	}); err == nil {
		err = d.enact(given)
	}
	if done(); err != nil {
		return nil, err
	}
	within := 10 * second
	if given.Switches() {
		within = step.ValidFor + 5*second
	}
	for began, final := time.Now(), false; !final && time.Since(began) < within; {
		if !field.Sleep(d.ctx, nightRound) {
			return nil, d.ctx.Err()
		}
		d.at(func(now time.Time) { r, final = d.Outcome(given, now) })
	}
	return r, nil
}

// screen is `qmesh feeders --all`, which exits with 0 if it has no concern. It needs the night's lock.
func (d *nightDesk) screen() *qmeshv1.SheddingView {
	v := d.View(d.centre.night.now(), true)
	if d.trouble != nil {
		v.Concerns = append(v.Concerns, "the next step is not saved")
	}
	if time.Since(d.centre.touched) > 10*second {
		v.Unsure, v.Concerns = true, append(v.Concerns, "NOT KNOWN")
	}
	return v
}
