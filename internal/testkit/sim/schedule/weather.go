package schedule

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
)

// weather is what the scheduler does to packets that have crossed the mesh, as any relay could.
type weather struct {
	// loss and hold are the shares of packets that vanish, and that are overtaken for up to longestHold.
	loss, hold  float64
	longestHold time.Duration
	// Hosts in the mask deaf get no call of the kinds in the mask unheard.
	deaf, unheard uint64
	// hushed keeps all outcomes, and honest closers' calls, from everyone, so that a rogue closer has slots to itself.
	hushed bool
	// ambushOneIn, unless 0, crashes a voter after one reply in so many.
	ambushOneIn int
}

func (w *world) changeWeather() {
	now := &w.weather
	now.loss, now.hold = pick(w.Rand, 0, 0, 0.1, 0.4), pick(w.Rand, 0, 0.1, 0.5)
	now.longestHold = pick(w.Rand, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	now.deaf = pick(w.Rand, 0, w.Rand.Uint64(), ^uint64(0))
	now.unheard = pick(w.Rand, uint64(1)<<quorum.CallOutcome, 1<<quorum.CallOutcome|1<<quorum.CallCommit, w.Rand.Uint64()&w.Rand.Uint64())
	w.tell("weather %+v", *now)
}

// interfere puts the scheduler before the ports whose packets cross relays. Packets
// between neighbours are lost only with their connection.
func (w *world) interfere(env *core.Env) {
	for _, port := range []core.Port{core.PortGather, core.PortBundles, core.PortRound, core.PortHistory, core.PortMail, core.PortRoute, core.PortAnswer, core.PortWitness} {
		receive := env.Ports[port]
		deliver := func(p core.Packet) {
			w.ledger.arrives(env, p)
			receive(p)
		}
		env.Ports[port] = func(p core.Packet) {
			switch now := &w.weather; {
			case !w.stormy:
				deliver(p)
			case w.Rand.Float64() < now.loss || w.swallows(env.Self, p):
				w.count("packets lost")
			case w.Rand.Float64() < now.hold:
				w.count("packets overtaken")
				env.After(w.upTo(now.longestHold), func() { deliver(p) })
			default:
				deliver(p)
			}
		}
	}
}

func (w *world) swallows(at core.HostID, p core.Packet) bool {
	now := &w.weather
	deaf := now.deaf>>at&1 == 1
	if !deaf && !now.hushed {
		return false
	}
	_, call := intruder.CallIn(p.Port, p.Payload)
	if call == nil {
		return now.hushed && (p.Port == core.PortRound || p.Port == core.PortHistory)
	}
	return deaf && now.unheard>>call.Kind&1 == 1 || now.hushed && (call.Kind == quorum.CallOutcome || call.View > 0 && !w.colludes(p.Origin))
}
