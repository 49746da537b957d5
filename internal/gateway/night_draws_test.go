package gateway

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const nightEvents = 14

// nightKind is a kind of event. One with no deed is a trait of the whole night.
type nightKind struct {
	name string
	deed func(*nightEvent)
}

// nightEvent holds all that is drawn for one event, which then runs beside the others.
type nightEvent struct {
	*night
	breaker *nightBreaker
	centre  *nightCentre
	// lasts is from 1 s to a minute, and pick is for its other choices.
	lasts time.Duration
	pick  int
}

// nightBasics holds those that make the mesh switch. A night has one or both.
func nightBasics() []nightKind {
	return []nightKind{{"order", (*nightEvent).order}, {"sag", (*nightEvent).sag}}
}

func nightTwists() []nightKind {
	return []nightKind{
		{"name", (*nightEvent).switchByName}, {"stand-down", (*nightEvent).standDown}, {"spare", (*nightEvent).spare}, {"hand", (*nightEvent).orderByHand},
		{"scada", (*nightEvent).switchFromSCADA}, {"lockout", (*nightEvent).lockOut}, {"fault", (*nightEvent).faultALine}, {"hover", (*nightEvent).hover},
		{"slow", (*nightEvent).slowABreaker}, {"stuck", (*nightEvent).stickABreaker},
		{"restart", (*nightEvent).restartAGateway}, {"lost-state", (*nightEvent).loseAState}, {"cut", (*nightEvent).cutAYard}, {"blackout", (*nightEvent).blackOut},
		{"desk-restart", (*nightEvent).restartACentre}, {"desk-cut", (*nightEvent).cutACentre}, {"desk-move", (*nightEvent).moveADispatcher},
		{"rewire", (*nightEvent).rewire}, {"rename", (*nightEvent).rename}, {"south", (*nightEvent).changeAuthority}, {"unguarded", nil}, {"old-reports", nil},
		{"one-clock", (*nightEvent).stepOneClock}, {"all-clocks", (*nightEvent).stepAllClocks},
	}
}

// kindsNamed returns the twists of a list. A list that begins with a minus names those to leave out.
func kindsNamed(t *testing.T, list string) []nightKind {
	list, without := strings.CutPrefix(list, "-")
	names := strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
	for _, name := range names {
		if !slices.ContainsFunc(nightTwists(), func(k nightKind) bool { return k.name == name }) {
			t.Fatalf("there is no kind of event %q", name)
		}
	}
	return slices.DeleteFunc(nightTwists(), func(k nightKind) bool { return len(names) > 0 && slices.Contains(names, k.name) == without })
}

func (n *night) coin() bool { return n.draw.IntN(2) == 0 }

func (n *night) has(kind string) bool {
	return slices.ContainsFunc(n.kinds, func(k nightKind) bool { return k.name == kind })
}

func (n *night) drawKinds(twists []nightKind) {
	n.draw.Shuffle(len(twists), func(i, j int) { twists[i], twists[j] = twists[j], twists[i] })
	basics := [][]nightKind{nightBasics(), nightBasics(), nightBasics()[:1], nightBasics()[1:]}[n.draw.IntN(4)]
	n.kinds = slices.Concat(basics, twists[:min(len(twists), 2+n.draw.IntN(3))])
	var names []string
	for _, k := range n.kinds {
		names = append(names, k.name)
	}
	n.tell("kinds: %s", strings.Join(names, ","))
}

func (n *night) playEvents() {
	deeds := slices.DeleteFunc(slices.Clone(n.kinds), func(k nightKind) bool { return k.deed == nil })
	last := n.breakers[0]
	for i := range nightEvents {
		kind := deeds[min(i, 1)*n.draw.IntN(len(deeds))]
		if patience := time.Duration(n.draw.IntN(2000)) * time.Millisecond; n.draw.IntN(4) == 0 && i > 0 {
			n.awaitAMove()
			time.Sleep(patience)
		}
		e := &nightEvent{night: n, centre: n.centres[n.draw.IntN(2)], lasts: n.drawTime(), pick: n.draw.IntN(720)}
		e.breaker = n.drawBreaker(last)
		last = e.breaker
		n.doings.Go(func() { kind.deed(e) })
		time.Sleep(n.drawTime())
	}
	n.doings.Wait()
}

