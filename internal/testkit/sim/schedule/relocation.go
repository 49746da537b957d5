package schedule

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const relocationOneIn = 32

// relocation is a mesh of its own, with three sites of equal size and rounds that outlast a handover. The first host of a site opens, and the others vote.
type relocation struct {
	*sim.Mesh
	site    int
	savedIn map[uint64]bool
}

// playRelocation proposes one id on each side of one or two handovers, while the first opener is held up.
func (w *world) playRelocation() {
	if w.seed%relocationOneIn != 0 {
		return
	}
	saved := relocate(w.chance)
	if len(saved) > 1 {
		w.broke("T3", "an id is saved on both sides of a handover, in slots %v", saved)
	} else if len(saved) == 1 {
		w.count("ids saved once across a handover")
	}
}

// relocate returns the slots in which the id was saved.
func relocate(seed uint64) map[uint64]bool {
	random := rand.New(rand.NewPCG(seed, 2))
	r := &relocation{site: 5 + random.IntN(2), savedIn: map[uint64]bool{}}
	var links []string
	for host := range 3 * r.site {
		links = append(links, fmt.Sprintf("h%d-h%d", host, (host+1)%(3*r.site)))
	}
	for host := range 3*r.site - 2 {
		links = append(links, fmt.Sprintf("h%d-h%d", host, host+2))
	}
	body := sim.Layout(strings.Join(links, " "))
	spec := &body.Authorities[0]
	spec.Period, spec.Deadline = 2*time.Second, time.Minute
	r.seat(spec, 0)
	r.Mesh = sim.New(sim.Options{Body: body, Seed: seed, Build: r.build})
	r.Run(2*spec.Period + time.Duration(random.Int64N(int64(spec.Period))))

	q := tally.Question{ID: pick(random, "shed", tally.Dated("shed", spec.SlotAt(sim.Epoch.Add(r.Now())))), Options: []string{"yes", "no"}}
	first, chain := r.Hosts[0], r.Chain
	_, _ = first.Propose(0, q)
	r.Run(time.Duration(random.IntN(300)) * time.Millisecond)
	first.Pause()
	for site := range 1 + random.IntN(2) {
		opener := r.Hosts[(site+1)*r.site]
		if random.IntN(2) == 0 { // It has copied nothing yet, so only its voters can know of the id.
			opener.Node.Env.Ports[core.PortHistory] = func(core.Packet) {}
		}
		chain = r.moveTo(chain, site+1)
		r.Run(time.Duration(12+random.IntN(10)) * time.Second)
		if random.IntN(3) > 0 {
			r.Partition(r.hostsOf(0)...)
		}
		_, _ = opener.Propose(0, q)
		r.Run(spec.Period)
	}
	first.Resume()
	r.Run(5 * spec.Period)
	return r.savedIn
}

func (r *relocation) hostsOf(site int) (hosts []core.HostID) {
	for at := range r.site {
		hosts = append(hosts, core.HostID(site*r.site+at))
	}
	return hosts
}

func (r *relocation) seat(spec *manifest.Authority, site int) {
	hosts := r.hostsOf(site)
	spec.Voters, spec.Proposers, spec.Openers = nil, nil, hosts[:1]
	for _, host := range hosts[1:] {
		spec.Voters = append(spec.Voters, manifest.AgentID(host))
	}
}

func (r *relocation) moveTo(chain *manifest.Chain, site int) *manifest.Chain {
	draft := chain.Latest().Next(sim.Epoch.Add(r.Now()), "move")
	r.seat(&draft.Authorities[0], site)
	draft.SetTerms(chain.Latest())
	draft.Sign(chain.Latest().Suite.NewSigner(r.Operator.Signing))
	next, err := chain.Extend(draft.Encode())
	if err != nil {
		panic(err)
	}
	for _, h := range r.Hosts[1:] {
		h.Install(next)
	}
	return next
}

func (r *relocation) build(env *core.Env) *node.Node {
	n := node.New(env)
	n.Rounds.Motions.Watch(func(open round.Open) {
		env.After(250*time.Millisecond, func() { n.Rounds.Vote(manifest.AgentID(env.Self), 0, open.Motion.Slot.Number, 0) })
	})
	n.Rounds.Results.Watch(func(result round.Result) {
		if result.State == round.Saved {
			r.savedIn[result.Slot] = true
		}
	})
	return n
}
