package check

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// Tariff says what messages take of the links. Rounds, proofs and audits have the rest.
type Tariff struct {
	// Message is the bytes of headers and seals that each adds to its size, and Receipt those that it takes on the way back.
	Message, Receipt float64
	// Share is how much of a link's rate they can use.
	Share float64
}

// Owed is the tariff by which a flow with room is owed its messages. Version2 is the one by which that version counted expiries.
var (
	Owed     = Tariff{Message: 400, Receipt: 100, Share: 0.8}
	Version2 = Tariff{Message: 100, Share: 0.5}
)

// room is all that the scenario offered in the settleTime before some moment, and what the links could carry.
// It comes from the schedule alone, so a mesh that wastes its links cannot excuse itself.
type room struct {
	// paths holds each flow's shortest path, or nil if it sent nothing, and demand its bits a second.
	paths  [][]int
	demand []float64
	// capacity holds the bits a second that each link has for them, by direction.
	capacity []float64
	// receipts is the bits that come back for each that a flow sends.
	receipts float64
	whole    *graph.Graph
	healthy  *view
	// fits holds the answer for each flow that has been asked about.
	fits map[int]bool
}

type roomKey struct {
	tariff Tariff
	view   *view
	second time.Duration
}

// hadRoom reports whether, for the settleTime before at, a healthy path had room for a flow beside all the others.
// Links are meant to be fair, so a heavier flow counts only for as much as this one sends.
func (j *judge) hadRoom(tariff Tariff, flow int, at history.Time) bool {
	key, joined := j.roomOf(tariff, flow, at)
	if !joined {
		return false
	}
	if j.rooms[key] == nil {
		j.rooms[key] = j.newRoom(tariff, key.view, key.second)
	}
	r := j.rooms[key]
	if _, known := r.fits[flow]; !known {
		r.fits[flow] = r.answer([]int{flow}, nil)[flow]
	}
	return r.fits[flow]
}

func (j *judge) roomOf(tariff Tariff, flow int, at history.Time) (key roomKey, joined bool) {
	v, f := j.truth.healthy(at-settleTime, at), j.plan.Flows[flow]
	return roomKey{tariff, v, at.Round(time.Second)}, v.joins(f.From, f.To)
}

// surveyRooms works out ahead, on all cores, what hadRoom will be asked. It changes no answer, only how long they take.
func (j *judge) surveyRooms() {
	asked := map[roomKey][]int{}
	ask := func(tariff Tariff, flow int, at history.Time) {
		if key, joined := j.roomOf(tariff, flow, at); joined {
			asked[key] = append(asked[key], flow)
		}
	}
	for flow := range j.record.Flows {
		for _, report := range j.record.Flows[flow].GivenUp {
			ask(Owed, flow, report.At)
			ask(Version2, flow, report.At)
		}
		for _, report := range j.record.Flows[flow].Refusals {
			if !j.shortOfCPU(j.plan.Flows[flow].From, report.At) {
				ask(Owed, flow, report.At)
			}
		}
	}
	keys, rooms := slices.Collect(maps.Keys(asked)), make([]*room, len(asked))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, key := range keys {
		workers.Go(func() error {
			r, flows := j.newRoom(key.tariff, key.view, key.second), slices.Compact(asked[key])
			slices.SortStableFunc(flows, func(a, b int) int { return cmp.Compare(r.demand[a], r.demand[b]) })
			r.fits, rooms[i] = r.answer(flows, nil), r
			return nil
		})
	}
	_ = workers.Wait() // None fails.
	for i, key := range keys {
		j.rooms[key] = rooms[i]
	}
}

// answer returns whether each of some flows fits. They are in order of demand, and near is a placement to start from, or nil.
// A flow that fits beside more fits beside less, and the other way round. So most need no placement of their own.
func (r *room) answer(flows []int, near *placement) map[int]bool {
	fits := map[int]bool{}
	if len(flows) == 0 {
		return fits
	}
	most := (r.demand[flows[0]] + r.demand[flows[len(flows)-1]]) / 2
	p := r.place(most, near)
	var lighter, heavier []int
	for _, flow := range flows {
		switch carried := p.carries(flow); {
		case carried && r.demand[flow] > most:
			heavier = append(heavier, flow)
		case !carried && r.demand[flow] < most:
			lighter = append(lighter, flow)
		default:
			fits[flow] = carried
		}
	}
	var other sync.WaitGroup
	other.Go(func() { maps.Copy(fits, r.answer(lighter, p)) })
	rest := r.answer(heavier, p)
	other.Wait()
	maps.Copy(fits, rest)
	return fits
}

