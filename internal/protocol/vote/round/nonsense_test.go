package round_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var nonsenseSeeds = flag.Uint64("nonsense-seeds", 5, "how many runs of signed nonsense to make")

// babbler is a faulty opener and voter. It sends what it has seen again, with extreme values put in and a good signature.
type babbler struct {
	*world
	random *rand.Rand
	node   *node.Node
	heard  []core.Packet
}

func (b *babbler) number() uint64 {
	all := []uint64{0, 1, 2, 3, 7, 8, 63, 64, 127, 255, 511, 512, 4095, 59999, 1<<31 - 2, 1 << 32, 1 << 62, math.MaxInt64, math.MaxUint64 - 3, math.MaxUint64, b.slot() - 1, b.slot(), b.slot() + 1}
	return all[b.random.IntN(len(all))]
}

func (b *babbler) mutate(data []byte) []byte {
	if len(data) == 0 {
		return data
	}
	at := []int{b.random.IntN(len(data)), b.random.IntN(min(len(data), 24)), len(data) - 1 - b.random.IntN(min(len(data), 16))}[b.random.IntN(3)]
	r, w := wire.NewReader(data[at:]), wire.Writer(slices.Clone(data[:at]))
	r.Uint()
	w.Uint(b.number())
	w.Raw(data[at+max(1, r.Offset()):])
	if b.random.IntN(4) == 0 {
		return b.mutate(w)
	}
	return w
}

// garble changes the body of a statement that is all of a packet, or all but its first byte, and otherwise the packet.
func (b *babbler) garble(packet []byte) []byte {
	for skip := range min(2, len(packet)) {
		if s, err := core.DecodeStatement(packet[skip:], ""); err == nil {
			s = b.node.Env.Sign(s.Purpose, b.mutate(s.Body))
			return slices.Concat(packet[:skip], s.Encode())
		}
	}
	return b.mutate(packet)
}

func (b *babbler) hear(port core.Port, payload []byte) {
	if port != core.PortProof { // A false vouch would end its part.
		b.heard = append(b.heard[max(0, len(b.heard)-300):], core.Packet{Port: port, Payload: slices.Clone(payload)})
	}
}

func (b *babbler) babble() {
	env := b.node.Env
	env.After(4*time.Millisecond, b.babble)
	if len(b.heard) == 0 {
		return
	}
	sample, to := b.heard[b.random.IntN(len(b.heard))], core.HostID(1+b.random.IntN(len(b.Hosts)-1))
	_, call := intruder.CallIn(sample.Port, sample.Payload)
	if call == nil {
		if b.random.IntN(20) == 0 {
			b.node.Relay.Flood(nil, sample.Port, core.ClassRound, b.garble(sample.Payload))
		} else {
			b.node.Relay.Send(env.Routes.Path(to), sample.Port, core.ClassRound, b.garble(sample.Payload))
		}
		return
	}
	if call.Value != nil && b.random.IntN(2) == 0 {
		call.Kind = quorum.CallKind(1 + b.random.IntN(int(quorum.CallMayStart)))
	}
	payload := b.mutate(call.Encode())
	if b.random.IntN(3) == 0 {
		notice := env.Sign(quorum.PurposeNotice, payload)
		b.node.Relay.Send(env.Routes.Path(to), core.PortRound, core.ClassRound, notice.Encode())
		return
	}
	b.node.Gather.NewSeries(0, env.Now()).Call(gather.Request{Payload: payload, Listeners: span(1, 8)})
}

func TestSignedNonsensePanicsNobodyAndConvictsNoHonestHost(t *testing.T) {
	tooltest.Slow(t)
	for seed := range *nonsenseSeeds {
		body := sim.Layout("h0-h1 h0-h2 h0-h3 h1-h2 h2-h3 h3-h4 h4-h5 h5-h6 h6-h1 h4-h0 h6-h7")
		body.Authorities[0].Voters = body.Authorities[0].Voters[:7]
		w := worldOf(t, sim.Options{Body: body, Seed: seed})
		w.guilty[0] = true
		b := &babbler{world: w, random: rand.New(rand.NewPCG(seed, 9)), node: w.Hosts[0].Node}
		env := b.node.Env
		intruder.ReportNobody(env)
		for port, deliver := range env.Ports {
			if deliver != nil {
				env.Ports[port] = func(p core.Packet) {
					b.hear(p.Port, p.Payload)
					deliver(p)
				}
			}
		}
		intruder.Tap(env, func(p intruder.Parcel) bool {
			if p.Port != core.PortProof && p.Port != core.PortGather && b.random.IntN(2) == 0 {
				p.Send(b.garble(p.Payload)) // An answer must come first to be read.
			}
			b.hear(p.Port, p.Payload)
			return p.Send(p.Payload)
		})
		w.Hosts[0].Do(func(*node.Node) { b.babble() })
		for i := range 8 {
			w.nextSlot()
			if i == 4 {
				w.amend(1, func(a *manifest.Authority) { a.WinPermille++ })
			}
			w.tap = nil
			if b.random.IntN(2) == 0 {
				w.swallow(quorum.CallEndorse + quorum.CallKind(b.random.IntN(3)))
			}
			_, _ = w.try(1, question(string(rune('a'+i)))) // It need not be that host's turn.
			victim := 2 + b.random.IntN(6)
			if b.random.IntN(3) == 0 {
				w.restart(victim, nil)
			}
			w.Hosts[victim].Do(func(n *node.Node) { _ = n.Rounds.Slots(0, w.slot()-6, 6, func([]round.Result) {}) })
		}
		w.Run(2 * period)
		w.wantOnlyGuiltyQuarantined()
	}
}
