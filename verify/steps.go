package verify

import "github.com/quarantine-mesh/qmesh/internal/format/step"

type (
	// FeederTable is an authority's signed feeders, and who may order them off.
	FeederTable = step.Table
	// Step is one step of a dispatcher's order.
	Step = step.Motion
)

// Feeders returns an authority's table, by the newest manifest held.
func (n *Network) Feeders(authority string) *FeederTable {
	return step.NewTable(&n.chain.Latest().Body, authority)
}

// Step returns the step that a saved tally has agreed to, if it has. Check it with the FeederTable before acting on it.
func (o *Outcome) Step() (*Step, bool) {
	if !o.Saved || o.Winner != step.Switch {
		return nil, false
	}
	round := step.Round{Slot: o.Slot, ID: o.ID, Opener: o.Opener, Proposer: o.Proposer, Opened: o.Opened, Deadline: o.Deadline, Expires: o.Expires}
	m, err := step.Read(round, o.Body, o.Options, o.Ordered)
	return m, err == nil
}
