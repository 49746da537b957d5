package relay

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A flood costs every link in its scope its bytes, and every host a signature
// check. So each origin has an allowance in each class, of floods or of KiB, whichever runs out first.
const (
	allowedPerSecond      = 4
	allowedRoundPerSecond = 30
	// The closing of slots is shared among more hosts in a larger mesh, where a flood costs more. So all share roundFloodsInAll a second, but have leastRoundFloods each.
	roundFloodsInAll, leastRoundFloods = 3000, 6
	// An opener may add this much in each slot of each of its authorities: enough for the largest round, with retries.
	allowedFloodsPerSlot = 8
	allowedKiBPerSlot    = 64
	// floodBurst is how much of the allowance may come at once. Past half of it, floods wait like messages.
	floodBurst = 2 * time.Second
)

// A routed packet of an urgent class makes every relay flush. An origin that sends far more of them
// than any vote or proof needs waits for frames like messages, and gets the least share of a full link.
const (
	urgentBytesPerSecond = 32 << 10
	// urgentBytesPerSlot is added for each slot of every authority, in which the origin may have to reply.
	urgentBytesPerSlot = 1536
	urgentDepth        = time.Second
	// One of the proofs' class makes every relay sign as well. Proofs go from neighbour to neighbour, and only a host's questions for them go farther.
	relayedProofGap, relayedProofBurst = 250 * time.Millisecond, 32
)

// urgentPrice returns the time that a KiB of urgent packets costs its origin.
func urgentPrice(m *manifest.Manifest) time.Duration {
	rate := float64(urgentBytesPerSecond)
	for i := range m.Authorities {
		rate += urgentBytesPerSlot / m.Authorities[i].Period.Seconds()
	}
	return time.Duration(float64(1024*time.Second) / rate)
}

// hasteFor charges a routed packet from this neighbour to its origin, and says how soon it should go on.
func (n *neighbour) hasteFor(p *block.Packet, now, perKiB time.Duration) haste {
	if haste := hasteOf(p.Entry.Class()); haste != atOnce {
		return haste
	}
	flow := p.Entry.Origin() % maxFlows
	tooMany := p.Entry.Class() == core.ClassProof && overdraws(&n.proofs[flow], now, relayedProofGap, relayedProofBurst*relayedProofGap)
	if overdraws(&n.urgent[flow], now, perKiB*time.Duration(len(p.Raw)+itemOverhead)/1024, urgentDepth) || tooMany {
		return withBulk
	}
	return atOnce
}

// overdraws spends from an allowance, and reports whether that is past its depth. It stays so for as long as too much comes.
func overdraws(spent *pace.Allowance, now, price, depth time.Duration) bool {
	if spent.Debt(now) < 2*depth {
		spent.Spend(now, price)
	}
	return spent.Debt(now) > depth
}

// A relay that is short of processor time takes only so much bulk of one origin from a neighbour, after a second's burst.
// Fair shares of each link are no help there: one host could fill all the links on its paths, and so their hosts' processors.
// Two colluders can make origins up, so a neighbour's bulk counts as that of maxLaneWeight origins at most.
const scarceBytesPerSecond = 1 << 20

// sheds charges a packet of bulk from this neighbour to its origin, and reports whether that has had its share.
func (n *neighbour) sheds(p *block.Packet, now time.Duration) bool {
	spent := &n.bulk[p.Entry.Origin()%maxFlows]
	if spent.Debt(now) > time.Second || n.overflows(p, now) {
		return true
	}
	spent.Spend(now, scarcePrice(p))
	return false
}

// overflows charges a packet of bulk to this neighbour, and reports whether that has had its share.
func (n *neighbour) overflows(p *block.Packet, now time.Duration) bool {
	if n.allBulk.Debt(now) > time.Second {
		return true
	}
	n.allBulk.Spend(now, scarcePrice(p)/maxLaneWeight)
	return false
}

func scarcePrice(p *block.Packet) time.Duration {
	return time.Duration(len(p.Raw)+itemOverhead) * time.Second / scarceBytesPerSecond
}

// source is what is known of one origin's floods in one class.
type source struct {
	allowance
	incarnation core.Incarnation
	window      pace.Window
	// tree is that of its last flood with one, and place is where this host is in it.
	tree  []byte
	place block.Place
	// trail is that of its last flood, with this host at its end, and path is the same.
	trail block.Route
	path  core.Path
}

// allowance is what one origin may flood in a class, or in answer to searches.
type allowance struct {
	// opens says that the origin may open rounds.
	opens bool
	// perFlood and perKiB are the prices, or 0 if the manifest has changed since.
	perFlood, perKiB time.Duration
	spent            spendings
	// spentInAll counts the same for all links together, since floods that come first by each in turn would fill none.
	spentInAll pace.Allowance
}

// spendings go by incoming link, so that old floods which one neighbour replays
// to a host that has just started cannot use up the origin's allowance on the others.
type spendings []spending

type spending struct {
	from core.HostID
	pace.Allowance
}

func (s *spendings) by(from core.HostID) *pace.Allowance {
	at := slices.IndexFunc(*s, func(s spending) bool { return s.from == from })
	if at < 0 {
		at, *s = len(*s), append(*s, spending{from: from})
	}
	return &(*s)[at].Allowance
}

func (r *Relay) source(origin core.HostID, class core.Class) *source {
	s := r.floods.of(origin).sources[class]
	if s == nil {
		s = &source{}
		r.floods.grownTo(origin).sources[class] = s
	}
	if s.perFlood == 0 {
		floods, kiB := float64(allowedPerSecond), float64(allowedPerSecond)
		if m := r.env.Manifest(); class == core.ClassRound {
			own := r.SlotsOf(origin)
			share := min(max(roundFloodsInAll/len(m.Hosts), leastRoundFloods), allowedRoundPerSecond)
			floods, kiB = float64(share)+own*allowedFloodsPerSlot, allowedRoundPerSecond+own*allowedKiBPerSlot
			s.opens = own > 0
		}
		s.perFlood, s.perKiB = time.Duration(float64(time.Second)/floods), time.Duration(float64(time.Second)/kiB)
	}
	return s
}

// allowanceFor returns the one that pays for an origin's flood. Others cause its answers, so those must not spend what its own floods need.
func (r *Relay) allowanceFor(origin core.HostID, port core.Port, class core.Class) *allowance {
	if port != core.PortAnswer {
		return &r.source(origin, class).allowance
	}
	o := r.floods.grownTo(origin)
	if o.answers == nil {
		o.answers = &allowance{perFlood: core.AnswerPrice, perKiB: core.AnswerPricePerKiB}
	}
	return o.answers
}

func (s *allowance) overRate(from core.HostID, now time.Duration) bool {
	return s.spent.by(from).Debt(now) >= floodBurst
}

// charge spends a flood's share of the allowance, and says how soon the flood should go on.
func (s *allowance) charge(from core.HostID, now time.Duration, p *block.Packet) haste {
	spent, price := s.spent.by(from), max(s.perFlood, s.perKiB*time.Duration(len(p.Raw))/1024)
	spent.Spend(now, price)
	excessive := spent.Debt(now) > floodBurst/2 || !s.opens && overdraws(&s.spentInAll, now, price, floodBurst/2)
	if excessive || p.Entry.Class() == core.ClassProof { // Every host would sign a block for that.
		return max(withBulk, hasteOf(p.Entry.Class()))
	}
	return hasteOf(p.Entry.Class())
}
