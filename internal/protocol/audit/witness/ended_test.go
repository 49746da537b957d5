package witness_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// fork shows one neighbour a branch of a host's log, until the returned function is called.
func fork(forker, dupe *sim.Host) (end func()) {
	r := forker.Node.Relay
	honest, branch := r.Build, r.Builder.Clone()
	r.Build = func(draft *block.Draft) block.Built {
		built := honest(draft)
		other := branch.Build(&block.Draft{Slices: append(slices.Clip(draft.Slices), block.Slice{To: forker.ID})})
		for i, slice := range draft.Slices {
			if slice.To == dupe.ID {
				built.Frames[i] = slices.Clone(other.Frames[i])
			}
		}
		return built
	}
	return func() { r.Build = honest }
}

func TestForkIsProvedHoweverSoonItEnds(t *testing.T) {
	tooltest.Slow(t)
	restart := func(w *world, times int) {
		for range times {
			w.Host("f").Crash()
			w.Host("f").Start()
			w.Run(30 * time.Millisecond)
		}
	}
	reconnect := func(w *world, rejoin func(), times int) {
		for range times {
			w.Host("f").Do(func(n *node.Node) { n.Env.Links.Reset(w.Host("b").ID) })
			rejoin()
			w.Run(400 * time.Millisecond)
		}
	}
	for name, ending := range map[string]func(w *world, rejoin func()){
		"it restarts":                  func(w *world, _ func()) { restart(w, 1) },
		"it restarts again and again":  func(w *world, _ func()) { restart(w, 20) },
		"the branch's link resets":     func(w *world, rejoin func()) { reconnect(w, rejoin, 1) },
		"that link keeps on resetting": func(w *world, rejoin func()) { reconnect(w, rejoin, 20) },
		"it restarts, and a colluder drops the heads": func(w *world, _ func()) {
			w.attack(w.Host("x").ID, "drop-relay", 1)
			restart(w, 1)
		},
	} {
		for seed := range uint64(tooltest.Sweep(4, 40)) {
			w := newWorld(t, sim.Layout("f-a f-b a-x x-b a-1 1-2 2-3 3-b"), seed)
			w.colluders = []int{0}
			w.chatter(20*time.Millisecond, 0)
			w.Run(time.Duration(w.Rand.Int64N(int64(4 * time.Second))))
			rejoin := fork(w.Host("f"), w.Host("b"))
			w.Run(100 * time.Millisecond)
			ending(w, rejoin)
			if !w.RunUntil(10*time.Second, w.proved(0)) {
				t.Errorf("%s, seed %d: the fork stayed hidden", name, seed)
			}
		}
	}
}

// The hosts d never answer about x, so a and b spend all their floods on looking for them.
func TestSilentPartnersHideNoForkBehindADropper(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(4) {
		w := newWorld(t, sim.Layout("a-x x-b a-1 1-2 2-3 3-b f-a f-b x-d1 x-d2 x-d3 x-d4 d1-2 d2-2 d3-2 d4-2"), seed)
		f := w.Host("f")
		for _, name := range []string{"d1", "d2", "d3", "d4"} {
			w.Host(name).Pause()
		}
		w.chatter(20*time.Millisecond, w.Host("x").ID)
		w.Run(20 * time.Second)
		w.attack(w.Host("x").ID, "drop-relay", 1)
		w.chatter(200*time.Millisecond, f.ID)
		w.attack(f.ID, "fork-log", 1)
		if !w.RunUntil(10*time.Second, w.proved(f.ID)) {
			t.Errorf("seed %d: the fork stayed hidden", seed)
		}
	}
}

