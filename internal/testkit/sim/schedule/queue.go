package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// One schedule in queueOneIn ends with agents that each propose a run of decisions.
const queueOneIn, decisionsEach = 11, 3

// queued is a mesh of its own, whose first two hosts have two such agents each.
type queued struct {
	*sim.Mesh
	w         *world
	random    *rand.Rand
	decisions []*decision
	// savedIn holds the slot of each id.
	savedIn map[string]uint64
	given   int
	// No decision is proposed before holdUntil.
	holdUntil time.Duration
	uprooted  bool
}

// decision is one id, which its agent proposes until it is saved or refused for its order.
type decision struct {
	host  *sim.Host
	agent manifest.AgentID
	id    string
	// Its first try is at from, and may name a slot so far ahead.
	from   time.Duration
	urgent bool
	ahead  int
	// given is its rank among the first tries, from 1.
	given int
	// rankIn holds the rank that it had in a round which opened before it was put back. That counts if the round is saved.
	rankIn map[uint64]int
	// named is the slot for which its first try still waits, or 0.
	named uint64
	// waitsOn is the incarnation of whose answers it awaits so many, and slot that of its last round, or 0.
	waitsOn *node.Node
	askedAt *sim.Host
	awaited int
	slot    uint64
	// refused says that the host has called it passed, and passed that its caller has heard that.
	refused, passed bool
}

func (w *world) playQueue() {
	if w.seed%queueOneIn != 5 {
		return
	}
	q := &queued{w: w, random: rand.New(rand.NewPCG(w.chance, 3)), savedIn: map[string]uint64{}}
	w.tell("agents propose runs of decisions, with a clock of their own")
	q.begin()
	for left := 1 + q.random.IntN(4); left > 0; {
		period := q.Chain.Latest().Authorities[0].Period
		q.Run(period*time.Duration(1+q.random.IntN(3)) - q.Now()%period + upTo(q.random, 25*time.Millisecond)) // That is within a round.
		// An uprooting comes on top of the other faults.
		if !q.uprooted && q.random.IntN(5) < 2 {
			q.uproot(q.Hosts[pick(q.random, 0, 0, 1, 2)], q.random.IntN(2) == 0)
			q.Run(upTo(q.random, 6*time.Second))
			continue
		}
		q.disturb()
		left--
	}
	if !q.RunUntil(3*time.Minute, func() bool { return !slices.ContainsFunc(q.decisions, q.undecided) }) {
		w.broke("L1", "the decision %q is neither saved nor refused", q.decisions[slices.IndexFunc(q.decisions, q.undecided)].id)
	}
	last := map[manifest.AgentID]uint64{}
	for _, d := range q.decisions {
		if slot, saved := q.savedIn[d.id]; saved {
			d.given = cmp.Or(d.rankIn[slot], d.given)
		}
	}
	slices.SortFunc(q.decisions, func(a, b *decision) int { return a.given - b.given })
	for _, d := range q.decisions {
		slot, saved := q.savedIn[d.id]
		if saved && (slot < last[d.agent] || d.refused) {
			w.broke("T3", "the decision %q is saved in slot %d, after a later one or though it was refused", d.id, slot)
		}
		if d.refused && !slices.ContainsFunc(q.decisions, func(later *decision) bool { return later.agent == d.agent && later.given > d.given }) {
			w.broke("T3", "the decision %q is refused, though it was its agent's last", d.id)
		}
		if last[d.agent] = max(last[d.agent], slot); d.passed {
			w.count("retries refused for their order")
		}
	}
}

func (q *queued) begin() {
	tallies := map[uint64]keys.Hash{}
	body := sim.Layout("a-b b-c c-d d-e e-a a-c b-d")
	body.Agents = append(body.Agents, manifest.Agent{Name: "second of a"}, manifest.Agent{Name: "second of b", Host: 1})
	body.Authorities[0].Proposers = append(body.Authorities[0].Proposers, 5, 6)
	q.Mesh = sim.New(sim.Options{Body: body, Seed: q.w.chance, Boot: 1, Build: func(env *core.Env) *node.Node {
		n := votingNode(env, tallies, q.w.broke)
		n.Rounds.Results.Watch(func(r round.Result) {
			if r.State == round.Saved {
				q.savedIn[r.Motion.ID] = r.Slot
			}
		})
		return n
	}})
	q.Run(4*time.Second + upTo(q.random, 2*time.Second))
	for _, agent := range []manifest.AgentID{0, 1, 5, 6} {
		for step := range decisionsEach {
			id := fmt.Sprintf("step %d of %d", step, agent)
			if agent%2 == 0 {
				id = tally.Dated(id, q.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(q.Now())))
			}
			q.decisions = append(q.decisions, &decision{
				host: q.Hosts[body.Agents[agent].Host], agent: agent, id: id, rankIn: map[uint64]int{},
				from: q.Now() + pick(q.random, 0, 0, upTo(q.random, 8*time.Second)), urgent: q.random.IntN(6) == 0, ahead: q.random.IntN(20),
			})
		}
	}
	q.keepProposing()
}

func (q *queued) undecided(d *decision) bool { return q.savedIn[d.id] == 0 && !d.passed }

