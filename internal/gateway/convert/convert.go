// Package convert rewrites the gateway's files of earlier releases. It never waives a guard, and writes no key that version 6 lacks,
// so the gateway that is still running can restart on the result.
package convert

import (
	"fmt"
	"log/slog"
	"maps"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/gateway"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

type table = map[string]any

// Result is a file that this release can run.
type Result struct {
	Text []byte
	// Rewritten is set if it had write rows. It then has lost its comments.
	Rewritten bool
	// Needs lists what it must add before it passes a check.
	Needs []string
	// Unshed is why it would hold back a shed, if it would. Only the operator can settle that.
	Unshed error
}

// File returns a file with breakers and levels in place of its write rows.
func File(f gateway.File) (r Result, err error) {
	c, err := newConverter(f)
	if err != nil {
		return r, err
	}
	if r.Rewritten = len(c.rows) > 0; r.Rewritten {
		c.convert()
		if f.Text, err = c.print(f); err != nil {
			return r, err
		}
	}
	g, err := f.Load(slog.New(slog.DiscardHandler))
	if err != nil {
		return r, err
	}
	r.Needs, r.Unshed = append(g.Needs(), c.advice...), g.Unshed()
	if r.Rewritten {
		for _, need := range r.Needs {
			r.Text = fmt.Appendf(r.Text, "# TO ADD: %s\n", need)
		}
	}
	r.Text = append(r.Text, f.Text...)
	return r, nil
}

// print returns the converted text. Some doubts show only once a gateway has read a draft of it.
func (c *converter) print(draft gateway.File) (text []byte, err error) {
	if draft.Text, err = toml.Marshal(c.file); err != nil {
		return nil, err
	}
	g, err := draft.Load(slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	c.doubtReserves(g.Outline())
	return toml.Marshal(c.file)
}

// keyIn returns a key as a table spells it.
func keyIn(t table, name string) string {
	for key := range t {
		if strings.EqualFold(key, name) {
			return key
		}
	}
	return name
}

// within returns a table of the file, and makes it if there is none.
func within(file table, name string) table {
	found, is := file[keyIn(file, name)].(table)
	if !is {
		found = table{}
		file[name] = found
	}
	return found
}

func appendTo(t table, key string, item any) {
	list, _ := t[keyIn(t, key)].([]any)
	t[keyIn(t, key)] = append(list, item)
}

// tidy leaves out the keys that have their defaults.
func tidy(t table) table {
	if given, is := t["confirm_within"].(field.Duration); is && given.Or(0) > 0 {
		t["confirm_within"] = given.Or(0).String()
	}
	maps.DeleteFunc(t, func(_ string, value any) bool {
		return value == nil || value == "" || value == (*float64)(nil) || value == field.Duration{}
	})
	return t
}
