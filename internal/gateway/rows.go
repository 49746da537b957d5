package gateway

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// rowConfig is a row of a question's open, close or set.
type rowConfig struct {
	Breaker string   `toml:"breaker,omitempty"`
	Level   string   `toml:"level,omitempty"`
	When    any      `toml:"when,omitempty"`
	AtLeast *float64 `toml:"at_least,omitempty"`
	Value   *float64 `toml:"value,omitempty"`
	Lockout string   `toml:"lockout,omitempty"`
}

// switching is what some winners of a question ask of one output.
type switching struct {
	output *output
	// levels holds the output's level for each of those winners.
	levels map[string]float64
	// lockout bars this row, whichever way it switches. It may be nil.
	lockout *point
	// amount is set if the level is the amount itself.
	amount bool
	// inferred is set for a stage of a level, if no propose table gives the order of the stages.
	inferred bool
}

func (g *Gateway) addRows(name string, c questionConfig) (err error) {
	if len(c.Write) > 0 {
		return errors.New("write: these rows are of an earlier release. Run `qmesh-gateway convert --in-place` on the file")
	}
	q := g.questions[name]
	for _, list := range []struct {
		key  string
		rows []rowConfig
	}{{"open", c.Open}, {"close", c.Close}, {"set", c.Set}} {
		for i, row := range list.rows {
			err = errors.Join(err, under(fmt.Sprintf("%s[%d].", list.key, i+1), g.addRow(q, list.key, row)))
		}
	}
	closes := map[any]bool{}
	for _, row := range q.switches {
		if !row.output.Level && slices.Contains(slices.Collect(maps.Values(row.levels)), switchgear.Closed) {
			closes[row.output.identity()] = true
		}
	}
	if err == nil && q.byHand && (len(closes) != 1 || q.restoring() || q.propose != nil) {
		return errors.New("by_hand: it is for a question that closes one breaker, and has neither restores nor propose")
	}
	return errors.Join(err, under("propose.", q.checkStages()))
}

func (g *Gateway) addRow(q *question, list string, c rowConfig) (err error) {
	key, name := "breaker", c.Breaker
	if list == "set" {
		key, name = "level", c.Level
	}
	o := g.outputNamed(name)
	switch {
	case o == nil || o.Level != (list == "set") || c.Breaker+c.Level != name:
		return fmt.Errorf("%s: %q is not the name of a %[1]s", key, name)
	case o.subject != "" && o.subject != q.subject:
		return fmt.Errorf("%s: question %q switches it too. Only a question and those that restore it share a %[1]s", key, o.subject)
	case list == "open" && o.raise == nil:
		return fmt.Errorf("breaker: %q has no trip", name)
	case list == "close" && o.lower == nil:
		return fmt.Errorf("breaker: %q has no close", name)
	case list != "set" && c.Value != nil:
		return errors.New("value: a breaker's values are in its own table")
	case list == "open":
		c.Value = new(switchgear.Open)
	case list == "close":
		c.Value, o.TripOnly = new(switchgear.Closed), false
	}
	o.subject = q.subject
	row := &switching{output: o, amount: c.Value == nil, inferred: o.Level && !q.ordered && q.propose == nil}
	if row.levels, err = q.valuesOf(c.When, c.AtLeast, c.Value); err != nil {
		return err
	}
	for winner, value := range row.levels {
		row.levels[winner] = value*o.sign + 0
		if _, err := o.commands()[0].Held(o.raw(row.levels[winner])); err != nil && o.Level {
			return under("value: ", err)
		}
		if q.rowFor(o, winner) != nil {
			return fmt.Errorf("%s: an earlier row switches it too when %q wins", key, winner)
		}
	}
	q.switches = append(q.switches, row)
	if row.lockout, err = g.optionalPoint("lockout", c.Lockout); err == nil && o.Level && q.restoring() && o.lockout == nil && row.lockout == nil {
		return errors.New("lockout: a level that is restored needs a point that bars it, and reads 0 while it may be lowered")
	}
	return err
}

// valuesOf returns the value of a row for each winner that it is for. With no value it is the amount.
func (q *question) valuesOf(when any, atLeast, value *float64) (map[string]float64, error) {
	winners := q.options
	switch {
	case when != nil && atLeast != nil, when == nil && !q.ordered:
		return nil, errors.New("when: name the option that this row is for, without at_least")
	case value == nil && (when != nil || atLeast != nil), value != nil && !finite(*value):
		return nil, errors.New("value: give the number to write")
	case value != nil && when == nil && atLeast == nil:
		return nil, errors.New("at_least: say from which amount this row counts")
	case when != nil:
		option, err := q.option("when", when)
		if err != nil {
			return nil, err
		}
		winners = []string{option}
	}
	values := map[string]float64{}
	for _, winner := range winners {
		amount, _ := strconv.ParseFloat(winner, 64) // It is used only where the options are steps.
		if atLeast != nil && amount < *atLeast {
			continue
		}
		if values[winner] = amount; value != nil {
			values[winner] = *value
		}
	}
	if len(values) == 0 {
		return nil, errors.New("at_least: no amount reaches it")
	}
	return values, nil
}

