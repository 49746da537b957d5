// Package desk carries out a dispatcher's order, with no clock, disk or socket. It is told of saved steps and of gateways'
// reports, and says which step comes next. Each dispatcher's host has one for the authority, and any of them can go on from the tallies.
package desk

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

const (
	// confirmWithin is how long a gateway has to answer a step, and a breaker to be seen to move.
	confirmWithin = 10 * time.Second
	// RenewEvery is the longest pause between an order's steps. Standbys and returning gateways go by them.
	RenewEvery = 20 * time.Second
	// TakeOverAfter is the pause after which another host goes on.
	TakeOverAfter = RenewEvery + 10*time.Second
	// leadFor ends the attempts at a step so early that none is still waiting, or in force, when the order is seen to lapse.
	leadFor = step.Lapse - 3*step.ValidFor
	// stalledAfter is the pause from which no host can be about to go on.
	stalledAfter = TakeOverAfter + 15*time.Second
	// TouchEvery is how often the caller should ask the voters for their word. After touchLost without it, the host may be cut off.
	TouchEvery, touchLost = 4 * time.Second, 6 * time.Second
	// farAhead is how far ahead of the clock a step must be dated to be passed over.
	farAhead = time.Minute
)

// Memory is what a desk keeps across restarts. Without it, turns from over an hour ago are forgotten.
type Memory struct {
	// Standing outranks all other steps that the table allows.
	Standing step.Motion `json:"standing"`
	// Covered is the highest step whose proposer might have given its order.
	Covered step.Motion `json:"covered,omitzero"`
	// Leader has proposed the standing step, or the one before if that only brought an ask.
	Leader string `json:"leader,omitempty"`
	// Yielded is when the last order began that has given way to people.
	Yielded time.Time `json:"yielded,omitzero"`
	// Watches says of each gateway whether it only watched when it was last heard.
	Watches map[string]bool `json:"watches,omitempty"`
	// Turns holds each feeder's latest, by its position in the table.
	Turns map[int]*Turn `json:"turns"`
	// Board holds the directives. It is nil in an earlier release's memory, and in a lost one.
	Board *step.Board `json:"board,omitempty"`
	// Acknowledged holds the feeders that have left the table, and need nobody any more.
	Acknowledged map[int]bool `json:"acknowledged,omitempty"`
	// WasOut is when each feeder was reported open, under the last order that saw it so, unless an order has closed it since.
	WasOut map[int]time.Time `json:"wasOut,omitempty"`
	// Gateways names the agents that have reported as such, whether or not the table has them.
	Gateways map[string]bool `json:"gateways,omitempty"`
}

// Desk is one host's view of one authority's order. It is for one goroutine at a time.
type Desk struct {
	Memory
	// Table is the newest, and Dispatchers are those of its agents that are on this host. The caller may replace both.
	Table       *step.Table
	Dispatchers []string
	// TableAt, unless nil, returns the table of a date, or nil.
	TableAt func(time.Time) *step.Table
	// Ended gains each outage when it ends. The caller stores them, and takes them off.
	Ended []Outage

	// The caller sets PastRead once it has passed on the directives from before the start, but for those pruned before a date.
	PastRead     bool
	PrunedBefore time.Time

	// told is by agent. recapped and carriedWords are when such a directive was last tried. Since outvoted, most gateways say that one has ended.
	told                             map[string]told
	recapped, carriedWords, outvoted time.Time
	// inherited is when each feeder's hold from another authority was last looked into.
	inherited map[int]time.Time

	ledger step.Ledger
	// recent holds the newest steps that the table allows, by rising slot.
	recent  []*step.Motion
	reports map[string]*heard
	// closers and twins hold, by feeder, the last report of its first gateway as its closer, and as its standby. Two processes may run as one agent.
	closers, twins map[int]*heard
	shares         map[int]*shares
	// rememberedTrips stand for the steps that began the turns which the memory had under way.
	rememberedTrips []*step.Motion
	// carried holds the slot of the last step with a word on each feeder.
	carried map[int]uint64
	// newest is the slot of the last step that the table allows, and remembered that of the memory's at the start.
	newest, remembered uint64
	// polls are the latest steps, which every gateway should answer.
	polls   []poll
	started time.Time
	// resumed is the first step after the last stall.
	resumed poll
	// The host has had the voters' word without a gap from touchSince to touched.
	touchSince, touched time.Time
	// held is set if the voters have held a step since the standing one, and lapsed if that came too late.
	held, lapsed bool
	// aheadSince is when the standing step was first seen to be dated ahead, and passedOver when a new one last was.
	aheadSince, passedOver time.Time
	early                  early
	// leap is the last gap between two looks at the clock that may have been no time at all.
	leap struct{ from, to time.Time }
	// forgotten is the last step that was dropped as dated ahead.
	forgotten poll
}

