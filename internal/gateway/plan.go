package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const byOperator = "an operator has shed, so only an operator restores"

// conflictShown is the least time for which a conflict is reported, so that it is scraped however brief its orders are.
const conflictShown = 30 * time.Second

// plan is what a subject's orders ask for. It follows from the set of them, and not from when or in which order they came.
type plan struct {
	// whole is the time before which gateways' proposals may be missing.
	whole time.Time
	// newest is the last order, and standing the last that is not barred.
	newest, standing *order
	// An event is the orders that answered one spell of one condition. first began it, and level is the first that asked for the most.
	first, level *order
	// reach is level, unless an order for less came after that had expired. An event may have ended unseen between the two.
	reach *order
	// calm is the latest that calmIn gives for any order so far.
	calm int64
	// manual is set from an operator's order to shed until an operator takes any of it back, across events.
	manual bool
	// shed holds the outputs that have been ordered to shed, and not to be restored since.
	shed map[*output]shedding
	// refused is a gateway's proposal that has been set aside since the last order, if any.
	refused *order
	// guessed holds the outputs that have restored since the last shed by hand, and that the file links to no other.
	guessed map[*output]bool
	// restorable holds the questions that have not been put since a gateway's proposal shed, and since any order by hand.
	restorable []*question
	// holds has the sheds by hand that stand.
	holds []hold
	// elsewhere is set if other gateways may have shed on a lower bound, which this one does not act on.
	elsewhere bool
	// claims holds the orders that write to each output and that none has undone, oldest first. Each only adds to those before it.
	claims    map[*output][]*claim
	conflicts map[*output]conflict
}

// shedding is the first order that an output is shed by, and whether an operator's is among them.
type shedding struct {
	first  *order
	byHand bool
}

// claim is an order's part in one output.
type claim struct {
	*order
	row *write
	// event is the first order of its event.
	event *order
	// raiseOnly is set if more that is in effect must stay.
	raiseOnly bool
	// opposed is set if that is because another agent has shed by hand. An amount that stays for that reason is an alarm.
	opposed bool
	// overtaken is set if a newer order has left the output alone. It is then only read back, and if that order may have undone it, only until it has taken.
	overtaken, mayBeUndone bool
	// bar is why it must not be written, if it must not.
	bar string
	// news is the time from which an order that is not known could overrule it.
	news time.Time
	// calm is the plan's, as it was when the order came.
	calm int64
	// encores are the later proposals of the same restore.
	encores []*claim
}

func (c *claim) value() float64 { return c.row.values[c.Winner] }

// conflict names another authority's order that asked for something else.
type conflict struct {
	with string
	ends time.Time
}

// planOf needs the ledger's lock.
func (g *Gateway) planOf(subject string) *plan {
	p := g.ledger.plans[subject]
	if p != nil {
		return p
	}
	p = &plan{whole: g.ledger.Whole, shed: map[*output]shedding{}, guessed: map[*output]bool{}, claims: map[*output][]*claim{}, conflicts: map[*output]conflict{}}
	for _, o := range g.ledger.Orders {
		if q := g.questions[o.Question]; q != nil && q.subject == subject && !o.Void {
			p.take(q, o)
		}
	}
	g.ledger.plans[subject] = p
	return p
}

// last is the order from which a calm is counted.
func (p *plan) last() *order { return cmp.Or(p.refused, p.newest) }

