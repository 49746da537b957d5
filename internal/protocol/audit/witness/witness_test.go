package witness_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// world is a simulated mesh in which any host can be made to attack.
type world struct {
	*sim.Mesh
	t         testing.TB
	footholds map[core.HostID]*intruder.Foothold
	colluders []int
}

func newWorld(t testing.TB, body manifest.Body, seed uint64) *world {
	w := &world{t: t, footholds: map[core.HostID]*intruder.Foothold{}}
	w.Mesh = sim.New(sim.Options{Body: body, Seed: seed, Build: func(env *core.Env) *node.Node {
		w.footholds[env.Self] = intruder.Enter(env, func(intruder.Act) {})
		return w.footholds[env.Self].Node
	}})
	w.Run(2 * time.Second)
	t.Cleanup(func() {
		for _, host := range w.Hosts {
			for _, record := range host.Node.Quarantine.Records() {
				if !slices.Contains(w.colluders, int(record.Finding.Host)) {
					t.Fatalf("%s has quarantined an honest host, which %s", host.Name, record.Finding.Offence)
				}
			}
		}
	})
	return w
}

func (w *world) attack(host core.HostID, do string, share float64) {
	w.colluders = append(w.colluders, int(host))
	w.Hosts[host].Do(func(*node.Node) {
		if err := w.footholds[host].Start(intruder.Attack{Do: do, Share: share, Colluders: w.colluders}); err != nil {
			w.t.Fatal(err)
		}
	})
}

// chatter has hosts send each neighbour a packet at each interval.
func (w *world) chatter(interval time.Duration, hosts ...core.HostID) {
	for _, host := range hosts {
		w.Hosts[host].Do(func(n *node.Node) {
			for _, neighbour := range n.Env.Manifest().Neighbours(host) {
				n.Env.Net.Send(core.Path{host, neighbour}, core.PortRelay, core.ClassMessage, nil)
			}
		})
	}
	w.After(interval, func() { w.chatter(interval, hosts...) })
}

// around returns a host and its neighbours.
func (w *world) around(host core.HostID) []core.HostID {
	return append([]core.HostID{host}, w.Chain.Latest().Neighbours(host)...)
}

func (w *world) proved(culprit core.HostID) func() bool {
	return func() bool {
		return slices.ContainsFunc(w.Hosts, func(h *sim.Host) bool {
			return !slices.Contains(w.colluders, int(h.ID)) && h.Node.Quarantine.Quarantined(culprit)
		})
	}
}

// replays returns the number of blocks that all hosts have checked in full.
func (w *world) replays() (full uint64) {
	for _, host := range w.Hosts {
		full += host.Node.Witness.Cost().Replays
	}
	return full
}

const ring = "f-a a-b b-c c-d d-e e-g g-h h-f"

func TestWitnessesAreDrawnFromTheManifest(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, prooftest.Grid(t, "grid118"), 1)
	for _, host := range w.Hosts {
		drawn := witness.Draw(w.Chain.Latest(), host.ID)
		if distinct := slices.Compact(slices.Sorted(slices.Values(drawn))); len(distinct) != 5 || slices.Contains(drawn, host.ID) {
			t.Fatalf("%s has witnesses %v", host.Name, drawn)
		}
	}
}

func TestForkComesOutOnAQuietMeshThoughAllWitnessesCollude(t *testing.T) {
	tooltest.Slow(t)
	body := prooftest.Grid(t, "grid118")
	tried := 0
	for seed := uint64(0); tried < tooltest.Sweep(1, 4); seed++ {
		w := newWorld(t, body, seed)
		m := w.Chain.Latest()
		forker := core.HostID(w.Rand.IntN(len(w.Hosts)))
		witnesses := witness.Draw(m, forker)
		honest := slices.DeleteFunc(slices.Clone(m.Neighbours(forker)), func(h core.HostID) bool { return slices.Contains(witnesses, h) })
		rest := m.Graph().Without(func(v int) bool { return core.HostID(v) == forker || slices.Contains(witnesses, core.HostID(v)) })
		if len(honest) < 2 || rest.BFS(int(honest[0])).Path(int(honest[1])) == nil {
			continue // The fork would not be shown to two connected honest hosts.
		}
		tried++
		for _, colluder := range witnesses {
			w.attack(colluder, "refuse-audit", 1)
			w.attack(colluder, "drop-relay", 1)
		}
		w.attack(forker, "fork-log", 1)
		if !w.RunUntil(40*time.Second, w.proved(forker)) {
			t.Errorf("seed %d: the fork of host %d stayed hidden", seed, forker)
		}
	}
}

