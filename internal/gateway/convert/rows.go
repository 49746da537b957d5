package convert

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/gateway"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// writeConfig is a row of the files of releases up to version 4, which described writes and not equipment.
type writeConfig struct {
	Device string `toml:"device"`
	field.Address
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
	question *gateway.Question
	out      field.Output
	// values holds the row's value, or the amount, for each winner that writes anything.
	values map[string]float64
	// closes is its direction, which is guessed if nothing in the file shows it.
	closes, guessed bool
	// mayBeReserve is set if it is taken for a trip, and may as well close a reserve feeder.
	mayBeReserve bool
	// breaker is the name of the one that it has become a row of, if it has.
	breaker string
}

func (w *write) hasContact() bool { return w.Confirm != "" && w.Confirm != gateway.NothingShows }
func (w *write) shown() float64   { return *cmp.Or(w.ConfirmValue, w.Value, new(0.0)) }

// at returns a table with the place that the row writes, and some more keys.
func (w *write) at(more table) table {
	maps.Copy(more, table{"device": w.Device, "at": w.At, "type": w.Type, "payload": w.Payload})
	return tidy(more)
}

// sameOutput reports whether two rows write one point alike. Only a question and those that restore it could.
func (w *write) sameOutput(other *write) bool {
	return w.question.Subject == other.question.Subject && w.Device == other.Device && slices.Equal(w.out.Cells, other.out.Cells) &&
		strings.EqualFold(w.Type, other.Type) && strings.EqualFold(w.Payload, other.Payload)
}

func (w *write) sharesEquipment(other *write) bool {
	return w.sameOutput(other) || (w.hasContact() && w.Confirm == other.Confirm && w.question.Subject == other.question.Subject)
}

// readWrites checks a question's rows, and adds them to those of the earlier questions.
func readWrites(outline *gateway.Outline, q *gateway.Question, rows []any, all []*write) (_ []*write, errs []error) {
	for i, row := range rows {
		var w *write
		given, err := decodeWrite(row)
		if err == nil {
			w, err = checkWrite(outline, q, given, all)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("question.%s.write[%d].%w", q.Name, i+1, err))
		} else {
			all = append(all, w)
		}
	}
	return all, errs
}

func decodeWrite(row any) (c writeConfig, err error) {
	text, err := toml.Marshal(row)
	if err == nil {
		err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&c)
	}
	if unknown, is := errors.AsType[*toml.StrictMissingError](err); is {
		err = fmt.Errorf("%s: unknown key", strings.Join(unknown.Errors[0].Key(), "."))
	}
	return c, err
}

func checkWrite(outline *gateway.Outline, q *gateway.Question, c writeConfig, earlier []*write) (w *write, err error) {
	w = &write{writeConfig: c, question: q}
	if w.out, err = outline.Output(c.Device, c.Address); err != nil {
		return nil, err
	}
	if w.values, err = q.ValuesOf(c.When, c.AtLeast, c.Value); err != nil {
		return nil, err
	}
	_, raw, scaleErr := gateway.Scaling(c.Scale)
	switch err = cmp.Or(outline.CheckPoint("lockout", c.Lockout), scaleErr); {
	case err != nil:
	case c.Value != nil && c.Scale != nil:
		err = errors.New("scale: a value is written as it is")
	case c.ConfirmValue != nil && (!w.hasContact() || c.Value == nil):
		err = errors.New("confirm_value: it needs value, and a point in confirm")
	case c.Lockout == "" && q.Restoring:
		err = errors.New("lockout: a row that restores needs a point that bars it, and reads 0 while it may be written")
	case w.hasContact():
		err = outline.CheckPoint("confirm", c.Confirm)
	}
	for winner, value := range w.values {
		if _, unheld := w.out.Held(raw(value)); err == nil && unheld != nil {
			err = fmt.Errorf("value: %w", unheld)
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

func longest(rows []*write) field.Duration {
	return slices.MaxFunc(rows, func(a, b *write) int {
		return cmp.Compare(gateway.ConfirmWithin(a.ConfirmWithin), gateway.ConfirmWithin(b.ConfirmWithin))
	}).ConfirmWithin
}