// take applies the next order.
func (p *plan) take(q *question, o *order) {
	if p.calm = max(p.calm, calmIn(o.orderRef)); o.Bound && !q.lowerBound {
		p.elsewhere = p.elsewhere || (automatic(o.ID) && !p.manual)
		return
	}
	p.manual = p.manual || o.Manual
	claims, unasked := p.claimsOf(q, o), q.restoring() && automatic(o.ID)
	opposed := !unasked && p.meetsHold(q, o, claims)
	undoes := !unasked && p.barCloses(o, claims)
	// These take back more than their rows here, since an amount by hand is a total.
	undoes = undoes || (opposed && (q.restoring() || o.Winner == q.otherwise || (q.ordered && !o.onlyAdds())))
	if undoes && onlyTakesBack(q, o, claims) {
		p.setAside(o, claims)
		return
	}
	p.refused = nil
	// Whoever may not undo a shed may not reduce it either.
	raises := opposed && q.ordered && p.standing.Question == q.name && q.stages(o.ID, p.standing.Winner, o.Winner)
	again := unasked && p.standing != nil && p.standing.Question != q.subject
	if again {
		p.noteEncores(q, o, claims)
	}
	p.restorable = slices.DeleteFunc(p.restorable, func(other *question) bool { return other == q || !automatic(o.ID) })
	if p.elsewhere = false; again && len(claims) == 0 && len(q.writes) > 0 {
		return // It has been restored already, so whatever is open now was opened by somebody else.
	}
	adds := again || raises || (p.standing != nil && q.adds(p.standing.orderRef, o.orderRef))
	followUp := automatic(o.ID) && p.lasts(q, o.Opened) && q.adds(p.newest.orderRef, o.orderRef)
	if !followUp {
		p.first = o
	}
	if !followUp || q.deeper(o.ID, o.Winner, p.level.Winner) {
		p.level = o
	}
	if !followUp || q.deeper(o.ID, o.Winner, p.reach.Winner) || (o.Winner != p.reach.Winner && o.Opened.After(p.newest.Expires)) {
		p.reach = o
	}
	if p.newest = o; !q.restoring() && automatic(p.level.ID) {
		p.restorable = slices.Clone(q.restoredBy)
	}
	barred := unasked && (p.manual || slices.ContainsFunc(claims, func(c *claim) bool { return c.bar == byOperator }))
	before := maps.Clone(p.claims)
	p.supersede(q, o, claims, adds, barred)
	for _, c := range claims {
		c.opposed = opposed && q.ordered && !o.onlyAdds()
		c.event, c.raiseOnly = p.first, c.opposed || (o.onlyAdds() && (q.ordered || followUp || (adds && !o.Opened.After(p.standing.Expires))))
		p.noteConflict(c, before[c.row.output], adds)
		p.claims[c.row.output] = append(p.claims[c.row.output], c)
		p.noteShed(c)
	}
	if !barred {
		p.standing = o
	}
	if !automatic(o.ID) && !o.TakenBack {
		p.manual = o.Manual || (!q.restoring() && o.Winner != q.otherwise)
		p.noteHolds(q, o, claims)
	}
}

// supersede drops the claims that an order undoes. The rest stay under watch, so that no alarm is lost with an order for other equipment.
func (p *plan) supersede(q *question, o *order, claims []*claim, adds, barred bool) {
	claims = slices.DeleteFunc(slices.Clone(claims), func(c *claim) bool { return c.bar != "" })
	for output, earlier := range p.claims {
		p.claims[output] = slices.DeleteFunc(slices.Clone(earlier), func(old *claim) bool {
			undone, maybe := old.undoneBy(q, o, claims)
			if barred { // Only the part that is not barred supersedes, and only what it undoes.
				return undone && len(claims) > 0 && !old.row.question.restoring()
			}
			if adds && !old.overtaken {
				return false
			}
			old.overtaken, old.mayBeUndone = true, old.mayBeUndone || maybe
			return undone || old.bar != ""
		})
	}
}

// undoneBy reports whether an order with these claims ends an earlier claim, and if not, whether it may have moved the same equipment.
func (c *claim) undoneBy(its *question, o *order, claims []*claim) (undone, maybe bool) {
	row, q := c.row, c.row.question
	written := 0
	for _, newer := range claims {
		if newer.row.sharesEquipment(row) || slices.Contains(newer.row.undoes, row.output) {
			return true, false
		}
		if row.guessed && slices.Contains(row.undoes, newer.row.output) {
			written++
		}
	}
	switch {
	case q.restoring():
		return its != q && written > 0 && written == len(row.undoes), its != q && written > 0
	case its != q: // The only restore there is undoes everything, here by other hands.
		return false, len(its.writes) == 0 && q.restorers == 1
	}
	// An amount is a total, and the choice that asks for nothing takes all back. Other options may move the same breaker, by another coil or by other hands.
	paired := slices.ContainsFunc(q.writes, func(other *write) bool { return other != row && other.sharesEquipment(row) })
	return q.ordered || o.Winner == q.otherwise, !paired && q.restorers == 0
}

