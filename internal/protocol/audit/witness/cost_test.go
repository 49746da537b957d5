package witness_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const loggedPerSecond = 5000

// BenchmarkAuditCost runs 30 simulated hosts with real signatures. Each logs 5,000 messages
// a second, one to a packet. It leaves out sockets and disks. Run it with -benchtime 1x.
func BenchmarkAuditCost(b *testing.B) {
	ours := func(n *node.Node) { n.Witness = witness.New(n.Env, n.Relay) }
	for _, scheme := range []struct {
		name    string
		oneIn   int
		audit   func(*node.Node)
		seconds int
	}{
		{"none", 100, func(*node.Node) {}, 10},
		{"one-in-100", 100, ours, 10},
		{"one-in-10", 10, ours, 10},
		{"every-block", 1, ours, 10},
		{"naive", 100, auditNaively, 1},
	} {
		b.Run(scheme.name, func(b *testing.B) {
			body := prooftest.Grid(b, "grid30")
			body.Settings = manifest.Settings{Version: 1, Witnesses: 5, AuditOneIn: scheme.oneIn}
			mesh := sim.New(sim.Options{Body: body, Seed: 1, Suite: keys.Standard, Build: func(env *core.Env) *node.Node {
				n := &node.Node{Env: env, Relay: relay.New(env), Presence: presence.New(env), Quarantine: quarantine.New(env), Routes: route.New(env)}
				scheme.audit(n)
				return n
			}})
			mesh.Run(2 * time.Second)
			load(mesh)
			mesh.Run(time.Duration(scheme.seconds) * time.Second / 2)
			before := spend(mesh)
			mesh.Run(time.Duration(scheme.seconds*b.N) * time.Second)
			for unit, total := range spend(mesh) {
				b.ReportMetric((total-before[unit])/float64(scheme.seconds*b.N*len(mesh.Hosts)), unit)
			}
		})
	}
}

// spend returns the mesh's totals so far, by the unit that they have once divided by hosts and seconds.
func spend(mesh *sim.Mesh) map[string]float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	totals := map[string]float64{"cores/host": time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()}
	for _, host := range mesh.Hosts {
		stats := host.Node.Relay.Stats()
		totals["kB/host/s"] += float64(stats.BytesSent) / 1000
		totals["frames/host/s"] += float64(stats.FramesSent)
		totals["logged/host/s"] += float64(stats.Sent[core.ClassMessage].Packets + stats.Delivered[core.ClassMessage].Packets)
	}
	return totals
}

// load sends messages of 160 bytes between random hosts. Each counts once at each host on its path.
func load(mesh *sim.Mesh) {
	const step = 10 * time.Millisecond
	payload := make([]byte, 160)
	for left := loggedPerSecond * len(mesh.Hosts) / int(time.Second/step); left > 0; {
		from, to := mesh.Hosts[mesh.Rand.IntN(len(mesh.Hosts))], core.HostID(mesh.Rand.IntN(len(mesh.Hosts)))
		if from.ID != to {
			from.Do(func(n *node.Node) {
				path := n.Routes.Path(to)
				n.Env.Net.Send(path, core.PortMail, core.ClassMessage, payload)
				left -= len(path)
			})
		}
	}
	mesh.After(step, func() { load(mesh) })
}

