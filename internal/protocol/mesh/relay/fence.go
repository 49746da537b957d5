package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// An origin's allowance of floods bounds what comes at once. In a large mesh a fence also bounds what it may keep up: at home what its
// part in rounds can need, and abroad far less. An honest host floods much only in trouble, and briefly, so a fence is deep but slow to refill.

// leastFenced is the least that a flood counts as, in bytes.
const leastFenced = 512

// A link has one part in linkShare of a ration to itself.
const linkShare = 4

// urgentAbroad is the bytes a second of routed packets for which a relay abroad wakes up. More wait like messages.
const urgentAbroad = 4 << 10

// ration is so many bytes a second, after a burst.
type ration struct{ rate, burst float64 }

var (
	atHome, abroad = ration{2 << 10, 32 << 10}, ration{512, 12 << 10}
	// An opener has these too, at that rate in each of its slots: within that authority's region, and beyond it.
	openingHere, openingElsewhere = ration{allowedKiBPerSlot << 10, 96 << 10}, ration{12 << 10, 48 << 10}
)

// with adds an opener's ration, for so many slots a second.
func (r ration) with(more ration, slots float64) ration {
	if slots <= 0 {
		return r
	}
	return ration{r.rate + slots*more.rate, r.burst + more.burst}
}

// closingBytes is what all an authority's members together may flood at home for each slot: enough to close several.
const closingBytes = 64 << 10

// fence is what one origin may flood at this host: for rounds, in answer to searches, and for all else. The last two are free at home.
type fence struct {
	// manifest is the number of the one by which the rations were worked out.
	manifest              uint64
	rounds, answers, rest gate
	// detour is for an opener's calls that come down their tree, outside their region. It is nil for any other origin.
	detour *gate
	// urgentPrice is the time that a KiB of its urgent packets costs.
	urgentPrice time.Duration
}

// gate is an allowance of bytes. With no rate it is always open.
type gate struct {
	ration
	spent pace.Allowance
	// Each link also has a small part to itself, or old floods that one neighbour replays to a host that has just started could shut the others.
	byLink spendings
}

func (g *gate) timeFor(bytes float64) time.Duration {
	return time.Duration(bytes / g.rate * float64(time.Second))
}

func (g *gate) isShut(from core.HostID, now time.Duration) bool {
	return g != nil && g.rate > 0 && min(g.spent.Debt(now), g.byLink.by(from).Debt(now)) >= g.timeFor(g.burst)
}

func (g *gate) charge(from core.HostID, p *block.Packet, now time.Duration) {
	if g != nil && g.rate > 0 {
		price, most := g.timeFor(float64(max(len(p.Raw), leastFenced))), g.timeFor(g.burst)
		overdraws(&g.spent, now, price, most/2)
		overdraws(g.byLink.by(from), now, linkShare*price, most/2)
	}
}

// fenceOf returns nil in a small mesh.
func (r *Relay) fenceOf(origin core.HostID) *fence {
	m := r.env.Manifest()
	if len(m.Hosts) < scope.Large || !m.Active(origin) {
		return nil
	}
	o := r.floods.grownTo(origin)
	if o.fence == nil {
		o.fence = &fence{}
	}
	if o.fence.manifest != m.Number {
		r.fit(o.fence, origin)
	}
	return o.fence
}

// gateFor returns the one that an origin's flood must pass, or nil. Others cause its answers, so those must not shut its own gates.
func (r *Relay) gateFor(origin core.HostID, port core.Port, class core.Class, course *block.Course) *gate {
	switch f := r.fenceOf(origin); {
	case f == nil:
		return nil
	case port == core.PortAnswer:
		return &f.answers
	case class == core.ClassRound && f.detour != nil && r.isOnDetour(origin, course):
		return f.detour
	case class == core.ClassRound:
		return &f.rounds
	default:
		return &f.rest
	}
}

// isOnDetour reports whether a flood's tree holds this host, and is no larger than its origin's home with one way round.
// What such floods cost does not grow with the mesh, and a cut region needs them in every round.
func (r *Relay) isOnDetour(origin core.HostID, course *block.Course) bool {
	if len(course.Tree) == 0 || wire.Bits(course.Tree).Count() > scope.Of(r.env.Manifest()).Home(origin).Hosts().Count()+block.MaxRoute {
		return false
	}
	return origin == r.env.Self || len(r.placeIn(r.source(origin, core.ClassRound), origin, course).Up) > 0
}

// urgentPriceFor returns the time that a KiB of a routed packet costs its origin, if it is urgent.
func (r *Relay) urgentPriceFor(p *block.Packet) time.Duration {
	if p.Entry.Class() == core.ClassRound {
		if f := r.fenceOf(p.Entry.Origin()); f != nil {
			return f.urgentPrice
		}
	}
	return r.urgentPrice
}

func (r *Relay) fit(f *fence, origin core.HostID) {
	m, rings := r.env.Manifest(), scope.Of(r.env.Manifest())
	f.manifest = m.Number
	rounds, rest, urgent := abroad, abroad, float64(urgentAbroad)
	if rings.AtHome(origin, r.env.Self) {
		rounds, rest, urgent = atHome, ration{}, urgentBytesPerSecond
		for _, id := range rings.Serves(origin) {
			slots := core.SlotRate(&m.Authorities[id])
			rounds.rate, urgent = rounds.rate+closingBytes*slots/float64(rings.Members(id).Count()), urgent+urgentBytesPerSlot/m.Authorities[id].Period.Seconds()
		}
	}
	here := 0.0 // The slots of those of its authorities whose regions hold this host.
	for _, id := range rings.Serves(origin) {
		if a := &m.Authorities[id]; slices.Contains(a.Openers, origin) && rings.Ring(scope.Reach{Authority: id, Ring: scope.RegionRing}).Has(r.env.Self) {
			here += core.SlotRate(a)
		}
	}
	elsewhere := r.SlotsOf(origin) - here
	if elsewhere > 0 {
		f.detour = cmp.Or(f.detour, &gate{})
		f.detour.ration = ration{}.with(openingHere, elsewhere)
	}
	rounds = rounds.with(openingHere, here).with(openingElsewhere, elsewhere)
	f.rounds.ration, f.answers.ration, f.rest.ration = rounds, rest, rest
	f.urgentPrice = time.Duration(float64(1024*time.Second) / urgent)
}
