package desk

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

const (
	// credible is how many times its usual load a feeder is believed to carry. So a liar cannot claim the whole order for its own.
	credible = 2
	// longestText bounds each of a gateway's reasons.
	longestText = 300
	// openShare is the share of its load below which a feeder's meter shows a trip.
	openShare = 0.05
)

// heard is what a gateway has last said of the feeders that are its own.
type heard struct {
	from string
	// at is when the report came, and sent when it left by the gateway's clock.
	at, sent         time.Time
	step             uint64
	watchOnly, sheds bool
	refused, differs string
	breakers         map[int]*report.Breaker
	// elder is set if it is of version 6, and explains if it says why a breaker could not close.
	elder, explains bool
	counted         []int
	// word is its newest, or nil. believed is the verdict of the table judgedBy on that.
	word     *step.Word
	judgedBy *step.Table
	believed bool
}

// Load is a feeder's, as it was measured or as the table gives it.
type Load struct {
	KW       uint64 `json:"kw"`
	Measured bool   `json:"measured,omitempty"`
}

func (d *Desk) load(at int, mw *float64) Load {
	usual := d.Table.Feeder(at).UsualKW
	if mw == nil {
		return Load{KW: usual}
	}
	return Load{uint64(min(max(0, math.Round(*mw*1000)), float64(credible*usual))), true}
}

// loadBefore returns a feeder's load as it was last reported before a step. A meter may show the trip sooner than the contact.
func (d *Desk) loadBefore(at int, slot uint64, now time.Time) Load {
	if s, seen := d.sight(at, now); seen && s.step < slot && s.Position == report.Closed {
		return d.load(at, s.MW)
	}
	return d.load(at, nil)
}

func bounded(feeders []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(feeders[:min(len(feeders), report.MostCounted)])))
}

func clip(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), longestText)], ""))
}

// Reported takes a gateway's report.
func (d *Desk) Reported(from string, r *report.Report, now time.Time) {
	d.noteBoards(from, r, now)
	own := d.Table.Of(from)
	for _, at := range d.unlisted() {
		if slices.Contains(d.Table.Gateways(at), from) {
			own = append(own, at)
		}
	}
	// A feeder that has left the table may come back, and must not find an old word.
	if len(own) == 0 {
		d.forgetReports(from)
		return
	}
	told := slices.Concat(own, d.formerFeeders(from))
	h := &heard{
		from: from, at: now, sent: r.Sent, step: r.Steps[d.Table.Authority], watchOnly: r.WatchOnly, sheds: r.Sheds,
		differs: clip(strings.Join(r.Differs, "; ")), breakers: map[int]*report.Breaker{},
	}
	h.elder, h.explains, h.counted = !r.Signs, r.Explains, bounded(r.Counted[d.Table.Authority])
	if w := r.Words[d.Table.Authority]; w != nil && len(w.Feeders) <= len(own) {
		h.word = w
	} else if last := d.reports[from]; last != nil { // A standby may run as the same agent.
		h.word = last.word
	}
	if len(r.RefusedIn) == 0 || slices.Contains(r.RefusedIn, d.Table.Authority) {
		h.refused = clip(r.Refused)
	}
	for _, at := range told {
		rows := d.Table.Namesakes(at)
		isIt := func(b report.Breaker) bool {
			return slices.ContainsFunc(rows, func(row int) bool { return d.Table.Feeder(row).Name == b.Name })
		}
		if i := slices.IndexFunc(r.Breakers, isIt); i >= 0 {
			b := r.Breakers[i]
			b.Why, b.CannotClose, b.NeedsNewOrder, h.breakers[at] = clip(b.Why), clip(b.CannotClose), clip(b.NeedsNewOrder), &b
		}
	}
	d.keep(h, told)
	d.takeStepOfFastClocks(now)
	d.observe(own, now)
}

