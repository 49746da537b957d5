package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// oldStateFile is where releases up to version 4 kept their state. It is left as it is, since the converter still needs its word on the coils.
const oldStateFile = "events.json"

// oldState is the layout of version 4.
type oldState struct {
	// Whole is the date from which it has every command, since that release recorded each before it left.
	Whole   time.Time             `json:"whole"`
	Orders  []*oldOrder           `json:"orders"`
	Outputs map[string]*oldMemory `json:"outputs"`
}

type oldOrder struct {
	order
	// Manual is set if an operator's shed was standing when it came, and TakenBack if it is one that no longer was.
	Manual    bool `json:"manual"`
	TakenBack bool `json:"takenBack"`
	// Outputs is by the first cell of each.
	Outputs map[string]oldProgress `json:"outputs"`
}

type oldProgress struct {
	Stage    string `json:"stage"`
	Accepted int    `json:"accepted"`
	Trouble  string `json:"trouble"`
}

type oldMemory struct {
	Device string   `json:"device"`
	Given  *float64 `json:"given"`
	Holds  bool     `json:"holds"`
}

// oldEvent is how versions 2 and 3 kept a subject. That of version 2 has no order, and nothing is taken from it.
type oldEvent struct {
	order
	// Level is the most that was ordered in this event, and From is when. Outputs may have orders of earlier events.
	Level   string    `json:"level"`
	From    time.Time `json:"from"`
	Manual  bool      `json:"manual"`
	Outputs map[string]struct {
		switchgear.Order
		oldProgress
		Given *float64 `json:"given"`
	} `json:"outputs"`
}

// calm returns the date of the newest order that asked for more than an event and came before it, or the zero time.
func (e oldEvent) calm(q *question) (date time.Time) {
	for _, w := range e.Outputs {
		earlier := q != nil && w.Question == e.Question && w.Opened.Before(e.From) && q.depth(w.Winner) > q.depth(e.Level)
		if earlier && w.Opened.After(date) {
			date = w.Opened
		}
	}
	return date
}

func (g *Gateway) readOldState() (old oldState, err error) {
	data, err := os.ReadFile(filepath.Join(g.mesh.State, oldStateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return old, nil
	}
	var head struct {
		Format any `json:"format"`
	}
	if err = errors.Join(err, json.Unmarshal(data, &head)); err != nil {
		return old, err
	}
	if _, numbered := head.Format.(float64); numbered {
		err = json.Unmarshal(data, &old)
		old.Orders = slices.DeleteFunc(old.Orders, func(o *oldOrder) bool { return o == nil })
		maps.DeleteFunc(old.Outputs, func(_ string, m *oldMemory) bool { return m == nil })
		return old, err
	}
	var events map[string]oldEvent
	err, old.Outputs = json.Unmarshal(data, &events), map[string]*oldMemory{}
	for _, e := range events {
		start := len(old.Orders)
		for cell, w := range e.Outputs {
			held := w.ByHand || e.Manual
			o := &oldOrder{order: order{Order: w.Order}, Manual: held, TakenBack: !held, Outputs: map[string]oldProgress{cell: w.oldProgress}}
			o.Cleared = e.Cleared
			old.Orders, old.Outputs[cell] = append(old.Orders, o), &oldMemory{Given: w.Given}
		}
		if e.Question != "" {
			old.Orders = append(old.Orders, &oldOrder{order: e.order, Manual: e.Manual})
		}
		for _, o := range old.Orders[start:] {
			if calm := e.calm(g.questions[e.Question]); o.Opened.After(calm) {
				o.Calm = calm
			}
		}
	}
	return old, err
}

// cellOf finds an output in the old state, also if its device's address has been edited since.
func (old oldState) cellOf(device, at, cell string) string {
	for _, its := range slices.Sorted(maps.Keys(old.Outputs)) {
		if old.Outputs[cell] == nil && old.Outputs[its].Device == device && strings.Contains(" "+its+" ", " "+at+" ") {
			return its
		}
	}
	return cell
}

// carryOver converts an earlier release's state: its orders, its operators' sheds and its commands. No permit carries over.
func (g *Gateway) carryOver() (s state, err error) {
	old, err := g.readOldState()
	orders := map[string]*order{}
	for _, o := range old.Orders {
		if orders[keyOf(&o.Order)] == nil {
			orders[keyOf(&o.Order)], o.ByHand, o.Calm = &o.order, false, cmp.Or(calmIn(o.ID, o.Opened), o.Calm)
			s.Orders = append(s.Orders, &o.order)
		}
		// Any agent's shed by hand was a hold. Version 3 may have kept only the proposal that followed it.
		given, q := orders[keyOf(&o.Order)], g.questions[o.Question]
		given.ByHand = given.ByHand || (!automatic(o.ID) && !o.TakenBack) || (o.Manual && q != nil && !q.restoring())
		given.Bound = given.Bound || (given.ByHand && automatic(o.ID))
	}
	slices.SortFunc(s.Orders, func(a, b *order) int { return a.Compare(&b.Order) })
	for _, o := range g.outputs {
		s.Outputs = append(s.Outputs, g.carryOutput(o, old, orders))
	}
	return s, err
}

func (g *Gateway) carryOutput(o *output, old oldState, orders map[string]*order) stored {
	kept := stored{Name: o.name, Recorded: old.Whole, Tasks: map[string]*switchgear.Task{}}
	stages := map[string]switchgear.Stage{"sent": switchgear.Sent, "taken": switchgear.Done, "barred": switchgear.Barred}
	for _, c := range o.commands() {
		cell := old.cellOf(c.device, c.At, c.Cells[0])
		if m := old.Outputs[cell]; m != nil && m.Given != nil && o.Level {
			kept.Given = new(rounded(*m.Given*o.scale) * o.sign)
		} else if m != nil && o.Level {
			kept.Given = new(o.Rest)
		}
		for _, was := range old.Orders {
			if p, q := was.Outputs[cell], g.questions[was.Question]; stages[p.Stage] != switchgear.Due && q != nil {
				t := q.taskFor(o, orders[keyOf(&was.Order)])
				t.Stage, t.Accepted, t.Trouble, t.Lowered = stages[p.Stage], p.Accepted > 0, p.Trouble, t.To <= o.Rest
				kept.Tasks[keyOf(t.Order)] = t
			}
		}
	}
	return kept
}
