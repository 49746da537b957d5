package round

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
	signingCost = 5 * time.Millisecond
	// readingCost is for each search of the store, and rebuildingCost for each old manifest that must be put together again.
	readingCost    = 5 * time.Millisecond
	rebuildingCost = 200 * time.Millisecond
	// wasteCost is for a record that was checked and not kept, such as one by an ended term's keys. Closers wait while it is checked.
	wasteCost = 250 * time.Millisecond
	// falsehoodCost is added when a check fails, which none of an honest host's does.
	falsehoodCost = time.Minute
)

// errOverBudget means that a check was not made.
var errOverBudget = errors.New("the sender has spent its budget")

// charge takes a cost from an authenticated host's budget, unless that is spent.
func (s *Service) charge(host core.HostID, cost time.Duration) bool {
	if host != s.env.Self && s.budgets[host].Debt(s.env.Now()) >= budgetDepth {
		return false
	}
	s.spend(host, cost)
	return true
}

// affords charges a call, before anything is looked up for it, for the old manifests and the old slot that it names.
func (s *Service) affords(from core.HostID, c *Call) bool {
	var cost time.Duration
	terms := []uint64{c.Slot.Term}
	if c.aboutRound() {
		terms = append(terms, c.Value.Motion.Slot.Term)
		a := s.authorities[c.Slot.Authority]
		if a != nil && a.slots[c.Slot.Number] == nil && c.Slot.Number < a.spec().SlotAt(s.env.Wall().Add(-a.spec().Deadline)) {
			cost += readingCost
		}
	}
	if c.Cession != nil {
		terms = append(terms, c.Cession.Successor)
	}
	for _, term := range slices.Compact(terms) {
		if s.env.Chain.MustRebuild(term) {
			cost += rebuildingCost
		}
	}
	return cost == 0 || s.charge(from, cost)
}

// shunned reports whether a host has lately sent something false, or many records of no use. Nothing else takes a budget so far below empty.
func (s *Service) shunned(host core.HostID) bool {
	return s.budgets[host].Debt(s.env.Now()) > 2*budgetDepth
}

func (s *Service) spend(host core.HostID, cost time.Duration) {
	s.budgets.Spend(host, s.env.Now(), cost)
}

// verifiedFor makes a check on the loop, unless the host that asks for it has lately sent something false.
func (s *Service) verifiedFor(host core.HostID, verify func(*manifest.Chain) error) bool {
	if s.shunned(host) {
		return false
	}
	err := verify(s.env.Chain)
	s.blame(host, err)
	return err == nil
}

// blame charges a host for the verdict on what it sent.
func (s *Service) blame(host core.HostID, verdict error) {
	if verdict != nil && !errors.Is(verdict, manifest.ErrCannotJudge) && host != s.env.Self {
		s.spend(host, falsehoodCost)
	}
}

// checkFor checks so many sums at the cost of the host that sent them.
func (s *Service) checkFor(host core.HostID, claimers []claimer, sums int, done func(error)) {
	if !s.charge(host, time.Duration(sums)*pairingCost) {
		done(errOverBudget)
		return
	}
	s.checker.waiting = append(s.checker.waiting, check{host, claimers, done})
	s.learn()
}