type poll struct {
	slot uint64
	at   time.Time
}

// New returns a desk that has heard no report yet.
func New(table *step.Table, dispatchers []string, memory Memory, now time.Time) *Desk {
	upgraded := memory.Turns != nil && memory.Board == nil
	if memory.Turns == nil {
		memory.Turns = map[int]*Turn{}
	}
	if memory.Gateways == nil {
		memory.Gateways = map[string]bool{}
	}
	if memory.Board = cmp.Or(memory.Board, new(step.Board)); upgraded { // An earlier release knew no directives, so the history holds none.
		memory.Board.Recapped = now
	}
	if memory.Acknowledged == nil {
		memory.Acknowledged = map[int]bool{}
	}
	if memory.WasOut == nil {
		memory.WasOut = map[int]time.Time{}
	}
	if memory.Watches == nil {
		memory.Watches = map[string]bool{}
	}
	if memory.Leader == "" { // Version 5 names none, and let only covered steps stand.
		memory.Leader, memory.Covered = memory.Standing.Proposer, memory.Standing
	}
	memory.Standing.Notes = step.NotesIn(memory.Standing.ID)
	d := &Desk{
		Memory: memory, Table: table, Dispatchers: dispatchers, ledger: step.Ledger{Board: memory.Board}, PastRead: upgraded,
		reports: map[string]*heard{}, told: map[string]told{}, closers: map[int]*heard{}, twins: map[int]*heard{}, shares: map[int]*shares{}, carried: map[int]uint64{}, started: now,
		inherited: map[int]time.Time{}, remembered: memory.Standing.Slot,
	}
	d.recallSteps()
	return d
}

// InTouch notes that the voters have just answered this host.
func (d *Desk) InTouch(now time.Time) {
	if now.Sub(d.touched).Abs() > touchLost {
		d.touchSince = now
	}
	d.touched = now
}

// couldHear reports whether the host has been in touch for so long that a gateway's silence is the gateway's own.
func (d *Desk) couldHear(now time.Time) bool {
	return now.Sub(d.touched) <= touchLost && now.Sub(d.touchSince) >= confirmWithin
}

// Saved takes the steps of saved tallies, in any order and any number of times.
func (d *Desk) Saved(now time.Time, steps ...*step.Motion) {
	for _, m := range slices.SortedFunc(slices.Values(steps), func(a, b *step.Motion) int { return cmp.Compare(a.Slot, b.Slot) }) {
		if m.Opened.Sub(now) > farAhead {
			d.passedOver = now
			d.early.keep(m.Slot, retry{m.Opened, m, func(now time.Time) { d.Saved(now, m) }})
			continue
		}
		d.admit(m, now)
	}
	d.takeStepOfFastClocks(now)
	for _, m := range steps {
		if d.step(m.Slot) != nil {
			d.rebook(d.step(m.Slot))
		}
	}
	if len(d.recent) == keptSteps { // Their releases may be gone.
		d.rememberedTrips = nil
	}
	for _, m := range d.rememberedTrips {
		d.rebook(m)
	}
	d.observe(d.Table.Feeders, now)
}

