package desk

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// mostWords fit in a directive.
	mostWords = 32
	// carryEvery is the least time between two directives that only carry words.
	carryEvery = 5 * time.Second
)

// switchByName returns the directive that opens or closes one feeder, unless the voters would hold it.
func (d *Desk) switchByName(dispatcher string, verb step.Verb, name string, now time.Time) (*step.Directive, error) {
	at, err := d.find(name)
	if err != nil {
		return nil, err
	}
	if f := d.Table.Feeder(at); verb == step.Close && !f.Ordered && f.Point("close") == "" && d.Board.OpenedBy(at).Slot == 0 {
		return nil, fmt.Errorf("the feeder table has no command that closes %q", f.Name)
	}
	given := d.Table.Draft(step.Directive{Do: verb, Feeders: []int{at}}, dispatcher, now)
	if verb == step.Open {
		given.Words = d.closedWords(now, false)
	}
	return given, d.Table.VoteOnDirective(given, &d.ledger, false)
}

// inheritedHold returns the directive for a breaker that is open by name at its closer only, since its row has come from another authority, or nil.
// Until that is saved, the hold would be lost with that gateway's state. Gateways of version 7 would miss it, and then refuse every recap.
func (d *Desk) inheritedHold(now time.Time) *step.Directive {
	for _, gateway := range d.Table.AllGateways() {
		b, recent := d.boardOf(gateway, now)
		if !recent || len(b.Opened) == 0 || d.TableAt == nil || len(d.Dispatchers) == 0 {
			continue
		}
		for _, at := range d.Table.Of(gateway) {
			if !d.Board.MayBeInherited(at, b.Opened[at]) || d.Table.Gateways(at)[0] != gateway || now.Sub(d.inherited[at]).Abs() < recapEvery {
				continue
			}
			if s, seen := d.sight(at, now); !seen || s.Position != report.Open {
				continue
			}
			d.inherited[at] = now
			upgraded := !slices.ContainsFunc(slices.Collect(maps.Values(d.reports)), func(h *heard) bool { return !h.explains })
			given := d.Table.Draft(step.Directive{Do: step.Inherited, Feeders: []int{at}}, d.Dispatchers[0], now)
			if upgraded && d.Table.HasMoved(at, d.TableAt) && d.Table.VoteOnDirective(given, &d.ledger, false) == nil {
				return given
			}
		}
	}
	return nil
}

// closedWords returns the gateways' that would end what stands here, or if all is set, also what stands only there.
func (d *Desk) closedWords(now time.Time, all bool) (words []*step.Word) {
	for _, gateway := range d.Table.AllGateways() {
		b, heard := d.boardOf(gateway, now)
		for _, w := range b.Closed {
			if heard && len(words) < mostWords && w.Slot <= max(d.Board.Newest.Slot, d.Board.OpenedBy(w.Feeders[0]).Slot) && (all || d.Board.OpenedBy(w.Feeders[0]).Slot == w.Slot) {
				words = append(words, w)
			}
		}
	}
	return words
}

// believed returns those of a report's words that are true. Each is checked once, however often it is repeated.
func (d *Desk) believed(from string, words []*step.Word) []*step.Word {
	known := d.told[from].boards[d.Table.Authority].Closed
	return slices.DeleteFunc(slices.Clone(words[:min(len(words), mostWords)]), func(w *step.Word) bool {
		same := func(other *step.Word) bool {
			return other.Rank == w.Rank && other.Feeders[0] == w.Feeders[0] && slices.Equal(other.Signature, w.Signature)
		}
		return !w.SaysClosed() || !slices.ContainsFunc(known, same) && !d.Table.Believes(w)
	})
}

