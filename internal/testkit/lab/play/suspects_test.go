package play

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch/suspect"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/draw"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// drawnMesh has a drawn shape and drawn electorates, with a few messages.
type drawnMesh struct {
	t            *testing.T
	dir, summary string
	text         string
}

func drawMesh(t *testing.T, random *rand.Rand, hosts int) *drawnMesh {
	shape, table := draw.Topology(random, hosts)
	d := &drawnMesh{t: t, dir: t.TempDir()}
	tooltest.Must(0, os.WriteFile(filepath.Join(d.dir, "topology.csv"), table, 0o600))
	authorities, voters, placement := 1+random.IntN(3), 13+random.IntN(18), []string{"spread", "regional"}[random.IntN(2)]
	d.summary = fmt.Sprintf("%d hosts, %s, %d %s authorities of %d", hosts, shape, authorities, placement, voters)
	d.text = fmt.Sprintf(`
seed = %d
warmup = "6s"
mesh = {topology = "topology.csv", link_delay = "%dms", link_rate = "2Mbit"}
voting = {authorities = %d, agents_per_authority = %d, hosts_per_authority = %[4]d, placement = %q}
`, random.Int32(), 1+random.IntN(8), authorities, voters, placement)
	return d
}

const fewMessages = `traffic = {logged_per_host = 2, flows_per_host = 1}` + "\n"

func (d *drawnMesh) play(more string, prepare func(*play)) {
	d.t.Helper()
	s, err := scenario.Parse(filepath.Join(d.dir, "drawn.toml"), []byte(d.text+more), nil)
	if err != nil {
		d.t.Fatal(err)
	}
	p := newPlay(plan.New(s), io.Discard, nil)
	prepare(p)
	if _, err := p.run(d.t.Context()); err != nil {
		d.t.Fatal(err)
	}
}

// relays lists the hosts that pass on packets of a class once the mesh has settled. No other could harm those.
func (d *drawnMesh) relays(more string, class core.Class) (names []string) {
	d.play(more+`duration = "4s"`, func(p *play) {
		for _, h := range p.mesh.Hosts {
			p.at(0, func() {
				before := h.Node.Relay.Stats().Routed[class].Packets
				p.at(4*time.Second, func() {
					if h.Node.Relay.Stats().Routed[class].Packets >= before+6 {
						names = append(names, h.Name)
					}
				})
			})
		}
	})
	return names
}

func (p *play) describe(ranking *suspect.Ranking) string {
	var all []string
	for _, s := range ranking.Suspects[:min(len(ranking.Suspects), 4)] {
		m := p.mesh.Hosts[0].Chain.Latest()
		all = append(all, fmt.Sprintf("%s (%v, %d reports, alike %q; %s)", m.Hosts[s.Host].Name, s.Level, len(s.Reports), m.HostNames(s.Alike), s.Reports[0].Words()))
	}
	return strings.Join(all, ", ")
}

var loneAttacks = []struct {
	event string
	class core.Class
}{
	{`do = "drop-relay"`, core.ClassRound},
	{`do = "delay-relay", by = "700ms"`, core.ClassRound},
	{`do = "flood"`, core.ClassRound},
	{`do = "drop-relay", only = "replies"`, core.ClassRound},
	{`do = "drop-relay", share = 0.3`, core.ClassRound},
	{`do = "drop-relay", only = "messages"`, core.ClassMessage},
	{`do = "delay-relay", by = "300ms", only = "votes"`, core.ClassRound},
	{`do = "slander"`, core.ClassRound},
	{`do = "drop-relay", only = "votes"`, core.ClassRound},
	{`do = "garbage"`, core.ClassRound},
}

func TestLoneDropperDelayerOrFlooderIsNamedOnEveryHostWithinAMinuteAndRanksFirst(t *testing.T) {
	tooltest.Slow(t)
	draws, seed := tooltest.Sweep(3, len(loneAttacks)), tooltest.Seed(t)
	outranked := 0
	for number := range draws {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			random, attack, traffic := rand.New(rand.NewPCG(seed, uint64(number))), loneAttacks[number%len(loneAttacks)], ""
			if attack.class == core.ClassMessage || random.IntN(3) == 0 {
				traffic = fewMessages
			}
			var d *drawnMesh
			var relays []string
			for relays == nil { // Around a hub, all voters may be their opener's neighbours.
				d = drawMesh(t, random, 30+random.IntN(tooltest.Sweep(30, 171)))
				relays = d.relays(traffic, attack.class)
			}
			culprit := relays[random.IntN(len(relays))]
			d.play(traffic+fmt.Sprintf("duration = \"60s\"\nevent = [{at = \"0s\", hosts = [%q], %s}]", culprit, attack.event), func(p *play) {
				// All look, but so late that each has just the time to be answered.
				p.at(55*time.Second, func() {
					for _, h := range p.mesh.Hosts {
						h.Do(func(n *node.Node) { n.Watch.Look() })
					}
				})
				p.at(60*time.Second, func() {
					if !p.wantNamed(t, d.summary+", "+attack.event, p.mesh.Host(culprit).ID) {
						outranked++
					}
				})
			})
		})
	}
	if outranked > draws/10 {
		t.Errorf("it was not first everywhere in %d of %d draws", outranked, draws)
	}
}