// drawBreaker aims, since most goes wrong at one that is off, or that has had trouble already.
func (n *night) drawBreaker(last *nightBreaker) *nightBreaker {
	aim, at, among := n.draw.IntN(5), n.draw.IntN(2520), n.breakers
	n.with(func() {
		if aim >= 3 && last.open {
			among = []*nightBreaker{last}
		} else if aim > 0 {
			among = n.breakersThat(func(b *nightBreaker) bool { return b.open || b.index == nightTie })
		}
	})
	return among[at%len(among)]
}

// drawTime returns from 1 s to a minute, and mostly little. No two things then come at the same instant.
func (n *night) drawTime() time.Duration {
	return second + time.Duration(n.draw.Int64N(int64(8*second)<<n.draw.IntN(4)))
}

func (n *night) awaitAMove() {
	var before int
	n.with(func() { before = n.moves })
	for began := time.Now(); time.Since(began) < 20*second && n.holds(func() bool { return n.moves == before }); {
		time.Sleep(nightPoll)
	}
}

// oneOf uses up a part of the event's pick.
func oneOf[T any](e *nightEvent, choices ...T) T {
	choice := choices[e.pick%len(choices)]
	e.pick /= len(choices)
	return choice
}

// happens changes something under the night's lock, and tells of it.
func (n *night) happens(do func(), format string, args ...any) {
	n.with(func() {
		n.tell(format, args...)
		n.disturbed = time.Now()
		do()
	})
}

// takes has an event use something, unless another does.
func (n *night) takes(busy *bool) (free bool) {
	n.with(func() { free, *busy = !*busy, true })
	return free
}

// alone runs a fault that has something to itself, unless another has it. The night counts as disturbed meanwhile.
func (n *night) alone(busy *bool, fault func()) {
	if n.takes(busy) {
		n.with(func() { n.faults++ })
		fault()
		n.with(func() { *busy, n.faults, n.disturbed = false, n.faults-1, time.Now() })
	}
}

// deskOf returns an authority's desk at a centre, or else at the other one, or nil if both are off.
func (n *night) deskOf(c *nightCentre, authority string) (d *nightDesk) {
	n.with(func() { d = cmp.Or(c.desks[authority], n.centres[0].desks[authority], n.centres[1].desks[authority]) })
	return d
}

// rowNow returns what the newest table says of the event's breaker.
func (e *nightEvent) rowNow() (name, authority string) {
	e.with(func() {
		row := e.newest().Feeders[e.breaker.row]
		name, authority = row.Name, e.authorities[row.Authority]
	})
	return name, authority
}

// What dispatchers do.

func (n *night) give(c *nightCentre, request *qmeshv1.OrderRequest) (err error) {
	d := n.deskOf(c, "main")
	if d == nil {
		return errNoQuorum
	}
	n.tell("%v: shed %v", d.centre, request)
	if err = d.order(request); err != nil {
		n.tell("%v: shed fails: %v", d.centre, err)
	}
	return err
}

func (e *nightEvent) drawOrder() *qmeshv1.OrderRequest {
	return &qmeshv1.OrderRequest{Mw: new(nightFeederMW * oneOf(e, 0.0, 1, 2, 2, 3)), RotateS: oneOf[uint32](e, 0, 30), StageS: nightStageSeconds}
}

func (e *nightEvent) order() { _ = e.give(e.centre, e.drawOrder()) } // The story tells of a refusal.

func (e *nightEvent) spare() {
	request := e.drawOrder()
	name, _ := e.rowNow()
	if e.holds(func() bool { return e.breaker.spared }) {
		request.Include = []string{name}
	} else {
		request.Except = []string{name}
	}
	_ = e.give(e.centre, request) // The story tells of a refusal.
}

