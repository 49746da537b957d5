package route

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
)

// Judging each path of a tree alone would condemn the sound relays around a dropper, and clear one that passes
// every other packet. So a tree is judged as a whole: Bayes's rule in one pass towards the root and one back.

// passRates are the shares of packets that may reach the root from a place in a tree. The first is that of
// a sound way. A sound part keeps the rate, and a faulty one lowers it to any of the later ones.
var passRates = [...]float64{0.995, 0.75, 0.5, 0.25, 0.1, 0.02}

// byRate holds a figure for each of passRates.
type byRate [len(passRates)]float64

// sentShare is the chance that a host that has given no sign did send its packet.
const sentShare = 0.95

// Fate is what became of the packet that a host was to send up a tree.
type Fate uint8

// Lost is for a host that is known to have sent it, and Silent for one that may not have.
const (
	Unknown Fate = iota
	Arrived
	Lost
	Silent
)

func (f Fate) chance(rate float64) float64 {
	return [...]float64{Unknown: 1, Arrived: rate, Lost: 1 - rate, Silent: 1 - rate*sentShare}[f]
}

// lower returns the rates that a faulty part may leave, as places in passRates.
func lower(rate int) (first, count int) {
	first = min(rate+1, len(passRates)-1)
	return first, len(passRates) - first
}

// explain turns the likelihood of all that lies beyond a part, by the rate at its far side, into that by the rate at its near side.
func (p *part) explain(far *byRate) (near byRate) {
	for rate := range near {
		first, count := lower(rate)
		near[rate] = far[rate]
		for _, likelihood := range far[first:] {
			near[rate] += float64(p.odds) * likelihood / float64(count)
		}
	}
	return near
}

// judge sets a part's odds, from the chances of the rates at its near side and the likelihoods at its far side. It returns the chances there.
func (p *part) judge(chances, far *byRate, prior float32) (beyond byRate) {
	var sound, faulty float64
	for rate, likelihood := range p.explain(far) {
		if chances[rate] == 0 || likelihood == 0 {
			continue
		}
		first, count := lower(rate)
		kept := chances[rate] * (far[rate] / likelihood)
		sound, beyond[rate] = sound+kept, beyond[rate]+kept
		for to := first; to < len(far); to++ {
			lowered := chances[rate] * float64(p.odds) * (far[to] / likelihood) / float64(count)
			faulty, beyond[to] = faulty+lowered, beyond[to]+lowered
		}
	}
	if sound+faulty > 0 {
		p.odds = float32(min(max(faulty/sound, float64(prior/maxTrust)), maxOdds))
	}
	return beyond
}

// times multiplies by another likelihood, and scales the result so that long products stay within range.
func (b *byRate) times(other byRate) {
	const least = 1e-30
	for rate := range b {
		b[rate] *= other[rate]
	}
	most := slices.Max(b[:])
	for rate := range b {
		b[rate] = max(b[rate]/most, least)
	}
}

// Gathered notes the fate of the packets that hosts sent up a tree to this one.
func (s *Suspicion) Gathered(tree graph.Tree, fate func(host int) Fate) {
	// in and out are the likelihoods of a host's branch by the rate at its input and at its output.
	type branch struct {
		in, out, chances byRate
		used, relays     bool
	}
	branches, reached := make([]*branch, len(tree.Parent)), make([]branch, len(tree.Order))
	for i, v := range tree.Order {
		branches[v], reached[i].in = &reached[i], byRate{1, 1, 1, 1, 1, 1}
	}
	link := func(v int) int { return s.graph.EdgeIndex(v, tree.Parent[v]) }
	for _, v := range slices.Backward(tree.Order[1:]) {
		b, parent, own := branches[v], branches[tree.Parent[v]], fate(v)
		// A link that is gone was in another manifest.
		b.used = (b.relays || own != Unknown) && link(v) != graph.Unreachable
		if !b.used {
			continue
		}
		for rate, share := range passRates {
			b.out[rate] = own.chance(share)
		}
		b.out.times(s.relays[v].explain(&b.in))
		parent.in.times(s.links[link(v)].explain(&b.out))
		parent.relays = true
	}
	branches[tree.Order[0]].chances[0] = 1
	for _, v := range tree.Order[1:] {
		if b := branches[v]; b.used {
			b.chances = s.links[link(v)].judge(&branches[tree.Parent[v]].chances, &b.out, linkPrior)
			if b.relays {
				b.chances = s.relays[v].judge(&b.chances, &b.in, relayPrior)
			}
		}
	}
}