// formerFeeders returns those that a gateway has reported on, and that are in the table no more.
func (d *Desk) formerFeeders(gateway string) (feeders []int) {
	for _, filed := range []map[int]*heard{d.closers, d.twins} {
		for at, h := range filed {
			if h.from == gateway && !d.Table.Lists(at) && d.Table.Feeder(at) != nil {
				feeders = append(feeders, at)
			}
		}
	}
	return feeders
}

func (d *Desk) forgetReports(gateway string) {
	its := func(_ int, h *heard) bool { return h.from == gateway }
	delete(d.reports, gateway)
	maps.DeleteFunc(d.closers, its)
	maps.DeleteFunc(d.twins, its)
}

// keep files a report. That of a standby which runs as the closer's agent may be older than the closer's last, and must not pass for that.
func (d *Desk) keep(h *heard, own []int) {
	var closes, standsBy bool
	for _, at := range own {
		switch b := h.breakers[at]; {
		case d.Table.Gateways(at)[0] != h.from:
		case b != nil && b.Standby:
			d.twins[at], standsBy = h, true
		case b != nil:
			d.closers[at], closes = h, true
		case !slices.ContainsFunc(slices.Collect(maps.Values(h.breakers)), func(b *report.Breaker) bool { return b.Standby }):
			d.closers[at] = h
		}
	}
	if closes || !standsBy || d.silent(d.reports[h.from], h.at) {
		d.reports[h.from], d.Watches[h.from] = h, h.watchOnly
	}
}

// closerOf returns the last report of the process that closes a feeder, or nil.
func (d *Desk) closerOf(at int) *heard {
	first := d.Table.Gateways(at)[0]
	if h := d.closers[at]; h != nil && h.from == first {
		return h
	} else if twin := d.twins[at]; twin != nil && twin.from == first {
		return nil
	}
	return d.reports[first]
}

// unlisted returns the feeders that have left the table while they may have been off, and have not been seen to close.
func (d *Desk) unlisted() (feeders []int) {
	for at, t := range d.Turns {
		if (t.isOff() || t.undecided()) && !d.Table.Lists(at) && d.Table.Feeder(at) != nil && d.Standing.Began().Sub(t.Tripped) <= sameEmergency {
			feeders = append(feeders, at)
		}
	}
	slices.Sort(feeders)
	return feeders
}

// Unheard reports whether a gateway's first report may be on its way.
func (d *Desk) Unheard(now time.Time) bool {
	return slices.ContainsFunc(d.Table.Feeders, func(at int) bool { return d.unheard(at, now) })
}

func (d *Desk) unheard(at int, now time.Time) bool {
	return d.listening(now) && d.closerOf(at) == nil
}

// resuming reports whether gateways have yet to answer the first step after a stall.
func (d *Desk) resuming(now time.Time) bool {
	for _, h := range d.reports {
		if h.step < d.resumed.slot && now.Sub(d.resumed.at).Abs() < confirmWithin {
			return true
		}
	}
	return false
}

// silent reports whether a gateway has missed its regular reports, or has not answered a step.
func (d *Desk) silent(h *heard, now time.Time) bool {
	if h == nil || now.Sub(h.at) > 2*report.Every+confirmWithin || h.sheds && now.Sub(h.at) > report.EveryInAShed+confirmWithin {
		return true
	}
	asked := d.answered(now)
	return h.step < asked.slot && h.at.Sub(asked.at) < report.Every
}

// answered returns the newest step that every gateway should have answered by now, if there is one.
func (d *Desk) answered(now time.Time) (newest poll) {
	for _, p := range d.polls {
		if now.Sub(p.at) >= confirmWithin {
			newest = p
		}
	}
	return newest
}

// listening reports whether it is too soon after the start to call a gateway silent.
func (d *Desk) listening(now time.Time) bool {
	return d.answered(now).slot == 0 && now.Sub(d.started) < report.Every+confirmWithin
}

// sight is where a feeder stands, by the first of its gateways that says, unless another has seen it move since, or reads it open while the first only pretends.
type sight struct {
	*heard
	*report.Breaker
	// closer is set if that is the gateway that can close it.
	closer bool
}

