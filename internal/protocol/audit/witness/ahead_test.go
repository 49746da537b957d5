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
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// busyRing has f send without pause. Its neighbours are a, which lies, and h.
func busyRing(t *testing.T) (w *world, f, a *sim.Host) {
	body := sim.Layout(ring)
	body.Settings = manifest.Settings{Version: 1, Witnesses: 5, AuditOneIn: 10}
	w = newWorld(t, body, 1)
	f, a = w.Host("f"), w.Host("a")
	w.chatter(20*time.Millisecond, f.ID)
	return w, f, a
}

func showCheckpoint(w *world, liar *sim.Host, header block.Header) {
	liar.Do(func(n *node.Node) {
		for _, h := range w.Hosts[2:] {
			n.Env.Routes.Send(h.ID, core.PortWitness, core.ClassAudit, witness.EncodeCheckpoint(&witness.Span{Header: header, Base: header.Prev}))
		}
	})
}

func keepCheckpoints(h *sim.Host, into *[]block.Header) {
	h.Node.Relay.Built.Watch(func(built *block.Built) {
		if built.Header.Height%128 == 0 {
			*into = append(*into, built.Header)
		}
	})
}

// farBranch is a log that also holds a run of blocks far ahead of the host's chain.
type farBranch struct {
	witness.Log
	records map[uint64][]byte
	last    block.Header
}

func newFarBranch(f, a *sim.Host) *farBranch {
	const end, blocks = 1 << 30, 128
	far := &farBranch{Log: f.Node.Witness.Log, records: map[uint64][]byte{}}
	builder := f.Node.Relay.Builder.Clone()
	builder.Height = end - blocks
	builder.Forget(a.ID)
	for range blocks {
		built := builder.Build(&block.Draft{Slices: []block.Slice{{To: a.ID}}})
		far.last, far.records[built.Header.Height] = built.Header, slices.Clone(built.Record)
	}
	return far
}

func (b *farBranch) Record(height uint64) []byte {
	if record, ok := b.records[height]; ok {
		return record
	}
	return b.Log.Record(height)
}

func TestCheckpointFromFarAheadEndsNoAudits(t *testing.T) {
	tooltest.Slow(t)
	challenges := func(ahead bool) (count int) {
		w, f, a := busyRing(t)
		w.Run(5 * time.Second)
		if ahead {
			showCheckpoint(w, a, newFarBranch(f, a).last)
		}
		w.Run(5 * time.Second)
		serve := f.Node.Env.Ports[core.PortWitness]
		f.Node.Env.Ports[core.PortWitness] = func(p core.Packet) {
			if p.Payload[0] == witness.PacketSignedChallenge && p.Origin != a.ID {
				count++
			}
			serve(p)
		}
		w.Run(time.Minute)
		return count
	}
	if usual, after := challenges(false), challenges(true); usual == 0 || after < usual*3/4 {
		t.Errorf("%d challenges after such a checkpoint, and %d otherwise", after, usual)
	}
}

// replayedAfter returns how many blocks are replayed in full in the minute after a cheat.
func replayedAfter(t *testing.T, cheat func(w *world, f, a *sim.Host)) int {
	w, f, a := busyRing(t)
	w.Run(5 * time.Second)
	cheat(w, f, a)
	w.Run(5 * time.Second)
	before := w.replays()
	w.Run(time.Minute)
	return int(w.replays() - before)
}

func TestHostThatAnswersForBlocksFarAheadIsStillReplayed(t *testing.T) {
	tooltest.Slow(t)
	usual := replayedAfter(t, func(*world, *sim.Host, *sim.Host) {})
	after := replayedAfter(t, func(w *world, f, a *sim.Host) {
		far := newFarBranch(f, a)
		f.Node.Witness.Log = far
		showCheckpoint(w, a, far.last)
	})
	if usual == 0 || after < usual*9/10 {
		t.Errorf("%d blocks were replayed after such answers, and %d otherwise", after, usual)
	}
}

