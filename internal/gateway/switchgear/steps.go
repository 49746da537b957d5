package switchgear

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// begins reports whether a step is the first of its order, which a person has just given.
func (t *Task) begins() bool { return t.Opened.Sub(t.Began) < time.Millisecond }

// withdraws reports whether a task only takes a step's trip back.
func (t *Task) withdraws() bool { return t.Step && t.Kind == Restore && step.NotesIn(t.ID).Withdraws }

// OtherShed reports whether an operator's or an automatic shed would keep the output open though a step released it.
func (o *Output) OtherShed() bool {
	return o.Hold() != nil || o.keptOpen(&Task{Order: &Order{Step: true}, Kind: Restore})
}

// InLine reports whether a step in force has sent nothing yet, and waits only for the voters' word or behind other commands.
func (o *Output) InLine(t *Task, c Clocks) bool { return o.inLine(t) && c.InForce(t.Order) }