// redate follows a clock that has been set back, or the report would pass for an answer to every step up to its date. It keeps its age by elapsed time.
func (h *heard) redate(now time.Time) {
	if h.at.Round(0).After(now.Round(0)) {
		h.at = now.Add(-max(0, now.Sub(h.at)))
	}
}

func (d *Desk) sight(at int, now time.Time) (s sight, seen bool) {
	reports := []*heard{d.closerOf(at), d.twins[at]}
	for _, gateway := range d.Table.Gateways(at)[1:] {
		reports = append(reports, d.reports[gateway])
	}
	for i, h := range reports {
		if !d.silent(h, now) {
			h.redate(now)
			if b := h.breakers[at]; b != nil && (b.Position == report.Open || b.Position == report.Closed) {
				trulyOpen := seen && s.watchOnly && !h.watchOnly && b.Position == report.Open
				// The first may have died since it spoke.
				if !seen || trulyOpen || b.Position != s.Position && h.watchOnly == s.watchOnly && h.at.After(s.at) && b.Moved.After(s.sent) {
					s, seen = sight{h, b, i == 0}, true
				}
			}
		}
	}
	return s, seen
}

// lastSeenOpen goes by the last word of a feeder's closer, however old that is.
func (d *Desk) lastSeenOpen(at int) bool {
	h := d.closerOf(at)
	if h == nil || h.breakers[at] == nil {
		return false
	}
	b := h.breakers[at]
	return b.Position == report.Open || b.Position == report.Unknown && b.Mover != nil && b.Mover.To == report.Open
}

// unseen reports whether no gateway says where a feeder of the table stands.
func (d *Desk) unseen(at int, now time.Time) bool {
	if !d.Table.Lists(at) {
		return false
	}
	_, seen := d.sight(at, now)
	return !seen
}

// knows reports whether a gateway had taken a step of a turn when it spoke. It may forget one that is long over.
func (s sight) knows(slot uint64, t *Turn) bool {
	opened := t.Tripped
	if slot != t.Slot {
		opened = latest(opened, t.Released)
	}
	return s.step >= slot || s.at.Sub(opened) > step.Lapse
}

// byAnotherHand reports whether it is known that no step has opened a breaker that reads open. Another shed earns a permit too.
func (s sight) byAnotherHand() bool {
	openedBy := func(hand report.Hand) bool { return s.closer && !s.Standby && s.OpenedBy(hand) }
	return openedBy(report.BySag) || openedBy(report.ByOperator) || openedBy(report.ByName) || !s.Permit && (s.Untripped || openedBy(report.ByOther))
}

// moved dates the breaker's last change, as far as that can be believed. This host's clock is no bound while it is plainly slow.
func (s sight) moved(notBefore time.Time) time.Time {
	notAfter := s.at
	if s.at.Before(notBefore) {
		notAfter = notBefore.Add(step.Lapse)
	}
	if s.Moved.Before(notBefore) || s.Moved.After(notAfter) {
		return s.at
	}
	return s.Moved
}

func (d *Desk) observe(feeders []int, now time.Time) {
	for _, at := range feeders {
		s, seen := d.sight(at, now)
		if !seen {
			d.recallTrip(at)
			continue
		}
		if d.noteTripByName(at, s); s.Position == report.Open {
			d.seenOpen(at, s, now)
		} else {
			d.seenClosed(at, s, now)
		}
		d.noteOut(at, s)
	}
}

// noteOut remembers that a feeder reads open, under each of its names.
func (d *Desk) noteOut(at int, s sight) {
	if s.Position == report.Open {
		for _, row := range d.Table.Namesakes(at) {
			if was := d.WasOut[row]; !was.After(d.Standing.Began()) || was.After(s.at) { // A date for each report would wear the disk.
				d.WasOut[row] = s.at
			}
		}
	} else if m := s.Mover; !s.explains || m != nil && m.To == report.Closed && m.By != "" && !s.ClosedByAPerson(time.Time{}) { // The mover may lag the contact.
		delete(d.WasOut, at)
	}
}

