package check

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// excuse is a reason for which something that went wrong is no violation. Each is decided from what the lab did to
// the mesh, or what the operating system measured. A host's word may be needed for one, and is never enough.
type excuse struct {
	// name is the last part of its figure's key.
	name string
	// It may cover this share of a whole. A run that needs more has shown too little, and misses a goal.
	ceiling float64
	whole   func(*judge) int
}

// fewCases may always be excused, since a share of a handful means nothing.
const fewCases = 3

// excuses lists every one. The first that fits is counted.
var excuses []*excuse

func newExcuse(name string, ceiling float64, whole func(*judge) int) *excuse {
	excuses = append(excuses, &excuse{name, ceiling, whole})
	return excuses[len(excuses)-1]
}

var (
	// A round need not be saved in time if its acting host was compromised, under a fault or recovering;
	openerUnhealthy = newExcuse("opener_unhealthy", 0.9, allRounds)
	// if no healthy paths joined that host to a quorum;
	noQuorum = newExcuse("no_quorum", 0.9, allRounds)
	// if the quorum was too far away, or thought too long;
	tooFar = newExcuse("too_far", 0.5, allRounds)
	// if another of the authority's hosts had asked for the slot, and could not use it;
	othersTurn = newExcuse("others_turn", 0.3, allRounds)
	// if the votes that gave its winner were too far away;
	winnerOutOfReach = newExcuse("winner_out_of_reach", 0.3, allRounds)
	// if a conviction spoiled its tally, and its motion was saved in the next slot;
	savedInNextSlot = newExcuse("saved_in_next_slot", 0.02, allRounds)
	// if it was refused openly, in a scenario of lasting overload, while the system showed its hosts or their machine to be out of CPU;
	refusedInOverload = newExcuse("refused_in_overload", 0.85, allRounds)
	// or if it was refused openly, within two periods of a stall.
	refusedAfterStall = newExcuse("refused_after_stall", 0.3, allRounds)
	// A slot needs no outcome until a host that heard of it, and has kept its disk, has had a quorum for settleTime.
	noOutcome = newExcuse("no_outcome", 0.3, allRounds)
	// A tally's ballots go unchecked if no agent that keeps evidence was told of it.
	unsignedTally = newExcuse("unsigned_tally", 0.1, allRounds)

	// A message may be refused or given up if no healthy path had room for it.
	noRoom = newExcuse("no_room", 0.9, allMessages)
	// It may be refused if its host had taken enough to fill a mailbox,
	mailboxFull = newExcuse("mailbox_full", 0.5, allMessages)
	// or if the system showed that host or its machine to be out of CPU.
	cpuFull = newExcuse("cpu_full", 0.5, allMessages)
	// Nothing is promised of one that an intruder's host may have held, as its sender or receiver.
	intrudersMessages = newExcuse("intruders_messages", 0.5, allMessages)

	// An offender may go free if no honest hosts were placed to prove its act, or the run ended first.
	unprovable = newExcuse("unprovable", 0.02, allHosts)
	// A twin needs no alarm if it was brief, or no healthy hosts that are joined met both processes.
	unseenTwin = newExcuse("unseen_twin", 0.02, allHosts)
	// Nothing is known of the agents on a machine that died.
	unrecordedHost = newExcuse("unrecorded_host", 0.5, allHosts)
)

func allRounds(j *judge) int { return len(j.result.Rounds) }

func allHosts(j *judge) int { return len(j.plan.Hosts) }

func allMessages(j *judge) (count int) {
	for i := range j.record.Flows {
		count += j.record.Flows[i].Told[history.Offered].Count()
	}
	return count
}

func (j *judge) excuse(e *excuse, cases int) { j.excused[e] += cases }

// countExcuses sets their figures, and returns a goal for each that is over its ceiling.
// A scenario that is meant to need more says how many, with a goal of its own.
func (j *judge) countExcuses() (missed []scenario.Goal) {
	for _, e := range excuses {
		key, whole := "excuses."+e.name, e.whole(j)
		if whole == 0 {
			continue
		}
		j.result.count(key, j.excused[e])
		ceiling := scenario.Goal{Key: key, Op: "<=", Value: max(fewCases, math.Floor(e.ceiling*float64(whole)))}
		hasOwn := slices.ContainsFunc(j.plan.Scenario.Expect, func(g scenario.Goal) bool { return g.Key == key && g.Op != ">=" })
		if !hasOwn && !ceiling.Met(j.result.Figures[key]) {
			missed = append(missed, ceiling)
		}
	}
	return missed
}