// switched says whether a breaker's contact has followed a directive, and whether it still may.
func (d *Desk) switched(given *step.Directive, r *qmeshv1.DirectResponse, now time.Time) (final bool) {
	at, wants := given.Feeders[0], map[step.Verb]report.Position{step.Open: report.Open, step.Close: report.Closed}[given.Do]
	gateway := d.Table.Gateways(at)[0]
	h := d.closerOf(at)
	if h == nil || h.breakers[at] == nil || h.breakers[at].PartIn(d.Table.Authority, given.Slot) == nil {
		r.Unconfirmed, r.Notes = []string{gateway}, []string{"nothing says where the breaker stands. Look at it in SCADA"}
		if h != nil && h.breakers[at] != nil && h.breakers[at].Order != nil && d.told[gateway].boards[d.Table.Authority].Stored >= given.Slot {
			r.Unconfirmed, r.Notes = nil, []string{anotherOrder(h.breakers[at])}
		}
		return false
	}
	b := h.breakers[at]
	part := b.PartIn(d.Table.Authority, given.Slot)
	mayUndo := func(o report.Order) bool {
		return o.Wants != wants && (o.Stage == report.Due || o.Stage == report.Sent)
	}
	opposed := b.Order != nil && mayUndo(*b.Order) || slices.ContainsFunc(b.ByHand, func(o report.Order) bool {
		return o.Authority == part.Authority && o.Slot > part.Slot && mayUndo(o)
	})
	// An earlier release gives the position of a breaker that is miswired, and no mover.
	miswired := h.differs != "" && (b.Mover == nil || b.Position == report.Unknown)
	switch r.Confirmed, r.Done = 1, part.Stage == report.Done && b.Position == wants && !opposed && !miswired && !h.watchOnly && !d.silent(h, now); {
	case h.watchOnly:
		r.Notes = []string{"its gateway only watches, so nothing is switched"}
	case miswired:
		r.Notes = []string{"NOT KNOWN where the breaker stands, since its gateway's file differs from the table: " + h.differs}
	case opposed:
		r.Notes = []string{anotherOrder(b)}
	case b.Position == wants && part.Stage == report.Due:
		r.Notes = []string{fmt.Sprintf("NOT KNOWN whether the breaker stays %s: an earlier command the other way may have left, and has never shown", wants)}
	case !r.GetDone():
		r.Notes = []string{fmt.Sprintf("the breaker reads %s: %s", clip(string(b.Position)), cmp.Or(b.Why, "its command is "+clip(string(part.Stage))))}
	}
	if !r.GetDone() && given.Do == step.Open && d.Board.OpenedBy(at).Slot > 0 {
		r.Notes = append(r.Notes, "if it is open, it stays so until `qmesh close`")
	} else if given.Do == step.Open && b.LockedOut {
		r.Notes = append(r.Notes, "it cannot close again under its lockout")
	}
	return r.GetDone() || h.watchOnly || part.CameBack && b.Why != "" || part.Stage == report.Barred && b.Why != "" && !b.Standby
}

func anotherOrder(b *report.Breaker) string {
	return "another order has come for the breaker, which reads " + clip(string(b.Position))
}

// showOpened has the breakers that stand open by name read so, with the load that they had.
func (p *planner) showOpened() {
	for _, f := range where(p.feeders, func(f *feeder) bool { return f.opened && p.Table.Lists(f.at) }) {
		if f.state == out || f.state == failedToClose {
			f.state, f.why, f.shedAside = opened, "", false
		}
		if f.turn.isOff() || !p.openByName(f) {
			continue
		}
		var before *float64
		if h := p.closerOf(f.at); h != nil && h.breakers[f.at] != nil {
			if o := h.breakers[f.at].Order; o != nil && o.Wants == report.Open && strings.HasPrefix(o.ID, step.DirectiveIDPrefix) {
				before = o.MWBefore
			}
		}
		f.load = p.load(f.at, before)
	}
}

// openByName reports whether a feeder was last seen open, and only a dispatcher's hold keeps it so.
func (p *planner) openByName(f *feeder) bool {
	return f.opened && !f.sheds && (f.state == opened || f.state == silent && p.lastSeenOpen(f.at))
}

// showUnmoved has the breakers that a trip by name has left closed read as failed.
func (p *planner) showUnmoved() {
	for _, f := range where(p.feeders, func(f *feeder) bool { return f.opened && f.state == on && f.unmoved }) {
		f.state, f.why = failedToOpen, cmp.Or(f.turn.Stuck, "it still reads closed")
	}
}

// unlistedByName returns the feeders whose rows were deleted while they were open by name.
func (d *Desk) unlistedByName() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.Board.Standing().Opened)), func(at int) bool {
		f := d.Table.Feeder(at)
		return f == nil || !f.Retired || d.Table.Successor(at) != at || d.Acknowledged[at]
	})
}
