package quorum

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Each host has a budget for the checks and signatures that it asks of this one outside a round's four steps. It is
// kept as time: it fills as the clock runs, up to budgetDepth, and each cost is some twenty times the processor time that it stands for.
const (
	budgetDepth = 8 * time.Second
	// pairingCost is for each sum that is checked, and signingCost for each reply that needs a sync and a signature.
	pairingCost = 20 * time.Millisecond
	SigningCost = 5 * time.Millisecond
	// ReadingCost is for each search of the store, and rebuildingCost for each old manifest that must be put together again.
	ReadingCost    = 5 * time.Millisecond
	rebuildingCost = 200 * time.Millisecond
	// WasteCost is for a record that was checked and not kept, such as one by an ended term's keys. Closers wait while it is checked.
	WasteCost = 250 * time.Millisecond
	// falsehoodCost is added when a check fails, which none of an honest host's does.
	falsehoodCost = time.Minute
)

// errOverBudget means that a check was not made.
var errOverBudget = errors.New("the sender has spent its budget")

// Charge takes a cost from an authenticated host's budget, unless that is spent.
func (d *Desk) Charge(host core.HostID, cost time.Duration) bool {
	if host != d.env.Self && d.budgets[host].Debt(d.env.Now()) >= budgetDepth {
		return false
	}
	d.Spend(host, cost)
	return true
}

// Affords charges a call, before anything is looked up for it, for the old manifests that it names, and for its slot if that is stored.
func (d *Desk) Affords(from core.HostID, c *Call, stored bool) bool {
	var cost time.Duration
	if stored {
		cost = ReadingCost
	}
	terms := []uint64{c.Slot.Term}
	if c.AboutRound() {
		terms = append(terms, c.Value.Motion.Slot.Term)
	}
	if c.Cession != nil {
		terms = append(terms, c.Cession.Successor)
	}
	for _, term := range slices.Compact(terms) {
		if d.env.Chain.MustRebuild(term) {
			cost += rebuildingCost
		}
	}
	return cost == 0 || d.Charge(from, cost)
}

// Shunned reports whether a host has lately sent something false, or many records of no use. Nothing else takes a budget so far below empty.
func (d *Desk) Shunned(host core.HostID) bool {
	return d.budgets[host].Debt(d.env.Now()) > 2*budgetDepth
}

// Spend takes a cost from a host's budget, even if that is spent.
func (d *Desk) Spend(host core.HostID, cost time.Duration) {
	d.budgets.Spend(host, d.env.Now(), cost)
}

// VerifiedFor makes a check on the loop, unless the host that asks for it has lately sent something false.
func (d *Desk) VerifiedFor(host core.HostID, verify func(*manifest.Chain) error) bool {
	if d.Shunned(host) {
		return false
	}
	err := verify(d.env.Chain)
	d.blame(host, err)
	return err == nil
}

// blame charges a host for the verdict on what it sent.
func (d *Desk) blame(host core.HostID, verdict error) {
	if verdict != nil && !errors.Is(verdict, manifest.ErrCannotJudge) && host != d.env.Self {
		d.Spend(host, falsehoodCost)
	}
}

// CheckFor checks so many sums at the cost of the host that sent them.
func (d *Desk) CheckFor(host core.HostID, claimers []Claimer, sums int, done func(error)) {
	if !d.Charge(host, time.Duration(sums)*pairingCost) {
		done(errOverBudget)
		return
	}
	d.Queue(host, claimers, done)
	d.CheckSoon()
}
