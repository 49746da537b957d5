package verify

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

type (
	// FeederTable is an authority's signed feeders, and who may order them off.
	FeederTable = step.Table
	// Step is one step of a dispatcher's order.
	Step = step.Motion
	// Directive is a dispatcher's word that outlasts all orders, such as a stand-down.
	Directive = step.Directive
)

// Feeders returns an authority's table, by the newest manifest held.
func (n *Network) Feeders(authority string) *FeederTable {
	return step.SignedTable(n.chain.Latest(), authority)
}

// FeedersAt returns an authority's table as it was when a round was opened. A directive outlasts its giver's rights.
func (n *Network) FeedersAt(authority string, opened time.Time) *FeederTable {
	return step.SignedTable(n.newestAt(opened.Add(-time.Second)), authority) // A manifest's date is cut to the second.
}

func (o *Outcome) round() step.Round {
	return step.Round{Slot: o.Slot, ID: o.ID, Opener: o.Opener, Proposer: o.Proposer, Opened: o.Opened, Deadline: o.Deadline, Expires: o.Expires}
}

// Directive returns the one that a saved tally has agreed to, if it has. Check it with a FeederTable before acting on it.
func (o *Outcome) Directive() (*Directive, bool) {
	if !o.Saved || o.Winner != step.Switch || !step.IsDirective(o.Body) {
		return nil, false
	}
	d, err := step.ReadDirective(o.round(), o.Body, o.Options, o.Ordered)
	return d, err == nil
}

// Step returns the step that a saved tally has agreed to, if it has. Check it with the FeederTable before acting on it.
func (o *Outcome) Step() (*Step, bool) {
	if !o.Saved || o.Winner != step.Switch {
		return nil, false
	}
	m, err := step.Read(o.round(), o.Body, o.Options, o.Ordered)
	return m, err == nil
}
