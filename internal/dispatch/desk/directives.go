package desk

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// recapEvery is the least time between two recaps that nobody has asked for. A gateway may lie that it needs one.
const recapEvery = time.Minute

// told is what an agent has last reported of the directives of each authority that it obeys. An earlier release has none.
type told struct {
	at     time.Time
	boards map[string]report.Board
}

// Directed takes a saved directive that a table allows, in any order and any number of times.
func (d *Desk) Directed(given *step.Directive, now time.Time) {
	if d.Board.Add(given, now); given.Opened.Sub(now) > farAhead {
		d.early.keep(given.Slot, retry{opened: given.Opened, do: func(now time.Time) { d.Directed(given, now) }})
	}
	d.ledger.AddDirective(given)
	d.PastRead = d.PastRead || given.Do == step.Recap && given.Opened.After(d.started)
}

func (d *Desk) noteBoards(from string, r *report.Report, now time.Time) {
	if !d.Table.HasAgent(from) {
		return
	}
	if _, obeys := r.Boards[d.Table.Authority]; obeys || !r.Signs && slices.Contains(d.Table.Voters(), from) {
		d.Gateways[from] = true
	} else if r.Signs {
		delete(d.Gateways, from)
	}
	boards := maps.Clone(r.Boards)
	if b, obeys := boards[d.Table.Authority]; obeys {
		standby := slices.ContainsFunc(r.Breakers, func(its report.Breaker) bool { return its.Standby })
		if b.Closed = d.believed(from, b.Closed); standby && len(b.Closed) == 0 { // It gives no word, and may run as the same agent as the closer.
			carried := func(w *step.Word) bool { return d.Board.SeenClosed(w.Feeders[0], w.Slot) }
			b.Closed = slices.DeleteFunc(slices.Clone(d.told[from].boards[d.Table.Authority].Closed), carried)
		}
		boards[d.Table.Authority] = b
	}
	d.told[from] = told{now, boards}
	if !d.Board.Standing().Has(r.Boards[d.Table.Authority].Standing) {
		d.adoptFromGateways(now)
	}
}

func (d *Desk) knowsAll() bool { return d.PastRead && !d.PrunedBefore.After(d.Board.Recapped) }

// gateways names those that are known to obey the authority.
func (d *Desk) gateways() []string {
	names := slices.AppendSeq(d.Table.AllGateways(), maps.Keys(d.Gateways))
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return !d.Table.HasAgent(name) })
}

// witnesses names the agents whose word on the directives counts. Any other may report too, and one host may have many.
func (d *Desk) witnesses() []string {
	return slices.Compact(slices.Sorted(slices.Values(append(d.Table.AllGateways(), d.Table.Voters()...))))
}

// boardOf returns what a gateway has last said of the authority's directives, unless that is long ago.
func (d *Desk) boardOf(gateway string, now time.Time) (_ report.Board, heard bool) {
	b, heard := d.told[gateway].boards[d.Table.Authority]
	return b, heard && now.Sub(d.told[gateway].at) <= 2*report.Every+confirmWithin
}

// adoptFromGateways takes what more of them say than could be liars. A desk that has lost its memory may find the history pruned.
func (d *Desk) adoptFromGateways(now time.Time) {
	gateways, tellers := d.witnesses(), map[string]int{}
	for _, gateway := range gateways {
		if s := d.told[gateway].boards[d.Table.Authority].Standing; !s.IsZero() {
			key := string((&step.Directive{Standing: s}).Body())
			if tellers[key]++; 3*tellers[key] > len(gateways) {
				d.Board.Adopt(s, now)
			}
		}
	}
}

// endWithGateways ends what most of them have said for a while has ended. Its end may have been pruned while this host was away.
func (d *Desk) endWithGateways(now time.Time) {
	ended := d.Board.Standing()
	stands := func(slot uint64, there func(report.Board) uint64) bool {
		gateways := d.witnesses()
		return len(gateways) <= 2*len(slices.DeleteFunc(gateways, func(gateway string) bool {
			b, heard := d.boardOf(gateway, now)
			return heard && !b.Unsure && b.Stored > slot && there(b) < slot
		}))
	}
	maps.DeleteFunc(ended.Down, func(by string, m step.Mark) bool {
		return stands(m.Slot, func(b report.Board) uint64 { return b.Down[by].Slot })
	})
	maps.DeleteFunc(ended.Spared, func(at int, slot uint64) bool {
		return stands(slot, func(b report.Board) uint64 { return b.Spared[at] })
	})
	maps.DeleteFunc(ended.Opened, func(at int, slot uint64) bool {
		return stands(slot, func(b report.Board) uint64 { return b.Opened[at] })
	})
	switch {
	case ended.IsZero():
		d.outvoted = time.Time{}
	case d.outvoted.IsZero():
		d.outvoted = now
	case now.Sub(d.outvoted).Abs() >= confirmWithin:
		d.Board.End(ended)
	}
}

