package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// writeConfig is a row of the files of releases up to version 4, which described writes and not equipment.
type writeConfig struct {
	place
	When    any      `toml:"when"`
	AtLeast *float64 `toml:"at_least"`
	Value   *float64 `toml:"value"`
	Scale   *float64 `toml:"scale"`

	Confirm       string         `toml:"confirm"`
	ConfirmValue  *float64       `toml:"confirm_value"`
	ConfirmWithin field.Duration `toml:"confirm_within"`
	Lockout       string         `toml:"lockout"`
	Closes        *bool          `toml:"closes"`
}

// write is such a row, checked.
type write struct {
	writeConfig
	question *question
	out      field.Output
	// values holds the row's value, or the amount, for each winner that writes anything.
	values map[string]float64
	// closes is its direction, which is guessed if nothing in the file shows it.
	closes, guessed bool
	// mayBeReserve is set if it is taken for a trip, and may as well close a reserve feeder.
	mayBeReserve bool
}

func (w *write) hasContact() bool { return w.Confirm != "" && w.Confirm != nothingShows }
func (w *write) shown() float64   { return *cmp.Or(w.ConfirmValue, w.Value, new(0.0)) }

// sameOutput reports whether two rows write one point alike. Only a question and those that restore it could.
func (w *write) sameOutput(other *write) bool {
	return w.question.subject == other.question.subject && w.Device == other.Device && slices.Equal(w.out.Cells, other.out.Cells) &&
		strings.EqualFold(w.Type, other.Type) && strings.EqualFold(w.Payload, other.Payload)
}

func (w *write) sharesEquipment(other *write) bool {
	return w.sameOutput(other) || (w.hasContact() && w.Confirm == other.Confirm && w.question.subject == other.question.subject)
}

// convert turns the rows of write into breakers and levels. Where a row does not show enough, its equipment is left
// undeclared, which is safe and raises needs_settings.
func (g *Gateway) convert() error {
	var all []*write
	err := each("question", g.config.Questions, func(name string, c questionConfig) (err error) {
		for i, given := range c.Write {
			w, rowErr := g.checkWrite(g.questions[name], given, all)
			if err = errors.Join(err, under(fmt.Sprintf("write[%d].", i+1), rowErr)); rowErr == nil {
				all = append(all, w)
			}
		}
		return err
	})
	if g.converted = len(all) > 0; err != nil || !g.converted {
		return err
	}
	for _, w := range all {
		w.closes, w.guessed = w.direction(all)
	}
	for _, w := range all {
		w.mayBeReserve = w.looksLikeAReserve(all)
	}
	var outputs [][]*write
	for _, w := range all {
		if at := slices.IndexFunc(outputs, func(rows []*write) bool { return rows[0].sameOutput(w) }); at >= 0 {
			outputs[at] = append(outputs[at], w)
		} else {
			outputs = append(outputs, []*write{w})
		}
	}
	g.config.Breakers, g.config.Levels = orEmpty(g.config.Breakers), orEmpty(g.config.Levels)
	old, _ := g.readOldState() // A state that cannot be read has seen no coil hold.
	var breakers [][]*write
	for _, rows := range outputs {
		if isLevel(rows) {
			g.convertLevel(rows, old.holds(rows[0]))
		} else if at := slices.IndexFunc(breakers, func(others []*write) bool { return completes(others, rows) }); at >= 0 {
			breakers[at] = append(breakers[at], rows...)
		} else {
			breakers = append(breakers, rows)
		}
	}
	for _, rows := range breakers {
		g.convertBreaker(rows, old)
	}
	g.doubtByHand(all)
	return nil
}

func orEmpty[T any](m map[string]T) map[string]T {
	if m == nil {
		return map[string]T{}
	}
	return m
}

