package trace

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// steps are an opener's calls, in order. The last ends the round.
var steps = [...]quorum.CallKind{quorum.CallMotion, quorum.CallEndorse, quorum.CallCommit, quorum.CallOutcome}

// origin is a packet, and where and when it first left.
type origin struct {
	key     key
	host    int
	at      time.Duration
	flooded bool
}

// crossing is a packet's way over one link. The far end took it, and then ended the batch that dealt with it.
type crossing struct {
	from, to          int
	left, taken, done time.Duration
}

// step is one call of an opener.
type step struct {
	call
	opener int
	// calls holds the call, and then its lists of the missing.
	calls []origin
	// arrived holds when each voter's reply first reached the opener, and which copy that was.
	arrived map[int]arrival
}

type arrival struct {
	origin
	taken time.Duration
}

type roundID struct {
	authority, opener int
	slot              uint64
}

type taking struct {
	serial      uint64
	taken, done time.Duration
}

// traces is what the hosts' files say. They are too large to keep, so each question takes another pass over them.
type traces struct {
	plan    *plan.Plan
	sources []Source
	// takings holds the frames taken from each link, by its two ends, in order.
	takings map[[2]int][]taking
	rounds  map[roundID]map[quorum.CallKind]*step
	// replies holds the steps that each reply answers. A bundle may answer many.
	replies map[key][]answer
	// crossings holds the ways of the packets that decided a step.
	crossings map[key][]crossing
}

type answer struct {
	origin
	step *step
}

func load(p *plan.Plan, sources []Source) (*traces, error) {
	t := &traces{
		plan: p, sources: sources, takings: map[[2]int][]taking{}, rounds: map[roundID]map[quorum.CallKind]*step{},
		replies: map[key][]answer{}, crossings: map[key][]crossing{},
	}
	for _, pass := range []func() error{t.readOrigins, t.readArrivals, t.readCrossings} {
		if err := pass(); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *traces) scan(see func(host int, e *event)) error {
	for host, source := range t.sources {
		err := scan(source.Path, func(e *event) {
			e.at += source.Behind
			see(host, e)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readOrigins finds the calls and the replies, and when each frame was taken.
func (t *traces) readOrigins() error {
	byTag := map[gather.Tag]*step{}
	stepOf := func(tag gather.Tag) *step {
		if byTag[tag] == nil {
			byTag[tag] = &step{opener: -1, arrived: map[int]arrival{}}
		}
		return byTag[tag]
	}
	var inBatch [][2]int
	return t.scan(func(host int, e *event) {
		switch e.kind {
		case frameTaken:
			link := [2]int{e.peer, host}
			inBatch, t.takings[link] = append(inBatch, link), append(t.takings[link], taking{serial: e.serial, taken: e.at})
		case batchEnded:
			for _, link := range inBatch {
				for i := len(t.takings[link]) - 1; link[1] == host && i >= 0 && t.takings[link][i].done == 0; i-- {
					t.takings[link][i].done = e.at
				}
			}
			inBatch = inBatch[:0]
		case called:
			t.addCall(stepOf(e.tag), host, e)
		case replied, floodedReply:
			s, k := stepOf(e.tag), e.keys[0]
			if !slices.ContainsFunc(t.replies[k], func(a answer) bool { return a.step == s }) {
				t.replies[k] = append(t.replies[k], answer{origin{k, host, e.at, e.kind == floodedReply}, s})
			}
		}
	})
}

func (t *traces) addCall(s *step, host int, e *event) {
	if len(s.calls) == 0 {
		s.call, s.opener = e.call, host
		id := roundID{s.authority, host, s.slot}
		if t.rounds[id] == nil {
			t.rounds[id] = map[quorum.CallKind]*step{}
		}
		t.rounds[id][s.step] = cmp.Or(t.rounds[id][s.step], s)
	}
	if !slices.ContainsFunc(s.calls, func(o origin) bool { return o.key == e.keys[0] }) {
		s.calls = append(s.calls, origin{key: e.keys[0], host: host, at: e.at})
	}
}

// crossingOf reports false for a frame that was lost.
func (t *traces) crossingOf(from int, frame *event) (crossing, bool) {
	takings := t.takings[[2]int{from, frame.peer}]
	first, _ := slices.BinarySearchFunc(takings, frame.at, func(k taking, at time.Duration) int { return cmp.Compare(k.taken, at) })
	for _, k := range takings[first:] {
		if k.serial >= frame.serial {
			return crossing{from, frame.peer, frame.at, k.taken, max(k.taken, k.done)}, k.serial == frame.serial
		}
	}
	return crossing{}, false
}

// readArrivals finds when each reply reached its opener.
func (t *traces) readArrivals() error {
	opens := make([]bool, len(t.plan.Hosts))
	for id := range t.rounds {
		opens[id.opener] = true
	}
	return t.scan(func(host int, e *event) {
		if e.kind != frameLeft || !opens[e.peer] {
			return
		}
		c, crossed := t.crossingOf(host, e)
		for _, k := range e.keys {
			for _, a := range t.replies[k] {
				if first, had := a.step.arrived[a.host]; crossed && a.step.opener == e.peer && (!had || c.taken < first.taken) {
					a.step.arrived[a.host] = arrival{a.origin, c.taken}
				}
			}
		}
	})
}

// deciding returns the reply that gave the step replies from over two thirds of the electorate's hosts, the opener's among them.
func (t *traces) deciding(s *step) (arrival, bool) {
	needed := 2 * len(t.plan.Authorities[s.authority].Electorate) / 3
	if needed == 0 || len(s.arrived) < needed {
		return arrival{}, false
	}
	inOrder := func(a, b arrival) int { return cmp.Or(cmp.Compare(a.taken, b.taken), cmp.Compare(a.host, b.host)) }
	return slices.SortedFunc(maps.Values(s.arrived), inOrder)[needed-1], true
}

// readCrossings finds the ways of all calls, and of the deciding replies.
func (t *traces) readCrossings() error {
	for _, calls := range t.rounds {
		for _, s := range calls {
			if reply, ok := t.deciding(s); ok {
				t.crossings[reply.key] = nil
				for _, call := range s.calls {
					t.crossings[call.key] = nil
				}
			}
		}
	}
	return t.scan(func(host int, e *event) {
		for i := 0; e.kind == frameLeft && i < len(e.keys); i++ {
			if ways, wanted := t.crossings[e.keys[i]]; wanted {
				if c, crossed := t.crossingOf(host, e); crossed {
					t.crossings[e.keys[i]] = append(ways, c)
				}
			}
		}
	})
}

// way returns the hops by which a packet first reached a host, or nil if it had not by some time.
func (t *traces) way(packet origin, to int, by time.Duration) (hops []crossing) {
	for to != packet.host {
		first := crossing{taken: by + 1}
		for _, c := range t.crossings[packet.key] {
			if c.to == to && c.taken < first.taken {
				first = c
			}
		}
		if first.taken > by || len(hops) > len(t.plan.Hosts) {
			return nil
		}
		hops, to, by = append(hops, first), first.from, first.left
	}
	slices.Reverse(hops)
	return hops
}