// whose names the gateways of whose word on the directives something holds.
func (d *Desk) whose(now time.Time, holds func(report.Board) bool) []string {
	return slices.DeleteFunc(d.gateways(), func(gateway string) bool {
		b, heard := d.boardOf(gateway, now)
		return !heard || !holds(b)
	})
}

func unsure(b report.Board) bool { return b.Unsure }

func (d *Desk) down() bool { return d.Board.StandsDown() }

// halted reports whether a stand-down has ended the standing order.
func (d *Desk) halted(now time.Time) bool { return d.Board.Halts(d.Standing.Began(), now) }

// haltedAt reports whether the gateway that closes a feeder takes no further step of an order, by its word on any authority.
func (d *Desk) haltedAt(at int, began time.Time) bool {
	for _, b := range d.told[d.Table.Gateways(at)[0]].boards {
		if len(b.Down) > 0 || began.Before(b.Resumed) {
			return true
		}
	}
	return false
}

// resumedElsewhere names the gateways at which another authority's stand-down has ended the standing order.
func (d *Desk) resumedElsewhere(now time.Time) []string {
	if d.Standing.Order.KW == 0 || !d.live(now) || d.halted(now) {
		return nil
	}
	return slices.DeleteFunc(d.Table.AllGateways(), func(gateway string) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(d.told[gateway].boards)), func(b report.Board) bool { return d.Standing.Began().Before(b.Resumed) })
	})
}

func (d *Desk) recap() *step.Directive {
	return &step.Directive{Do: step.Recap, Standing: d.Board.Standing()}
}

// NextDirective returns one that is due, or nil, and notes it as tried. It carries gateways' words or an inherited hold, or is a recap for a gateway that lacks a directive.
// That takes a desk, or a majority of gateways, that knows them all.
func (d *Desk) NextDirective(now time.Time) *step.Directive {
	d.endWithGateways(now)
	pause := now.Sub(d.carriedWords).Abs()
	if words := d.closedWords(now, pause >= recapEvery); len(words) > 0 && pause >= carryEvery {
		d.carriedWords = now
		return &step.Directive{Do: step.Closed, Words: words}
	}
	if given := d.inheritedHold(now); given != nil {
		return given
	}
	standing := d.Board.Standing()
	lacking := d.whose(now, func(b report.Board) bool {
		return b.Unsure || !b.Has(standing) && now.Sub(d.Board.Newest.At) > confirmWithin
	})
	if len(lacking) == 0 || d.outdated() != nil || !d.outvoted.IsZero() || now.Sub(d.recapped).Abs() < recapEvery {
		return nil
	}
	sure := slices.DeleteFunc(d.witnesses(), func(gateway string) bool {
		b, heard := d.boardOf(gateway, now)
		return !heard || b.Unsure || !standing.Has(b.Standing)
	})
	if !d.knowsAll() && 2*len(sure) <= len(d.witnesses()) {
		return nil
	}
	d.recapped = now
	return d.recap()
}

// Direct returns the directive that a dispatcher asks for. It changes nothing.
func (d *Desk) Direct(dispatcher string, r *qmeshv1.DirectRequest, now time.Time) (*step.Directive, error) {
	if _, err := d.Table.Grant(dispatcher); err != nil {
		return nil, err
	}
	verb, switches := map[qmeshv1.DirectRequest_Action]step.Verb{qmeshv1.DirectRequest_ACTION_OPEN: step.Open, qmeshv1.DirectRequest_ACTION_CLOSE: step.Close}[r.GetAction()]
	if switches != (r.GetFeeder() != "") {
		return nil, errors.New("name a feeder to open or to close, and none for any other action")
	}
	if switches {
		return d.switchByName(dispatcher, verb, r.GetFeeder(), now)
	}
	switch r.GetAction() {
	case qmeshv1.DirectRequest_ACTION_STAND_DOWN:
		return &step.Directive{Do: step.StandDown, Ends: d.Board.Stopping(dispatcher)}, nil
	case qmeshv1.DirectRequest_ACTION_RESUME:
		return d.resume(dispatcher, now)
	default:
		return nil, errors.New("give an action")
	}
}

// resume names every stand-down that shows here, from its giver's own, also at a gateway that has missed its end.
func (d *Desk) resume(dispatcher string, now time.Time) (*step.Directive, error) {
	given := &step.Directive{Do: step.Resume, Ends: slices.Concat(d.Board.Stopping(dispatcher), d.Board.Stopping(""))}
	for _, gateway := range d.gateways() {
		b, heard := d.boardOf(gateway, now)
		for _, giver := range b.Givers() {
			// No liar may have it end one that is yet to come.
			if slot := b.Down[giver].Slot; heard && slot > 0 && (slot <= d.Board.Newest.Slot || slices.Contains(d.Board.Outlived, slot) || !d.knowsAll()) {
				given.Ends = append(given.Ends, slot)
			}
		}
	}
	named := map[uint64]bool{}
	given.Ends = slices.DeleteFunc(given.Ends, func(slot uint64) (twice bool) {
		twice, named[slot] = named[slot], true
		return twice
	})
	switch {
	case len(given.Ends) > 0:
		given.Through = slices.Max(given.Ends)
		return given, nil
	case !d.PastRead && now.Sub(d.started) < step.Lapse: // A slot may stay unknown for good.
		return nil, errors.New("this host is still reading the history, and knows of no stand-down yet. Try again in five minutes, or use another dispatcher's host")
	case len(d.whose(now, unsure)) > 0:
		return d.recap(), nil
	}
	return nil, fmt.Errorf("%s does not stand down, as far as this host and the gateways that it hears know", d.Table.Authority)
}

