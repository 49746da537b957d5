package local

import (
	"math/rand/v2"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

const (
	drawnWarmUp = 20 * sec
	// drawnFor is about how long each track of faults lasts.
	drawnFor = 95 * sec
	// drawnCalm follows the last fault. It is long enough to give each timed check a case, however the others fell.
	drawnCalm = 32 * sec
)

var (
	provableAttacks   = []string{"equivocate-ballot", "forge-vote", "tamper-relay", "inject-relay", "fork-log", "break-chain", "false-proof"}
	unprovableAttacks = []string{"smother", "exhaust", "ambush"}
	rogueAttacks      = []string{"squat", "equivocate-tally", "stall-round", "censor-ballots"}
)

// Draw returns a plan for the wide check. Three tracks of faults overlap as they happen to: one stops processes, one cuts
// links, and one replaces disks. Then all disks are replaced, one at a time. Seeds take the rogue's attacks and the
// unprovable ones in turn, so that any four in a row have them all.
func Draw(seed uint64) Plan {
	random := rand.New(rand.NewPCG(seed, 1))
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(random.Int64N(int64(most-least)))
	}
	track := func(next func() []Step) (steps []Step) {
		for total := time.Duration(0); total < drawnFor; {
			for _, step := range next() {
				step.Then = min(step.Then, max(0, drawnFor-total-step.For))
				steps, total = append(steps, step), total+step.For+step.Then
			}
		}
		return steps
	}
	processes := track(func() []Step {
		kind := []string{crash, pause, afterSave}[random.IntN(3)]
		return []Step{{kind, random.Perm(machines)[:1], between(sec, 8*sec), between(4*sec, 30*sec)}}
	})
	links := track(func() []Step {
		kind := []string{record.Partition, record.Partition, record.OneWay}[random.IntN(3)]
		size := []int{1, 1, 2, 4}[random.IntN(4)]
		return []Step{{kind, random.Perm(machines)[:size], between(3*sec, 14*sec), between(10*sec, 40*sec)}}
	})
	disks := track(func() []Step {
		machine, kind := random.Perm(machines)[:1], []string{oldDisk, emptyDisk}[random.IntN(2)]
		return []Step{{kill, machine, between(0, 2*sec), between(4*sec, 20*sec)}, {kind, machine, between(0, 3*sec), between(20*sec, 40*sec)}}
	})
	plan := Plan{
		Spec: site.Spec{
			HostsPerMachine: 6, Authorities: 2, SeatsPerMachine: 4, Seed: seed, AttackEvery: 6 * sec,
			Attacks: []string{unprovableAttacks[seed%uint64(len(unprovableAttacks))], provableAttacks[random.IntN(len(provableAttacks))]},
			Rogue:   rogueAttacks[(seed+3)%uint64(len(rogueAttacks))],
			Span:    drawnWarmUp + drawnFor, Archivers: seed%2 == 0,
		},
		Rate: 20, WarmUp: drawnWarmUp, Tracks: [][]Step{processes, links, disks},
	}
	for _, machine := range random.Perm(machines) {
		plan.Steps = append(plan.Steps, Step{emptyDisk, []int{machine}, 0, sec})
	}
	plan.Steps = append(plan.Steps, Step{blackout, all, sec, drawnCalm})
	return plan
}