func TestNewKeyIsAuditedWhateverNumbersTheLastOneUsed(t *testing.T) {
	tooltest.Slow(t)
	challenges := func(ahead time.Duration) (count int) {
		body := sim.Layout(ring)
		body.Settings = manifest.Settings{Version: 1, Witnesses: 5, AuditOneIn: 10}
		w := newWorld(t, body, 1)
		f := w.Host("f")
		w.chatter(20*time.Millisecond, f.ID)
		f.Crash()
		f.ClockError = ahead
		f.Start()
		w.Run(30 * time.Second)
		w.Rekey(f, w.Host("a"), true)
		f.Start()
		serve := f.Node.Env.Ports[core.PortWitness]
		f.Node.Env.Ports[core.PortWitness] = func(p core.Packet) {
			if p.Payload[0] == witness.PacketSignedChallenge {
				count++
			}
			serve(p)
		}
		w.Run(30 * time.Second)
		return count
	}
	if usual, after := challenges(0), challenges(365*24*time.Hour); usual == 0 || after < usual*9/10 {
		t.Errorf("%d challenges after a key whose clock was a year ahead, and %d otherwise", after, usual)
	}
}

func TestAuditOfAQuarantinedHostSaysSoAndSuspectsNoRelay(t *testing.T) {
	w := newWorld(t, sim.Layout("a-b b-x x-y"), 1)
	a, x := w.Host("a"), w.Host("x")
	w.colluders = []int{int(x.ID)}
	x.Pause()
	var failures []error
	for range 2 { // The proof comes while the first is under way.
		a.Do(func(n *node.Node) {
			n.Witness.Fetch(x.ID, 0, func(_ block.Page, err error) { failures = append(failures, err) })
			n.Quarantine.Report(prooftest.Guilt(x))
		})
		w.Run(4 * time.Second)
	}
	if len(failures) != 2 || !errors.Is(failures[0], witness.ErrQuarantined) || !errors.Is(failures[1], witness.ErrQuarantined) {
		t.Errorf("the audits ended with %v", failures)
	}
	if suspects := a.Node.Routes.Suspects(); len(suspects) > 0 {
		t.Errorf("suspects: %v", suspects)
	}
}

func TestBurstOfFramesHidesNoFork(t *testing.T) {
	w := newWorld(t, sim.Layout("f-a f-b a-1 1-2 2-3 3-b"), 1)
	f, a := w.Host("f"), w.Host("a")
	w.colluders = []int{int(f.ID)}
	w.Link(w.Host("1").ID, w.Host("2").ID).Delay = time.Second
	w.chatter(20*time.Millisecond, f.ID)
	w.Run(3 * time.Second)
	rejoin := fork(f, w.Host("b"))
	w.Run(100 * time.Millisecond)
	f.Do(func(n *node.Node) { n.Env.Links.Reset(w.Host("b").ID) })
	rejoin()
	for range 4000 {
		f.Do(func(n *node.Node) { n.Env.Net.Send(core.Path{f.ID, a.ID}, core.PortRelay, core.ClassRound, nil) })
		w.Run(time.Millisecond / 2)
	}
	if !w.RunUntil(10*time.Second, w.proved(f.ID)) {
		t.Error("the fork stayed hidden")
	}
}

// Only a can see the fork in b's heads. The relay x drops those, and lets b hear a, so that b suspects nothing.
func TestRelayThatDropsHeadsInOneDirectionHidesNoFork(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct {
		resets int
		apart  time.Duration
	}{{1, 0}, {20, 400 * time.Millisecond}, {20, 4 * time.Second}} {
		w := newWorld(t, sim.Layout("f-a f-b a-x x-b a-1 1-2 2-3 3-b"), 1)
		f, b := w.Host("f"), w.Host("b")
		w.attack(f.ID, "refuse-audit", 1)
		w.dropsFrom(f, b)
		w.dropsFrom(w.Host("x"), b)
		w.chatter(20*time.Millisecond, f.ID)
		w.Run(3*time.Second + 100*time.Millisecond)
		rejoin := fork(f, b)
		w.Run(100 * time.Millisecond)
		for range c.resets {
			f.Do(func(n *node.Node) { n.Env.Links.Reset(b.ID) })
			rejoin()
			w.Run(c.apart)
		}
		if !w.RunUntil(2*time.Minute, w.proved(f.ID)) {
			t.Errorf("after %d resets, %v apart: the fork stayed hidden", c.resets, c.apart)
		}
	}
}

