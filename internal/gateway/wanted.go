package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// wanted is the claim that an output is to follow, and how far it has got.
type wanted struct {
	*claim
	*progress
	// passed is an earlier claim for more, which the output has not been seen to reach, and owed is one that still calls for an alarm. Each may be nil.
	passed, owed *claim
	// refusal is a later claim that is barred, or nil.
	refusal *claim
}

// left returns how much longer an order is in force, and notes if its time has run out. It needs the ledger's lock.
func (g *Gateway) left(o *order) time.Duration {
	if o.Over = o.Over || time.Now().After(o.end); o.Over {
		return 0
	}
	return g.clock.Left(o.Expires, o.end)
}

// early reports whether an order is dated ahead of this machine's clock.
func (g *Gateway) early(o *order) bool { return o.Opened.Sub(g.clock.Own()) > tally.ClockAllowance }

func (g *Gateway) inForce(o *order) bool { return g.left(o) > 0 && !g.early(o) }

// chosen returns the claim that an output is to follow, or nil: the newest, unless an earlier one for more has yet to be carried out. It needs the ledger's lock.
func (g *Gateway) chosen(o *output) (choice *claim) {
	for _, c := range g.planOf(o.subject).claims[o] {
		if choice == nil || !g.outlasts(choice, c) {
			choice = c
		}
	}
	if choice == nil {
		return nil
	}
	return g.performer(choice)
}

func (g *Gateway) outlasts(c, later *claim) bool {
	p := c.Outputs[c.row.key()]
	if c.bar == "" && later.bar != "" {
		return p == nil || !p.Released
	}
	if c.bar != "" || !later.lessThan(c) {
		return false
	}
	if p != nil && p.Stage == sent && later.event == c.event && (c.row.readBack == nil || p.writeOnly || c.row.memory.Pulses) {
		return true // Nothing will ever show it to be gone.
	}
	return g.left(c.order) > 0 && (p == nil || p.Stage == due || p.Stage == sent)
}

// lessThan reports whether a claim asks for less than an earlier one, and must take nothing back.
func (c *claim) lessThan(earlier *claim) bool {
	return c.raiseOnly && c.Question == earlier.Question && c.value() != earlier.value() && c.row.question.deeper(c.ID, earlier.Winner, c.Winner)
}

// repeats reports whether a claim is a gateway's proposal of what an earlier one of its event has asked for.
func (c *claim) repeats(earlier *claim) bool {
	return c.order != earlier.order && c.event == earlier.event && c.value() == earlier.value() && c.bar == "" && earlier.bar == ""
}

// follow sets what an output is to do, which is nil if nothing is wanted of it. It is for the output's writer, and needs the ledger's lock.
func (g *Gateway) follow(o *output) *wanted {
	g.voidFarOrder(o.subject)
	o.wanted = nil
	c := g.chosen(o)
	if c == nil {
		return nil
	}
	claims := g.planOf(o.subject).claims[o]
	w := &wanted{claim: c, progress: c.Outputs[o.key()]}
	if w.progress == nil || w.Value != c.value() { // The file may have been edited.
		w.progress = c.progressAfter(claims)
		c.begin(o.key(), w.progress)
	}
	if last := claims[len(claims)-1]; last.order != c.order && (last.bar != "" || last.opposed) {
		w.refusal = last
	}
	w.passed = c.unreached(claims)
	w.owed = c.unreached(slices.DeleteFunc(slices.Clone(claims), func(earlier *claim) bool {
		late := c.Opened.Sub(earlier.Expires)
		return earlier.event != c.event && late > 0 && (automatic(earlier.ID) || late > watchFor)
	}))
	// Once an event is over, people are free to undo by hand what it did.
	byHand := slices.ContainsFunc(claims, func(c *claim) bool { return !automatic(c.ID) })
	old := g.clock.Own().Sub(c.Expires) > watchFor
	ended := g.planOf(o.subject).newest.Cleared && !byHand && w.Stage == taken
	w.Released = w.Released && (old || !w.Aged) // If only a clock that ran ahead made it old, its alarm comes back.
	if g.left(c.order); !w.Released && c.Over && (old || ended) && (c.row.question.restoring() || c.row.question.asked() == "") {
		w.Released, w.Aged = true, !ended
	}
	if (w.Released && old) || ((w.Released || c.mayBeUndone) && w.Stage == taken) {
		return nil
	}
	o.wanted = w
	return w
}

