package round

import (
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Each host has a budget for the checks and signatures that it asks of this one outside a round's four steps. It is
// kept as time: it fills as the clock runs, up to budgetDepth, and each cost is some twenty times the processor time that it stands for.
const (
	budgetDepth = 8 * time.Second
	// pairingCost is for each sum that is checked, and signingCost for each reply that needs a sync and a signature.
	pairingCost = 20 * time.Millisecond
	signingCost = 5 * time.Millisecond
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

// shunned reports whether a host has lately sent something false. Nothing else takes a budget so far below empty.
func (s *Service) shunned(host core.HostID) bool {
	return s.budgets[host].Debt(s.env.Now()) > 2*budgetDepth
}

func (s *Service) spend(host core.HostID, cost time.Duration) {
	budget := s.budgets[host]
	budget.Spend(s.env.Now(), cost)
	s.budgets[host] = budget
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
