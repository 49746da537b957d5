package sim_test

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/run"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

var (
	scenarioFile = flag.String("scenario", "../../../scenarios/thirty-central.toml", "what BenchmarkAttack plays")
	scenarioSets = flag.String("set", "", "keys of the scenario to override, as key=value,key=value")
	slowdown     = flag.Float64("slowdown", 1.7, "how much slower than a whole core each host is")
	showLog      = flag.Bool("log", false, "print the hosts' logs")
)

// What a host's loop is charged, roughly as profiles of real hosts show it.
const (
	costFrameIn   = 50 * time.Microsecond
	costFrameOut  = 40 * time.Microsecond
	costBlock     = 30 * time.Microsecond
	costSignature = 25 * time.Microsecond
	costKiB       = 5 * time.Microsecond
)

// play is a scenario's rounds and attacks on simulated hosts. It has no messages, faults or standbys.
type play struct {
	*sim.Mesh
	plan      *plan.Plan
	footholds []*intruder.Foothold
	attackers []int
	// number is the present round's, and saved holds each authority's result in it.
	number int
	saved  []round.Result
}

// BenchmarkAttack prints, for each period, how a scenario's rounds fare under its attacks. Times are simulated,
// with the links' rates and a price on each host's work, so a mesh of full size needs only one core.
func BenchmarkAttack(b *testing.B) {
	s, err := scenario.Load(*scenarioFile, strings.FieldsFunc(*scenarioSets, func(r rune) bool { return r == ',' }))
	if err != nil {
		b.Fatal(err)
	}
	p := newPlay(plan.New(s))
	p.Run(4*s.Voting.Period - time.Duration(sim.Epoch.UnixNano())%s.Voting.Period)
	p.scheduleAttacks(b)
	fmt.Println("opens  winnable  missed  undecided  p50 ms  max ms  lists  floods  busiest link kB")
	for ; p.number < p.plan.RoundCount(0); p.number++ {
		p.period()
	}
}

func newPlay(planned *plan.Plan) *play {
	p := &play{plan: planned, footholds: make([]*intruder.Foothold, len(planned.Hosts))}
	simulatedTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			a.Value = slog.DurationValue(p.Now())
		}
		return a
	}
	options := sim.Options{
		Body: run.Body(planned, slices.Repeat([]string{"sim:0"}, len(planned.Hosts))), Seed: uint64(planned.Scenario.Seed),
		Build: p.build, Stopped: true,
	}
	if *showLog {
		options.Log = slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: simulatedTime})
	}
	p.Mesh = sim.New(options)
	for _, l := range planned.Links {
		link := p.Link(core.HostID(l.A), core.HostID(l.B))
		link.Delay, link.Jitter, link.BytesPerSecond = l.Delay, l.Jitter+l.Delay/4, int(l.Rate/8)
	}
	for _, h := range p.Hosts {
		h.WorkTime, h.SyncTime = time.Duration(*slowdown*float64(time.Millisecond)), 4*time.Millisecond
		h.Start()
	}
	return p
}

func (p *play) build(env *core.Env) *node.Node {
	f := intruder.Enter(env, func(intruder.Act) {})
	p.footholds[env.Self] = f
	p.charge(f.Node)
	f.Node.Rounds.Motions.Watch(func(open round.Open) {
		slot := open.Motion.Slot
		votes := p.plan.Votes(plan.Round{Authority: int(slot.Authority), Number: p.number})
		for _, agent := range open.Agents {
			if vote := votes[int(agent)-p.plan.Authorities[slot.Authority].Voters[0]]; vote.Choice != plan.Silent {
				env.After(vote.Think+time.Millisecond, func() { f.Node.Rounds.Vote(agent, slot.Authority, slot.Number, int(vote.Choice)) })
			}
		}
	})
	f.Node.Rounds.Results.Watch(func(r round.Result) {
		if r.State == round.Saved && r.Motion.Opener() == env.Self && r.Motion.ID == (plan.Round{Number: p.number}).MotionID() {
			p.saved[r.Authority] = r
		}
	})
	return f.Node
}

