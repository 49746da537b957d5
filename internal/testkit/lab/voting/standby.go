package voting

import (
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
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
	// lastBad is the latest slot with any other tally.
	lastBad uint64
	// lastSaved is the latest slot with any tally, and savedBy its opener. lastOpened is the latest that this host opened.
	lastSaved, lastOpened uint64
	savedBy               int
	proved                map[int]bool
	asked                 map[uint64]bool
	spoiled               map[plan.Round]bool
}

// NewStandby returns the rule for one of the plan's proposers, whose first round falls in firstSlot.
func NewStandby(p *plan.Plan, agent int, firstSlot uint64) *Standby {
	who := p.Agents[agent]
	return &Standby{
		plan: p, who: who, lastGood: firstSlot - 1, acting: p.Authorities[who.Authority].Hosts[0], savedBy: -1,
		proved: map[int]bool{}, asked: map[uint64]bool{}, spoiled: map[plan.Round]bool{},
	}
}

// WaitLimit is how long a proposer tries to open a round. It gives up within the slot, so that the next is never held up.
func WaitLimit(p *plan.Plan) time.Duration { return p.Scenario.Voting.Period * 3 / 4 }

// Learned takes a slot's result.
func (s *Standby) Learned(slot uint64, verdict history.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if verdict.State == history.Saved && slot > s.lastSaved {
		s.lastSaved, s.savedBy = slot, verdict.Motion.Opener
	}
	if round, scheduled := s.plan.RoundOf(s.who.Authority, verdict.Motion.ID); scheduled && verdict.State == history.Saved {
		delete(s.spoiled, round)
	}
	if slot > s.lastGood && s.satisfies(verdict) {
		s.lastGood, s.acting = slot, verdict.Motion.Opener
	} else if slot > s.lastGood && verdict.State == history.Saved {
		s.lastBad = slot
	}
}

// satisfies reports whether a verdict is the tally that the schedule wanted. Another motion's is not,
// and nor is one without the winner that the agents' votes give, since its opener may be a censor.
func (s *Standby) satisfies(verdict history.Verdict) bool {
	round, scheduled := s.plan.RoundOf(s.who.Authority, verdict.Motion.ID)
	if verdict.State != history.Saved || !scheduled {
		return false
	}
	var count plan.Count
	votes := s.plan.Votes(round)
	for _, vote := range votes {
		count.Add(vote.Choice)
	}
	return verdict.Winner != "" || s.plan.Winner(&count, len(votes)) == ""
}

// Opened says that this proposer's round was opened in a slot.
func (s *Standby) Opened(slot uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastOpened = max(s.lastOpened, slot)
}

// Proved takes a proof against a host.
func (s *Standby) Proved(host int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.proved[host] = true
}

// Proposes reports whether to propose a slot's round at its opening. Every host that may be acting does,
// unless it has proposed the round ahead: those that opened the last slot, saved the last tally and saved the
// last good one, or if that one is quarantined, the first that is not.
func (s *Standby) Proposes(slot uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	hosts, acting := s.plan.Authorities[s.who.Authority].Hosts, s.acting
	if first := slices.IndexFunc(hosts, func(host int) bool { return !s.proved[host] }); s.proved[acting] && first >= 0 {
		acting = hosts[first]
	}
	return (acting == s.who.Host || s.savedBy == s.who.Host || s.lastOpened+1 == slot) && !s.asked[slot]
}

// Review is how far into each slot a proposer calls ProposesAhead.
func Review(p *plan.Plan) time.Duration { return p.Scenario.Voting.Period / 2 }

// ProposesAhead returns by how many slots to propose a round ahead, so that the host can claim its slot, or 0. A proposer
// does so when the last slot whose deadline has passed gave no tally that satisfies it, when a slot went to an unwanted
// tally within a turn of the hosts, and when its host has seen nobody open the present slot.
func (s *Standby) ProposesAhead(slot uint64, unopened func() bool) int {
	voting, turn := s.plan.Scenario.Voting, uint64(len(s.plan.Authorities[s.who.Authority].Hosts))
	slotsInFlight := uint64(s.plan.SlotsInFlight())
	s.mu.Lock()
	lastGood, lastBad := s.lastGood, s.lastBad
	s.mu.Unlock()
	if lastGood+slotsInFlight >= slot && lastBad+turn < slot && (lastGood >= slot || !unopened()) {
		return 0
	}
	spec := manifest.Authority{Period: voting.Period, Deadline: voting.Deadline}
	claimable := standby.FirstClaimable(&spec, spec.SlotStart(slot).Add(Review(s.plan)+voting.Period/10))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked[claimable] = true
	return int(claimable - slot)
}