// recallTrip takes a gateway's word that a trip had shown, though it cannot read the breaker now.
func (d *Desk) recallTrip(at int) {
	h, t := d.closerOf(at), d.turn(at)
	if h == nil || h.breakers[at] == nil || !t.wanted() || !t.undecided() {
		return
	}
	if b := h.breakers[at]; b.Position == report.Unknown && b.OpenedBy(report.ByStep) && !b.Mover.At.Before(t.Tripped) && !b.Mover.At.After(h.sent) {
		t.Off, t.WatchOnly = b.Mover.At, h.watchOnly
	}
}

// stepOrder returns a breaker's newest order if that is a step of this authority, and otherwise an empty one.
func (d *Desk) stepOrder(s sight) *report.Order {
	if o := s.Order; o != nil && o.Authority == d.Table.Authority && strings.HasPrefix(o.ID, step.IDPrefix) {
		return o
	}
	return &report.Order{}
}

// noteLoad takes the load that the gateway read when the trip came. A standby may have had that after the breaker.
func (d *Desk) noteLoad(at int, s sight) {
	if o, t := d.stepOrder(s), d.turn(at); o.Wants == report.Open && o.Before != report.Open && o.MWBefore != nil && s.closer {
		t.Load = d.load(at, o.MWBefore)
	}
}

// adopt begins a turn for a feeder that an unknown step has opened. A host with a new disk hears of older steps only so.
func (d *Desk) adopt(at int, s sight, now time.Time) {
	o, t := d.stepOrder(s), d.turn(at)
	stillShed := o.Wants == report.Open && !o.Undone || o.Stage != report.Done && !s.OtherShed
	if t.Held || !stillShed || s.byAnotherHand() || o.Slot <= t.Changed || o.Slot > s.step || d.live(now) && o.Slot > max(d.Standing.Slot, d.ledger.Newest().Slot) {
		return
	}
	t = &Turn{Slot: t.Slot, Changed: t.Changed, Tripped: s.moved(time.Unix(0, 0)), Held: true, Load: d.load(at, nil)}
	if d.Turns[at] = t; o.Wants == report.Closed && d.Standing.Action(at) == step.Release {
		t.Released, t.Expires = t.Tripped, now.Add(step.ValidFor)
	}
}

func (d *Desk) seenOpen(at int, s sight, now time.Time) {
	justEnded := now.Sub(d.turn(at).ended) < report.Every // No outage begins then, or a liar could fill the record.
	if !justEnded {
		d.adopt(at, s, now)
	}
	o, t := d.stepOrder(s), d.turn(at)
	if t.isOff() {
		d.stillOpen(at, s, now)
	}
	if t.isOff() && t.OffBy == 0 && o.Slot == t.Slot { // A standby may have told of the trip first.
		d.noteLoad(at, s)
	}
	slow := t.Off.IsZero() && !s.OtherShed && (now.Sub(t.Tripped) < 2*step.ValidFor || s.Permit && t.Slot > 0 && o.Slot >= t.Slot)
	foundOpen := o.Before == report.Open && s.closer
	byOthers := s.byAnotherHand() || !s.Permit && (!t.On.IsZero() || t.Failed == openedByOthers || o.Wants == report.Open && (o.Undone || foundOpen))
	switch {
	case t.isOff(), !t.Held && !slow, !s.knows(t.Slot, t):
	case byOthers, !t.On.IsZero() && (o.Wants != report.Open || o.Undone && !s.Permit):
		t.Failed = cmp.Or(t.Failed, openedByOthers)
		t.Held = t.wanted() || t.Held && !s.knows(t.Changed, t)
	case (s.Standby || !s.closer) && !s.Permit: // Only its closer knows whether the trip has left.
	case s.OpenedBy("") && !s.Permit && d.Table.Lists(at): // A new name has no mover.
		t.Failed = cmp.Or(t.Failed, openedUnseen)
		t.Held = t.wanted() || t.Held && !s.knows(t.Changed, t)
	case !justEnded, s.Permit && !t.bounced:
		t.bounced = justEnded
		t.Held, t.Off, t.On, t.Failed, t.WatchOnly = true, s.moved(t.Tripped), time.Time{}, "", s.watchOnly
		d.noteLoad(at, s)
		if !s.watchOnly {
			t.Stuck = ""
		}
	}
}