func (n *night) direct(c *nightCentre, authority string, action qmeshv1.DirectRequest_Action, feeder string) (done bool) {
	d := n.deskOf(c, authority)
	if d == nil {
		return false
	}
	command := fmt.Sprint(d.centre, ": ", strings.ToLower(strings.TrimPrefix(action.String(), "ACTION_")), " ", authority, " ", feeder)
	n.tell("%s", command)
	r, err := d.direct(action, feeder)
	n.tell("%s exits with %v: %v", command, flag(!r.GetDone()), cmp.Or[any](err, r.GetNotes()))
	return r.GetDone()
}

func (e *nightEvent) switchByName() {
	name, authority := e.rowNow()
	action, opens := qmeshv1.DirectRequest_ACTION_CLOSE, e.holds(func() bool { return e.breaker.open }) == oneOf(e, false, false, false, true)
	if opens {
		action = qmeshv1.DirectRequest_ACTION_OPEN
	}
	if e.direct(e.centre, authority, action, name) {
		e.with(func() { e.judgeDone(e.breaker, opens) })
	}
}

func (e *nightEvent) standDown() {
	authority := oneOf(e, e.authorities...)
	if e.holds(func() bool { return len(e.down[authority]) == 0 }) {
		e.direct(e.centre, authority, qmeshv1.DirectRequest_ACTION_STAND_DOWN, "")
	} else {
		e.resume(e.centre, authority)
	}
}

// resume has the other dispatcher help, if the first cannot end it alone.
func (n *night) resume(first *nightCentre, authority string) {
	for _, c := range []*nightCentre{first, n.centres[1-slices.Index(n.centres, first)]} {
		if n.holds(func() bool { return len(n.down[authority]) > 0 }) {
			n.direct(c, authority, qmeshv1.DirectRequest_ACTION_RESUME, "")
		}
	}
}

// orderByHand is `qmesh propose`: a shed in a sag, and otherwise a restore.
func (e *nightEvent) orderByHand() {
	p := &client.Proposal{Authority: "main", Body: []byte("restore"), Options: []string{"restore", "hold"}, ValidForMs: oneOf[uint32](e, 4000, 30_000)}
	if e.holds(func() bool { return e.hertz < calmHertz }) {
		p.Body, p.Options, p.Ordered = []byte("shed"), []string{"0", "30", "60"}, true
	}
	e.happens(func() { e.centre.motions++; p.Id = fmt.Sprint(e.centre, "-by-hand-", e.centre.motions) }, "%v: propose %s", e.centre, p.GetBody())
	_, _ = e.decide(e.ctx, &e.centre.nightHost, e.centre.agent, p, nil) // The story has its tally, if there is one.
}

// What the grid and its crews do.

func (n *night) setHertz(hertz float64) {
	n.happens(func() { n.hertz = hertz; n.recordHertz() }, "the frequency is %v", hertz)
}

func (e *nightEvent) sag() {
	e.alone(&e.sagging, func() {
		e.setHertz(59.1)
		time.Sleep(e.lasts + oneOf(e, 0, 0, 40*second))
		if lull := oneOf(e, 0, 0, 3*second, 8*second); lull > 0 {
			e.setHertz(calmHertz)
			time.Sleep(lull)
			e.setHertz(59.1)
			time.Sleep(e.lasts)
		}
		e.setHertz(calmHertz)
	})
}

// hover has a sag rest where only some meters ask for a shed, and then come back.
func (e *nightEvent) hover() {
	e.alone(&e.sagging, func() {
		for _, hertz := range []float64{59.1, sagHertz + oneOf(e, -0.01, 0.01), 59.1} {
			e.setHertz(hertz)
			time.Sleep(e.lasts)
		}
		time.Sleep(oneOf(e, 0, 40*second))
		e.setHertz(calmHertz)
	})
}