func TestCheckpointOfAMadeUpRestartShutsTheRunningIncarnationOut(t *testing.T) {
	w, f, a := busyRing(t)
	w.Run(5 * time.Second)
	madeUp := core.Incarnation{Number: 1 << 60}
	showCheckpoint(w, a, *prooftest.Header(f, f.ID, madeUp, 128, ""))
	w.Run(10 * time.Second)
	if newest, _ := w.Host("h").Node.Presence.Newest(f.ID); newest.Compare(madeUp) < 0 {
		t.Errorf("its honest neighbour still follows incarnation %v, which its witnesses take for ended", newest)
	}
}

func TestOldCheckpointsCostAnHonestHostLittle(t *testing.T) {
	tooltest.Slow(t)
	w, f, a := busyRing(t)
	var checkpoints []block.Header
	keepCheckpoints(f, &checkpoints)
	w.RunUntil(5*time.Minute, func() bool { return len(checkpoints) == 45 })
	challenges, serve := 0, f.Node.Env.Ports[core.PortWitness]
	f.Node.Env.Ports[core.PortWitness] = func(p core.Packet) {
		if p.Payload[0] == witness.PacketSignedChallenge {
			challenges++
		}
		serve(p)
	}
	for i := range 200 {
		showCheckpoint(w, a, checkpoints[i%40])
		w.Run(50 * time.Millisecond)
	}
	if challenges > 5*20 {
		t.Errorf("five witnesses sent %d challenges in 10 s", challenges)
	}
}

// The two runs share no height, so no two headers contradict each other.
func TestHostThatShowsOneNeighbourARunFarAheadIsSuspectToTheOther(t *testing.T) {
	w, f, a := busyRing(t)
	r := f.Node.Relay
	honest, branch := r.Build, r.Builder.Clone()
	branch.Height = 1 << 30
	branch.Forget(a.ID)
	f.Node.Env.LinkDown.Watch(branch.Forget)
	r.Build = func(draft *block.Draft) block.Built {
		built, other := honest(draft), branch.Build(draft)
		if at := slices.IndexFunc(draft.Slices, func(s block.Slice) bool { return s.To == a.ID }); at >= 0 {
			built.Frames[at] = slices.Clone(other.Frames[at])
		}
		return built
	}
	if !w.RunUntil(20*time.Second, func() bool { return slices.Contains(w.Host("h").Node.Witness.Suspects(), f.ID) }) {
		t.Error("nobody minds")
	}
}

func TestHostThatAnswersForBlocksFarAheadIsSuspectToItsHonestNeighbour(t *testing.T) {
	tooltest.Slow(t)
	w, f, a := busyRing(t)
	w.Run(5 * time.Second)
	far := newFarBranch(f, a)
	f.Node.Witness.Log = far
	showCheckpoint(w, a, far.last)
	suspect := func() bool { return slices.Contains(w.Host("h").Node.Witness.Suspects(), f.ID) }
	if !w.RunUntil(20*time.Second, suspect) {
		t.Fatal("it has left its witnesses behind, and nobody minds")
	}
	if w.Run(2 * time.Minute); !suspect() {
		t.Error("the suspicion has faded, although the host is still not audited")
	}
}

func TestCheckpointsOutOfOrderMakeNoHonestHostSuspect(t *testing.T) {
	tooltest.Slow(t)
	w, f, a := busyRing(t)
	var checkpoints []block.Header
	keepCheckpoints(f, &checkpoints)
	for range 3 {
		w.RunUntil(time.Minute, func() bool { return len(checkpoints)%10 == 9 })
		for _, header := range slices.Backward(checkpoints) {
			showCheckpoint(w, a, header)
		}
		if w.RunUntil(5*time.Second, func() bool {
			return slices.ContainsFunc(w.Hosts, func(h *sim.Host) bool { return len(h.Node.Witness.Suspects()) > 0 })
		}) {
			t.Fatalf("a host is suspect after %v", w.Now())
		}
	}
}
