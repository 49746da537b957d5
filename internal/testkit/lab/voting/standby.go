package voting

import (
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// Standby decides whether a proposer should propose, from what its own host tells it, as it
// would have to in the field. It is safe for concurrent use.
type Standby struct {
	plan *plan.Plan
	who  plan.Agent

	mu sync.Mutex
	// lastGood is the latest slot with the tally that the schedule wanted, and acting its opener.
	lastGood uint64
	acting   int
	proved   map[int]bool
}

// NewStandby returns the rule for one of the plan's proposers, whose first round falls in firstSlot.
func NewStandby(p *plan.Plan, agent int, firstSlot uint64) *Standby {
	who := p.Agents[agent]
	return &Standby{plan: p, who: who, lastGood: firstSlot - 1, acting: p.Authorities[who.Authority].Hosts[0], proved: map[int]bool{}}
}

// Patience is how long a proposer tries to open a round. It gives up within the slot, so that the next is never held up.
func Patience(p *plan.Plan) time.Duration { return p.Scenario.Voting.Period * 3 / 4 }

// Learned takes a slot's result.
func (s *Standby) Learned(slot uint64, verdict history.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slot > s.lastGood && s.satisfies(verdict) {
		s.lastGood, s.acting = slot, verdict.Motion.Opener
	}
}

// satisfies reports whether a verdict is the tally that the schedule wanted. Another motion's is not,
// and nor is one without the winner that the agents' votes give, since its opener may be a censor.
func (s *Standby) satisfies(verdict history.Verdict) bool {
	round, scheduled := s.plan.RoundOf(s.who.Authority, verdict.Motion.ID)
	if verdict.State != history.Saved || !scheduled {
		return false
	}
	votes, counts := s.plan.Votes(round), map[plan.Choice]int{}
	for _, vote := range votes {
		counts[vote.Choice]++
	}
	return verdict.Winner != "" || 2*max(counts[plan.Yes], counts[plan.No]) <= len(votes)
}

// Proved takes a proof against a host.
func (s *Standby) Proved(host int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.proved[host] = true
}

// Proposes holds on the acting host, and on a standby once the acting host is quarantined,
// or the last slot whose deadline has passed gave no tally that satisfies it.
func (s *Standby) Proposes(slot uint64) bool {
	voting := s.plan.Scenario.Voting
	slotsInFlight := uint64((voting.Deadline + voting.Period - 1) / voting.Period)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.acting == s.who.Host || s.proved[s.acting] || s.lastGood+slotsInFlight < slot
}