// auditNaively is the yardstick. The sender signs each message's entry for the next hop, which
// checks it and logs it. Each of the five witnesses is sent the whole log, and checks it again.
func auditNaively(n *node.Node) {
	const (
		entrySize = len(block.Entry{})
		signed    = entrySize + len(keys.Signature{})
		perPacket = 256
	)
	env, m := n.Env, n.Env.Manifest()
	witnesses := witness.Draw(m, env.Self)
	// A packet holds the host that signed its entries, whether it is a log, and then the entries.
	send := func(to, signer core.HostID, isLog byte, entries []byte) {
		for chunk := range slices.Chunk(entries, perPacket*signed) {
			env.Net.Send(n.Routes.Path(to), core.PortWitness, core.ClassAudit, append([]byte{byte(signer), isLog}, chunk...))
		}
	}
	n.Relay.Built.Watch(func(built *block.Built) {
		record, _ := block.DecodeRecord(slices.Clone(built.Record))
		for _, out := range record.Sent {
			var entries []byte
			for _, packet := range out.Packets() {
				if packet.Entry.Class() == core.ClassMessage {
					signature := env.Signer.Sign(keys.Sum(packet.Entry[:]))
					entries = append(append(entries, packet.Entry[:]...), signature[:]...)
				}
			}
			env.After(0, func() { send(out.To, env.Self, 0, entries) })
		}
	})
	env.Ports[core.PortWitness] = func(p core.Packet) {
		signer, isLog, entries := core.HostID(p.Payload[0]), p.Payload[1], p.Payload[2:]
		for entry := range slices.Chunk(entries, signed) {
			if !m.Suite.Verify(m.Hosts[signer].Key, keys.Sum(entry[:entrySize]), keys.Signature(entry[entrySize:])) {
				panic("an honest signature failed")
			}
		}
		if isLog == 0 {
			for _, to := range witnesses {
				send(to, signer, 1, entries)
			}
		}
	}
}

// BenchmarkTimeToDetect measures, in simulated time and over 40 seeds, how long a busy host lasts that falsifies a share of its blocks.
func BenchmarkTimeToDetect(b *testing.B) {
	for _, oneIn := range []int{100, 1} {
		for _, share := range []float64{1, 0.2, 0.01} {
			b.Run(fmt.Sprintf("one-in-%d/share-%v", oneIn, share), func(b *testing.B) {
				var took []float64
				for seed := range uint64(40) {
					body := sim.Layout(ring)
					body.Settings = manifest.Settings{Version: 1, Witnesses: 5, AuditOneIn: oneIn}
					w := newWorld(b, body, seed)
					w.chatter(20*time.Millisecond, w.around(0)...)
					w.Run(3*time.Second + time.Duration(w.Rand.Int64N(int64(4*time.Second))))
					began := w.Now()
					w.attack(0, "falsify-log", share)
					w.RunUntil(10*time.Minute, w.proved(0))
					took = append(took, (w.Now() - began).Seconds())
				}
				slices.Sort(took)
				b.ReportMetric(took[len(took)/2], "median-s")
				b.ReportMetric(took[len(took)-1], "worst-s")
			})
		}
	}
}

// checksOfABusyHost counts what it is asked for in 20 s, by neighbours that have so much other background work for each packet.
func checksOfABusyHost(t *testing.T, otherWork time.Duration) (challenges, briefs int) {
	w := newWorld(t, sim.Layout("x-a x-b x-c a-b b-c"), 1)
	x, b := w.Host("x"), w.Host("b")
	var send func()
	send = func() {
		x.Do(func(n *node.Node) { n.Env.Net.Send(core.Path{x.ID, b.ID}, core.PortRelay, core.ClassMessage, nil) })
		b.Do(func(n *node.Node) { n.Env.SpendSpare(otherWork) })
		w.After(20*time.Millisecond, send)
	}
	send()
	w.Run(10 * time.Second)
	serve := x.Node.Env.Ports[core.PortWitness]
	x.Node.Env.Ports[core.PortWitness] = func(p core.Packet) {
		if p.Payload[0] == witness.PacketChallenge {
			r := wire.NewReader(p.Payload[1:])
			_, _, _ = r.Fixed64(), core.ReadIncarnation(r), r.Bool()
			challenges, briefs = challenges+1, briefs+r.Count(128)
		}
		serve(p)
	}
	w.Run(20 * time.Second)
	return challenges, briefs
}

func TestHostWithOneBusyLinkIsCheckedAsOftenAsAnyOther(t *testing.T) {
	if _, briefs := checksOfABusyHost(t, 0); briefs < 5*20 {
		t.Errorf("%d blocks were checked in 20 s", briefs)
	}
}

func TestHostWhoseSpareTimeIsSpentChecksAsManyBlocksInFewerChallenges(t *testing.T) {
	usual, _ := checksOfABusyHost(t, 0)
	if challenges, briefs := checksOfABusyHost(t, time.Second); briefs < 5*20 || challenges > usual*2/3 {
		t.Errorf("%d blocks were checked in 20 s, by %d challenges where %d are usual", briefs, challenges, usual)
	}
}