func (e *nightEvent) switchFromSCADA() {
	b, recloses := e.breaker, oneOf(e, false, false, true)
	e.happens(func() {
		switch {
		case time.Since(b.moved) < second, b.open && !b.locked.IsZero(): // A person takes a moment, and heeds a lockout.
		case b.open && recloses:
			e.move(b, false, handCrew)
			e.move(b, true, handProtection)
		default:
			e.move(b, !b.open, handCrew)
		}
	}, "SCADA switches %v", b)
}

func (e *nightEvent) lockOut() {
	b := e.breaker
	e.happens(func() { b.locked = cmp.Or(b.locked, time.Now()) }, "%v is locked out", b)
	if oneOf(e, true, true, false) {
		time.Sleep(e.lasts)
		e.happens(func() { b.locked = time.Time{} }, "%v is no longer locked out", b)
	}
}

func (e *nightEvent) faultALine() {
	b := e.breaker
	e.happens(func() { b.faulted = true; e.move(b, true, handProtection) }, "the line of %v has a fault", b)
	time.Sleep(e.lasts)
	e.happens(func() { b.faulted = false }, "the line of %v is sound", b)
}

func (e *nightEvent) slowABreaker() {
	b, takes := e.breaker, oneOf(e, second, 2500*time.Millisecond, 4*second)
	e.alone(&b.faulty, func() {
		e.happens(func() { b.takes = takes }, "%v takes %v to move", b, takes)
		time.Sleep(2 * e.lasts)
		e.happens(func() { b.takes = 0 }, "%v is quick again", b)
	})
}

func (e *nightEvent) stickABreaker() {
	b := e.breaker
	e.alone(&b.faulty, func() {
		e.happens(func() { b.stuck = true }, "%v sticks", b)
		time.Sleep(2 * e.lasts)
		e.happens(func() { b.stuck = false }, "%v is free again", b)
	})
}

// What machines and links do.

// restart stops a gateway for a time, in which something may be done to it.
func (y *nightYard) restart(kill bool, down time.Duration, meanwhile func()) {
	y.night.alone(&y.busy, func() {
		y.night.happens(func() {}, "%v stops. Killed: %v", y, kill)
		y.stop(kill)
		meanwhile()
		time.Sleep(down)
		y.night.tell("%v starts, with the file of manifest %d", y, y.filed.Number)
		y.start()
	})
}

func (e *nightEvent) restartAGateway() {
	e.breaker.yard.restart(oneOf(e, true, false), e.lasts/oneOf[time.Duration](e, 1, 4), e.breaker.yard.deploy)
}

func (e *nightEvent) loseAState() {
	y := e.breaker.yard
	y.restart(true, e.lasts/2, func() {
		e.happens(func() { y.lostState = time.Now() }, "%v loses its state", y)
		tooltest.Must(0, os.RemoveAll(filepath.Join(filepath.Dir(y.machine.path), "state")))
	})
}

func (n *night) cutOff(who any, h *nightHost, lasts time.Duration) {
	n.happens(func() { h.cut = true }, "%v is cut off", who)
	time.Sleep(lasts)
	n.happens(func() { h.cut = false }, "%v is linked again", who)
	n.spread()
}

func (e *nightEvent) cutAYard() {
	y := e.breaker.yard
	e.alone(&y.busy, func() { e.cutOff(y, &y.nightHost, e.lasts) })
}

// blackOut takes the power of two substations, and so the quorum. They return one after the other.
func (e *nightEvent) blackOut() {
	lasts := e.lasts + oneOf(e, 0, 50*second)
	for i, y := range []*nightYard{e.breaker.yard, e.yards[(e.breaker.yard.index+oneOf(e, 1, 2, 3))%nightYards]} {
		e.doings.Go(func() {
			y.restart(true, 0, func() {
				e.cutOff(y, &y.nightHost, lasts+time.Duration(i)*20*second)
				y.machine.booted = time.Now()
			})
		})
	}
}

