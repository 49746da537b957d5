package follow

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// departures says when agents last left authorities. It is read from the manifests once, beside the loop, when a follower first needs it.
type departures struct {
	last map[membership]departure
	// upTo is the newest manifest that has been compared with the one before.
	upTo    uint64
	reading bool
}

type membership struct {
	agent     manifest.AgentID
	authority manifest.AuthorityID
}

// departure names the last manifest under which an agent took part, and the authority's term in it.
type departure struct{ manifest, term uint64 }

// knowsDepartures reports whether they have all been read. If not, those who wait for them follow again once they are.
func (f *Feed) knowsDepartures() bool {
	d, chain := &f.departures, f.env.Chain
	number := max(d.upTo, 1)
	if d.reading || number >= chain.Latest().Number {
		return !d.reading
	}
	d.reading = true
	var found map[membership]departure
	var err error
	f.env.Work(core.Background, func() { found, err = departuresAfter(chain, number) }, func() {
		if err != nil {
			f.env.After(askAgainAfter, func() { f.noteDepartures(number, nil) })
		} else {
			f.noteDepartures(number+1, found)
		}
	})
	return false
}

func (f *Feed) noteDepartures(upTo uint64, found map[membership]departure) {
	maps.Copy(f.departures.last, found)
	if f.departures.upTo, f.departures.reading = upTo, false; !f.knowsDepartures() {
		return
	}
	for who := range f.each {
		if who.awaitsDepartures {
			f.drop(who, ErrResume)
		}
	}
}

func departuresAfter(chain *manifest.Chain, number uint64) (map[membership]departure, error) {
	was, err := chain.At(number)
	if err != nil {
		return nil, err
	}
	next, err := chain.At(number + 1)
	if err != nil {
		return nil, err
	}
	found := map[membership]departure{}
	for id := range was.Authorities {
		a := &was.Authorities[id]
		for _, agent := range slices.Concat(a.Voters, a.Proposers) {
			if !takesPart(agent, &next.Authorities[id]) {
				found[membership{agent, manifest.AuthorityID(id)}] = departure{number, a.Term}
			}
		}
	}
	return found, nil
}

func takesPart(agent manifest.AgentID, a *manifest.Authority) bool {
	_, votes := slices.BinarySearch(a.Voters, agent)
	return votes || slices.Contains(a.Proposers, agent)
}

// placeLeft gives a follower its places with the authorities that its agent has left, also those that it joined while it was away.
// Until that can be done, its cursor does not count as having followed the newer manifests.
func (f *Feed) placeLeft(who *Follower, given *cursor) {
	m, c := f.env.Manifest(), &who.cursor
	mayHaveLeft := given.byDefault+1 < m.Number || slices.ContainsFunc(c.places, func(p place) bool { return p.use == left })
	if !who.IsAgent || given.byDefault == 0 || !mayHaveLeft {
		return
	}
	if who.awaitsDepartures = !f.knowsDepartures(); who.awaitsDepartures {
		c.byDefault = given.byDefault
		return
	}
	for at := range m.Authorities {
		id := manifest.AuthorityID(at)
		gone := f.departures.last[membership{who.Agent, id}]
		if c.place(id) == nil && gone.manifest > given.byDefault {
			c.places = append(c.places, f.firstPlace(who, given, id))
		}
		if p := c.place(id); p != nil && p.use != followed {
			p.use, p.lastTerm = left, gone.term
			f.awaitOverdue(p)
		}
	}
}
