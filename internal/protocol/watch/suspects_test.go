package watch_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch/suspect"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// drops has a host drop the packets of others that pass a test, until it restarts.
func (w *world) drops(host core.HostID, which func(*block.Packet) bool) {
	relay := w.Hosts[host].Node.Relay
	build := relay.Build
	relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = slices.DeleteFunc(draft.Slices[i].Packets, func(p block.Packet) bool { return p.Entry.Origin() != host && which(&p) })
		}
		return build(draft)
	}
}

func routed(p *block.Packet) bool { return !p.SelfSigned() }

// look returns the suspects as a person would see them at a host.
func (w *world) look(viewer core.HostID) *suspect.Ranking {
	w.Hosts[viewer].Do(func(n *node.Node) { n.Watch.Look() })
	w.RunUntil(time.Minute, w.watches[viewer].HeardAll)
	return w.watches[viewer].Suspects()
}

func (w *world) wantSuspects(viewer core.HostID, want string) {
	w.t.Helper()
	var got []string
	for _, s := range w.look(viewer).Suspects {
		got = append(got, fmt.Sprintf("%s %v%s", w.Hosts[s.Host].Name, s.Level, strings.Repeat(" or another", len(s.Alike))))
	}
	if strings.Join(got, ", ") != want {
		w.t.Errorf("host %d lists %q, want %q", viewer, got, want)
	}
}

// chorded has a dropper h1 with four links, beside the opener h0.
func chorded(t *testing.T) *world {
	w := newWorld(t, sim.Layout(ring(10, 3)))
	w.Run(20 * time.Second)
	return w
}

func TestSuspectStaysListedForADayThoughItStopsAndGoesDownAndEveryHostRestarts(t *testing.T) {
	tooltest.Slow(t)
	w, log := chorded(t), new(bytes.Buffer)
	w.Hosts[0].Node.Env.Log = slog.New(slog.NewTextHandler(log, nil))
	w.drops(1, routed)
	w.rounds(25)
	w.wantSuspects(6, "h1 confirmed")
	w.Run(suspect.Lasts + time.Minute)
	w.wantSuspects(6, "h1 confirmed") // No round has crossed it since.
	w.Hosts[1].Crash()
	w.Run(suspect.Lasts + time.Minute)
	w.wantSuspects(6, "h1 ended")
	for _, level := range []string{"repeated", "confirmed", "ended"} {
		if said := strings.Count(log.String(), "event=suspicion by=h1 suspicion="+level); said != 1 {
			t.Errorf("%d events say %s:\n%s", said, level, log)
		}
	}
	for _, h := range w.Hosts {
		h.Crash()
		h.ClockError = 23 * time.Hour
	}
	w.Hosts[8].Disk = sim.NewDisk()
	for _, h := range w.Hosts[1:] {
		h.Start()
	}
	w.Run(time.Minute)
	w.wantSuspects(6, "h1 ended") // Its reporter is still down.
	w.Hosts[0].Start()
	w.Run(time.Minute)
	w.wantSuspects(8, "h1 ended")
	for _, h := range w.Hosts {
		h.ClockError += time.Hour
	}
	w.Run(2 * time.Minute)
	w.wantSuspects(6, "")
}

func TestReadmissionClearsASuspectAndANewKeyAloneDoesNot(t *testing.T) {
	tooltest.Slow(t)
	w := chorded(t)
	w.drops(1, routed)
	w.rounds(25)
	for _, rebuilt := range []bool{false, true} {
		w.Rekey(w.Hosts[1], w.Hosts[0], rebuilt)
		w.Hosts[1].Start()
		w.Run(time.Minute)
		if listed := w.look(6).Of(1) != nil; listed == rebuilt {
			t.Errorf("rebuilt is %t, and listed %t", rebuilt, listed)
		}
	}
}