func (e *nightEvent) cutACentre() {
	c := e.centre
	e.alone(&c.busy, func() { e.cutOff(c, &c.nightHost, e.lasts) })
}

func (e *nightEvent) stopACentre(meanwhile func()) {
	c := e.centre
	e.alone(&c.busy, func() {
		e.happens(func() {}, "the host of %v stops", c)
		c.stop()
		time.Sleep(e.lasts)
		meanwhile()
		e.tell("the host of %v starts", c)
		c.start()
	})
}

func (e *nightEvent) blankDisk() {
	clear(e.centre.disk)
	e.lostDesk = time.Now()
}

func (e *nightEvent) restartACentre() {
	e.stopACentre(func() {
		if oneOf(e, false, false, true) {
			e.happens(e.blankDisk, "the host of %v loses its disk", e.centre)
		}
	})
}

func (e *nightEvent) moveADispatcher() {
	e.stopACentre(func() {
		e.happens(e.blankDisk, "a manifest moves %v to a new host", e.centre)
		e.sign(func(b *manifest.Body) {
			b.Agents[nightYards+slices.Index(e.centres, e.centre)].Host = manifest.HostID(len(b.Hosts))
			b.Hosts = append(b.Hosts, manifest.Host{Name: fmt.Sprint("host-", len(b.Hosts)), Key: siteKey.Public()})
		})
	})
}

func (e *nightEvent) stepOneClock() {
	y, by := e.breaker.yard, oneOf(e, -70*second, -8*second, 8*second, 70*second, 2*time.Hour)
	e.alone(&e.misdated, func() {
		e.happens(func() { y.ahead = by }, "the clock of %v is ahead by %v", y, by)
		time.Sleep(2 * e.lasts)
		e.happens(func() { y.ahead = 0 }, "the clock of %v is right", y)
	})
}

func (e *nightEvent) stepAllClocks() {
	by := oneOf(e, -70*second, -20*second, 20*second, 70*second, 2*time.Hour)
	e.alone(&e.misdated, func() {
		e.happens(func() { e.ahead = by }, "all clocks are ahead by %v", by)
		time.Sleep(2 * e.lasts)
		e.happens(func() { e.ahead = 0 }, "all clocks are right")
	})
}

// What the office does. A gateway's file follows late, or not before dawn.

func (e *nightEvent) editRow(edit func(*manifest.Body, *manifest.Feeder), then func(), format string, args ...any) {
	b := e.breaker
	if !e.takes(&b.yard.busy) { // Its gateway must have the table before any wire moves, since nothing else could tell it.
		return
	}
	e.tell(format, args...)
	e.sign(func(body *manifest.Body) { edit(body, &body.Feeders[b.row]) })
	time.Sleep(second)
	e.with(func() { then(); b.yard.busy = false })
	if oneOf(e, true, false) {
		time.Sleep(e.lasts)
		b.yard.restart(false, second, b.yard.deploy)
	}
}

func (e *nightEvent) rewire() {
	b, key, index := e.breaker, oneOf(e, "position", "lockout"), 0
	e.editRow(func(_ *manifest.Body, row *manifest.Feeder) {
		index = cmp.Or(b.wired[key], b.index) + rewired
		setPoint(row, key, index)
	}, func() { b.wired[key] = index }, "a table moves the %s of %v", key, b)
}

func (e *nightEvent) rename() {
	b := e.breaker
	e.editRow(func(body *manifest.Body, row *manifest.Feeder) {
		renamed := *row
		renamed.Name, row.Retired, b.spared = row.Name+"x", true, false
		b.row, body.Feeders, b.renamed = len(body.Feeders), append(body.Feeders, renamed), time.Now()
	}, func() {}, "a table renames %v", b)
}

func (e *nightEvent) changeAuthority() {
	e.editRow(func(_ *manifest.Body, row *manifest.Feeder) { row.Authority = 1 - row.Authority }, func() {}, "a table gives %v to the other authority", e.breaker)
}
