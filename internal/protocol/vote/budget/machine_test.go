package budget_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/timers"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/budget"
)

const (
	period = 2 * time.Second
	step   = 10 * time.Millisecond
	// A round of a hundred voters takes roundTime of the processors. A closing takes closingRounds as much.
	roundTime, closingRounds = 125 * time.Millisecond, 1.4
	// fits is how many such rounds the processors can do in a period.
	fits = int(period / roundTime)
)

// machine is a mesh whose hosts share their processors evenly among all rounds. Each authority has its own opener,
// which proposes in every slot, and votes for about half of the others.
type machine struct {
	core.Loop
	now, busy, pausedUntil time.Duration
	timers                 timers.Queue
	rand                   *rand.Rand
	// speed scales the processors, and delay is how long each round waits for something else, such as a disk.
	speed float64
	delay time.Duration
	// otherUse is the share of each period in which the processors are busy even with no round.
	otherUse float64
	// heldUp is the share of the busy time in which the openers are idle, since they wait for fuller hosts.
	heldUp float64
	// lag is how long after its start the proposals for the first slot come.
	lag time.Duration
	// calm says that no timer rings late.
	calm bool
	// Rounds have their records after recordAt of their work. If crowded is set, proposals wait for the rest of it.
	recordAt float64
	crowded  bool
	// timerLag is how late timers ring.
	timerLag time.Duration

	specs       []manifest.Authority
	authorities []*authority
	jobs        []*job
	// saved holds the voters of the rounds that were saved in time, by the period in which they opened.
	saved map[int]int
}

type authority struct {
	env    *core.Env
	budget *budget.Budget
	voters []*authority
	// A rogue one opens every slot and finishes no round. An idle one proposes nothing.
	rogue, idle, urgent   bool
	slot                  uint64
	saved, leftOut        int
	waited, longestWaited int
}

type job struct {
	*authority
	spec           *manifest.Authority
	start, opened  time.Duration
	done, cost     float64
	views          []*budget.Round
	overdue, ended bool
}

func spec(voters int, period time.Duration) manifest.Authority {
	return manifest.Authority{Voters: make([]manifest.AgentID, voters), Period: period, Deadline: 2 * time.Second}
}

func alike(count int) []manifest.Authority {
	return slices.Repeat([]manifest.Authority{spec(100, period)}, count)
}

func newMachine(seed uint64, specs []manifest.Authority) *machine {
	m := &machine{rand: rand.New(rand.NewPCG(seed, 0)), speed: 1, recordAt: 0.85, specs: specs, saved: map[int]int{}}
	for range specs {
		env := &core.Env{Loop: m, Log: slog.New(slog.DiscardHandler)}
		m.authorities = append(m.authorities, &authority{env: env, budget: budget.New(env)})
	}
	for _, a := range m.authorities {
		a.voters = slices.DeleteFunc(slices.Clone(m.authorities), func(other *authority) bool { return other != a && m.rand.IntN(2) == 0 })
	}
	return m
}

func (m *machine) Now() time.Duration  { return m.now }
func (m *machine) Busy() time.Duration { return m.busy }
func (m *machine) Overload() time.Duration {
	if m.calm {
		return 0
	}
	return pace.MaxOverload
}

func (m *machine) After(d time.Duration, f func()) core.Timer {
	return m.timers.Add(m.now+d+m.timerLag, f)
}

// run goes on for some periods, and returns how many rounds of a hundred voters were saved in each, on average.
func (m *machine) run(periods int) (rounds float64) {
	first := int(m.now / period)
	for end := m.now + time.Duration(periods)*period; m.now < end; m.now += step {
		if m.now >= m.pausedUntil {
			m.propose()
			for due := m.timers.Pop(m.now); due != nil; due = m.timers.Pop(m.now) {
				due()
			}
			m.work()
		}
	}
	for i := range periods {
		rounds += float64(m.saved[first+i]) / 100 / float64(periods)
	}
	return rounds
}

func (m *machine) propose() {
	if m.crowded && slices.ContainsFunc(m.jobs, func(j *job) bool { return j.ended && !j.overdue }) {
		return
	}
	var opened []*job
	for id, a := range m.authorities {
		spec := &m.specs[id]
		slot := 1 + uint64((m.now+spec.Period-spec.Offset)/spec.Period)
		if slot == a.slot || a.idle || m.now < m.lag {
			continue
		}
		a.slot = slot
		if !a.rogue && !a.budget.Affords(m.specs, manifest.AuthorityID(id), slot, a.urgent) {
			a.leftOut, a.waited, a.longestWaited = a.leftOut+1, a.waited+1, max(a.longestWaited, a.waited+1)
			continue
		}
		a.waited = 0
		opened = append(opened, &job{authority: a, spec: spec, start: m.start(spec), opened: m.now, cost: float64(len(spec.Voters)) / 100 * (0.9 + 0.2*m.rand.Float64())})
	}
	for _, j := range opened {
		for _, voter := range j.voters {
			j.views = append(j.views, voter.budget.Follow(manifest.AuthorityID(slices.Index(m.authorities, j.authority)), j.spec, j.start, m.now, voter == j.authority))
		}
	}
	m.jobs = append(m.jobs, opened...)
}

// start returns when an authority's present slot began.
func (m *machine) start(spec *manifest.Authority) time.Duration {
	return m.now - (m.now+spec.Period-spec.Offset)%spec.Period
}

func (m *machine) work() {
	var active []*job
	weight := 0.0
	for _, j := range m.jobs {
		if !j.ended && !j.overdue && m.now >= j.opened+j.spec.Deadline {
			j.overdue, j.done, j.cost = true, 0, j.cost*closingRounds
		}
		if stalled := j.rogue && j.done > 0.25 || m.now < j.opened+m.delay; j.overdue || !stalled {
			active, weight = append(active, j), weight+j.cost
		}
	}
	if len(active) > 0 || float64(m.now%period) < m.otherUse*float64(period) {
		m.busy += step - time.Duration(m.heldUp*float64(step))
	}
	for _, j := range active {
		j.done += m.speed * float64(step) / float64(roundTime) / weight
		if j.done >= m.recordAt && !j.ended && m.now < j.start+j.spec.Deadline {
			m.saved[int(j.opened/period)] += len(j.spec.Voters)
			j.saved++
		}
		j.ended = j.done >= m.recordAt
		for _, view := range j.views {
			switch {
			case j.ended:
				view.End()
			case j.overdue && j.done > 0.4:
				view.Reach(budget.Closing)
			case !j.overdue && j.done > 0.6:
				view.Reach(budget.Locked)
			case !j.overdue && j.done > 0.38:
				view.Reach(budget.Tallied)
			}
		}
	}
	m.jobs = slices.DeleteFunc(m.jobs, func(j *job) bool { return j.done >= 1 })
}
