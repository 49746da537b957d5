package intruder

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// attacks holds the function that begins each attack, by setting its hooks and timers.
var attacks = map[scenario.Action]func(*campaign){
	scenario.ForkLog:     forkLog,
	scenario.BreakChain:  breakChain,
	scenario.FalsifyLog:  falsifyLog,
	scenario.TamperRelay: tamperRelay,
	scenario.InjectRelay: injectRelay,
	scenario.DropRelay:   dropRelay,
	scenario.DelayRelay:  delayRelay,
	scenario.Replay:      replay,
	scenario.Flood:       flood,
	scenario.Garbage:     garbage,
	scenario.FalseProof:  falseProof,
	scenario.Slander:     slander,
	scenario.RefuseAudit: refuseAudit,

	scenario.EquivocateBallot: equivocateBallot,
	scenario.ForgeVote:        forgeVote,
	scenario.ExposeSelf:       exposeSelf,
	scenario.EquivocateTally:  equivocateTally,
	scenario.StallRound:       stallRound,
	scenario.CensorBallots:    censorBallots,

	scenario.Smother: smother,
	scenario.Squat:   squat,
	scenario.Exhaust: exhaust,
	scenario.Ambush:  ambush,
}

func known(do string) error {
	if attacks[scenario.Action(do)] == nil {
		return fmt.Errorf("the intruder has no attack %q", do)
	}
	return nil
}

// Foothold is the intruder within one incarnation. Like a core, it is deterministic
// given its Env and only the loop may touch it, so the simulator can run it too.
type Foothold struct {
	Node *node.Node

	env       *core.Env
	report    func(Act)
	campaigns []*campaign
	// build signs each draft, once the campaigns have had their way with it.
	build func(*block.Draft) block.Built
	// hiding says that the log would convict the host, which therefore answers no audit.
	hiding bool
	// ahead says that the packets which are leaving go unsigned.
	ahead bool
	// parcels and dockets count those that it has signed itself.
	parcels, dockets uint64
}

// campaign is one running attack.
type campaign struct {
	*Foothold
	Attack
	stopped, offended bool
	// uncovered has a forgery that has gone ahead to each neighbour. It is an offence once it is signed for.
	uncovered map[core.HostID]block.Entry

	// leaving sees each packet that is about to leave. It may change it, or return false to drop it.
	leaving func(to core.HostID, packet *block.Packet) bool
	// drafted sees each block after that, and may change it.
	drafted func(*block.Draft)
	// built sees each block once it is signed.
	built func(*block.Built)
}

// Enter builds a node on env, which behaves honestly until Start.
func Enter(env *core.Env, report func(Act)) *Foothold {
	f := &Foothold{Node: node.New(env), env: env, report: report}
	f.build, f.Node.Relay.Build = f.Node.Relay.Build, f.intercept
	return f
}

// Start begins an attack, in place of any other of its kind.
func (f *Foothold) Start(attack Attack) error {
	if err := known(attack.Do); err != nil {
		return err
	}
	f.Stop(attack.Do)
	c := &campaign{Foothold: f, Attack: attack, uncovered: map[core.HostID]block.Entry{}}
	f.campaigns = append(f.campaigns, c)
	attacks[scenario.Action(attack.Do)](c)
	return nil
}

// Stop ends an attack, if it is running.
func (f *Foothold) Stop(do string) {
	f.campaigns = slices.DeleteFunc(f.campaigns, func(c *campaign) bool {
		c.stopped = c.Do == do
		return c.stopped
	})
}

func (f *Foothold) intercept(draft *block.Draft) block.Built {
	f.ahead = draft.Ahead
	for i := range draft.Slices {
		slice := &draft.Slices[i]
		kept := slice.Packets[:0]
		for j := range slice.Packets {
			if packet := &slice.Packets[j]; f.lets(slice.To, packet) {
				kept = append(kept, *packet)
			}
		}
		slice.Packets = kept
	}
	if draft.Ahead {
		return f.build(draft)
	}
	for _, c := range f.campaigns {
		if c.drafted != nil {
			c.drafted(draft)
		}
	}
	for _, c := range f.campaigns {
		c.noteCovers(draft)
	}
	built := f.build(draft)
	for _, c := range f.campaigns {
		if c.built != nil {
			c.built(&built)
		}
	}
	return built
}

func (f *Foothold) lets(to core.HostID, packet *block.Packet) bool {
	if f.hiding && !f.relays(packet) && packet.Entry.Port() == core.PortWitness {
		return false
	}
	return !slices.ContainsFunc(f.campaigns, func(c *campaign) bool { return c.leaving != nil && !c.leaving(to, packet) })
}

// relays reports whether a packet is another host's, or is a junction's own with other hosts' replies in it.
func (f *Foothold) relays(packet *block.Packet) bool {
	if packet.Entry.Origin() != f.env.Self {
		return true
	}
	var it block.Item
	for r := block.ReadParcel(payloadOf(packet)); isBundles(packet) && it.Read(r); {
		for _, body := range it.Bodies {
			if b, _ := block.DecodeBundle(body); len(body) == 0 || b.Host != f.env.Self {
				return true
			}
		}
	}
	return false
}

func isBundles(packet *block.Packet) bool { return packet.Entry.Port() == core.PortBundles }

// neighbours returns those that have a connection now.
func (f *Foothold) neighbours() []core.HostID {
	all := slices.Clone(f.env.Manifest().Neighbours(f.env.Self))
	return slices.DeleteFunc(all, func(n core.HostID) bool { return !f.Node.Relay.Up(n) })
}

// sendFrames gives each neighbour a frame at once.
func (f *Foothold) sendFrames() {
	for _, neighbour := range f.neighbours() {
		f.Node.Relay.Send(core.Path{f.env.Self, neighbour}, core.PortRelay, core.ClassProof, nil)
	}
}

// noise returns n random bytes.
func (f *Foothold) noise(n int) []byte {
	data := make([]byte, n)
	var word uint64
	for i := range data {
		if i%8 == 0 {
			word = f.env.Rand.Uint64()
		}
		data[i] = byte(word >> (i % 8 * 8))
	}
	return data
}

func pick[T any](f *Foothold, from []T) T { return from[f.env.Rand.IntN(len(from))] }

// offend reports the attack's first act that owes a proof, and who saw it.
func (c *campaign) offend(shown ...core.HostID) {
	if c.offended {
		return
	}
	c.offended = true
	act := Act{Do: c.Do}
	for _, host := range shown {
		act.Shown = append(act.Shown, int(host))
	}
	c.report(act)
}

// touches draws whether the attack's share takes in one more packet or block.
func (c *campaign) touches() bool { return c.env.Rand.Float64() < c.Share }

func (c *campaign) colludes(host core.HostID) bool { return slices.Contains(c.Colluders, int(host)) }

// every calls act now and then at each interval, until the attack stops.
func (c *campaign) every(interval time.Duration, act func()) {
	if !c.stopped {
		act()
		c.env.After(interval, func() { c.every(interval, act) })
	}
}