func TestRelaysAreJudgedRightAfterAnOutageAndWhileAHostFlaps(t *testing.T) {
	tooltest.Slow(t)
	w := chorded(t)
	flap := func() {
		w.Hosts[3].Crash()
		w.rounds(3)
		w.Hosts[3].Start()
		w.rounds(3)
	}
	flap()
	flap()
	w.wantSuspects(6, "")
	w.drops(1, routed)
	for range 4 {
		flap()
	}
	w.wantSuspects(6, "h1 confirmed")
}

func TestRelayThatPassesTestsAndDropsRepliesIsNamedButNotConfirmed(t *testing.T) {
	tooltest.Slow(t)
	w := chorded(t)
	w.drops(1, func(p *block.Packet) bool { return routed(p) && p.Entry.Port() == core.PortGather })
	w.rounds(100)
	w.wantSuspects(6, "h1 repeated")
}

func TestListSaysWhenARelayCannotBeToldFromTheHostBehindIt(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("a-b a-c b-c a-d b-d a-e c-e a-x x-y"))
	w.Run(20 * time.Second)
	w.drops(w.Host("x").ID, routed)
	w.rounds(25)
	w.wantSuspects(1, "x confirmed or another")
}

func TestFalseShareIsConfirmedAtOnce(t *testing.T) {
	w := newWorld(t, sim.Layout(ring(4, 0)))
	w.Hosts[0].Do(func(n *node.Node) {
		n.Env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 1, Path: core.Path{0, 2}})
	})
	w.wantSuspects(3, "h2 confirmed")
}

func TestNeighbourThatAnswersNoAuditIsNamed(t *testing.T) {
	tooltest.Slow(t)
	w := chorded(t)
	w.Run(time.Minute)
	w.Hosts[1].Node.Env.Ports[core.PortWitness] = func(core.Packet) {}
	w.rounds(150)
	if found := w.look(6).Suspects; len(found) == 0 || found[0].Host != 1 || found[0].Reports[0].Counts[suspect.RefusedAudits] == 0 {
		t.Errorf("the suspects are %+v", found)
	}
}

// slander floods a host's word that it has just confirmed every harm of some others.
func (w *world) slander(liar core.HostID, victims []core.HostID) {
	packet := wire.Writer{kindSightings}
	packet.Uint(1)
	wire.PutList(&packet, victims, func(p *wire.Writer, victim core.HostID) {
		wire.PutID(p, victim)
		for range suspect.NumHarms {
			p.Count(1 << 30)
		}
		p.Uint(uint64(sim.Epoch.Add(w.Now() + 1000*time.Hour).Unix()))
		p.Raw([]byte{0, byte(suspect.Confirmed), 100, 0})
	})
	w.Hosts[liar].Do(func(n *node.Node) { n.Env.Net.Flood(nil, core.PortWatch, core.ClassAudit, packet) })
}