func (g *Gateway) checkWrite(q *question, c writeConfig, earlier []*write) (w *write, err error) {
	w = &write{writeConfig: c, question: q}
	if w.out, err = g.outputAt(c.place); err != nil {
		return nil, err
	}
	if w.values, err = q.valuesOf(c.When, c.AtLeast, c.Value); err != nil {
		return nil, err
	}
	_, lockoutErr := g.optionalPoint("lockout", c.Lockout)
	scale, scaleErr := scaleOf(c.Scale)
	switch err = cmp.Or(lockoutErr, scaleErr); {
	case err != nil:
	case c.Value != nil && c.Scale != nil:
		err = errors.New("scale: a value is written as it is")
	case c.ConfirmValue != nil && (!w.hasContact() || c.Value == nil):
		err = errors.New("confirm_value: it needs value, and a point in confirm")
	case c.Lockout == "" && q.restoring():
		err = errors.New("lockout: a row that restores needs a point that bars it, and reads 0 while it may be written")
	case w.hasContact():
		_, err = lookUp("confirm", c.Confirm, g.points)
	}
	for winner, value := range w.values {
		if _, unheld := w.out.Held(rounded(value / cmp.Or(scale, 1))); err == nil {
			err = under("value: ", unheld)
		}
		if slices.ContainsFunc(earlier, func(other *write) bool { return other.question == q && other.sameOutput(w) && other.isFor(winner) }) {
			err = cmp.Or(err, fmt.Errorf("at: an earlier row writes there too when %q wins", winner))
		}
	}
	return w, err
}

func (w *write) isFor(winner string) bool {
	_, is := w.values[winner]
	return is
}

// isLevel reports whether the rows of one output write an amount, or several values in one direction.
func isLevel(rows []*write) bool {
	return slices.ContainsFunc(rows, func(a *write) bool {
		return a.Value == nil || slices.ContainsFunc(rows, func(b *write) bool { return b.Value != nil && a.closes == b.closes && *a.Value != *b.Value })
	})
}

// first returns the first of the rows that close, or of those that trip, or nil.
func first(rows []*write, closes bool) *write {
	if at := slices.IndexFunc(rows, func(w *write) bool { return w.closes == closes }); at >= 0 {
		return rows[at]
	}
	return nil
}

// completes reports whether one output only trips and another only closes, and they have one contact.
func completes(a, b []*write) bool {
	onlyOne := func(rows []*write) bool { return first(rows, true) == nil || first(rows, false) == nil }
	return onlyOne(a) && onlyOne(b) && a[0].closes != b[0].closes && a[0].sharesEquipment(b[0]) && a[0].shown() != b[0].shown()
}

var notInName = regexp.MustCompile(`[^\pL\pN_]+`)

// nameFor names equipment by its contact, or else by its output.
func (g *Gateway) nameFor(w *write) string {
	name := notInName.ReplaceAllString(w.Device+" "+w.out.At, "-")
	if w.hasContact() {
		name = w.Confirm
	}
	for base, n := name, 2; ; n++ {
		_, breaker := g.config.Breakers[name]
		if _, level := g.config.Levels[name]; !breaker && !level {
			return name
		}
		name = fmt.Sprint(base, "-", n)
	}
}

func longest(rows []*write) field.Duration {
	return slices.MaxFunc(rows, func(a, b *write) int {
		return cmp.Compare(a.ConfirmWithin.Or(defaultConfirmWithin), b.ConfirmWithin.Or(defaultConfirmWithin))
	}).ConfirmWithin
}

