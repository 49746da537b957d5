package gateway

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Invariants D to F are about what fails to happen, and what people are told.

// shedWithin allows for an order that has to expire before the next.
const shedWithin = 35 * second

func (n *night) keepWatch() {
	for look := 0; field.Sleep(n.ctx, second/2); look++ {
		var unshed []*nightBreaker
		n.with(func() {
			n.noteLockouts()
			n.judgeSurplus()
			if unshed = n.judgeSag(); look%8 == 0 {
				n.judgeScreens()
			}
		})
		for _, b := range unshed {
			if !b.yard.pages() {
				n.with(func() { n.wrong("D: a shed is missed, and nothing pages", b) })
			}
		}
	}
}

// The rest needs the night's lock, but for the dawn.

// noteLockouts remembers those that a running gateway has had in sight.
func (n *night) noteLockouts() {
	for _, b := range n.breakers {
		if y := b.yard; b.open && noticed(b.locked) && noticed(b.moved) && y.gateway != nil && noticed(y.started) && y.filed == n.newest() {
			b.lockedWhileOff = cmp.Or(b.lockedWhileOff, time.Now())
		}
	}
}

// since keeps the moment from which something has held without a break, and returns for how long it has.
func since(from *time.Time, holds bool) time.Duration {
	if !holds {
		*from = time.Time{}
		return 0
	}
	*from = cmp.Or(*from, time.Now())
	return time.Since(*from)
}

// judgeSag is D: each breaker that is due opens in time. Only a fault on its own path excuses that, and it returns those that must then page.
func (n *night) judgeSag() (unshed []*nightBreaker) {
	asking := n.yardsThat(func(y *nightYard) bool { return y.serves() && y.sags() })
	ordered := len(asking) >= nightQuorum && slices.ContainsFunc(asking, func(y *nightYard) bool { return y.proposes })
	for _, b := range n.breakersThat((*nightBreaker).staged) {
		y := b.yard
		if since(&b.due, !b.open && ordered && y.serves() && y.sags() && !b.stuck && y.ahead == 0) > shedWithin {
			n.wrong("D: a shed is missed", b)
		}
		if since(&b.wanted, !b.open && y.gateway != nil && y.sags()) > shedWithin {
			unshed = append(unshed, b)
		}
	}
	return unshed
}

// judgeDone is the first part of E: status 0 is true. A `close` that gives it has made the breaker a person's.
func (n *night) judgeDone(b *nightBreaker, open bool) {
	switch {
	case b.open != open && time.Since(b.moved) > second:
		n.wrong("E: status 0, and the breaker stands otherwise", b)
	case !open && !b.open:
		n.recordMove(b, false, handName)
		b.by = handName
	}
}

// judgeScreens is the rest of E: a screen that shows no doubt has the true load and causes. It can know only what has had a way to it.
func (n *night) judgeScreens() {
	const reportedWithin = 5 * second
	moving := slices.ContainsFunc(n.breakers, func(b *nightBreaker) bool {
		return time.Since(b.moved) < reportedWithin || !b.yard.serves() || time.Since(b.yard.started) < reportedWithin
	})
	if moving || time.Since(n.disturbed) < reportedWithin || time.Since(n.decided) < reportedWithin {
		return
	}
	for _, c := range n.centres {
		if d := c.desks["main"]; d != nil && !c.cut {
			if v := d.screen(); v.GetSettled() && !v.GetUnsure() && len(v.GetConcerns()) == 0 {
				n.calmScreens++
				n.judgeCalmScreen(c, v)
			}
		}
	}
}

func (n *night) judgeCalmScreen(c *nightCentre, v *qmeshv1.SheddingView) {
	shed := n.openedByOrder()
	switch off := v.GetOffMw(); {
	case v.GetOrderedMw() != n.order.mw():
		n.wrong("E: a calm screen has another order", []any{c, v.GetOrderedMw()})
	case off < n.offByOrder() || off > nightFeederMW*float64(len(shed)):
		n.wrong("E: a calm screen has the wrong load off", []any{c, off, shed})
	case off < n.order.mw():
		n.wrong("E: a calm screen hides a shortfall", []any{c, off})
	}
	for _, f := range v.GetFeeders() {
		for _, b := range n.breakersAt([]int{int(f.GetNumber())}) {
			state := f.GetState()
			on := state == qmeshv1.FeederView_STATE_ON || state == qmeshv1.FeederView_STATE_SPARED || state == qmeshv1.FeederView_STATE_FAILED_TO_OPEN
			if state != qmeshv1.FeederView_STATE_SILENT && on == b.open || state == qmeshv1.FeederView_STATE_OFF && b.by != handOrder {
				n.wrong("E: a calm screen has a feeder wrong", []any{c, b, state, b.by})
			}
		}
	}
}