// dropsFrom has a relay drop the audits' packets of one host, and carry all else.
func (w *world) dropsFrom(relay, origin *sim.Host) {
	w.colluders = append(w.colluders, int(relay.ID))
	honest := relay.Node.Relay.Build
	relay.Node.Relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = slices.DeleteFunc(draft.Slices[i].Packets, func(p block.Packet) bool {
				return p.Entry.Origin() == origin.ID && p.Entry.Port() == core.PortWitness
			})
		}
		return honest(draft)
	}
}

// A host remembers each block of a neighbour's for two minutes, so their rate bounds its memory.
func TestNeighbourThatRacesItsChainIsMadeToWait(t *testing.T) {
	for blocks, racing := range map[int]bool{20: false, 60: true} {
		w := newWorld(t, sim.Layout("f-a"), 1)
		f, a := w.Host("f"), w.Host("a")
		last, waited := w.Now(), time.Duration(0)
		a.Node.Relay.Accepted.Watch(func(*relay.Accepted) { last, waited = w.Now(), max(waited, w.Now()-last) })
		for range 600 {
			f.Do(func(n *node.Node) {
				for range blocks {
					n.Relay.Builder.Build(&block.Draft{Slices: []block.Slice{{To: f.ID}}})
				}
				n.Env.Net.Send(core.Path{f.ID, a.ID}, core.PortRelay, core.ClassProof, nil)
			})
			w.Run(5 * time.Millisecond)
		}
		if waited > 100*time.Millisecond != racing {
			t.Errorf("at %d blocks a second, it waited %v", 200*blocks, waited)
		}
	}
}

func TestForkIsProvedByOneNeighbourThatIsShownBothBranches(t *testing.T) {
	w := newWorld(t, sim.Layout("f-a"), 1)
	f, a := w.Host("f"), w.Host("a")
	w.attack(f.ID, "refuse-audit", 1)
	builder := f.Node.Relay.Builder
	reconnectAt := func(height uint64) {
		f.Do(func(n *node.Node) {
			n.Env.Links.Reset(a.ID)
			builder.Height = height
			builder.Forget(a.ID)
		})
		w.Run(time.Second)
	}
	// It shows a run further on first, and then goes back and walks through those heights on another branch.
	reconnectAt(1030)
	reconnectAt(1000)
	for builder.Height < 1045 {
		f.Do(func(n *node.Node) { n.Env.Net.Send(core.Path{f.ID, a.ID}, core.PortRelay, core.ClassRound, nil) })
		w.Run(10 * time.Millisecond)
	}
	if !w.RunUntil(5*time.Second, w.proved(f.ID)) {
		t.Error("the fork stayed hidden")
	}
}

func TestForkIsProvedAfterItsNeighboursHaveBeenApartForMinutes(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("f-a f-b a-x x-b"), 1)
	f, b, x := w.Host("f"), w.Host("b"), w.Host("x")
	w.attack(f.ID, "refuse-audit", 1)
	w.dropsFrom(f, b)
	w.dropsFrom(f, w.Host("a"))
	w.chatter(20*time.Millisecond, f.ID)
	w.Run(3 * time.Second)
	w.Partition(x.ID)
	rejoin := fork(f, b)
	w.Run(100 * time.Millisecond)
	f.Do(func(n *node.Node) { n.Env.Links.Reset(b.ID) })
	rejoin()
	if w.RunUntil(6*time.Minute, w.proved(f.ID)) {
		t.Fatal("the neighbours were not apart")
	}
	w.Heal()
	if !w.RunUntil(30*time.Second, w.proved(f.ID)) {
		t.Error("the fork stayed hidden")
	}
}

func TestForkIsProvedThoughTheNeighbourThatSawItRestarts(t *testing.T) {
	for restarts := 1; restarts <= 3; restarts++ {
		restartAfterAFork(t, 5*time.Second, restarts, false)
	}
}

func TestForkIsProvedFromTheLogOfANeighbourThatRestartsAtOnce(t *testing.T) {
	restartAfterAFork(t, 500*time.Millisecond, 1, true)
}