func (g *Gateway) convertBreaker(rows []*write, old oldState) {
	trip, shut := first(rows, false), first(rows, true)
	main := cmp.Or(trip, shut)
	name, c := g.nameFor(main), breakerConfig{ConfirmWithin: longest(rows), Position: undeclared}
	contact := map[string]any{"point": main.Confirm}
	if trip != nil {
		c.Trip, contact["open"] = &commandConfig{trip.place, trip.Value}, trip.shown()
	}
	if shut != nil {
		c.Close, c.Lockout, contact["closed"] = &commandConfig{shut.place, shut.Value}, shut.Lockout, shut.shown()
	}
	if trip != nil && shut != nil && shut.Confirm != trip.Confirm && (trip.shown() == 0 || trip.shown() == 1) {
		contact["closed"] = 1 - trip.shown()
	}
	// A trip that is only guessed to be one may close, so it must never be repeated.
	doubted := trip != nil && !slices.ContainsFunc(rows, func(w *write) bool { return !w.closes && !w.guessed && !w.mayBeReserve })
	switch latched := trip != nil && trip.Confirm == "" && trip.out.Read != nil; {
	case main.hasContact() && contact["open"] != contact["closed"]:
		if c.Position = contact; doubted {
			contact[guessedTrip] = true
		}
	case !doubted && latched && old.holds(trip) && (shut == nil || *shut.Value != *trip.Value):
		c.Position = ownCoil
	case latched:
		c.Position = unprovedCoil
	}
	c.guessed = shut != nil && shut.guessed
	g.config.Breakers[name] = c
	if c.guessed {
		g.leaveUndecided(name, "close: nothing shows whether its old row sheds or closes, so it is held back. Give that row closes = false if it sheds, or closes = true")
	}
	if doubted && trip.mayBeReserve {
		g.leaveUndecided(name, "trip: its question has reserve = true, so its old row may close. Give that row closes = true if it does, or closes = false")
	}
	for _, w := range rows {
		row, q := rowConfig{Breaker: name, When: w.When, AtLeast: w.AtLeast}, g.config.Questions[w.question.name]
		if !w.closes || w.Lockout != c.Lockout {
			row.Lockout = w.Lockout
		}
		if w.closes {
			q.Close = append(q.Close, row)
		} else {
			q.Open = append(q.Open, row)
		}
		g.config.Questions[w.question.name] = q
	}
}

func (g *Gateway) convertLevel(rows []*write, holds bool) {
	main := rows[max(0, slices.IndexFunc(rows, func(w *write) bool { return w.Value == nil }))]
	name, c := g.nameFor(main), levelConfig{place: main.place, Scale: main.Scale, ConfirmWithin: longest(rows), ReadBack: undeclared, Sheds: shedsOf(rows)}
	switch translated := slices.ContainsFunc(rows, func(w *write) bool { return w.Value != nil && w.shown() != *w.Value }); {
	case main.hasContact() && !translated:
		c.ReadBack = main.Confirm
	// A register that takes codes may not keep them, and would be written again and again.
	case main.Confirm == "" && main.out.Read != nil && (main.Value == nil || holds || c.Sheds == undeclared):
		c.ReadBack = ownOutput
	}
	g.config.Levels[name] = c
	for _, w := range rows {
		row, q := rowConfig{Level: name, When: w.When, AtLeast: w.AtLeast, Lockout: w.Lockout}, g.config.Questions[w.question.name]
		if w.Value != nil {
			row.Value = new(rounded(*w.Value * *cmp.Or(c.Scale, new(1.0))))
		}
		q.Set = append(q.Set, row)
		g.config.Questions[w.question.name] = q
	}
}

// doubtByHand finds the questions that may be for one breaker by name. The file of a site that only obeys the fleet's shed
// looks the same, and its close must have a permit. So only the operator can say by_hand.
func (g *Gateway) doubtByHand(all []*write) {
	for _, name := range slices.Sorted(maps.Keys(g.questions)) {
		q, c := g.questions[name], g.config.Questions[name]
		general := slices.ContainsFunc(all, func(w *write) bool {
			return w.question == q && w.closes && (w.isFor(q.otherwise) || restoreName.MatchString(fmt.Sprint(w.When)))
		})
		closing := slices.DeleteFunc(slices.Clone(all), func(w *write) bool { return w.question != q || !w.closes })
		oneBreaker := len(c.Close) > 0 && len(closing) > 0 && !slices.ContainsFunc(closing, func(w *write) bool { return !w.sharesEquipment(closing[0]) })
		said := c.ByHand || q.reserve || !slices.ContainsFunc(closing, func(w *write) bool { return w.Closes == nil })
		if oneBreaker && !general && !said && !q.ordered && !q.restoring() && len(q.restoredBy) == 0 && q.propose == nil {
			g.leaveUndecided(c.Close[0].Breaker, "close: question."+name+" closes it only after a shed has opened it. If that is right, give its old row closes = true. "+
				"Or give that question by_hand = true if it is for this one breaker of the fleet, or reserve = true if it connects a generator")
		}
	}
}

// leaveUndecided notes what only the operator can say of a breaker.
func (g *Gateway) leaveUndecided(breaker, doubt string) {
	c := g.config.Breakers[breaker]
	c.Undecided = append(c.Undecided, doubt)
	g.config.Breakers[breaker] = c
}
