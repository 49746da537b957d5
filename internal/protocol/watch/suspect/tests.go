package suspect

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A loss may be any relay's doing, and paths soon avoid them all, so no more would be learned. Hence tests. A trace probes each
// host along the path, to find the first that does not pass probes on. A trial then probes through that relay to its other neighbours.
// A lead that would name nobody by itself gets a glance first, which probes only the path's end.

const (
	// A host runs one test at a time, and begins one in testGap, after a burst.
	testGap, testBurst = 15 * time.Second, 4
	// Every host has questions that go unanswered, so those begin one in unansweredGap.
	unansweredGap = time.Minute
	// Each kind of test sends for so many ticks, and then waits up to echoTicks. A glance sends glanceProbes in each.
	glanceTicks, traceTicks, trialTicks, echoTicks, glanceProbes = 1, 3, 5, 4, 4
	// A trial sends pairsPerTick, among up to maxExits of the relay's neighbours.
	pairsPerTick, maxExits = 6, 3
	// A relay fails if leastFailures pairs do, and perUnreached more for each that it never got.
	leastFailures, perUnreached = 5, 4
	// If tooUnreached never get to it, the trial steps back to the relay before, up to maxStepsBack times.
	tooUnreached, maxStepsBack = 3, 2
	// A hop that has passed a trace is not traced again for clearedFor.
	clearedFor = time.Minute
	// A relay that has failed is tried again after a wait that doubles, up to longestRetest.
	longestRetest = Lasts * 2 / 5
)

// tester is a Lookout's part for tests.
type tester struct {
	prefix               []byte
	test                 *test
	tests, forUnanswered pace.Allowance
	// past holds the tests whose echoes are still taken, the present one included.
	past []*test
	// cleared holds until when each hop is.
	cleared map[hop]time.Duration

	askers       pace.Allowances[core.Inlet]
	urgentEchoes pace.Allowance
}

// hop is a relay's passing on of one class to a neighbour.
type hop struct {
	relay, exit core.HostID
	class       core.Class
}

// test is a trace of a path, or a trial of the last relay on it.
type test struct {
	path core.Path
	// lead is nil for a retest.
	lead   *lead
	glance bool
	class  core.Class
	// exits is nil for a trace. stepsBack is a trial's too.
	exits     []core.HostID
	stepsBack int

	id     uint64
	began  time.Duration
	ticks  int
	probes []*probe
	pairs  []pair
}

type retest struct {
	path    core.Path
	class   core.Class
	at, gap time.Duration
}

// mayTest spends from the allowance if it returns true. A host that is short of time has none for tests.
func (l *Lookout) mayTest() bool {
	return l.test == nil && l.strainedAt < l.env.Now() && l.tests.Take(l.env.Now(), testGap, testBurst)
}

func (l *Lookout) begin(t *test) {
	t.id, t.began, l.test, l.past = l.env.Rand.Uint64(), l.env.Now(), t, append(l.past, t)
	l.stepTest()
}

// trace reports whether it could begin one.
func (l *Lookout) trace(d *lead) bool {
	rare := d.Kind == core.Unanswered
	if rare && l.forUnanswered.Wait(l.env.Now(), unansweredGap, 1) > 0 || !l.mayTest() {
		return false
	}
	if rare {
		l.forUnanswered.Spend(l.env.Now(), unansweredGap)
	}
	l.begin(&test{path: d.Path, lead: d, class: d.class(), glance: l.likely(d) == nil})
	return true
}

// class is that of a lead's probes. A vote costs each relay a frame of its own, and a message waits for company.
func (d *lead) class() core.Class {
	if harmOf(d.Kind) == LostReplies {
		return core.ClassRound
	}
	return core.ClassMessage
}

func (l *Lookout) wasCleared(d *lead) bool {
	for at := 2; at < len(d.Path); at++ {
		if l.cleared[hop{d.Path[at-1], d.Path[at], d.class()}] <= l.env.Now() {
			return false
		}
	}
	return true
}

// try begins a trial. The path's end is the first exit, and the others are drawn.
func (l *Lookout) try(t *test) {
	last := len(t.path) - 1
	t.exits = slices.DeleteFunc(slices.Clone(l.env.Manifest().Neighbours(t.path[last-1])), func(host core.HostID) bool {
		return slices.Contains(t.path, host) || !l.usable(core.Path{t.path[last-1], host}, l.env.Now())
	})
	l.env.Rand.Shuffle(len(t.exits), func(i, j int) { t.exits[i], t.exits[j] = t.exits[j], t.exits[i] })
	t.exits = slices.Insert(t.exits[:min(len(t.exits), maxExits-1)], 0, t.path[last])
	l.begin(t)
}

// retestOne keeps a suspicion alive for as long as it is deserved, though paths avoid the relay.
func (l *Lookout) retestOne() {
	var due *retest
	for _, host := range slices.Sorted(maps.Keys(l.streaks)) {
		r := l.streaks[host].retest
		if r != nil && r.at <= l.env.Now() && (due == nil || r.at < due.at) && l.usable(r.path, l.env.Now()) {
			due = r
		}
	}
	if due != nil && l.mayTest() {
		due.at = l.env.Now() + due.gap
		l.try(&test{path: due.path, class: due.class})
	}
}