// admit takes a saved step as far as a table allows it, whatever its date.
func (d *Desk) admit(m *step.Motion, now time.Time) {
	if d.ahead(now) && m.After >= d.Standing.Slot && d.Table.Check(m, &d.ledger) == nil { // It knew the standing step, so it is the later.
		d.forgetFuture(now)
	}
	// Voters that check nothing could save anybody's order, which this host would then carry out in its own name.
	if d.ledger.Add(d.Table, m); d.Table.Check(m, &d.ledger) == nil {
		d.take(m, d.Table, now)
	} else if then := d.tableOf(m); then.Check(m, &d.ledger) == nil {
		d.take(m, then, now)
	} else if then.Check(withTrips(*m, nil), &d.ledger) == nil {
		// A table is dated when it is drafted, and comes into force later. The step's order has replaced the last all the same,
		// and what no gateway reports on may have opened.
		d.take(withTrips(*m, slices.DeleteFunc(slices.Clone(m.Open), func(at int) bool { return !d.unseen(at, now) })), then, now)
	}
}

func (d *Desk) tableOf(m *step.Motion) *step.Table {
	if d.TableAt == nil {
		return d.Table
	}
	return cmp.Or(d.TableAt(m.Opened), d.Table)
}

// unaccounted reports whether a feeder may be off by the newest step, though no table lets this desk take that one.
// The next step claims to know it, so gateways would close every such feeder that it left out.
func (d *Desk) unaccounted(f *feeder) bool {
	newest := d.ledger.Newest()
	return newest.Slot > d.newest && newest.Action(f.at) != step.Release && (!f.seen || f.state == out)
}

// withTrips returns a step that opens only some of its feeders, and keeps the others.
func withTrips(m step.Motion, open []int) *step.Motion {
	m.Open, m.Keep = open, slices.DeleteFunc(m.Off(), func(at int) bool { return slices.Contains(open, at) })
	return &m
}

func (d *Desk) take(m *step.Motion, allowedBy *step.Table, now time.Time) {
	// A step that was overdue, or that a cut has kept from this host, does not show that the order has gone on.
	stillLapsed := m.Order.Given == d.Standing.Order.Given && !d.live(now) && m.Opened.After(d.started) && now.After(m.Expires)
	d.remember(m)
	d.noteWords(m)
	if g, _ := allowedBy.Grant(m.Proposer); step.Covers(g, &m.Order) == nil && m.Outranks(&d.Covered) { // Check has found the grant.
		d.Covered = step.Motion{Round: m.Round, Step: step.Step{Order: m.Order, Since: m.Since}}
	}
	if m.Outranks(&d.Standing) {
		goesOn := d.Table.Continues(m, &d.Standing)
		if onlyAsks := goesOn && m.Ask != nil && m.Ask.Asker == m.Proposer && !reflect.DeepEqual(m.Ask, d.Standing.Ask); !onlyAsks {
			d.Leader = m.Proposer
		}
		if goesOn && m.Opened.Sub(d.Standing.Opened) >= stalledAfter {
			d.resumed = poll{m.Slot, now}
		}
		d.Standing, d.lapsed, d.held, d.passedOver = *m, stillLapsed, false, time.Time{}
		answered := d.answered(now)
		d.polls = slices.DeleteFunc(d.polls, func(p poll) bool { return p.slot < answered.slot })
		if m.Opened.After(d.started) && now.Before(m.Expires) {
			d.polls = append(d.polls, poll{m.Slot, now})
		}
	}
	for _, at := range m.Open {
		d.beginTurn(at, m, now)
	}
	d.newest = max(d.newest, m.Slot)
	d.followStanding(now)
}

// crossed reports whether a step of a replaced order has come after the standing one. A gateway may have obeyed it before
// the standing one was saved, and only a later step undoes that.
func (d *Desk) crossed() bool { return d.newest > d.Standing.Slot }

// Held notes that a step was refused, by the voters or for its size.
func (d *Desk) Held() { d.held = true }

// ahead reports whether the standing step is dated well ahead of the clock.
func (d *Desk) ahead(now time.Time) bool { return d.Standing.Opened.Sub(now) > farAhead }