// stillOpen ends the outage of a feeder that reads open, if it is no longer the trip of that outage which keeps it so.
func (d *Desk) stillOpen(at int, s sight, now time.Time) {
	o, t := d.stepOrder(s), d.turn(at)
	t.lastOpen, t.closerSawOpen = s.at, t.closerSawOpen || s.closer
	closedSince := o.Slot > t.Slot && o.Wants == report.Closed && o.Stage == report.Done && !t.Off.After(t.Released) && !t.Off.After(cmp.Or(o.Took, t.Off))
	switch tripped := o.Slot == t.Slot && o.Wants == report.Open; {
	case !t.wanted() && (closedSince || s.OtherShed && s.knows(t.Changed, t) && d.Board.OpenedBy(at).Slot == 0):
		d.end(at, o.Took, now)
		t.Held = false
	case tripped && t.OffBy != 0 && o.Before == report.Closed && t.Off.Before(t.Tripped):
		slot := t.OffBy
		if d.end(at, time.Time{}, now); d.sharesOf(at).booked[slot].lasted == 0 {
			d.amend(at, slot, t.On.Sub(t.Off))
		}
		t.Off, t.On = time.Time{}, time.Time{}
	case tripped && o.Undone && t.OffBy == 0 && !s.Permit:
		d.end(at, time.Time{}, now)
		t.Failed = closedByOthers
	case tripped && t.OffBy == 0 && s.byAnotherHand(): // The trip had begun to leave, and its device has refused it.
		t.Off, t.Failed = time.Time{}, openedByOthers
	}
}

// end records a feeder's outage. If it is not known when it closed, the step that released it stands in for that.
func (d *Desk) end(at int, on, now time.Time) {
	t, outage := d.turn(at), d.outage(at)
	if outage.EndUnseen = on.Before(t.Off); outage.EndUnseen {
		on = time.Time{}
		if release := d.releaseOf(at, outage.GetSlot()); release != nil && release.Opened.After(t.Off) {
			on = release.Opened
		}
	}
	outage.On = stamp(on)
	if stillBounces := t.bounced && now.Sub(t.ended) < time.Second; !stillBounces {
		d.Ended = append(d.Ended, outage)
	}
	t.On, t.OffBy, t.ended = cmp.Or(on, latest(now, t.Off)), 0, now
	if t.EarliestOn = (time.Time{}); outage.EndUnseen {
		t.EarliestOn = latest(t.Off, t.lastOpen)
	}
}

// closedAt returns when a feeder that was off has closed, or zero. Its last move may be another's, long after that.
func (d *Desk) closedAt(t *Turn, s sight) time.Time {
	switch o := d.stepOrder(s); {
	case t.OffBy != 0 && t.Off.Before(t.Tripped):
		return time.Time{}
	case o.Wants == report.Closed && o.Undone:
		return o.Took
	case s.Moved.IsZero() && o.Wants == report.Closed:
		return o.Took
	case s.Moved.IsZero():
		return time.Time{}
	}
	return s.moved(t.Off)
}