func TestForkComesOutAroundASilentRelayOnTheShortestWay(t *testing.T) {
	w := newWorld(t, sim.Layout("f-a f-b a-x x-b a-1 1-2 2-3 3-4 4-5 5-b"), 1)
	w.chatter(20*time.Millisecond, 0)
	w.attack(w.Host("x").ID, "drop-relay", 1)
	w.attack(0, "fork-log", 1)
	if !w.RunUntil(10*time.Second, w.proved(0)) {
		t.Error("the fork stayed hidden")
	}
}

func TestWitnessesExposeAForkThatNeighboursCannotCompare(t *testing.T) {
	// Only the forker joins a and b. It does not think to drop their checkpoints.
	w := newWorld(t, sim.Layout("f-a f-b a-c b-d"), 1)
	w.chatter(20*time.Millisecond, 0)
	w.attack(0, "fork-log", 1)
	if !w.RunUntil(10*time.Second, w.proved(0)) {
		t.Error("the fork stayed hidden")
	}
}

func TestFalsifiedLogIsProvedBusyOrQuiet(t *testing.T) {
	tooltest.Slow(t)
	for _, interval := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
		for seed := range uint64(5) {
			w := newWorld(t, sim.Layout(ring), seed)
			w.chatter(interval, w.around(0)...)
			w.attack(0, "falsify-log", 0.2)
			if !w.RunUntil(10*time.Second, w.proved(0)) {
				t.Errorf("a packet every %v, seed %d: not proved", interval, seed)
			}
		}
	}
}

func TestFalsifiedLogIsProvedWhereOnlyHeartbeatsPass(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring), 1)
	for _, host := range w.Hosts {
		host.Do(func(n *node.Node) { n.Watch.Start() })
	}
	w.Run(time.Minute)
	w.attack(0, "falsify-log", 0.5)
	if !w.RunUntil(10*time.Second, w.proved(0)) {
		t.Error("not proved")
	}
}

func TestSampledShareIsTheManifestsSetting(t *testing.T) {
	tooltest.Slow(t)
	for _, oneIn := range []int{1, 10, 100} {
		body := sim.Layout(ring)
		body.Settings = manifest.Settings{Version: 1, Witnesses: 5, AuditOneIn: oneIn}
		w := newWorld(t, body, 1)
		w.chatter(10*time.Millisecond, 0, 2, 4, 6)
		w.Run(60 * time.Second)
		var blocks uint64
		for _, host := range w.Hosts {
			blocks += host.Node.Relay.Stats().Blocks
		}
		full := w.replays()
		if share := float64(full) * float64(oneIn) / float64(blocks); share < 0.7 || share > 1.3 {
			t.Errorf("1 in %d: %d of %d blocks were replayed", oneIn, full, blocks)
		}
	}
}

// flipping serves a log in which one bit of each record is wrong.
type flipping struct{ witness.Log }

func (l flipping) Record(height uint64) []byte {
	record := slices.Clone(l.Log.Record(height))
	if len(record) > 0 {
		record[int(height*31)%len(record)] ^= 1 << (height % 8)
	}
	return record
}

func TestDamagedLogAndRefusedAuditsAreSuspicionThatFades(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout(ring), 1)
	f, a, b := w.Host("f"), w.Host("a"), w.Host("b")
	w.chatter(20*time.Millisecond, w.around(a.ID)...)
	w.Run(10 * time.Second)
	if got := a.Node.Witness.Suspects(); len(got) > 0 {
		t.Fatalf("suspects among honest hosts: %v", got)
	}
	sound := f.Node.Witness.Log
	f.Node.Witness.Log = flipping{sound}
	w.attack(b.ID, "refuse-audit", 1)
	w.Run(10 * time.Second)
	if got := a.Node.Witness.Suspects(); !slices.Equal(got, []core.HostID{f.ID, b.ID}) || w.proved(b.ID)() {
		t.Errorf("suspects: %v", got)
	}
	f.Node.Witness.Log = sound
	w.footholds[b.ID].Stop("refuse-audit")
	w.Run(10 * time.Second)
	if got := a.Node.Witness.Suspects(); len(got) > 0 {
		t.Errorf("still suspect: %v", got)
	}
}