// charge holds a host back, after each batch of events, for as long as that batch would have taken.
func (p *play) charge(n *node.Node) {
	host, paid := p.Hosts[n.Env.Self], time.Duration(0)
	n.Env.Flush.Watch(func() {
		s := n.Relay.Stats()
		total := time.Duration(s.FramesReceived)*costFrameIn + time.Duration(s.FramesSent)*costFrameOut + time.Duration(s.Blocks)*costBlock +
			time.Duration(s.Signatures)*costSignature + time.Duration(s.BytesSent+s.BytesReceived)*costKiB/1024
		if total > paid {
			host.Pause()
			p.After(time.Duration(*slowdown*float64(total-paid)), host.Resume)
			paid = total
		}
	})
}

func (p *play) scheduleAttacks(b *testing.B) {
	picker := p.plan.NewPicker(nil)
	var acting []int
	for _, a := range p.plan.Authorities {
		acting = append(acting, a.Hosts[0])
	}
	for i, e := range p.plan.Scenario.Events {
		hosts := picker.Pick(i, acting).Hosts
		p.After(e.At-p.plan.Opens(plan.Round{}), func() {
			p.attackers = append(p.attackers, hosts...)
			attack := intruder.Attack{Do: string(e.Do), Share: e.Share, Only: e.Only, By: e.By, Colluders: p.attackers}
			for _, host := range hosts {
				if err := p.footholds[host].Start(attack); err != nil {
					b.Error(err)
				}
			}
		})
	}
}

func (p *play) counts() (lists, floods uint64, bytes []int) {
	for _, h := range p.Hosts {
		stats := h.Node.Gather.Stats()
		lists, floods = lists+stats.Retries, floods+stats.FloodedReplies
	}
	for _, l := range p.plan.Links {
		bytes = append(bytes, p.Link(core.HostID(l.A), core.HostID(l.B)).Bytes)
	}
	return lists, floods, bytes
}

func (p *play) period() {
	voting, opens := p.plan.Scenario.Voting, sim.Epoch.Add(p.Now())
	lists, floods, bytes := p.counts()
	p.saved = make([]round.Result, len(p.plan.Authorities))
	for a, authority := range p.plan.Authorities {
		p.Hosts[authority.Hosts[0]].Do(func(n *node.Node) {
			// A quarantined host refuses, and its round is not winnable.
			_, _ = n.Rounds.Propose(manifest.AuthorityID(a), tally.Question{ID: plan.Round{Number: p.number}.MotionID(), Options: plan.Options})
		})
	}
	p.Run(voting.Period - 1)
	var took []int64
	missed, undecided := 0, 0
	for a, r := range p.saved {
		switch winnable, hasWinner := p.truth(a); {
		case !winnable:
		case r.State != round.Saved:
			missed, took = missed+1, append(took, voting.Period.Milliseconds())
		default:
			if took = append(took, r.Learned.Sub(opens).Milliseconds()); hasWinner && r.Count.Winner < 0 {
				undecided++
			}
		}
	}
	listsAfter, floodsAfter, bytesAfter := p.counts()
	for i := range bytes {
		bytes[i] = bytesAfter[i] - bytes[i]
	}
	winnable := len(took)
	if slices.Sort(took); winnable == 0 {
		took = []int64{0}
	}
	fmt.Printf("%5v %9d %7d %10d %7d %7d %6d %7d %16d\n", p.plan.Opens(plan.Round{Number: p.number}), winnable, missed, undecided,
		took[len(took)/2], slices.Max(took), listsAfter-lists, floodsAfter-floods, slices.Max(bytes)/1000)
	p.Run(1)
}

// truth says whether honest paths join an authority to a quorum, and whether those voters give an option a majority.
func (p *play) truth(a int) (winnable, hasWinner bool) {
	authority := p.plan.Authorities[a]
	distance := p.plan.Graph.Without(func(v int) bool { return slices.Contains(p.attackers, v) }).BFS(authority.Hosts[0]).Distance
	hosts, votes := 0, map[plan.Choice]int{}
	for _, host := range authority.Electorate {
		if distance[host] >= 0 {
			hosts++
		}
	}
	for i, vote := range p.plan.Votes(plan.Round{Authority: a, Number: p.number}) {
		if distance[p.plan.Agents[authority.Voters[i]].Host] >= 0 {
			votes[vote.Choice]++
		}
	}
	return 3*hosts > 2*len(authority.Electorate), 2*max(votes[plan.Yes], votes[plan.No]) > len(authority.Voters)
}