func (l *Lookout) stepTest() {
	t := l.test
	if t == nil {
		return
	}
	sends, send, judge := traceTicks, l.sendTrace, l.judgeTrace
	if t.exits != nil {
		sends, send, judge = trialTicks, l.sendTrial, l.judgeTrial
	} else if t.glance {
		sends = glanceTicks
	}
	switch t.ticks++; {
	case t.glance && (slices.ContainsFunc(t.probes, l.overdue) || t.ticks >= sends+echoTicks):
		l.begin(&test{path: t.path, lead: t.lead, class: t.class})
	case t.ticks <= sends:
		send(t)
	case t.ticks >= sends+echoTicks || !slices.ContainsFunc(t.probes, func(p *probe) bool { return !p.echoed }):
		if l.test = nil; l.usable(t.path, t.began) {
			judge(t)
		}
		if l.test == nil && t.lead != nil && !l.chargeToTested(t.lead) {
			l.weigh(t.lead)
		}
	}
}

func (t *test) add(to, through *probe) {
	if to != nil && through != nil {
		t.pairs = append(t.pairs, pair{to, through})
	}
}

func (l *Lookout) sendTrace(t *test) {
	if t.glance {
		for range glanceProbes {
			l.launch(t.path, t.class)
		}
		return
	}
	var last *probe
	for end := 2; end <= len(t.path); end++ {
		next := l.launch(t.path[:end], t.class)
		t.add(last, next)
		last = next
	}
}

func (l *Lookout) judgeTrace(t *test) {
	maps.DeleteFunc(l.cleared, func(_ hop, until time.Duration) bool { return until <= l.env.Now() })
	for end := 3; end <= len(t.path); end++ {
		o := l.outcomeOf(t.pairs, func(p *probe) bool { return len(p.path) == end })
		if o = l.unexcused(o, t.path[:end], t.class, t.began); o.lost > 0 || o.late > 1 {
			l.try(&test{path: t.path[:end], lead: t.lead, class: t.class})
			return
		}
		l.cleared[hop{t.path[end-2], t.path[end-1], t.class}] = l.env.Now() + clearedFor
	}
}

// unexcused strikes out what the hosts of a path have explained. A relay that is short of time or of room is late with votes, and loses none.
// In an overloaded mesh messages may wait for longer than a test does, and with them the last host's own excuses.
// So may anything on a last link that lags. The probes to the relay show what the links before it do.
func (l *Lookout) unexcused(o outcome, path core.Path, class core.Class, since time.Duration) outcome {
	losing := linkReset
	if class != core.ClassRound {
		losing = anyCause &^ linkLags
	}
	if l.excusesOn(path, since, losing) != nil || l.excusesOn(path[len(path)-2:], since, linkLags) != nil || l.excusesOn(path[len(path)-1:], since, strained) != nil {
		o.lost = 0
	}
	if l.excusesOn(path, since, anyCause) != nil {
		o.late = 0
	}
	return o
}

func (l *Lookout) sendTrial(t *test) {
	toRelay := slices.Clip(t.path[:len(t.path)-1])
	for i := range pairsPerTick {
		t.add(l.launch(toRelay, t.class), l.launch(append(toRelay, t.exits[i%len(t.exits)]), t.class))
	}
	if t.class != core.ClassRound && t.ticks == trialTicks { // A host with no time for messages can say so only as a vote.
		for _, exit := range t.exits {
			l.launch(append(toRelay, exit), core.ClassRound)
		}
	}
}

func (l *Lookout) judgeTrial(t *test) {
	relay := t.path[len(t.path)-2]
	var sum outcome
	var tried, failed []core.HostID
	var excused bool
	for _, exit := range t.exits {
		if !l.usable(core.Path{relay, exit}, t.began) {
			continue
		}
		o := l.outcomeOf(t.pairs, func(p *probe) bool { return p.path[len(p.path)-1] == exit })
		if 4*o.late < 3*o.pairs { // A busy host is late now and then.
			o.late = 0
		}
		sum.unreached += o.unreached
		if o != l.unexcused(o, append(slices.Clip(t.path[:len(t.path)-1]), exit), t.class, t.began) {
			excused = true
			continue
		}
		tried = append(tried, exit)
		if 5*(o.lost+o.late) >= max(1, o.pairs) {
			failed, sum.lost, sum.late = append(failed, exit), sum.lost+o.lost, sum.late+o.late
		}
	}
	switch {
	case sum.lost+sum.late >= leastFailures+perUnreached*sum.unreached:
		l.failed(t, sum, len(tried), failed)
	case sum.unreached >= tooUnreached:
		if len(t.path) > 3 && t.stepsBack < maxStepsBack && t.lead != nil {
			l.try(&test{path: t.path[:len(t.path)-1], lead: t.lead, class: t.class, stepsBack: t.stepsBack + 1})
		}
	case l.streaks[relay] != nil && !excused:
		l.streaks[relay].retest = nil
	}
}

// failed notes a failed trial. If only one exit failed, that host or its link may be the cause, and more likely so if others passed.
func (l *Lookout) failed(t *test, sum outcome, tried int, exits []core.HostID) {
	f := finding{host: t.path[len(t.path)-2], weight: testedWeight}
	if len(exits) == 1 {
		if f.alike = exits; tried > 1 {
			f.weight = likelyWeight / 2
		}
	}
	for harm, count := range [...]int{sum.lost, sum.late} {
		if f.harm, f.count = LostProbes+Harm(harm), count; count > 0 {
			l.note(f)
		}
	}
	if k := l.streaks[f.host]; k != nil {
		gap := episodeGap
		if k.retest != nil {
			gap = min(2*k.retest.gap, longestRetest)
		}
		k.retest = &retest{t.path, t.class, l.env.Now() + gap, gap}
	}
}
