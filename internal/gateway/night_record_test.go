package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/verify"
)

// The judge keeps its own record of what people have ordered, from the tallies. All here needs the night's lock, and goes by elapsed time.

type nightRecord struct {
	order nightOrder
	// down holds who stands down in each authority, and resumers who has tried to end that.
	down, resumers map[string][]string
	// stoodDown and resumed are when a stand-down last began and ended, in any authority.
	stoodDown, resumed time.Time
	// ordered is when a person last gave an order that may close, and shed when gateways last gave one for a sag.
	ordered, shed time.Time

	// disturbed is when something last happened that takes time to reach a desk, and decided when a person last ordered or signed something.
	disturbed, decided time.Time
	// signed is when a manifest last was.
	signed time.Time
	// lostDesk is when a dispatcher last got a blank disk.
	lostDesk time.Time
	// faults counts those that are under way.
	faults            int
	sagging, misdated bool
	// surplusTrips holds the trips that nothing has made good yet, and staged is the last close of a stage.
	surplusTrips []surplusTrip
	staged       time.Time
	calmScreens  int
}

// surplusTrip is an order's, at which steps had so many feeders off already.
type surplusTrip struct {
	at  time.Time
	off int
}

// nightOrder is the dispatchers' standing order.
type nightOrder struct {
	step.Order
	began, stepped time.Time
	// named holds the feeders that its last step has off.
	named []*nightBreaker
	// yielded is set once people have closed one of its feeders while it stood still.
	yielded bool
	// closes counts those of its steps.
	closes int
}

func (o *nightOrder) mw() float64 { return float64(o.KW) / 1000 }

type yardRecord struct {
	// sagged is when its meter last began to ask for a shed, and calmed when it last ceased to.
	sagged, calmed time.Time
	lostState      time.Time
}

type breakerRecord struct {
	// heldByName and heldByHand are when `qmesh open` and a shed by hand have taken hold of it, or zero.
	heldByName, heldByHand time.Time
	spared                 bool
	// reserving is set while a sag has it as a reserve, whatever orders do to it meanwhile. rested is set if that has ended since it opened.
	reserving, rested bool
	// claimed is set if a sag's shed has found it off by an order. tripped is set if it has read open ever since an order's trip.
	claimed, tripped bool
	// closedByPerson is when one last did. lockedWhileOff is when a lockout was last in sight since it opened.
	closedByPerson, lockedWhileOff time.Time
	// lastClose is the tally of its last close, and reserved when that was a reserve's.
	lastClose *verify.Outcome
	reserved  time.Time
	// due is since when nothing has stood in the way of its trip in a sag, and wanted since when its own meter has asked for that.
	due, wanted time.Time
	renamed     time.Time
	// faulty is set while it is slow or stuck.
	faulty bool
}

func (n *night) standsDown() bool { return len(n.down["main"])+len(n.down["south"]) > 0 }

func (n *night) breakersAt(rows []int) []*nightBreaker {
	return n.breakersThat(func(b *nightBreaker) bool { return slices.Contains(rows, b.row) })
}

func (n *night) recordTally(o *verify.Outcome) {
	if given, is := o.Directive(); is {
		n.tell("  saved in %s: %v: %s %v", o.Authority, o.Proposer, given.Do, n.breakersAt(given.Feeders))
		n.recordDirective(o.Authority, given)
	} else if m, is := o.Step(); is {
		n.tell("  saved in %s: %v: step %s of %v MW, opens %v, keeps %v", o.Authority, o.Proposer, o.ID, step.MW(m.Order.KW), n.breakersAt(m.Open), n.breakersAt(m.Keep))
		n.recordStep(o.Authority, m)
	} else {
		n.tell("  saved in %s: %v: %.24s: %q %v", o.Authority, o.Proposer, o.Body, o.Winner, slices.DeleteFunc(slices.Clone(o.Votes), func(votes int) bool { return o.Ordered && votes == 0 }))
		n.recordQuestion(o)
	}
}

func (n *night) recordStep(authority string, m *step.Motion) {
	if authority != "main" {
		return
	}
	if m.Since == 0 {
		n.order, n.ordered, n.decided = nightOrder{Order: m.Order, began: time.Now()}, time.Now(), time.Now()
	}
	n.order.stepped, n.order.named = time.Now(), n.breakersAt(m.Off())
}

