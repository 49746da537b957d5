package plan

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// Targets are whom an event befalls.
type Targets struct {
	// Hosts is empty for cut-links and reset-links.
	Hosts []int
	// Links holds the links that partition, cut-links, reset-links or slow-links touch.
	Links []int
}

// Picker chooses the targets of a run's events. Machines that make the same calls
// get the same answers. It is not safe for concurrent use.
type Picker struct {
	plan      *Plan
	witnesses func(host int) []int
	picked    map[int]Targets
	undone    map[int]bool
}

// NewPicker returns a picker for one run. witnesses names a host's witnesses, which depend on the manifest.
func (p *Plan) NewPicker(witnesses func(host int) []int) *Picker {
	return &Picker{plan: p, witnesses: witnesses, picked: map[int]Targets{}, undone: map[int]bool{}}
}

// Undone says that an event's fault has been undone, so that later picks may take its hosts.
// Only events that wait with `on` need it: the schedule says when the others end.
func (k *Picker) Undone(event int) { k.undone[event] = true }

// Pick returns the targets of the event with this index, given each authority's acting host now.
// It gives fewer than the event's count if earlier events hold too many hosts.
// The first answer for an event stands.
func (k *Picker) Pick(event int, acting []int) Targets {
	if targets, ok := k.picked[event]; ok {
		return targets
	}
	e := k.plan.Scenario.Events[event]
	var targets Targets
	switch {
	case e.SameAs >= 0:
		targets = k.Pick(e.SameAs, acting)
	case e.Hosts != nil:
		targets.Hosts = e.Hosts
	case e.Do.OnLinks() && e.Pick == scenario.PickRandom:
		targets.Links = k.randomLinks(event)
	case e.Standbys:
		for _, authority := range k.plan.Authorities[:e.Count] {
			targets.Hosts = appendNew(targets.Hosts, authority.Hosts, len(k.plan.Hosts))
		}
		held := k.held(event)
		targets.Hosts = slices.DeleteFunc(targets.Hosts, func(h int) bool { return held[h] })
	default:
		held := k.held(event)
		free := slices.DeleteFunc(k.candidates(event, acting, held), func(h int) bool { return held[h] })
		targets.Hosts = appendNew(nil, free, e.Count)
	}
	if targets.Hosts != nil {
		targets.Links = k.plan.linksTouched(e.Do, targets.Hosts)
	}
	if e.Do.OnLinks() {
		targets.Hosts = nil
	}
	k.picked[event] = targets
	return targets
}

// holding returns the events that have begun and still hold their targets when this one begins.
// An attack holds its hosts even after it stops, since they stay compromised.
func (k *Picker) holding(event int) []int {
	events := k.plan.Scenario.Events
	var holding []int
	for i, e := range events {
		over := k.undone[i]
		if e.On == "" {
			over = e.For > 0 && e.At+e.For <= events[event].At || over && events[event].On != ""
		}
		if _, begun := k.picked[i]; begun && (!over || e.Do.IsAttack()) && e.Do != scenario.Rotate {
			holding = append(holding, i)
		}
	}
	return holding
}

func (k *Picker) held(event int) []bool {
	held := make([]bool, len(k.plan.Hosts))
	for _, i := range k.holding(event) {
		for _, host := range k.picked[i].Hosts {
			held[host] = k.plan.Scenario.Events[i].Do != scenario.Readmit
		}
	}
	return held
}

func (k *Picker) randomLinks(event int) []int {
	var taken []int
	for _, i := range k.holding(event) {
		// A single reset is over at once.
		if e := k.plan.Scenario.Events[i]; e.Do != scenario.ResetLinks || e.Flap > 0 {
			taken = appendNew(taken, k.picked[i].Links, len(k.plan.Links))
		}
	}
	order := k.plan.random(forEvent, event, 0).Perm(len(k.plan.Links))
	return appendNew(taken, order, len(taken)+k.plan.Scenario.Events[event].Count)[len(taken):]
}

// candidates lists the hosts that an event's pick would take, first choice first. It may repeat a host.
func (k *Picker) candidates(event int, acting []int, held []bool) []int {
	p, e := k.plan, k.plan.Scenario.Events[event]
	random := p.random(forEvent, event, 0)
	hosts := random.Perm(len(p.Hosts))
	switch e.Pick {
	case scenario.PickCentral:
		score := p.Graph.Betweenness()
		slices.SortFunc(hosts, func(x, y int) int { return cmp.Or(cmp.Compare(score[y], score[x]), cmp.Compare(x, y)) })
	case scenario.PickCutVertices:
		hosts = nil
		for _, cut := range p.Graph.CutVertices() {
			hosts = append(hosts, cut.Node)
		}
	case scenario.PickAdjacent:
		return p.clump(hosts, held, e.Count)
	case scenario.PickAuthorities:
		return slices.Clone(acting)
	case scenario.PickElectorate:
		return shuffled(random, p.Authorities[0].Electorate)
	case scenario.PickWitnesses:
		return around(slices.DeleteFunc(hosts, func(h int) bool { return held[h] }), k.witnesses, e.Count, held)
	case scenario.PickNeighbours:
		return around(acting, p.Graph.Neighbours, e.Count, held)
	}
	return hosts
}

// clump returns connected hosts that no event holds: count or more if there are, or else as many as it can.
func (p *Plan) clump(starts []int, held []bool, count int) []int {
	free := p.Graph.Without(func(h int) bool { return held[h] })
	var best []int
	for _, start := range starts {
		if len(best) < count && !held[start] {
			if found := free.BFS(start).Order; len(found) > len(best) {
				best = found
			}
		}
	}
	return best
}

// around takes the hosts next to one victim, then to the next. It spares each victim that it has come to.
func around(victims []int, nextTo func(int) []int, count int, held []bool) []int {
	spared := slices.Clone(held)
	var hosts []int
	for _, victim := range victims {
		if len(hosts) < count && !slices.Contains(hosts, victim) {
			spared[victim] = true
			hosts = appendNew(hosts, slices.DeleteFunc(slices.Clone(nextTo(victim)), func(h int) bool { return spared[h] }), count)
		}
	}
	return hosts
}

func (p *Plan) linksTouched(do scenario.Action, hosts []int) []int {
	in := make([]bool, len(p.Hosts))
	for _, host := range hosts {
		in[host] = true
	}
	var links []int
	for i, l := range p.Links {
		crosses := do == scenario.Partition && in[l.A] != in[l.B]
		touches := (do == scenario.SlowLinks || do.OnLinks()) && (in[l.A] || in[l.B])
		if crosses || touches {
			links = append(links, i)
		}
	}
	return links
}

// LastKill returns the hosts to kill when the run ends, to see whether the first authority's tallies
// survive: f hosts of its electorate, its acting host among them. Members that are already down count towards f.
func (p *Plan) LastKill(acting int, down []int) []int {
	electorate := p.Authorities[0].Electorate
	f := (len(electorate) - 1) / 3
	down = slices.DeleteFunc(slices.Clone(down), func(h int) bool { return !slices.Contains(electorate, h) })
	order := slices.Concat([]int{acting}, shuffled(p.random(forLastKill, 0, 0), electorate))
	return appendNew(down, order, f)[len(down):]
}
