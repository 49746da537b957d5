package voting

import (
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// A round is spoiled if its tally needs a host that was convicted after the signing. Its proposers then put
// the same motion, under the same id, in the next slot, in place of the one that the schedule has there.

// RepeatEvery is how often it asks meanwhile, since the id stays taken until the failure is certified.
const RepeatEvery = 20 * time.Millisecond

// LastLook is the age of a round at which its proposers call Inspect.
func LastLook(p *plan.Plan) time.Duration { return p.Scenario.Voting.Deadline * 7 / 8 }

// Inspect notes and reports whether a round is spoiled. reason asks this proposer's host why the slot has no outcome.
func (s *Standby) Inspect(r plan.Round, slot uint64, reason func() string) bool {
	s.mu.Lock()
	doubtful := len(s.proved) > 0 && s.lastSaved != slot
	s.mu.Unlock()
	if !doubtful || s.MotionFor(r) != r || !strings.Contains(reason(), round.NeedsCulprit) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spoiled[r] = true
	return true
}

// MotionFor returns the round whose motion belongs in a round's slot: its own, or a spoiled one.
func (s *Standby) MotionFor(r plan.Round) plan.Round {
	s.mu.Lock()
	defer s.mu.Unlock()
	if earlier := (plan.Round{Authority: r.Authority, Number: r.Number - s.plan.SlotsInFlight()}); s.spoiled[earlier] {
		return earlier
	}
	return r
}
