package play

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// used plays a scenario, and returns its result and each host's cores. If flooded, every routed reply is lost on its last hop,
// so that the mesh carries both the trees and the floods.
func (s sized) used(t *testing.T, flooded bool) (*check.Result, []float64) {
	p := newPlay(plan.New(s.Scenario), io.Discard, nil)
	jobs, cores := make([]time.Duration, len(p.members)), make([]float64, len(p.members))
	for host, m := range p.members {
		p.at(-s.Warmup, func() {
			ports := &m.main.Node.Env.Ports
			take := ports[core.PortGather]
			ports[core.PortGather] = func(packet core.Packet) {
				if !flooded || packet.Flooded || !bytes.HasPrefix(packet.Payload, []byte{gather.KindReply}) {
					take(packet)
				}
			}
		})
		p.at(0, func() { m.main.cpu.Loop = jobCounter{m.main.cpu.Loop, &jobs[host]} })
		p.at(s.Duration, func() { cores[host] = float64(jobs[host]+p.bills[host]) / float64(s.Duration) })
	}
	return finish(t, p), cores
}

// comparison holds one figure of each link or host, as planned and as played.
type comparison struct{ planned, played []float64 }

func (c *comparison) add(planned, played float64) {
	c.planned, c.played = append(c.planned, planned), append(c.played, played)
}

func (c *comparison) wantWithinAQuarter(t *testing.T, what string) {
	t.Helper()
	near := func(planned, played float64) bool { return math.Abs(planned-played) <= played/4 }
	var planned, played, fitting float64
	for i := range c.planned {
		if planned, played = planned+c.planned[i], played+c.played[i]; near(c.planned[i], c.played[i]) {
			fitting++
		}
	}
	most, mostPlayed, share := slices.Max(c.planned), slices.Max(c.played), fitting/float64(len(c.played))
	report := t.Logf
	if !near(planned, played) || !near(most, mostPlayed) || share < 2.0/3 {
		report = t.Errorf
	}
	report("%s: the plan has %.2f times the sum and %.2f times the largest, and %.0f%% within a quarter", what, planned/played, most/mostPlayed, 100*share)
}

// The prices were fitted to other seeds and loads. When this fails, fit them again: journal/pricing-links.md says how.
func TestThePlanIsWithinAQuarterOfWhatLinksAndHostsCarry(t *testing.T) {
	tooltest.Heavy(t)
	for name, text := range map[string]string{
		"spread":      `mesh.topology = "cut48.csv"` + "\n" + `voting = {authorities = 5, agents_per_authority = 64, hosts_per_authority = 32}`,
		"regions":     `mesh.topology = "grid118.csv"` + "\n" + `voting = {authorities = 5, hosts_per_authority = 24, placement = "regional", aligned = false}`,
		"mixed links": `mesh.topology = "mixed118.csv"` + "\n" + `voting = {authorities = 4, hosts_per_authority = 45, agents_per_authority = 45, placement = "regional"}`,
	} {
		for _, flooded := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", flooded ", flooded), func(t *testing.T) {
				t.Parallel()
				s := newSized(t, "seed = 7\nduration = '16s'\n"+text)
				result, cores := s.used(t, flooded)
				r := sizing.New(&s.body, sizing.Given{Links: s.Mesh.Topology.Links, Rate: s.Mesh.LinkRate, Delay: s.Mesh.LinkDelay})
				var links, months, hosts comparison
				for _, l := range r.Links {
					used := useOf(result, l)
					links.add(float64(map[bool]int64{false: l.Calm, true: l.Attacked}[flooded]), 1000*max(used.AToB, used.BToA))
					months.add(l.CalmAMonth, aMonth(used))
				}
				for _, h := range r.Hosts {
					host, _ := s.Mesh.Topology.Index(h.Name)
					hosts.add(map[bool]float64{false: h.Calm, true: h.Attacked}[flooded], cores[host])
				}
				links.wantWithinAQuarter(t, "links")
				hosts.wantWithinAQuarter(t, "cores")
				if !flooded {
					months.wantWithinAQuarter(t, "a month's bytes")
				}
			})
		}
	}
}

func TestThePlanIsWithinAQuarterOfWhatTheBackupsOfAMixedMeshCarry(t *testing.T) {
	tooltest.Heavy(t)
	tooltest.ExpectFailure(t, "KN29", "backups: the plan has")
	s := newSized(t, `warmup = "28s"
duration = "8s"
mesh.topology = "mixed118.csv"
voting = {authorities = 6, hosts_per_authority = 60, agents_per_authority = 60, placement = "regional", aligned = false, period = "2s"}`)
	result, _ := s.used(t, true)
	var links comparison
	for _, l := range sizing.New(&s.body, sizing.Given{Links: s.Mesh.Topology.Links, Rate: s.Mesh.LinkRate, Delay: s.Mesh.LinkDelay}).Links {
		if used := useOf(result, l); used.Kind == "backup" {
			links.add(float64(l.Attacked), 1000*max(used.AToB, used.BToA))
		}
	}
	links.wantWithinAQuarter(t, "backups")
}

func TestThePlanIsWithinAQuarterOfWhatAnIdleSpurCosts(t *testing.T) {
	tooltest.Heavy(t)
	s := newSized(t, "warmup = '64s'\nduration = '256s'\nmesh.topology = 'mixed118.csv'\nvoting.authorities = 0")
	result, _ := s.used(t, false)
	var months comparison
	for _, l := range sizing.New(&s.body, sizing.Given{Links: s.Mesh.Topology.Links}).Links {
		if used := useOf(result, l); used.Kind == "spur" {
			months.add(l.IdleAMonth, aMonth(used))
		}
	}
	months.wantWithinAQuarter(t, "a month's bytes")
}

func useOf(r *check.Result, l sizing.Link) check.LinkUse {
	return r.Links[slices.IndexFunc(r.Links, func(u check.LinkUse) bool { return u.A == l.A && u.B == l.B })]
}

func aMonth(u check.LinkUse) (bytes float64) { return (u.AToB + u.BToA) * 1000 / 8 * 30 * 24 * 3600 }
