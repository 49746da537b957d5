package run

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// waitLimit is a little over the 5 s in which a connected quorum must give an outcome, and a proof must spread.
	waitLimit = 5500 * time.Millisecond
	// settlePoll is how often the lab looks whether its agents still wait for something.
	settlePoll = 100 * time.Millisecond
	// askLimit is how long a host gets to answer a question at the end of the run.
	askLimit = 2 * time.Second
	// meetLimit is how long a lab waits, past the time when the others must be done, before it takes them for dead.
	meetLimit = 5 * time.Second
)

// settle waits out the measured part, and then until no lab's agents wait for an outcome, a receipt or
// a proof, or until these are overdue. It returns the slots that any lab saw the first authority save.
func (r *run) settle(ctx context.Context) (saved []uint64) {
	s := r.plan.Scenario
	limit := s.Duration + s.Voting.Deadline + 2*waitLimit
	if s.Traffic != nil {
		drained := s.Duration + s.Traffic.Expiry + waitLimit
		draining, cancel := context.WithDeadline(ctx, r.time.Wall(drained))
		r.traffic.Drain(draining)
		cancel()
		limit = max(limit, drained)
	}
	at := s.Duration
	for a := range r.plan.Authorities {
		at = max(at, r.plan.Opens(plan.Round{Authority: a, Number: r.plan.RoundCount(a) - 1})+s.Voting.Deadline)
	}
	for r.time.Reach(ctx, at) && at < limit && r.unsettled() {
		at = r.time.Now() + settlePoll
	}
	mine := note{Stage: stageSettled}
	if len(r.plan.Authorities) > 0 {
		mine.Saved = r.voting.Saved(0)
	}
	notes, missing := r.labs.meet(ctx, mine, r.time.Wall(limit+meetLimit))
	if len(missing) > 0 && ctx.Err() == nil {
		r.say("machines %v have gone silent; finishing without them", missing)
	}
	for _, n := range notes {
		saved = append(saved, n.Saved...)
	}
	slices.Sort(saved)
	return slices.Compact(saved)
}

func (r *run) unsettled() bool {
	s, now := r.plan.Scenario, r.time.Now()
	return now < history.Time(r.lastAlarm.Load())+waitLimit ||
		now < s.Duration+s.Voting.Deadline+waitLimit && r.voting.Waiting(r.fleet.Up)
}

// recordContainment asks each host which of the quarantined hosts it has cut off.
func (r *run) recordContainment(ctx context.Context) {
	_ = r.fleet.Each(func(m *fleet.Member) error { // A host that does not answer is left out.
		if !r.fleet.Up(m.Host) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, askLimit)
		defer cancel()
		answer, err := m.Operator.Hosts(ctx, connect.NewRequest(&qmeshv1.HostsRequest{TroubledOnly: true, Near: true}))
		if err != nil {
			return err
		}
		containment := history.Containment{Host: m.Host}
		for _, view := range answer.Msg.GetHosts() {
			if host, ok := r.plan.HostNamed(view.GetName()); ok && view.GetState() == qmeshv1.HostView_STATE_REMOVED {
				containment.Removed = append(containment.Removed, host)
			}
		}
		r.recorder.Update(func(record *history.Record) { record.Containments = append(record.Containments, containment) })
		return nil
	})
}

// recordBoundaries asks the authorities' hosts where each term began, which an auditor needs to judge the tallies of ended ones.
func (r *run) recordBoundaries(ctx context.Context) {
	if len(r.director.Manifests()) == 1 {
		return
	}
	_ = r.fleet.Each(func(m *fleet.Member) error { // A host that does not answer is left out.
		if !r.fleet.Up(m.Host) || !slices.ContainsFunc(r.plan.Authorities, func(a plan.Authority) bool { return slices.Contains(a.Hosts, m.Host) }) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, askLimit)
		defer cancel()
		bundle, err := r.fleet.Agent(r.plan.Messengers[m.Host]).Manifests(ctx)
		r.recorder.Update(func(record *history.Record) { record.Boundaries = append(record.Boundaries, bundle.GetBoundaries()...) })
		return err
	})
}

// lastKill kills f hosts of the first electorate, and asks the survivors for the tallies that it saved.
func (r *run) lastKill(ctx context.Context, saved []uint64) error {
	if len(r.plan.Authorities) == 0 {
		return nil
	}
	killed, survivors, err := r.director.LastKill()
	if err != nil {
		return err
	}
	killed = slices.DeleteFunc(slices.Clone(killed), func(host int) bool { return r.fleet.Members[host] == nil })
	r.recorder.Update(func(record *history.Record) { record.LastKill = &history.LastKill{Killed: killed} })
	r.labs.meet(ctx, note{Stage: stageKilled}, time.Now().Add(askLimit+2*meetLimit))

	asking, cancel := context.WithTimeout(ctx, 5*askLimit)
	defer cancel()
	var slots sync.WaitGroup
	for _, slot := range saved {
		slots.Go(func() {
			for _, host := range survivors {
				if r.fetchCopy(asking, host, slot) {
					return
				}
			}
		})
	}
	slots.Wait()
	r.labs.meet(ctx, note{Stage: stageDone}, time.Now().Add(5*askLimit+meetLimit))
	return nil
}

// fetchCopy reports whether a survivor produced the tally of one of the first authority's slots.
func (r *run) fetchCopy(ctx context.Context, host int, slot uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	result, err := r.fleet.Agent(r.plan.Messengers[host]).Result(ctx, r.plan.Authorities[0].Name, slot)
	verdict := voting.VerdictOf(r.plan, result)
	if err != nil || verdict.State != history.Saved && verdict.State != history.Failed {
		return false
	}
	r.recorder.Update(func(record *history.Record) {
		record.LastKill.Copies = append(record.LastKill.Copies, history.Copy{
			Slot:     history.SlotID{Number: slot},
			Evidence: history.Evidence{Verdict: verdict, Host: host, Bytes: result.GetEvidence()},
		})
	})
	return verdict.State == history.Saved
}

func (r *run) recordLost(where layout) {
	r.recorder.Update(func(record *history.Record) {
		for machine, at := range r.labs.lost() {
			record.Lost = append(record.Lost, history.LostMachine{Machine: machine, Hosts: where.hostsOn(machine), At: r.time.Of(at)})
		}
	})
}