// restartAfterAFork has b see a fork while it cannot reach a, and restart before it can.
func restartAfterAFork(t *testing.T, lasts time.Duration, restarts int, keepsLog bool) {
	t.Helper()
	w := newWorld(t, sim.Layout("f-a f-b a-x x-b"), 1)
	f, b := w.Host("f"), w.Host("b")
	w.attack(f.ID, "refuse-audit", 1)
	w.dropsFrom(f, b)
	w.dropsFrom(f, w.Host("a"))
	w.chatter(20*time.Millisecond, f.ID)
	w.Run(3 * time.Second)
	w.Partition(w.Host("x").ID)
	rejoin := fork(f, b)
	var log []*block.Record
	b.Node.Relay.Built.Watch(func(built *block.Built) {
		if keepsLog {
			log = append(log, tooltest.Must(block.DecodeRecord(slices.Clone(built.Record))))
		}
	})
	w.Run(lasts)
	b.Crash()
	rejoin()
	b.Start()
	for _, record := range log {
		b.Node.Witness.Recall(record)
	}
	for range restarts - 1 {
		w.Run(5 * time.Second)
		b.Crash()
		b.Start()
	}
	w.Heal()
	if !w.RunUntil(2*time.Minute, w.proved(f.ID)) {
		t.Error("the fork stayed hidden")
	}
}

// Only a's chain, far below its last head, contradicts what b has seen.
func TestForkIsProvedThoughBothNeighboursRestart(t *testing.T) {
	for _, c := range []struct {
		restarts int
		leaves   bool
	}{{1, false}, {3, false}, {1, true}} {
		w := newWorld(t, sim.Layout("f-a f-b a-x x-b"), 1)
		f, a, b := w.Host("f"), w.Host("a"), w.Host("b")
		w.attack(f.ID, "refuse-audit", 1)
		w.dropsFrom(f, a)
		w.dropsFrom(f, b)
		w.chatter(20*time.Millisecond, f.ID)
		w.Run(3 * time.Second)
		w.Partition(w.Host("x").ID)
		rejoin := fork(f, b)
		w.Run(100 * time.Millisecond)
		f.Do(func(n *node.Node) { n.Env.Links.Reset(b.ID) })
		rejoin()
		for range c.restarts {
			w.Run(8 * time.Second)
			for _, host := range []*sim.Host{a, b} {
				host.Crash()
				host.Start()
			}
		}
		if c.leaves {
			f.Pause()
		}
		if w.proved(f.ID)() {
			t.Fatal("the neighbours were not apart")
		}
		w.Heal()
		if !w.RunUntil(time.Minute, w.proved(f.ID)) {
			t.Errorf("%+v: the fork stayed hidden", c)
		}
	}
}

func TestStoredChainStaysBoundedThroughRestarts(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("f-a f-b a-x x-b"), 1)
	f, b := w.Host("f"), w.Host("b")
	w.Host("a").Pause()
	w.chatter(2*time.Millisecond, f.ID)
	const held = 1 << 16
	for f.Node.Relay.Builder.Height < held*3/2 {
		w.Run(20 * time.Second)
		b.Crash()
		b.Start()
	}
	rows := 0
	b.Disk.Scan("unshown", nil, func(_, _ []byte) bool { rows++; return true })
	if blocks := rows * block.MaxGap; blocks < held || blocks > held*5/4 {
		t.Errorf("%d spans are stored", rows)
	}
}

func TestHeadsAreStoredOnlyWhileAPartnerIsSilent(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("f-a f-b a-x x-b"), 1)
	f, b := w.Host("f"), w.Host("b")
	stored := func() bool {
		key, _ := b.Disk.Last("unshown", []byte{1})
		return key != nil
	}
	w.chatter(20*time.Millisecond, f.ID)
	if w.RunUntil(time.Minute, stored) {
		t.Fatal("a host whose partners answer has written heads")
	}
	w.Host("a").Crash()
	if !w.RunUntil(10*time.Second, stored) {
		t.Fatal("it has written none for a partner that is down")
	}
	w.Host("a").Start()
	w.Run(5 * time.Minute)
	if stored() {
		t.Error("they outlast the partner's return")
	}
}