// rowFor returns the row that switches an output when an option wins, or nil.
func (q *question) rowFor(o *output, winner string) *switching {
	for _, row := range q.switches {
		if _, is := row.levels[winner]; is && row.output == o {
			return row
		}
	}
	return nil
}

// taskFor returns an order's part in an output of its subject.
func (q *question) taskFor(o *output, given *order) *switchgear.Task {
	t := &switchgear.Task{Order: &given.Order, Kind: switchgear.ShedsOthers, Amount: q.ordered, EndsEvent: q.restoring()}
	row := q.rowFor(o, given.Winner)
	if row != nil {
		t.To = row.levels[given.Winner]
	}
	switch {
	case row == nil && q.takesBack(given.Winner) && (q.restoring() || !given.ByHand):
		t.Kind = switchgear.RestoresOthers
	case row == nil:
	case o.Level && q.restoring():
		t.Kind = switchgear.Restore
	case o.Level && !given.OnlyAdds() && !given.Stranger:
		t.Kind = switchgear.Set
	case t.To > o.Rest, o.Level && q.isStage(o, given.Winner, given.ID):
		t.Kind = switchgear.Shed
		t.Reserve = q.restoring() && q.restores.closesAsReserve(o)
	case q.reserve, q.byHand && given.ByHand:
		t.Kind, t.Reserve = switchgear.Close, q.reserve
	default:
		t.Kind = switchgear.Restore
	}
	sheds := t.Kind == switchgear.Shed || (t.Kind == switchgear.ShedsOthers && !given.ByHand)
	t.Refused = (given.Stranger && !sheds) || (t.To < o.Rest && row != nil && t.Kind != switchgear.Set && !given.ByHand && !q.restoring())
	// No shed opens a breaker that has no trip, so a proposal for it would pass for needless.
	t.Refused = t.Refused || (t.Kind == switchgear.Restore && o.raise == nil && !given.ByHand && !q.restoring())
	t.Refused = t.Refused || (t.Kind == switchgear.Restore && given.Bound)
	t.Refused = t.Refused || (t.Kind == switchgear.Shed && row.inferred && q.misranks(row, given))
	return t
}

// misranks reports whether a proposal's id names a deeper stage than its winner, for which a row has a lower level and none a higher.
// The file then has the order of the stages wrong, and to raise the level may put load back.
func (q *question) misranks(row *switching, given *order) bool {
	purposes, _ := purposesIn(given.ID)
	_, deeper, _ := strings.Cut(purposes, q.purpose(given.Winner))
	return slices.ContainsFunc(q.options, func(option string) bool {
		other := q.rowFor(row.output, option)
		shedsMore := func(its *switching) bool {
			level, is := its.levels[option]
			milder := q.rowFor(its.output, given.Winner)
			return is && (milder == nil || level > milder.levels[given.Winner])
		}
		lower := other != nil && other.levels[option] < row.levels[given.Winner]
		return lower && strings.Contains(deeper, q.purpose(option)) && !slices.ContainsFunc(q.switches, shedsMore)
	})
}

// closesAsReserve reports whether an output is a reserve feeder of the question.
func (q *question) closesAsReserve(o *output) bool {
	return q.reserve && slices.ContainsFunc(q.switches, func(row *switching) bool {
		return row.output == o && slices.Contains(slices.Collect(maps.Values(row.levels)), switchgear.Closed)
	})
}

// takesBack reports whether an option restores, or only puts something back here and is no stage of a shed.
func (q *question) takesBack(option string) bool {
	if q.restoring() {
		return true
	}
	switches := slices.ContainsFunc(q.switches, func(row *switching) bool { return q.rowFor(row.output, option) != nil })
	return switches && !q.sheds(option) && !slices.ContainsFunc(q.options, func(shed string) bool { return q.sheds(shed) && q.stageOf(option, shed) })
}

// sheds reports whether an option raises an output here.
func (q *question) sheds(option string) bool {
	return slices.ContainsFunc(q.switches, func(row *switching) bool {
		level, is := row.levels[option]
		return is && level > row.output.Rest && !row.output.Unsigned
	})
}

// stageOf reports whether an option is part of the same action as a shed: the same proposals are for both, or the shed does all that it does.
func (q *question) stageOf(option, shed string) bool {
	switch {
	case option == q.otherwise:
		return false
	case q.ordered:
		return q.purpose(option) == q.purpose(shed)
	case q.depths[option] > 0 && q.depths[shed] > 0:
		return true
	}
	return !slices.ContainsFunc(q.switches, func(row *switching) bool {
		level, is := row.levels[option]
		its := q.rowFor(row.output, shed)
		return is && (its == nil || its.levels[shed] != level)
	})
}