// Outcome says what has become of a saved directive, and whether more is to be expected.
func (d *Desk) Outcome(given *step.Directive, now time.Time) (r *qmeshv1.DirectResponse, final bool) {
	r = &qmeshv1.DirectResponse{Slot: given.Slot}
	if given.Switches() {
		return r, d.switched(given, r, now)
	}
	if d.Board.Newest.Slot < given.Slot {
		r.Notes = []string{"this host has not read the tally yet"}
		return r, false
	}
	if stops := given.Do == step.StandDown; stops != d.down() {
		r.Notes = append(r.Notes, "another dispatcher has resumed meanwhile")
		if !stops {
			r.Notes = []string{d.stillDown()}
		}
		return r, true
	}
	confirmed := d.whose(now, func(b report.Board) bool { return b.Stored >= given.Slot && (len(b.Down) > 0) == d.down() })
	r.Unconfirmed = slices.DeleteFunc(d.gateways(), func(gateway string) bool { return slices.Contains(confirmed, gateway) })
	strangers := slices.DeleteFunc(d.Table.Voters(), func(voter string) bool { return slices.Contains(d.gateways(), voter) || !d.told[voter].at.IsZero() })
	if len(strangers) > 0 {
		r.Notes = append(r.Notes, "these voters have never reported, and may be no gateways: "+list(strangers))
	}
	if given.Do != step.StandDown {
		r.Notes = append(r.Notes, d.downElsewhere(now)...)
	}
	r.Confirmed, r.Done = uint32(len(confirmed)), len(r.GetUnconfirmed()) == 0 && len(confirmed) > 0
	return r, r.GetDone() && len(strangers) == 0
}

func (d *Desk) stillDown() string {
	return fmt.Sprintf("%s still stands down. It takes a resume by %s, or within %v by a second dispatcher on another host",
		d.Table.Authority, strings.Join(d.Board.Standing().Givers(), " and "), step.Lapse)
}

// downElsewhere tells of the gateways that stand down for another authority, or for a stand-down that has ended here.
func (d *Desk) downElsewhere(now time.Time) (lines []string) {
	gateways := map[string][]string{}
	for _, gateway := range d.whose(now, func(report.Board) bool { return true }) {
		for authority, b := range d.told[gateway].boards {
			if len(b.Down) > 0 && (authority != d.Table.Authority || !d.down()) {
				cause := clip(strings.Join(b.Givers(), " and ") + " in " + authority)
				gateways[cause] = append(gateways[cause], gateway)
			}
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(gateways))[:min(len(gateways), mostNamed)] {
		lines = append(lines, fmt.Sprintf("these gateways stand down, as ordered by %s: %s", cause, list(gateways[cause])))
	}
	return lines
}

// showDirectives puts what stands first among a view's concerns.
func (d *Desk) showDirectives(v *qmeshv1.SheddingView, now time.Time) {
	var lines []string
	standing := d.Board.Standing()
	for _, giver := range standing.Givers() {
		v.StandDowns = append(v.StandDowns, &qmeshv1.StandDown{Dispatcher: giver, Given: stamp(standing.Down[giver].At)})
		lines = append(lines, fmt.Sprintf("STANDS DOWN, as ordered by %s at %s UTC. Nothing is closed, rotated or made up for until `qmesh resume`",
			giver, standing.Down[giver].At.UTC().Format(time.DateTime)))
	}
	if d.down() {
		stopped := d.whose(now, func(b report.Board) bool { return len(b.Down) > 0 && b.Stored > 0 })
		if others := slices.DeleteFunc(d.gateways(), func(gateway string) bool { return slices.Contains(stopped, gateway) }); len(others) > 0 {
			lines = append(lines, "these gateways have not confirmed that they stand down: "+list(others))
		}
	}
	lines = append(lines, d.downElsewhere(now)...)
	if gateways := d.resumedElsewhere(now); len(gateways) > 0 {
		lines = append(lines, "another authority's stand-down has ended the order at these gateways, so give it again: "+list(gateways))
	}
	if gateways := d.whose(now, unsure); len(gateways) > 0 {
		lines = append(lines, "these gateways cannot tell whether they stand down, and close nothing. If that lasts and none should, run `qmesh resume`: "+list(gateways))
	}
	v.Concerns = slices.Concat(lines, v.GetConcerns())
}