// keepProposing proposes again, in any order, the decisions whose rounds have failed or whose host has restarted.
func (q *queued) keepProposing() {
	q.After(50*time.Millisecond, q.keepProposing)
	for _, i := range q.random.Perm(len(q.decisions)) {
		d := q.decisions[i]
		if !q.undecided(d) || q.Now() < max(d.from, q.holdUntil) || d.waitsOn != nil && d.waitsOn == d.askedAt.Node {
			continue
		}
		d.host.Do(func(n *node.Node) {
			held, _ := n.Rounds.History.Log(0).Held(d.slot)
			if !q.undecided(d) || d.waitsOn == n || held.State != round.Failed && held.Motion != nil && held.Motion.ID == d.id {
				return
			}
			d.askedAt, d.waitsOn, d.awaited = d.host, n, pick(q.random, 1, 1, 2)
			for range d.awaited {
				n.Proposals.Add(q.try(d, n))
			}
		})
	}
}

// rankByNamedSlots follows an agent that names an earlier slot than those for which it still waits.
// It has stated no order against a decision that waits for no named slot, so all that it gave before one keep their ranks.
func (q *queued) rankByNamedSlots(d *decision, n *node.Node) {
	fixed := 0
	for _, other := range q.decisions {
		if other.agent == d.agent && other != d && (other.named == 0 || other.waitsOn != n) {
			fixed = max(fixed, other.given)
		}
	}
	later := slices.DeleteFunc(slices.Clone(q.decisions), func(other *decision) bool {
		return other.agent != d.agent || other.named <= d.named || other.given <= fixed || other.refused || q.overtaken(other)
	})
	slices.SortFunc(later, func(a, b *decision) int { return cmp.Or(cmp.Compare(a.named, b.named), a.given-b.given) })
	for _, other := range later {
		if other.rankIn[other.slot] == 0 {
			other.rankIn[other.slot] = other.given
		}
		q.given++
		other.given = q.given
	}
}

// overtaken reports whether a later decision of the same agent has had a round. The host may have yet to say so.
func (q *queued) overtaken(d *decision) bool {
	return slices.ContainsFunc(q.decisions, func(later *decision) bool { return later.agent == d.agent && later.given > d.given && later.slot != 0 })
}

// atHome is a caller that may propose only at its agent's host.
type atHome struct {
	*node.Node
	agent manifest.AgentID
}

func (atHome) Gone() bool      { return false }
func (atHome) Overtaken() bool { return false }

func (c atHome) Allowed() error {
	if c.Env.Manifest().Agents[c.agent].Host != c.Env.Self {
		return errors.New("the agent has moved")
	}
	return nil
}

// try makes one of a decision's proposals. Half of the refusals for its order are lost on their way.
func (q *queued) try(d *decision, n *node.Node) *intake.Proposal {
	p := &intake.Proposal{Agent: d.agent, Patient: true, Caller: atHome{n, d.agent}}
	p.Question, p.Urgent = tally.Question{ID: d.id, Options: []string{"yes", "no"}}, d.urgent
	if d.given == 0 && p.Caller.Allowed() == nil {
		q.given++
		if d.given = q.given; d.ahead <= standby.MaxAhead {
			p.Slot = n.Env.Manifest().Authorities[0].SlotAt(n.Env.Wall()) + uint64(d.ahead)
			d.named = p.Slot
			q.rankByNamedSlots(d, n)
		}
	}
	p.Done = func(opened round.Opened, err error) {
		if d.waitsOn != n {
			q.w.broke("T3", "the proposal %q is answered twice", d.id)
		}
		if p.Slot != 0 {
			d.named = 0
		}
		if d.awaited--; d.awaited == 0 {
			d.waitsOn = nil
		}
		if errors.Is(err, intake.ErrPassed) {
			d.refused, d.passed = true, d.passed || q.random.IntN(2) == 0
		} else if err == nil {
			d.slot = opened.Motion.Slot.Number
		}
	}
	return p
}

// disturb stalls some hosts, splits the mesh or restarts one, and mends that.
func (q *queued) disturb() {
	hit, lasting := pick(q.random, q.Hosts[:1], q.Hosts[1:2], q.Hosts[2:], q.Hosts[:2]), upTo(q.random, 6*time.Second)
	switch q.random.IntN(3) {
	case 0:
		for _, h := range hit {
			h.Pause()
			defer h.Resume()
		}
	case 1:
		q.Partition(hit[0].ID, hit[len(hit)-1].ID)
		defer q.Heal()
	default:
		hit[0].Crash()
		defer hit[0].Start()
	}
	q.Run(lasting)
}

// uproot gives a host a new disk, or moves an agent. Agents give nothing new for a while before, since copies of their places take time.
func (q *queued) uproot(h *sim.Host, losesDisk bool) {
	const copiesTake = 3 * time.Second
	q.uprooted, q.holdUntil = true, q.Now()+copiesTake
	q.Run(copiesTake)
	if losesDisk {
		h.Crash()
		h.Disk = sim.NewDisk()
		h.Start()
		return
	}
	last := q.Chain.Latest()
	draft := last.Next(sim.Epoch.Add(q.Now()), "")
	draft.Agents[5].Host = 2
	draft.SetTerms(last)
	longer, err := q.Sign(q.Chain, draft, q.Hosts[2])
	if err != nil {
		panic(err)
	}
	q.Hosts[2].Install(longer)
	q.Run(time.Second)
	for _, d := range q.decisions {
		if d.agent == 5 {
			d.host = q.Hosts[2]
		}
	}
}