// unreached returns the greatest of the claims for more than c, unless it has arrived.
func (c *claim) unreached(claims []*claim) (most *claim) {
	for _, earlier := range claims {
		if earlier.bar == "" && c.lessThan(earlier) && (most == nil || !earlier.lessThan(most)) {
			most = earlier
		}
	}
	if most != nil && most.Outputs[c.row.key()].hasArrived() {
		return nil
	}
	return most
}

func (p *progress) hasArrived() bool { return p != nil && (p.Stage == taken || p.Accepted > 0) }

// mayHavePulsed reports whether a command must count as carried out, if the output is one that would not show it.
func (p *progress) mayHavePulsed() bool { return p.Final || p.hasArrived() }

// progressAfter returns where a claim starts. A proposal within an event writes nothing again that has been done for that event.
func (c *claim) progressAfter(claims []*claim) *progress {
	fresh, row := &progress{Value: c.value(), Stage: due, since: time.Now()}, c.row
	for _, earlier := range slices.Backward(claims) {
		p := earlier.Outputs[row.key()]
		if p == nil || earlier.order == c.order || (p.Stage == due && c.repeats(earlier)) {
			continue
		}
		same := *p
		same.Released, same.lapsed, same.pastRead = false, false, false
		blind := row.readBack == nil || p.writeOnly
		inForce := !c.Opened.After(earlier.Expires)
		switch {
		case !c.repeats(earlier):
		case row.question.restoring(), p.Doubted && c.direction() == closesBreaker:
			return &same
		case c.mayHaveClosed(p) && (inForce || !c.calmSince(earlier)):
			return &same
		case c.calmSince(earlier) && (blind || row.mayPulse || c.mayHaveClosed(p)): // It is a new event, which this gateway's meter has not shown.
		case (blind || row.mayReset(p.Value)) && !inForce && !row.question.unbrokenSince(cmp.Or(earlier.seen, earlier.watchedFrom)): // It may be a new event, and no read would show that.
		case p.Doubted && (row.pulses(p.Value) || (p.Final && row.mayReset(p.Value))):
			return &same
		case p.Stage == barred:
		case row.mayReset(p.Value) && p.mayHavePulsed():
			same.Spent = maxCommands
			return &same
		case !blind: // It is read first, and written only if it differs.
			same.Stage, same.Spent, same.Accepted, same.Final, same.since = sent, 0, 0, false, time.Now()
			return &same
		case p.Final, row.pulses(p.Value) && !p.standby, p.Accepted > 0 && (row.scale == 0 || inForce):
			return &same
		}
		break
	}
	return fresh
}

// voidFarOrder sets aside a subject's newest order if it was saved while the voters' clocks ran ahead. It would outrank every true
// order until its date. That looks like a true order seen by a slow clock, until one that its opener did not know comes in its own time.
func (g *Gateway) voidFarOrder(subject string) {
	far := g.planOf(subject).newest
	if far == nil || far.Opened.Sub(g.clock.Latest()) <= tally.ClockAllowance {
		return
	}
	if slices.ContainsFunc(g.ledger.Orders, func(o *order) bool {
		unknownToIt := o.Authority != far.Authority || o.Slot > far.Previous
		return o.seen.Sub(far.seen) > justNow && unknownToIt && g.inForce(o) && o.Opened.After(g.clock.Began())
	}) {
		far.Void = true
		g.log.Warn("order is passed over, since it was saved under clocks that ran ahead", "authority", far.Authority, "slot", far.Slot, "id", far.ID)
		delete(g.ledger.plans, subject)
		g.voidFarOrder(subject)
	}
}