// heedClock lets an order lapse that has been dated ahead for that long, or it would come back with its date.
func (d *Desk) heedClock(now time.Time) {
	if last := d.early.looked; !last.IsZero() && now.Round(0).Sub(last) > touchLost {
		d.leap.from, d.leap.to = last, now
	}
	d.early.heed(now)
	if slot := d.hiddenStep(); slot > 0 && !d.live(now) && now.Sub(d.early.retries[slot].opened) >= step.Lapse {
		d.early.retry(slot, now)
	}
	switch {
	case !d.ahead(now):
		d.aheadSince = time.Time{}
	case d.aheadSince.IsZero() || now.Before(d.aheadSince):
		d.aheadSince = now
	case now.Sub(d.aheadSince) >= step.Lapse:
		d.forgetFuture(now)
	}
}

// hiddenStep returns the slot of the newest step by most gateways' word, if this host has passed it over as dated ahead.
// A clock that is slewed never jumps. It is safe to take that step once its order has lapsed, whichever clocks were wrong.
func (d *Desk) hiddenStep() uint64 {
	if len(d.early.retries) == 0 {
		return 0
	}
	tellers, gateways := map[uint64]int{}, len(d.Table.AllGateways())
	for _, h := range d.reports {
		if tellers[h.step]++; 2*tellers[h.step] > gateways && h.step > d.newest && d.early.retries[h.step].do != nil {
			return h.step
		}
	}
	return 0
}

// takeStepOfFastClocks takes the hidden step if it lies ahead of most gateways' clocks too. It was then saved while all ran ahead,
// and the voters hold every other until one has named it.
func (d *Desk) takeStepOfFastClocks(now time.Time) {
	m := d.early.retries[d.hiddenStep()].step
	if m == nil || m.Opened.Sub(now) <= farAhead || d.Standing.After >= m.Slot {
		return
	}
	tellers := 0
	for _, h := range d.reports {
		if h.step == m.Slot && m.Opened.Sub(h.sent) > farAhead {
			tellers++
		}
	}
	if 2*tellers > len(d.Table.AllGateways()) {
		delete(d.early.retries, m.Slot)
		d.admit(m, now)
	}
}

// forgetFuture drops what was saved while all clocks ran ahead, and would outrank every true step. Its order lapses.
func (d *Desk) forgetFuture(now time.Time) {
	d.forgotten = poll{d.Standing.Slot, d.Standing.Opened}
	d.ledger, d.polls, d.Standing.Round, d.Standing.Since, d.newest = step.Ledger{Board: d.Board}, nil, step.Round{}, 0, 0
	clear(d.carried)
	clear(d.shares)
	d.recent, d.rememberedTrips, d.resumed, d.Covered = nil, nil, poll{}, step.Motion{}
	for at, t := range d.Turns {
		if t.Slot, t.Changed, t.Tripped, t.Released, t.Expires = 0, 0, now, (time.Time{}), (time.Time{}); !t.Held {
			delete(d.Turns, at)
		}
	}
}

// after returns the slot of the newest step that this desk knows. Voters drop no step that was only a little ahead,
// and hold every other that does not claim to know it.
func (d *Desk) after(now time.Time) uint64 {
	after := max(d.Standing.Slot, d.ledger.Newest().Slot)
	if d.held && now.Sub(d.forgotten.at).Abs() < step.Lapse {
		return max(after, d.forgotten.slot)
	}
	return after
}

// live reports whether the standing order has been renewed in time.
func (d *Desk) live(now time.Time) bool {
	return now.Sub(d.Standing.Opened) < step.Lapse && !d.ahead(now) && !d.lapsed
}

// Fate reports whether the desk has a step that was saved in a slot, or a later one, and whether its order had been replaced by then.
func (d *Desk) Fate(s *step.Step, slot uint64) (known, replaced bool) {
	return d.newest >= slot, s.Since != 0 && d.Standing.Began().UnixMilli() > s.Since
}