func (j *judge) newRoom(tariff Tariff, v *view, at history.Time) *room {
	whole, flows := j.plan.Graph, j.plan.Flows
	bytesEach := j.meanSize() + tariff.Message
	r := &room{
		whole: whole, healthy: v, receipts: tariff.Receipt / bytesEach, paths: make([][]int, len(flows)), demand: make([]float64, len(flows)),
		capacity: make([]float64, 2*whole.EdgeIndexes()), fits: map[int]bool{},
	}
	origins := make([]map[int]bool, len(r.capacity))
	busiest := j.busiest(at)
	var healthy, anyhow graph.Tree
	for i, f := range flows {
		if i == 0 || f.From != flows[i-1].From { // They are grouped by sender.
			healthy, anyhow = v.graph.BFS(f.From), whole.BFS(f.From)
		}
		if j.stopped(f.From, at) || j.stopped(f.To, at) {
			continue
		}
		// A flow without a healthy path may still have a slow or hostile one, and loads the healthy links along it.
		r.paths[i], r.demand[i] = anyhow.Path(f.To), 8*bytesEach*j.demand(i, busiest, at)
		if v.joins(f.From, f.To) {
			r.paths[i] = healthy.Path(f.To)
		}
		for _, edge := range r.edges(r.paths[i]) {
			if origins[edge] == nil {
				origins[edge] = map[int]bool{}
			}
			origins[edge][f.From] = true
		}
	}
	flooded, flooders := j.floodLoad(at)
	for _, l := range j.plan.Links {
		for _, edge := range []int{direction(whole, l.A, l.B), direction(whole, l.B, l.A)} {
			// Links are fair by origin, so a flooder gets no more of one than an honest sender may.
			capacity, fairShare := tariff.Share*float64(l.Carries()), flooders[edge]/(flooders[edge]+max(1, float64(len(origins[edge]))))
			r.capacity[edge] = capacity - min(flooded[edge], fairShare*capacity)
		}
	}
	return r
}

// stopped reports whether a host was killed or paused for all of the settleTime before at, so that its flows carried nothing.
func (j *judge) stopped(host int, at history.Time) bool {
	return slices.ContainsFunc(j.truth.effects, func(e history.Effect) bool {
		do := j.truth.event(e).Do
		return (do == scenario.Kill || do == scenario.Pause) && e.From <= at-settleTime && at <= e.Until && slices.Contains(e.Hosts, host)
	})
}

// direction numbers each way of each link.
func direction(g *graph.Graph, from, to int) int {
	if from < to {
		return 2 * g.EdgeIndex(from, to)
	}
	return 2*g.EdgeIndex(from, to) + 1
}

func (r *room) edges(path []int) (edges []int) {
	for i := 1; i < len(path); i++ {
		edges = append(edges, direction(r.whole, path[i-1], path[i]))
	}
	return edges
}

// oldestAlive returns when the oldest message fell due that may still have waited at some time.
func (j *judge) oldestAlive(at history.Time) history.Time {
	return at - max(j.plan.Scenario.Traffic.Expiry, settleTime)
}

func (j *judge) due(flow int, from, until history.Time) float64 {
	return float64(j.plan.DueBefore(flow, until) - j.plan.DueBefore(flow, from))
}

// busiest returns the start of the settleTime, within one expiry before at, in which all flows together offered most.
// Were each flow to choose its own, the slow ones would add up to several times a load that never was.
func (j *judge) busiest(at history.Time) (start history.Time) {
	most := -1.0
	for from := j.oldestAlive(at); from+settleTime <= at; from += time.Second {
		offered := 0.0
		for flow := range j.plan.Flows {
			offered += j.due(flow, from, from+settleTime)
		}
		if offered > most {
			start, most = from, offered
		}
	}
	return start
}

// demand returns the messages a second that a flow offered in the busiest stretch. If it lacked a healthy path since its oldest
// message, it needs enough to carry all that may still have waited, in the time for which it has had one again.
func (j *judge) demand(flow int, busiest, at history.Time) float64 {
	f, oldest := j.plan.Flows[flow], j.oldestAlive(at)
	rate := j.due(flow, busiest, busiest+settleTime) / settleTime.Seconds()
	joinedSince := func(from history.Time) bool { return j.truth.healthy(from, at).joins(f.From, f.To) }
	if since := at - settleTime; joinedSince(since) && !joinedSince(oldest) {
		for joinedSince(since - time.Second) {
			since -= time.Second
		}
		rate = max(rate, j.due(flow, oldest, at)/(at-since).Seconds())
	}
	return rate
}

func (j *judge) meanSize() float64 {
	size := j.plan.Scenario.Traffic.Size
	return float64(size[0]+size[1]) / 2
}

// floodLoad returns the bits a second that flooders offered each link in the settleTime before at, and how
// many of them did. A flooder fills each of its links with packets for all the hosts beyond, on shortest paths.
func (j *judge) floodLoad(at history.Time) (bits, flooders []float64) {
	whole := j.plan.Graph
	bits, flooders = make([]float64, 2*whole.EdgeIndexes()), make([]float64, 2*whole.EdgeIndexes())
	for _, e := range j.truth.effects {
		if !j.truth.event(e).Do.FillsLinks() || !(spans{{e.From, e.Until}}).touch(at-settleTime, at) {
			continue
		}
		for _, host := range e.Hosts {
			beyond, crossed := whole.Without(func(v int) bool { return v == host }), map[int]bool{}
			for _, neighbour := range whole.Neighbours(host) {
				tree, behind := beyond.BFS(neighbour), map[int]float64{}
				each := float64(j.plan.Links[j.truth.link(host, neighbour)].Carries()) / float64(len(tree.Order))
				for _, v := range slices.Backward(tree.Order[1:]) {
					behind[v] += each
					behind[tree.Parent[v]] += behind[v]
					edge := direction(whole, tree.Parent[v], v)
					bits[edge], crossed[edge] = bits[edge]+behind[v], true
				}
			}
			for edge := range crossed {
				flooders[edge]++
			}
		}
	}
	return bits, flooders
}
