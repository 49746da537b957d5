package convert

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/gateway"
)

// converter holds a file while its write rows become breakers and levels.
type converter struct {
	outline *gateway.Outline
	file    table
	rows    []*write
	// breakers holds the rows of each.
	breakers [][]*write
	// advice lists what the file should add, though a check passes without it.
	advice []string
}

// newConverter checks a file's write rows, and takes them out of it.
func newConverter(f gateway.File) (c *converter, err error) {
	c = &converter{file: table{}}
	if c.outline, err = f.Outline(); err != nil {
		return nil, err
	}
	if err := settings.Decode(f.Path, f.Text, &c.file); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(c.outline.Questions)) {
		q := c.question(name)
		rows, _ := q[keyIn(q, "write")].([]any)
		delete(q, keyIn(q, "write"))
		var mistakes []error
		c.rows, mistakes = readWrites(c.outline, c.outline.Questions[name], rows, c.rows)
		for _, mistake := range mistakes {
			err = errors.Join(err, fmt.Errorf("%s: %w", f.Path, mistake))
		}
	}
	return c, err
}

func (c *converter) question(name string) table {
	q, _ := within(c.file, "question")[name].(table) // The file has been checked.
	return q
}

// convert declares the rows' equipment. Where a row does not show enough, that is left undeclared, which is safe and raises needs_settings.
func (c *converter) convert() {
	for _, w := range c.rows {
		w.closes, w.guessed = w.direction(c.rows)
	}
	var outputs [][]*write
	for _, w := range c.rows {
		w.mayBeReserve = w.looksLikeAReserve(c.rows)
		if at := slices.IndexFunc(outputs, func(rows []*write) bool { return rows[0].sameOutput(w) }); at >= 0 {
			outputs[at] = append(outputs[at], w)
		} else {
			outputs = append(outputs, []*write{w})
		}
	}
	for _, rows := range outputs {
		if isLevel(rows) {
			c.addLevel(rows)
		} else if at := slices.IndexFunc(c.breakers, func(others []*write) bool { return completes(others, rows) }); at >= 0 {
			c.breakers[at] = append(c.breakers[at], rows...)
		} else {
			c.breakers = append(c.breakers, rows)
		}
	}
	for _, rows := range c.breakers {
		c.addBreaker(rows)
	}
	c.doubtByHand()
}

var notInName = regexp.MustCompile(`[^\pL\pN_]+`)

// nameFor names equipment by its contact, or else by its output.
func (c *converter) nameFor(w *write) string {
	name := notInName.ReplaceAllString(w.Device+" "+w.out.At, "-")
	if w.hasContact() {
		name = w.Confirm
	}
	taken := func(kind string) bool {
		tables, _ := c.file[keyIn(c.file, kind)].(table)
		return tables[name] != nil
	}
	for base, n := name, 2; taken("breaker") || taken("level"); n++ {
		name = fmt.Sprint(base, "-", n)
	}
	return name
}

func (c *converter) addBreaker(rows []*write) {
	trip, shut := first(rows, false), first(rows, true)
	main := cmp.Or(trip, shut)
	name, b := c.nameFor(main), table{"confirm_within": longest(rows), "position": gateway.Undeclared}
	contact := table{"point": main.Confirm}
	if trip != nil {
		b["trip"], contact["open"] = trip.at(table{"value": trip.Value}), trip.shown()
	}
	if shut != nil {
		b["close"], b["lockout"], contact["closed"] = shut.at(table{"value": shut.Value}), shut.Lockout, shut.shown()
	}
	if trip != nil && shut != nil && shut.Confirm != trip.Confirm && (trip.shown() == 0 || trip.shown() == 1) {
		contact["closed"] = 1 - trip.shown()
	}
	// A trip that is only guessed to be one may close, so it must never be repeated.
	doubted := trip != nil && !slices.ContainsFunc(rows, func(w *write) bool { return !w.closes && !w.guessed && !w.mayBeReserve })
	switch latched := trip != nil && trip.Confirm == "" && trip.out.Read != nil; {
	case main.hasContact() && contact["open"] != contact["closed"]:
		if b["position"] = contact; doubted {
			contact[gateway.GuessedTrip] = true
		}
	case !doubted && latched && c.outline.Holds(trip.Device, trip.out) && (shut == nil || *shut.Value != *trip.Value):
		if b["position"] = gateway.OwnCoil; shut != nil && shut.question.Restoring {
			c.advice = append(c.advice, "breaker."+name+".position: name its status contact, or no restore closes it")
		}
	case latched:
		b["position"] = gateway.UnprovedCoil
	}
	within(c.file, "breaker")[name] = tidy(b)
	if shut != nil && shut.guessed {
		c.leaveUndecided(name, "close: nothing shows whether its old row sheds or closes, so it is held back. Give that row closes = false if it sheds, or closes = true")
	}
	if doubted && trip.mayBeReserve {
		c.leaveUndecided(name, "trip: its question has reserve = true, so its old row may close. Give that row closes = true if it does, or closes = false")
	}
	for _, w := range rows {
		row := table{"breaker": name, "when": w.When, "at_least": w.AtLeast}
		if w.breaker = name; !w.closes || w.Lockout != shut.Lockout {
			row["lockout"] = w.Lockout
		}
		appendTo(c.question(w.question.Name), map[bool]string{false: "open", true: "close"}[w.closes], tidy(row))
	}
}

func (c *converter) addLevel(rows []*write) {
	main := rows[max(0, slices.IndexFunc(rows, func(w *write) bool { return w.Value == nil }))]
	name := c.nameFor(main)
	level := main.at(table{"scale": main.Scale, "confirm_within": longest(rows), "read_back": gateway.Undeclared, "sheds": shedsOf(rows)})
	switch translated := slices.ContainsFunc(rows, func(w *write) bool { return w.Value != nil && w.shown() != *w.Value }); {
	case main.hasContact() && !translated:
		level["read_back"] = main.Confirm
	// A register that takes codes may not keep them, and would be written again and again.
	case main.Confirm == "" && main.out.Read != nil && (main.Value == nil || c.outline.Holds(rows[0].Device, rows[0].out) || level["sheds"] == gateway.Undeclared):
		level["read_back"] = gateway.OwnOutput
	}
	within(c.file, "level")[name] = level
	amount, _, _ := gateway.Scaling(main.Scale) // The scale has been checked.
	for _, w := range rows {
		row := table{"level": name, "when": w.When, "at_least": w.AtLeast, "lockout": w.Lockout}
		if w.Value != nil {
			row["value"] = amount(*w.Value)
		}
		appendTo(c.question(w.question.Name), "set", tidy(row))
	}
}
