package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// The model: each relay, each link and each far end is sound or faulty, and a
// faulty one loses most packets. Figures are odds of being faulty.
const (
	relayPrior = 0.02
	linkPrior  = 0.005
	endPrior   = 0.05
	// faultyPass is the share of packets that a faulty part lets through.
	faultyPass = 0.2
	// soundPass is the share that a wholly sound path delivers in time.
	soundPass = 0.998
	// maxTrust bounds how far below its prior a part can go, so that a relay
	// cannot save up good conduct to hide behind.
	maxTrust = 20
	maxOdds  = 20
	// suspectOdds is where a part counts as suspect.
	suspectOdds = 0.25
	// halfLife brings the worst suspect back into use in under two minutes.
	halfLife = 10 * time.Second
	// oddsCost makes even odds worth a detour of a hundred hops.
	oddsCost = 100 * HopCost
)

// Suspicion locates faults from the fate of whole paths, by Bayes's rule. A
// loss is shared among a path's parts by how little each is trusted, so a relay
// common to many losses stands out, and then explains losses that would have
// fallen on others. It only ever sets prices, so it cannot take a last path.
//
// It rests on this host's own packets alone: nobody can talk it into a suspicion.
// Paths lead away from this host.
type Suspicion struct {
	graph               *graph.Graph
	relays, links, ends []part
	fadedAt             time.Duration
}

// part is what is known of one relay, link or far end.
type part struct{ odds float32 }

// Refresh must come before each use. It fades what is known, and fits it to the graph.
func (s *Suspicion) Refresh(graph *graph.Graph, now time.Duration) {
	if graph != s.graph {
		// Hosts keep their numbers from manifest to manifest, but links do not.
		s.graph, s.links = graph, slices.Repeat([]part{{odds: linkPrior}}, graph.EdgeIndexes())
		for len(s.relays) < graph.Len() {
			s.relays, s.ends = append(s.relays, part{odds: relayPrior}), append(s.ends, part{odds: endPrior})
		}
	}
	if now-s.fadedAt < halfLife/10 {
		return
	}
	kept := float32(math.Exp2(-float64(now-s.fadedAt) / float64(halfLife)))
	s.fadedAt = now
	fade(s.relays, relayPrior, kept)
	fade(s.links, linkPrior, kept)
	fade(s.ends, endPrior, kept)
}

func fade(table []part, prior, kept float32) {
	for i, p := range table {
		table[i] = part{prior + (p.odds-prior)*kept}
	}
}

// doubt is a relay's odds, within limits that keep a few from outweighing all the rest.
func (s *Suspicion) doubt(relay int) float32 { return min(s.relays[relay].odds, suspectOdds) }

// eachPart visits each link and relay of a path, and its far end, with the prior for its kind.
func (s *Suspicion) eachPart(path core.Path, visit func(p *part, prior float32)) {
	for i := 1; i < len(path); i++ {
		visit(&s.links[s.graph.EdgeIndex(int(path[i-1]), int(path[i]))], linkPrior)
		if i < len(path)-1 {
			visit(&s.relays[path[i]], relayPrior)
		} else {
			visit(&s.ends[path[i]], endPrior)
		}
	}
}

// Passed notes that a packet crossed the path.
func (s *Suspicion) Passed(path core.Path) {
	s.eachPart(path, func(p *part, prior float32) { p.odds = max(p.odds*faultyPass, prior/maxTrust) })
}

// Alive notes a sign of life from a host, so that losses on the way to it fall on the way.
func (s *Suspicion) Alive(host core.HostID) { s.ends[host].odds = endPrior / maxTrust }

// Suspect raises a relay to a suspect, on other grounds than loss.
func (s *Suspicion) Suspect(host core.HostID) {
	if int(host) < len(s.relays) {
		s.relays[host].odds = max(s.relays[host].odds, 2*suspectOdds)
	}
}

// Failed notes that a packet on the path was lost or late.
func (s *Suspicion) Failed(path core.Path) {
	pass := func(p *part) float32 { return (1 + faultyPass*p.odds) / (1 + p.odds) }
	whole := float32(soundPass)
	s.eachPart(path, func(p *part, _ float32) { whole *= pass(p) })
	s.eachPart(path, func(p *part, _ float32) {
		others := whole / pass(p)
		p.odds = min(maxOdds, p.odds*(1-faultyPass*others)/(1-others))
	})
}

// Price returns base plus the suspicion of each hop.
func (s *Suspicion) Price(base graph.Cost) graph.Cost {
	return func(from, to int) int {
		price := base(from, to)
		if price == graph.Impassable {
			return price
		}
		// Charging a relay on the way out of it spares the far end.
		relay, link := s.relays[from], s.links[s.graph.EdgeIndex(from, to)]
		return price + int(oddsCost*(max(0, relay.odds-relayPrior)+max(0, link.odds-linkPrior)))
	}
}

// Suspect is a relay, or a link, that paths avoid when they can.
type Suspect struct {
	// Host is the relay, or one end of the link.
	Host core.HostID
	// Peer is the link's other end, or Host again for a relay.
	Peer core.HostID
	// Chance is the estimated probability that it loses or delays traffic.
	Chance float64
}

// Suspects lists the suspects, likeliest first.
func (s *Suspicion) Suspects() []Suspect { return s.above(suspectOdds) }

func (s *Suspicion) above(least float32) []Suspect {
	var suspects []Suspect
	note := func(a, b int, odds float32) {
		if odds >= least {
			suspects = append(suspects, Suspect{Host: core.HostID(a), Peer: core.HostID(b), Chance: float64(odds / (1 + odds))})
		}
	}
	for a := range s.graph.Len() {
		note(a, a, s.relays[a].odds)
		for _, b := range s.graph.Neighbours(a) {
			if a < b {
				note(a, b, s.links[s.graph.EdgeIndex(a, b)].odds)
			}
		}
	}
	slices.SortStableFunc(suspects, func(a, b Suspect) int { return cmp.Compare(b.Chance, a.Chance) })
	return suspects
}
