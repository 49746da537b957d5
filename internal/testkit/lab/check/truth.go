package check

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// span runs from its first time up to, but without, its second.
type span struct{ from, until history.Time }

type spans []span

// touch reports whether any span covers a time from a to b, both included.
func (s spans) touch(a, b history.Time) bool {
	return slices.ContainsFunc(s, func(s span) bool { return s.from <= b && a < s.until })
}

// truth is what the lab did to each host and link, and when.
type truth struct {
	plan *plan.Plan
	// effects has one entry for each event that happened, in order of time.
	effects []history.Effect

	compromised, faulty, recovering, revoked []spans
	readmitted                               [][]history.Time
	// unrecorded marks the hosts of lost machines: nobody knows what their agents sent and got.
	unrecorded []bool
	linkIndex  map[[2]int]int
	linkDown   []spans

	// changes holds, in order, every time at which a span begins or ends.
	changes []history.Time
	views   map[viewKey]*view
	viewing sync.Mutex
}

func newTruth(p *plan.Plan, record *history.Record) *truth {
	hosts := len(p.Hosts)
	t := &truth{
		plan: p, effects: mergeEffects(record.Effects),
		compromised: make([]spans, hosts), faulty: make([]spans, hosts), recovering: make([]spans, hosts), revoked: make([]spans, hosts),
		readmitted: make([][]history.Time, hosts), unrecorded: make([]bool, hosts),
		linkIndex: map[[2]int]int{}, linkDown: make([]spans, len(p.Links)), views: map[viewKey]*view{},
	}
	for i, l := range p.Links {
		t.linkIndex[[2]int{l.A, l.B}] = i
	}
	for _, e := range t.effects {
		for _, host := range e.Hosts {
			if do := t.event(e).Do; do == scenario.Readmit {
				t.readmitted[host] = append(t.readmitted[host], e.From)
			} else if do == scenario.Revoke && e.Until != history.Never {
				t.readmitted[host] = append(t.readmitted[host], e.Until)
			}
		}
	}
	for _, e := range t.effects {
		t.apply(e)
	}
	for _, restart := range record.Restarts {
		t.add(&t.recovering[restart.Host], restart.At, restart.At+settleTime)
	}
	for _, crash := range record.Crashes { // A violation in itself; it need not cause others.
		t.add(&t.faulty[crash.Host], crash.At, history.Never)
	}
	for _, lost := range record.Lost {
		for _, host := range lost.Hosts {
			t.unrecorded[host] = true
			t.add(&t.faulty[host], lost.At, history.Never)
		}
	}
	slices.Sort(t.changes)
	t.changes = slices.Compact(t.changes)
	return t
}

// mergeEffects joins the machines' accounts of each event.
func mergeEffects(all []history.Effect) []history.Effect {
	var merged []history.Effect
	for _, e := range all {
		i := slices.IndexFunc(merged, func(m history.Effect) bool { return m.Event == e.Event })
		if i < 0 {
			merged = append(merged, e)
			continue
		}
		m := &merged[i]
		m.From, m.Until = min(m.From, e.From), max(m.Until, e.Until)
		m.Hosts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Hosts, e.Hosts))))
		m.Links = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Links, e.Links))))
	}
	slices.SortStableFunc(merged, func(a, b history.Effect) int { return cmp.Compare(a.From, b.From) })
	return merged
}

func (t *truth) event(e history.Effect) scenario.Event { return t.plan.Scenario.Events[e.Event] }

// under reports whether one kind of event had hold of a host at any time from a to b.
func (t *truth) under(do scenario.Action, host int, a, b history.Time) bool {
	return slices.ContainsFunc(t.effects, func(e history.Effect) bool {
		return t.event(e).Do == do && slices.Contains(e.Hosts, host) && spans{{e.From, e.Until}}.touch(a, b)
	})
}

func (t *truth) apply(e history.Effect) {
	event := t.event(e)
	if event.Do == scenario.ResetLinks && event.Flap == 0 {
		e.Until = e.From + 1
	}
	for _, link := range e.Links {
		t.add(&t.linkDown[link], e.From, e.Until)
	}
	for _, host := range e.Hosts {
		until := e.Until
		switch {
		case event.Do.IsAttack():
			t.add(&t.compromised[host], e.From, t.nextReadmission(host, e.From))
			continue
		case event.Do == scenario.Partition || event.Do == scenario.SlowLinks:
			continue // These befall the links. Either side of a partition may still owe its rounds.
		case event.Do == scenario.Revoke:
			until = t.nextReadmission(host, e.From)
			t.add(&t.revoked[host], e.From, until)
		case event.Do == scenario.Readmit || event.Do == scenario.Rotate:
			until = e.From
		}
		t.add(&t.faulty[host], e.From, until)
		t.add(&t.recovering[host], until, until+settleTime)
	}
}

func (t *truth) add(to *spans, from, until history.Time) {
	*to = append(*to, span{from, until})
	t.changes = append(t.changes, from, until)
}

// nextReadmission returns when the host next gets a clean start and new keys, or Never.
func (t *truth) nextReadmission(host int, after history.Time) history.Time {
	next := history.Never
	for _, at := range t.readmitted[host] {
		if at >= after {
			next = min(next, at)
		}
	}
	return next
}

// remembers reports whether a host has, at the second time, the disk that it had at the first. A readmitted one has not.
func (t *truth) remembers(host int, from, until history.Time) bool {
	return t.nextReadmission(host, from) > until && !slices.ContainsFunc(t.effects, func(e history.Effect) bool {
		disk := t.event(e).Disk
		return (disk == scenario.DiskEmpty || disk == scenario.DiskOld) && from <= e.From && e.From <= until && slices.Contains(e.Hosts, host)
	})
}

// keyReplaced returns when a readmission ends the key that a proof of the given time is against, or Never.
// That is the key that was stolen last, and it may be gone before anybody holds the proof.
func (t *truth) keyReplaced(host int, provedAt history.Time) history.Time {
	stolen := provedAt
	for _, s := range t.compromised[host] {
		if s.from <= provedAt {
			stolen = s.from
		}
	}
	return t.nextReadmission(host, stolen)
}

func (t *truth) honest(host int, at history.Time) bool { return !t.compromised[host].touch(at, at) }

// epoch numbers the stretches of time in which nothing changes.
func (t *truth) epoch(at history.Time) int {
	return sort.Search(len(t.changes), func(i int) bool { return t.changes[i] > at })
}

// changesIn returns from, and the changes after it up to until.
func (t *truth) changesIn(from, until history.Time) []history.Time {
	if until < from {
		return nil
	}
	return append([]history.Time{from}, t.changes[t.epoch(from):t.epoch(until)]...)
}

func (t *truth) link(a, b int) int { return t.linkIndex[[2]int{min(a, b), max(a, b)}] }
