// Package check judges a run against the mesh's promises, and computes the figures of result.json.
//
// It reads only the plan and the record. It works out quorums and winners with its own code,
// so that a mistake in the hosts' rules cannot hide itself.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// The times in the promises.
const (
	// settleTime is how long a host has to recover, a quorum to give an outcome, and a proof to spread.
	settleTime = 5 * time.Second
	// proofTime is how long an offence may go unproved.
	proofTime = 10 * time.Second
	// clockError is allowed when the order of two times from different machines decides a violation.
	clockError = 10 * time.Millisecond
)

// Verifier checks evidence offline. It must be safe for concurrent use.
type Verifier interface {
	Outcome(evidence []byte) (Outcome, error)
	// Proof returns the host that the evidence convicts.
	Proof(evidence []byte) (culprit int, err error)
}

// Outcome is what a valid signed outcome says.
type Outcome struct {
	Slot    history.SlotID
	Verdict history.Verdict
	// Ballots holds the choice of each agent that a tally counts. Silent means that it abstained.
	Ballots map[int]plan.Choice
	// Electorate lists the agents that could vote, by the manifest in force.
	Electorate []int
}

type judge struct {
	plan     *plan.Plan
	record   *history.Record
	verifier Verifier
	truth    *truth
	result   *Result
	// slack is clockError, or zero if one clock made the whole record.
	slack time.Duration

	// proved holds, for each culprit, when each honest host first held a proof against it.
	proved map[int]*conviction
	// slots holds each authority's slots in order.
	slots [][]*slot
	// requests says which hosts of each authority asked for which rounds.
	requests []requests
	// rooms holds the links' spare capacity, for the times that have been asked about.
	rooms map[roomKey]*room
	// exhausted holds the periods in which each host was out of CPU.
	exhausted map[int]spans
	// excused counts the uses of each excuse.
	excused map[*excuse]int
}

// Run judges a run's merged record.
func Run(p *plan.Plan, record *history.Record, verifier Verifier) *Result {
	j := &judge{plan: p, record: record, verifier: verifier, truth: newTruth(p, record), result: newResult(), rooms: map[roomKey]*room{}, exhausted: map[int]spans{}, excused: map[*excuse]int{}}
	if len(record.Machines) > 1 {
		j.slack = clockError
	}
	j.checkProofs()
	j.checkSlots()
	j.noteRequests()
	j.measureMachines()
	j.checkRounds()
	j.measureRecovery()
	j.checkTwins()
	j.checkContainment()
	j.measureCost()
	j.measureLinks()
	j.checkMessages()
	j.measureRouting()
	for _, crash := range record.Crashes {
		j.result.violate("L1", "", 1, "host %s stopped by itself at %s: %s", p.Hosts[crash.Host], clock(crash.At), crash.Detail)
	}
	j.noteGaps()
	j.result.Effects = j.truth.effects
	j.result.finish(slices.Concat(p.Scenario.Expect, j.countExcuses()))
	return j.result
}

// noteGaps says where the run fell short of its scenario, so that nobody takes it for more than it shows.
func (j *judge) noteGaps() {
	if len(j.record.Lost) > 0 {
		for _, unrecorded := range j.truth.unrecorded {
			if unrecorded {
				j.excuse(unrecordedHost, 1)
			}
		}
		j.result.note("A machine died during the run. Its hosts count as killed from then on, and what their agents sent and got was not checked.")
	}
	for i, event := range j.plan.Scenario.Events {
		name := fmt.Sprintf("The %s event at %v", event.Do, event.At)
		k := slices.IndexFunc(j.truth.effects, func(e history.Effect) bool { return e.Event == i })
		switch {
		case k < 0:
			j.result.note("%s never happened.", name)
		case !event.Do.OnLinks() && len(j.truth.effects[k].Hosts) < event.Count:
			j.result.note("%s found only %d of its %d hosts.", name, len(j.truth.effects[k].Hosts), event.Count)
		case event.Do.OwesProof() && !slices.ContainsFunc(j.record.Offences, func(o history.Offence) bool { return o.Event == i }):
			j.result.note("%s led to no act that owes a proof.", name)
		}
	}
}

// clock writes a time of the run for people.
func clock(t history.Time) string { return fmt.Sprintf("%.3f s", t.Seconds()) }

func (j *judge) hostOf(agent int32) int { return j.plan.Agents[agent].Host }

// turnaround is the longest that a working mesh needs to start and finish a fresh round.
// A wait that had not ended when it could no longer be observed is a sample only if it is longer.
func (j *judge) turnaround() time.Duration {
	return 2*j.plan.Scenario.Voting.Period + j.plan.Scenario.Voting.Deadline
}