func (n *night) recordDirective(authority string, given *step.Directive) {
	if given.Do != step.Closed && given.Do != step.Recap {
		n.decided = time.Now()
	}
	if n.down == nil {
		n.down, n.resumers = map[string][]string{}, map[string][]string{}
	}
	switch given.Do {
	case step.StandDown:
		n.down[authority], n.resumers[authority], n.stoodDown = append(n.down[authority], given.Proposer), nil, time.Now()
	case step.Resume:
		both := slices.ContainsFunc(n.resumers[authority], func(other string) bool { return other != given.Proposer })
		stood := len(n.down[authority])
		n.resumers[authority] = append(n.resumers[authority], given.Proposer)
		n.down[authority] = slices.DeleteFunc(n.down[authority], func(giver string) bool { return both || giver == given.Proposer })
		if len(n.down[authority]) < stood {
			n.resumed = time.Now()
		}
	}
	for _, word := range given.Words { // It ends an `open` that has never taken.
		for _, b := range n.breakersAt(word.Feeders) {
			if !b.open {
				b.heldByName = time.Time{}
			}
		}
	}
	for _, b := range n.breakersAt(given.Feeders) {
		switch given.Do {
		case step.Open:
			b.heldByName = cmp.Or(b.heldByName, time.Now())
		case step.Spare, step.Include:
			b.spared = given.Do == step.Spare
		}
	}
}

func (n *night) recordQuestion(o *verify.Outcome) {
	sheds := o.Ordered && o.Amount.AtLeast == "30"
	switch by := handOf(o); {
	case by == handSag && (sheds || o.Winner == "connect"):
		n.shed = time.Now()
		for _, b := range n.breakersThat((*nightBreaker).staged) {
			b.claimed = b.claimed || sheds && b.open && b.by == handOrder
		}
	case by == handRestore && string(o.Body) == "release" && o.Winner == "restore":
		tie := n.breakers[nightTie]
		tie.rested = tie.open
	case by == handUnshed && o.Winner == "restore":
		n.ordered = time.Now()
		for _, b := range n.breakers {
			b.heldByHand = time.Time{}
		}
	case by == handShed && sheds:
		for _, b := range n.breakersThat((*nightBreaker).staged) {
			b.heldByHand = time.Now()
		}
	}
}

func handOf(o *verify.Outcome) nightHand {
	restores, byHand := string(o.Body) == "restore" || string(o.Body) == "release", slices.Contains(nightDispatchers, o.Proposer)
	switch {
	case step.Is(o.Body):
		return handOrder
	case step.IsDirective(o.Body):
		return handName
	case byHand && restores:
		return handUnshed
	case byHand:
		return handShed
	case restores:
		return handRestore
	}
	return handSag
}

func (n *night) recordHertz() {
	for _, y := range n.yards {
		if was := y.sagged.After(y.calmed); y.sags() && !was {
			y.sagged = time.Now()
		} else if !y.sags() && was {
			y.calmed = time.Now()
		}
	}
}

// recordMove comes before the breaker's last mover is forgotten.
func (n *night) recordMove(b *nightBreaker, open bool, by nightHand) {
	b.lockedWhileOff, b.due, b.wanted = time.Time{}, time.Time{}, time.Time{}
	if by != handOrder {
		b.reserving, b.closedByPerson = !open && by == handSag, time.Time{} // A person's move stands until a person or a sag changes it.
	}
	if open {
		b.tripped = by == handOrder || b.tripped && time.Since(b.moved) == 0
		return
	}
	b.heldByName, b.rested, b.claimed = time.Time{}, false, false
	if by != handCrew { // A hold outlasts a crew's close.
		b.heldByHand = time.Time{}
	}
	if by == handCrew || by == handName {
		b.closedByPerson = time.Now()
	}
	if by == handCrew && b.by == handOrder && b.moved.After(n.order.began) && time.Since(n.order.stepped) > stalledFor {
		n.order.yielded = true
	}
}

func (n *night) openedByOrder() []*nightBreaker {
	return n.breakersThat(func(b *nightBreaker) bool { return b.open && b.by == handOrder })
}

// shedByOrder reports whether a step has it off. One that a person has since taken hold of, or a reserve that is back at rest, may count either way.
// So may one of which both its gateway and a desk have lost their records, since a crew may have closed and opened it for all that they can tell.
// So may one that the order has released to a sag's shed, and an earlier order's that has left the table and cannot be read.
func (b *nightBreaker) shedByOrder() bool {
	n := b.yard.night
	forgotten := b.yard.lostState.After(b.moved) && n.lostDesk.After(b.moved)
	handedOver := b.claimed && !slices.Contains(n.order.named, b)
	abandoned := b.moved.Before(n.order.began) && (n.newest().Feeders[b.row].Authority != 0 || b.renamed.After(b.moved)) && b.miswired()
	return b.open && b.by == handOrder && b.heldByName.IsZero() && b.heldByHand.IsZero() && !b.rested && !forgotten && !handedOver && !abandoned
}

// miswired reports whether its gateway's file has other points for it than the newest table.
func (b *nightBreaker) miswired() bool {
	filed, newest := b.yard.filed.Feeders, &b.yard.night.newest().Feeders[b.row]
	return b.row < len(filed) && (filed[b.row].Point("position") != newest.Point("position") || filed[b.row].Point("lockout") != newest.Point("lockout"))
}

func (n *night) offByOrder() float64 {
	return nightFeederMW * float64(len(n.breakersThat((*nightBreaker).shedByOrder)))
}
