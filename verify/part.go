package verify

import (
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// Part is what one host's agents did in a saved round.
type Part struct {
	// Votes counts them for each of the round's options.
	Votes             []int
	Abstained, Silent int
	// Otherwise lists the other results that the tally would have had, if they alone had voted differently.
	// Unless it is empty, the host tipped the round. Absent agents stay absent in that reckoning.
	Otherwise []Result
}

// Result is what a tally allows. Each is empty if there is none.
type Result struct {
	Winner string `json:"winner"`
	// AtLeast is an amount's lower bound.
	AtLeast string `json:"atLeast,omitempty"`
}

// Part returns a host's, or nil if the outcome holds no ballot of that host.
func (o *Outcome) Part(host string) *Part {
	if o.record == nil || !o.Saved {
		return nil
	}
	a, m := o.agreement, o.record.Motion
	id, known := a.Manifest.HostByName(host)
	at, votes := a.Member(id)
	count := a.Count(o.record.Tally, m)
	if !known || !votes || !count.Members.Has(at) {
		return nil
	}
	own := tally.Count{Votes: make([]int, len(m.Options))}
	for _, choice := range count.Choices[a.Members[at].FirstSeat:][:len(a.Members[at].Agents)] {
		own.Add(choice)
	}
	part := &Part{Votes: own.Votes, Abstained: own.Abstained, Silent: own.Silent}
	for _, other := range a.Otherwise(&count, m, at) {
		part.Otherwise = append(part.Otherwise, Result{m.Name(other.Winner), m.Name(other.AtLeast)})
	}
	return part
}

// KeyOf returns, in hex, the key with which one of the round's voters or openers took part.
func (o *Outcome) KeyOf(host string) string {
	if o.record != nil {
		if id, known := o.agreement.Manifest.HostByName(host); known {
			return o.agreement.Manifest.Hosts[id].Key.String()
		}
	}
	return ""
}