func (d *Desk) seenClosed(at int, s sight, now time.Time) {
	o, t := d.stepOrder(s), d.turn(at)
	t.Retripped = false
	fromBeforeTheTrip := !s.knows(t.Slot, t) && t.OffBy == 0 && (!s.closer || !t.closerSawOpen)
	if !t.Held || t.isOff() && fromBeforeTheTrip {
		return
	}
	if t.isOff() && (s.step > d.ledger.Newest().Slot || d.lacksMissedSteps()) && now.Sub(d.started).Abs() < confirmWithin { // It may have had more turns since.
		return
	}
	if reopening := t.OffBy != 0 && (o.Slot < t.Slot || o.Slot == t.Slot && o.Stage != report.Done); t.isOff() {
		if d.end(at, d.closedAt(t, s), now); reopening {
			t.Off, t.On, t.ended, t.learned = time.Time{}, time.Time{}, time.Time{}, now
		}
	}
	if o.Slot == t.Slot {
		waits := o.Waits || t.waits && o.Stage == report.Due && s.sent.Sub(t.Tripped) >= step.ValidFor
		if t.waits && !waits && !t.waited { // Its time to show begins only now, and no liar can begin it again.
			t.learned, t.waited = now, true
		}
		t.waits, t.waitAlarmed = waits, t.waitAlarmed || s.Alarm != "" && (waits || t.waited && s.at.Sub(t.learned) < time.Second)
	}
	switch {
	case !s.knows(t.Changed, t):
	case !t.wanted(): // A trip that has left cannot be taken back, and the contact may be slow to show it.
		t.Held = t.undecided() && s.sent.Sub(t.Tripped) < confirmWithin && (min(s.at.Sub(t.learned), now.Sub(t.learned)) < confirmWithin || !d.couldHear(now))
		if t.waits && t.Released.Sub(t.Tripped) >= step.ValidFor {
			t.doubt = waitedInVain
		}
		if !t.Held && t.Off.IsZero() {
			t.Failed = cmp.Or(t.Failed, t.doubt)
		}
	case !t.On.IsZero() && s.step <= d.Standing.Slot:
		t.Failed = closedByOthers
	case t.On.IsZero() && o.Slot == t.Slot && o.Wants == report.Open && o.Undone: // This host has missed the time off.
		t.Failed = closedByOthers
	case t.On.IsZero() && d.missedTrip(t, s):
		why := cmp.Or(s.refused, s.Why, "it still reads closed")
		if !s.closer {
			why = cmp.Or(s.refused, "it still reads closed, and "+d.whySilent(at, now))
		}
		excused := d.halted(now) || d.haltedAt(at, d.Standing.Began()) || s.ClosedByAPerson(d.Standing.Began())
		if o.Slot == t.Slot && o.Wants == report.Open && s.closer && t.Failed == "" && (o.Stage == report.Sent || !excused) {
			t.Stuck = why
		}
		if s.unloadedBy(o) && s.at.Sub(t.Tripped) < confirmWithin {
			t.doubt = why
		} else {
			t.Failed = why
		}
	case t.On.IsZero() && o.Slot == t.Slot:
		d.noteLoad(at, s)
	}
}

// unloadedBy reports whether the feeder's load has gone since a trip was sent.
func (s sight) unloadedBy(o *report.Order) bool {
	return o.Stage == report.Sent && s.MW != nil && o.MWBefore != nil && math.Abs(*s.MW) < openShare*math.Abs(*o.MWBefore)
}

// missedTrip reports whether a report of a closed breaker shows that its trip has failed. An old one shows nothing, however long ago it came.
// A trip that waits for the voters has not failed: that of any other feeder would wait as well.
func (d *Desk) missedTrip(t *Turn, s sight) bool {
	o := d.stepOrder(s)
	alarmed := s.Alarm != "" && o.Slot == t.Slot && (s.Alarm != "mismatched" || o.Stage == report.Done) // Until then it is an older shed's.
	overdue := s.at.Sub(t.learned) >= confirmWithin && s.sent.Sub(t.Tripped) >= confirmWithin
	onlyKept := t.Changed != t.Slot && o.Wants != report.Open
	return s.refused != "" || onlyKept || !o.Waits && !t.waits && (alarmed && (!t.waited || o.Stage == report.Sent && !t.waitAlarmed) || overdue)
}