func TestAuditsDieDownOnAnIdleMesh(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, prooftest.Grid(t, "grid118"), 1)
	frames := func() (sum uint64) {
		for _, host := range w.Hosts {
			sum += host.Node.Relay.Stats().FramesSent
		}
		return sum
	}
	w.Run(time.Minute)
	before := frames()
	const seconds = 512
	w.Run(seconds * time.Second)
	rate := float64(frames()-before) / seconds / float64(len(w.Hosts))
	t.Logf("%.2f frames a host a second", rate)
	if rate > 0.25 {
		t.Error("audits keep each other going")
	}
}

func TestSearchesForPartnersKeepToAFixedShare(t *testing.T) {
	w := newWorld(t, sim.Layout("f-a a-x f-1 f-2 f-3 f-4 f-5 f-6 x-1 x-2 x-3 x-4 x-5 x-6"), 1)
	w.chatter(20*time.Millisecond, 0)
	w.attack(w.Host("x").ID, "drop-relay", 1)
	w.Run(20 * time.Second)
	if floods := w.Host("a").Node.Witness.Cost().Floods; floods == 0 || floods > 3 {
		t.Errorf("%d searches for six partners in 20 s", floods)
	}
}

func TestLiesOfEveryKindConvictOnlyThoseWhoVouch(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("a-b b-c c-d d-e e-f f-a b-e c-f"), 1)
	for _, link := range w.Chain.Latest().Links {
		w.Link(link.A, link.B).BytesPerSecond = 100_000
	}
	w.chatter(50*time.Millisecond, 0, 1, 2, 3, 4, 5)
	slanderer, voucher, honest := w.Host("b"), w.Host("d"), w.Host("c")
	w.attack(slanderer.ID, "slander", 1)
	w.attack(slanderer.ID, "refuse-audit", 1)
	w.attack(voucher.ID, "false-proof", 1)
	w.Run(2 * time.Second)
	honest.Crash() // The liars now hold statements from both sides of a restart.
	honest.Start()
	w.Run(4 * time.Second)
	for _, name := range []string{"a", "c", "e", "f"} {
		n := w.Host(name).Node
		if records := n.Quarantine.Records(); len(records) != 1 || records[0].Finding.Host != voucher.ID || len(n.Presence.Twins()) > 0 {
			t.Errorf("%s holds %d proofs and %d alarms", name, len(records), len(n.Presence.Twins()))
		}
		if newest, _ := n.Presence.Newest(honest.ID); newest != honest.Node.Env.Incarnation {
			t.Errorf("%s has shut out the restarted host", name)
		}
	}
}

// paged is a log with one long segment.
type paged struct {
	witness.Log
	data []byte
}

func (l paged) Page(from block.LogPosition, size int) (block.Page, error) {
	return block.Page{At: from, Data: l.data[from:min(len(l.data), int(from)+size)], End: block.LogPosition(len(l.data))}, nil
}

func TestOperatorFetchesALogAcrossTheMesh(t *testing.T) {
	w := newWorld(t, sim.Layout(ring), 1)
	auditor, far := w.Host("f"), w.Host("d")
	want := make([]byte, 1<<20)
	for i := range want {
		want[i] = byte(w.Rand.Uint32())
	}
	far.Node.Witness.Log = paged{far.Node.Witness.Log, want}
	var got []byte
	var failure error
	var next func()
	next = func() {
		auditor.Node.Witness.Fetch(far.ID, block.LogPosition(len(got)), func(page block.Page, err error) {
			got, failure = append(got, page.Data...), err
			if len(page.Data) > 0 {
				next()
			}
		})
	}
	auditor.Do(func(*node.Node) { next() })
	w.Run(20 * time.Second)
	if failure != nil || !slices.Equal(got, want) {
		t.Fatalf("%d bytes of %d: %v", len(got), len(want), failure)
	}
	far.Pause()
	auditor.Do(func(*node.Node) { next() })
	w.Run(5 * time.Second)
	if failure == nil {
		t.Error("a host that does not answer gave no error")
	}
}
