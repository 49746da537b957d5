package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// Schedule says which of an authority's slots can hold a tally that is in force.
type Schedule struct {
	authority manifest.Authority
	// life is the longest from a round's opening to the expiry of its tally.
	life time.Duration
	// uncapped is set while the term in office is one that the first release may have served.
	uncapped bool
	// began is the earliest date among the manifests of its terms.
	began time.Time
	// forced is the slot from which the operator last forced a term.
	forced uint64
}

// Schedule returns an authority's schedule, by the newest manifest held.
func (n *Network) Schedule(authority string) (Schedule, error) {
	id, ok := n.chain.Latest().AuthorityByName(authority)
	if !ok {
		return Schedule{}, fmt.Errorf("manifest %d has no authority %q", n.Manifest(), authority)
	}
	a := n.chain.Latest().Authorities[id]
	deadline, uncapped, began := a.Deadline, false, n.chain.Latest().Issued
	var forced uint64
	for _, term := range n.chain.Terms(id) {
		m, err := n.chain.Term(id, term)
		if err != nil {
			return Schedule{}, err
		}
		deadline, forced = max(deadline, m.Authorities[id].Deadline), max(forced, m.Authorities[id].ForcedFrom)
		began = slices.MinFunc([]time.Time{began, m.Issued}, time.Time.Compare)
		uncapped = m.FirstLayout && tally.InOffice(n.chain, id, term)
	}
	return Schedule{authority: a, life: deadline + a.MaxValidity, uncapped: uncapped, began: began, forced: forced}, nil
}

// Deadline returns how long a round of the newest term may take.
func (s Schedule) Deadline() time.Duration { return s.authority.Deadline }

// First returns the slot in which the authority's first manifest was dated.
func (s Schedule) First() uint64 { return s.authority.SlotAt(s.began) }

// Forced returns the slot from which the operator last forced a new electorate, or 0.
func (s Schedule) Forced() uint64 { return s.forced }

// Start returns when a slot begins.
func (s Schedule) Start(slot uint64) time.Time { return s.authority.SlotStart(slot) }

// InForce returns the oldest slot whose tally may still be in force at a time under the manifest's cap, and the slot of that time.
func (s Schedule) InForce(now time.Time) (oldest, present uint64) {
	return s.authority.SlotAt(now.Add(-s.life)), s.authority.SlotAt(now)
}

// Uncapped is the oldest slot of InForce, but allows for tallies of the first release, which knew no cap and let them last for up to 366 days.
// They keep their validity until their term ends.
func (s Schedule) Uncapped(now time.Time) (oldest uint64) {
	if s.uncapped {
		now = now.Add(s.authority.MaxValidity - tally.MaxValidity)
	}
	oldest, _ = s.InForce(now)
	return oldest
}

// Expires returns when an outcome ends that was verified under earlier manifests. A later one may have lowered the cap, or voided it by an override.
func (n *Network) Expires(o *Outcome) time.Time {
	id, ok := n.chain.Latest().AuthorityByName(o.Authority)
	if !ok || !slices.Contains(n.chain.Terms(id), o.Manifest) {
		return o.Expires
	}
	m := tally.Motion{Slot: tally.Slot{Authority: id, Term: o.Manifest, Number: o.Slot}, Opened: o.Opened}
	b, bounded := n.boundaries.Load(id) // A forced term may have begun later than the operator asked.
	if tally.Overridden(n.chain, m.Slot) && (!bounded || b.(*tally.Boundaries).TermAt(o.Slot) > o.Manifest) {
		return o.Opened
	}
	m.ValidFor = o.Expires.Sub(m.Deadline(n.chain))
	return m.Expires(n.chain).UTC()
}

// Votes reports whether a host has agents in an authority's present electorate.
func (n *Network) Votes(host, authority string) bool {
	m := n.chain.Latest()
	id, ok := m.AuthorityByName(authority)
	return ok && votesIn(m, id, host)
}

// VotesThroughout is Votes, but while a handover waits the host must also be in each electorate that may still decide.
func (n *Network) VotesThroughout(host, authority string) bool {
	id, _ := n.chain.Latest().AuthorityByName(authority)
	votes := n.Votes(host, authority)
	if !votes || !n.Waiting(authority) {
		return votes
	}
	return !slices.ContainsFunc(n.chain.Terms(id), func(term uint64) bool {
		if term < n.Begun(authority) {
			return false
		}
		m, err := n.chain.Term(id, term)
		return err != nil || !votesIn(m, id, host)
	})
}

func votesIn(m *manifest.Manifest, id manifest.AuthorityID, host string) bool {
	return slices.ContainsFunc(m.Authorities[id].Voters, func(voter manifest.AgentID) bool { return m.Hosts[m.Agents[voter].Host].Name == host })
}

// ManifestHash returns the hash of one of the manifests, in hex. Two chains that agree in it agree in all before it.
func (n *Network) ManifestHash(number uint64) (string, error) {
	m, err := n.chain.At(number)
	if err != nil {
		return "", err
	}
	return m.Hash.String(), nil
}

// Voters returns how many agents vote in a round.
func (s Schedule) Voters() int { return len(s.authority.Voters) }