func TestFiftySlanderersHideNoSuspectMoveNoPathAndStandOut(t *testing.T) {
	tooltest.Slow(t)
	const hosts, honest = 120, 70
	body := sim.Layout(ring(hosts, 11))
	body.Authorities[0].Voters = body.Authorities[0].Voters[:30]
	w := newWorld(t, body)
	w.Run(20 * time.Second)
	w.drops(1, routed)
	w.rounds(25)
	paths := func() (all []core.Path) {
		for to := range core.HostID(hosts) {
			all = append(all, w.Hosts[40].Node.Routes.Path(to))
		}
		return all
	}
	before, truth := paths(), slices.Clone(w.look(40).Of(1).Reports)
	for turn := range 3 {
		for liar := core.HostID(honest); liar < hosts; liar++ {
			var victims []core.HostID
			for i := range suspect.MaxSightings {
				victims = append(victims, core.HostID(2+(turn*20+i)%(honest-2)))
			}
			w.slander(liar, victims)
		}
		w.Run(2 * time.Second)
	}
	ranking := w.look(40)
	if found := ranking.Of(1); found == nil || found.Level != suspect.Confirmed || len(found.Reports) != len(truth) {
		t.Errorf("what is said of the dropper has become %+v", found)
	}
	if len(ranking.Accusers) != hosts-honest || slices.ContainsFunc(ranking.Accusers, func(a suspect.Accuser) bool { return a.Host < honest || a.Accused > suspect.MaxSightings }) {
		t.Errorf("these stand out: %+v", ranking.Accusers)
	}
	m := w.Hosts[40].Chain.Latest()
	for _, s := range ranking.Suspects {
		for _, r := range s.Reports {
			if r.Last.After(sim.Epoch.Add(w.Now())) || r.Counts[suspect.Junk] > 0 && !m.Linked(r.By, s.Host) || r.Counts[suspect.LostReplies] > 0 && r.By >= honest {
				t.Fatalf("host %d cannot have seen %+v", r.By, r.Sighting)
			}
		}
		if env := w.Hosts[40].Node.Env; env.Standing.Quarantined(s.Host) || !w.watches[40].Running(s.Host) {
			t.Errorf("host %d has lost its standing", s.Host)
		}
	}
	if after := paths(); !slices.EqualFunc(before, after, slices.Equal[manifest.Path]) {
		t.Error("paths have moved")
	}
}

func TestTwoWitnessesOutrankOneHostThatAccusesAll(t *testing.T) {
	now := time.Now()
	report := func(by, of core.HostID, weight int) suspect.Report {
		return suspect.Report{By: by, Sighting: suspect.Sighting{Host: of, First: now, Last: now, Level: suspect.Once, Weight: weight}}
	}
	reports := []suspect.Report{report(1, 99, 20), report(2, 99, 20)}
	for victim := range core.HostID(suspect.MaxSightings) {
		reports = append(reports, report(50, victim, 100))
	}
	ranking := suspect.Rank(reports, 0, now)
	if want := []suspect.Accuser{{Host: 50, Accused: 32, Alone: 32}}; ranking.Suspects[0].Host != 99 || !slices.Equal(ranking.Accusers, want) {
		t.Errorf("host %d is first, and the accusers are %v", ranking.Suspects[0].Host, ranking.Accusers)
	}
}

func TestGreedyTesterSpendsLittleOfAVotersAllowanceAndFramesNobody(t *testing.T) {
	tooltest.Slow(t)
	w := chorded(t)
	const seconds, askers = 40, 4
	before := w.Hosts[2].Node.Relay.Stats().Sent
	for step := range 100 * seconds {
		for _, path := range [askers]core.Path{{1, 2}, {4, 1, 2}, {8, 1, 2}, {5, 2}} {
			probe := wire.Writer{kindProbe, 0}
			probe.Fixed64(uint64(step))
			probe.Count(0)
			w.Hosts[path[0]].Do(func(n *node.Node) { n.Env.Net.Send(path, core.PortWatch, core.ClassRound, probe) })
		}
		if step == 100 { // An honest host tests that same hop meanwhile.
			w.Hosts[0].Do(func(n *node.Node) { n.Routes.Lost(core.Path{0, 1, 2}) })
		}
		w.Run(10 * time.Millisecond)
	}
	after := w.Hosts[2].Node.Relay.Stats().Sent
	urgent, slow := after[core.ClassRound].Packets-before[core.ClassRound].Packets, after[core.ClassMessage].Packets-before[core.ClassMessage].Packets
	if urgent > 45*seconds || slow == 0 || urgent+slow > 22*askers*seconds {
		t.Errorf("it echoed %d as votes, and %d as messages", urgent, slow)
	}
	w.wantSuspects(0, "")
}

func TestRelayThatDropsOnlyRepliesIsConfirmed(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KN16", "h1 repeated")
	w := chorded(t)
	w.drops(1, func(p *block.Packet) bool { return routed(p) && p.Entry.Port() == core.PortGather })
	w.rounds(100)
	w.wantSuspects(6, "h1 confirmed")
}