// dawn is F: once the faults have ended, all that is off is held or pages, and an order is met and rotates.
func (n *night) dawn() {
	n.happens(func() {
		for _, b := range n.breakers {
			b.locked = time.Time{}
		}
	}, "DAWN: all lockouts are cleared")
	for _, authority := range n.authorities {
		n.resume(n.centres[0], authority)
	}
	time.Sleep(50 * second)
	// A restore may be due for two minutes before its lack pages.
	for began := time.Now(); len(n.forgotten()) > 0; time.Sleep(5 * second) {
		if forgotten := n.forgotten(); time.Since(began) > 2*time.Minute {
			n.with(func() { n.wrong("F: a feeder stays off, and nothing holds it or pages", forgotten) })
			break
		}
	}
	n.putAllRight()
	n.orderAtDawn()
}

// forgotten returns the feeders that the mesh has left off for no reason, with nobody told.
func (n *night) forgotten() (off []*nightBreaker) {
	n.with(func() {
		off = n.breakersThat(func(b *nightBreaker) bool {
			byMesh := b.by == handOrder || b.by == handSag || b.by == handShed
			held := !b.heldByName.IsZero() || !b.heldByHand.IsZero() || b.moved.Before(n.resumed) || b.rested
			return b.open && byMesh && !held && !n.onScreens(b)
		})
	})
	return slices.DeleteFunc(off, func(b *nightBreaker) bool { return b.yard.pages() })
}

// onScreens reports whether a feeder is off for an order that needs it, or each dispatcher is told otherwise.
func (n *night) onScreens(b *nightBreaker) bool {
	needed := slices.Contains(n.order.named, b) && n.offByOrder() <= n.order.mw()
	return needed || b.by == handOrder && !slices.ContainsFunc(n.centres, func(c *nightCentre) bool {
		return len(c.desks["main"].screen().GetConcerns()) == 0
	})
}

// putAllRight has people mend the table, and deploy it.
func (n *night) putAllRight() {
	n.tell("people put all right")
	if n.has("unguarded") || n.has("south") {
		n.sign(func(body *manifest.Body) {
			for _, b := range n.breakers {
				setPoint(&body.Feeders[b.row], "operations", b.index)
				body.Feeders[b.row].Authority = 0
			}
		})
	}
	for _, y := range n.yards {
		if y.filed != n.newest() {
			y.restart(false, second, y.deploy)
		}
	}
	time.Sleep(5 * second)
}

// acknowledge tells the desks what only people know. A tie that SCADA opens after a restore looks like one that protection has.
func (n *night) acknowledge() {
	for row, f := range n.newest().Feeders {
		for _, c := range n.centres {
			if f.Retired || row == n.breakers[nightTie].row {
				_ = c.desks["main"].Acknowledge([]string{f.Name}, n.now()) // A desk refuses one that it has forgotten.
			}
		}
	}
}

func (n *night) orderAtDawn() {
	const mw, rotation = 2 * nightFeederMW, 30
	var include []string
	tie := n.breakers[nightTie]
	_ = n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(0.0), StageS: nightStageSeconds}) // The next order is judged.
	time.Sleep(3 * second)
	n.happens(func() {
		for _, b := range n.breakers {
			if b != tie || b.shedByOrder() || b.open && b.tripped && !b.rested {
				n.move(b, false, handCrew)
			}
			if b.spared {
				include = append(include, n.newest().Feeders[b.row].Name)
			}
		}
	}, "SCADA closes all that has been shed")
	time.Sleep(15 * second)
	n.happens(func() { n.move(tie, true, handCrew) }, "SCADA opens the tie")
	time.Sleep(3 * second)
	n.happens(n.acknowledge, "the dispatchers acknowledge the tie, and the feeders that have left the table")
	err := n.give(n.centres[1], &qmeshv1.OrderRequest{Mw: new(mw), RotateS: rotation, StageS: nightStageSeconds, Include: include})
	met := func() bool { return n.order.closes >= 2 && n.offByOrder() == mw }
	for began := time.Now(); err == nil && !n.holds(met) && time.Since(began) < 3*rotation*second; {
		time.Sleep(second)
	}
	time.Sleep(3 * second)
	n.with(func() {
		concerns := strings.Join(n.centres[1].desks["main"].screen().GetConcerns(), "; ")
		if err != nil || !met() {
			n.wrong("F: an order is not met, or does not rotate", cmp.Or[any](err, concerns))
		} else if concerns != "" {
			n.wrong("E: all is well, and a screen says otherwise", concerns)
		}
	})
}