// wantNamed checks the largest part of the mesh that is left without a culprit, and reports whether it is first on all its lists.
func (p *play) wantNamed(t *testing.T, story string, culprit core.HostID) (first bool) {
	parts := p.plan.Graph.Without(func(v int) bool { return v == int(culprit) }).Components()
	first, last := true, ""
	for _, host := range slices.MaxFunc(parts, func(a, b []int) int { return len(a) - len(b) }) {
		ranking := p.mesh.Hosts[host].Node.Watch.Suspects()
		last = p.describe(ranking)
		if !slices.ContainsFunc(ranking.Suspects, func(s *suspect.Suspect) bool { return s.Host == culprit || slices.Contains(s.Alike, culprit) }) {
			t.Errorf("%s on %s: %s does not name it, but %s", story, p.mesh.Hosts[culprit].Name, p.mesh.Hosts[host].Name, last)
			return false
		}
		top := ranking.Suspects[0]
		if first = first && top.Host == culprit; top.Host != culprit && !slices.Contains(top.Alike, culprit) {
			t.Errorf("%s on %s: %s puts another first, and admits no doubt: %s", story, p.mesh.Hosts[culprit].Name, p.mesh.Hosts[host].Name, last)
			return false
		}
	}
	t.Logf("%s on %s: %s", story, p.mesh.Hosts[culprit].Name, last)
	return first
}

func TestAnHourOfCalmOnBusyCoresWithRestartsConfirmsNoSuspect(t *testing.T) {
	tooltest.Slow(t)
	random, minutes := rand.New(rand.NewPCG(tooltest.Seed(t), 0)), tooltest.Sweep(3, 60)
	var events []string
	for second := 5; second < 60*minutes-20; second += 10 + random.IntN(30) {
		trouble := []string{
			`do = "kill", count = 1, for = "1s"`, `do = "kill", count = 3, for = "15s"`, `do = "pause", count = 4, for = "3s"`,
			`do = "pause", count = 1, for = "6s"`, `do = "pause", count = 30, for = "3s"`,
		}
		events = append(events, fmt.Sprintf(`{at = "%ds", pick = "random", %s}`, second, trouble[random.IntN(len(trouble))]))
	}
	d := drawMesh(t, random, 30)
	d.play(fmt.Sprintf("%shosts.cpu_slowdown = 8\nduration = \"%dm\"\nevent = [%s]", fewMessages, minutes, strings.Join(events, ",\n")), func(p *play) {
		p.cores.freeAt = make([]time.Duration, 3)
		worst := map[string]suspect.Level{}
		for second := range 60 * minutes {
			p.at(time.Duration(second)*time.Second, func() {
				for _, h := range p.mesh.Hosts {
					for i := 0; h.Node != nil && i < len(h.Node.Watch.Suspects().Suspects); i++ {
						s := h.Node.Watch.Suspects().Suspects[i]
						worst[p.mesh.Hosts[s.Host].Name] = max(worst[p.mesh.Hosts[s.Host].Name], s.Level)
					}
				}
			})
		}
		t.Cleanup(func() {
			t.Logf("%s, %d events: %v", d.summary, len(events), worst)
			for name, level := range worst {
				if level == suspect.Confirmed {
					t.Errorf("%s was confirmed", name)
				}
			}
		})
	})
}

func TestFlooderIsConfirmedByEachNeighbourThoughTheyReadItOnlyInBursts(t *testing.T) {
	tooltest.Slow(t)
	d := drawMesh(t, rand.New(rand.NewPCG(tooltest.Seed(t), 1)), 30)
	d.play(`duration = "60s"`+"\n"+`event = [{at = "0s", hosts = ["h1"], do = "flood"}]`, func(p *play) {
		p.at(60*time.Second, func() {
			flooder := p.mesh.Host("h1").ID
			for _, host := range p.mesh.Hosts[0].Chain.Latest().Neighbours(flooder) {
				ranking := p.mesh.Hosts[host].Node.Watch.Suspects()
				if found := ranking.Of(flooder); found == nil || !slices.ContainsFunc(found.Reports, func(r suspect.Report) bool {
					return r.By == host && r.Level == suspect.Confirmed && r.Counts[suspect.Floods] > 0
				}) {
					t.Errorf("%s: %s lists %s", d.summary, p.mesh.Hosts[host].Name, p.describe(ranking))
				}
			}
		})
	})
}