// claimsOf returns what an order writes. A gateway's proposal restores only what a gateway's proposal has shed, output by output.
func (p *plan) claimsOf(q *question, o *order) (claims []*claim) {
	for _, row := range q.writes {
		if _, writes := row.values[o.Winner]; !writes {
			continue
		}
		c := &claim{order: o, row: row, news: o.Opened, calm: p.calm}
		if !q.restoring() || !automatic(o.ID) || p.mayRestore(c) {
			claims = append(claims, c)
		}
	}
	return claims
}

// mayRestore reports whether a gateway's proposal has anything to restore at an output, and bars it if that is not for a gateway to do.
func (p *plan) mayRestore(c *claim) bool {
	open, byHand := 0, p.manual
	for _, o := range c.row.undoes {
		if s, is := p.shed[o]; is {
			open, byHand = open+1, byHand || s.byHand
			c.news = slices.MinFunc([]time.Time{c.news, s.first.Opened}, time.Time.Compare)
		}
	}
	q, earlier := c.row.question, p.claims[c.row.output]
	switch {
	case byHand, slices.ContainsFunc(p.holds, func(h hold) bool { return len(h.closed) > 0 && h.bars(c) }):
		c.bar = byOperator
	case p.standing == nil, open == 0 && !automatic(p.standing.ID) && p.standing.Opened.Before(p.whole):
		c.bar = "no order to shed is known here, so only an operator restores"
	case open > 0 && open < len(c.row.undoes) && c.row.guessed:
		c.bar = "only some outputs were shed, and nothing says which of them this one restores. Give both rows one confirm point"
	case len(c.row.undoes) == 0:
		return p.standing.Question == q.subject
	case open == 0: // It may be a further stage of restoring.
		if len(earlier) == 0 {
			return false
		}
		last := earlier[len(earlier)-1]
		return !last.overtaken && last.Question == q.name && q.deeper(c.ID, c.Winner, last.Winner)
	}
	return true
}

func (p *plan) noteShed(c *claim) {
	q, o := c.row.question, c.row.output
	switch {
	case c.bar != "":
	case q.restoring():
		if c.Winner != q.otherwise && !p.restoresPart(c) {
			for _, undone := range c.row.undoes {
				delete(p.shed, undone)
			}
		}
	case c.Winner == q.otherwise:
		delete(p.shed, o)
	default:
		if !automatic(c.ID) {
			clear(p.guessed)
		}
		p.shed[o] = shedding{cmp.Or(p.shed[o].first, c.order), p.shed[o].byHand || (!automatic(c.ID) && !c.TakenBack)}
	}
}

// noteConflict compares a claim with the order that stood before it. That may have written elsewhere, as to a trip coil and not a close coil.
func (p *plan) noteConflict(c *claim, before []*claim, adds bool) {
	if c.bar != "" {
		return
	}
	rival, differs := p.standing, false
	if len(before) > 0 {
		last := before[len(before)-1]
		if differs = last.value() != c.value(); differs && last.contends(c.orderRef) {
			rival = last.order
		}
	}
	switch {
	case rival != nil && rival.contends(c.orderRef) && (differs || (!adds && (rival.Question != c.Question || rival.Winner != c.Winner))):
		p.conflicts[c.row.output] = conflict{
			with: fmt.Sprintf("authority %q ordered %q in slot %d", rival.Authority, rival.Winner, rival.Slot),
			ends: slices.MaxFunc([]time.Time{rival.Expires, c.Expires, c.Opened.Add(conflictShown)}, time.Time.Compare),
		}
	case differs || len(before) == 0:
		delete(p.conflicts, c.row.output)
	}
}

// onlyAdds reports whether an order may ask for more than earlier ones on its question, and never for less.
func (r orderRef) onlyAdds() bool { return r.Bound || automatic(r.ID) }

func (r orderRef) compare(other orderRef) int {
	return cmp.Or(r.Opened.Compare(other.Opened), cmp.Compare(r.Authority, other.Authority), cmp.Compare(r.Slot, other.Slot))
}

// contends reports whether two orders are of different authorities, and were in force together.
func (r orderRef) contends(other orderRef) bool {
	return r.Authority != other.Authority && !r.Opened.After(other.Expires) && !other.Opened.After(r.Expires)
}
