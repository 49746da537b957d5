package gateway

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// Outline is what the converter of old files needs to know of one, as a gateway reads it.
type Outline struct {
	Questions map[string]*Question
	g         *Gateway
	old       oldState
}

// Question is one of an outline's.
type Question struct {
	// Subject is the name of the question that it restores, or else its own.
	Name, Subject, Otherwise string
	Options                  []string
	// Proposes is set if it has a propose table, and Restored if another question restores it.
	Ordered, Reserve, ByHand, Proposes, Restoring, Restored bool
	q                                                       *question
}

// Outline checks the devices, points and questions, and leaves out what they switch.
func (f File) Outline() (*Outline, error) {
	g, err := f.loadQuestions(slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	return g.Outline(), nil
}

// Outline describes the gateway's file.
func (g *Gateway) Outline() *Outline {
	o := &Outline{Questions: map[string]*Question{}, g: g}
	o.old, _ = g.readOldState() // A state that cannot be read has seen no coil hold.
	for name, q := range g.questions {
		o.Questions[name] = &Question{
			Name: name, Subject: q.subject, Otherwise: q.otherwise, Options: q.options, q: q,
			Ordered: q.ordered, Reserve: q.reserve, ByHand: q.byHand, Proposes: q.propose != nil, Restoring: q.restoring(), Restored: len(q.restoredBy) > 0,
		}
	}
	return o
}

// Output returns a point of a device that can be written.
func (o *Outline) Output(device string, at field.Address) (field.Output, error) {
	return o.g.outputAt(place{device, at})
}

// Holds reports whether the state of version 4 has seen an output keep a value.
func (o *Outline) Holds(device string, out field.Output) bool {
	m := o.old.Outputs[o.old.cellOf(device, out.At, out.Cells[0])]
	return m != nil && m.Holds
}

// CheckPoint returns an error if a key names a point that the file lacks.
func (o *Outline) CheckPoint(key, name string) error {
	_, err := o.g.optionalPoint(key, name)
	return err
}

// Scaling returns the functions between a raw value and an amount, for a key scale that may be left out.
func Scaling(given *float64) (amount, raw func(float64) float64, err error) {
	scale, err := scaleOf(given)
	scale = cmp.Or(scale, 1)
	return func(x float64) float64 { return rounded(x * scale) }, func(x float64) float64 { return rounded(x / scale) }, err
}

// ConfirmWithin returns how long equipment may take, for such a key that may be left out.
func ConfirmWithin(given field.Duration) time.Duration { return given.Or(defaultConfirmWithin) }

// Depth returns how far the condition of its proposals must go to ask for an option, or 0 if they are not for it.
func (q *Question) Depth(option string) int { return q.q.depth(option) }

// Purpose returns the mark of the proposals that can order an option. For an amount it is "+" or "-".
func (q *Question) Purpose(option string) string { return q.q.purpose(option) }

// Purposes returns the marks of its own proposals.
func (q *Question) Purposes() string { return q.q.purposes() }

// TakesBack reports whether an option puts load back.
func (q *Question) TakesBack(option string) bool { return q.q.takesBack(option) }

// ValuesOf returns the value of a row for each winner that it is for.
func (q *Question) ValuesOf(when any, atLeast, value *float64) (map[string]float64, error) {
	return q.q.valuesOf(when, atLeast, value)
}

// VotesBelow says of each row of vote that chooses one of two options whether it has the key below.
func (q *Question) VotesBelow(a, b string) (below []bool) {
	for _, r := range q.q.rows {
		if r.option == a || r.option == b {
			below = append(below, r.Below != nil)
		}
	}
	return below
}
