package gateway

import (
	"fmt"
	"maps"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/settings"
)

type table = map[string]any

// Converted reports whether the file has rows of an earlier release.
func (g *Gateway) Converted() bool { return g.converted }

// Print returns the gateway's file with breakers and levels in place of such rows. It has none of the file's comments.
func (g *Gateway) Print(path string) ([]byte, error) {
	var file table
	if err := settings.Read(path, &file); err != nil {
		return nil, err
	}
	for name, c := range g.config.Breakers {
		breaker := table{"position": c.Position, "lockout": c.Lockout, "operations": c.Operations, "load": c.Load}
		if len(c.Undecided) > 0 {
			breaker["undecided"] = c.Undecided
		}
		for key, command := range map[string]*commandConfig{"trip": c.Trip, "close": c.Close} {
			if command != nil {
				breaker[key] = command.with(table{"value": *command.Value})
			}
		}
		within(file, "breaker")[name] = tidy(breaker, c.ConfirmWithin)
	}
	for name, c := range g.config.Levels {
		level := c.with(table{"read_back": c.ReadBack, "sheds": c.Sheds, "lockout": c.Lockout})
		if c.Scale != nil {
			level["scale"] = *c.Scale
		}
		within(file, "level")[name] = tidy(level, c.ConfirmWithin)
	}
	for name, c := range g.config.Questions {
		question, _ := within(file, "question")[name].(table) // The file has been checked.
		for key, value := range map[string]any{"write": nil, "open": c.Open, "close": c.Close, "set": c.Set, "by_hand": c.ByHand} {
			maps.DeleteFunc(question, func(its string, _ any) bool { return strings.EqualFold(its, key) })
			if rows, _ := value.([]rowConfig); len(rows) > 0 || value == true {
				question[key] = value
			}
		}
	}
	text, err := toml.Marshal(file)
	var head []byte
	for _, need := range g.Needs() {
		head = fmt.Appendf(head, "# TO ADD: %s\n", need)
	}
	return append(head, text...), err
}

// within returns a table of the file, however its name is spelled, and makes it if there is none.
func within(file table, name string) table {
	for key, value := range file {
		if found, is := value.(table); is && strings.EqualFold(key, name) {
			return found
		}
	}
	made := table{}
	file[name] = made
	return made
}

func (p place) with(more table) table {
	maps.Copy(more, table{"device": p.Device, "at": p.At, "type": p.Type, "payload": p.Payload})
	return tidy(more, field.Duration{})
}

// tidy leaves out the keys that have their defaults.
func tidy(t table, confirmWithin field.Duration) table {
	if d := confirmWithin.Or(0); d > 0 {
		t["confirm_within"] = d.String()
	}
	maps.DeleteFunc(t, func(_ string, value any) bool { return value == "" })
	return t
}
