package verify

import (
	"slices"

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
	// With names the accomplices whose votes Otherwise varies too. It is empty unless the host tipped the round only with them.
	With []string
}

// Result is what a tally allows. Each is empty if there is none.
type Result struct {
	Winner string `json:"winner"`
	// AtLeast is an amount's lower bound.
	AtLeast string `json:"atLeast,omitempty"`
}

// Part returns a host's, or nil if the outcome holds no ballot of that host.
func (o *Outcome) Part(host string) *Part { return o.PartWith(host, nil) }

// PartWith is Part for a host that may have acted with others, whose keys are given in hex.
func (o *Outcome) PartWith(host string, accomplices []string) *Part {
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
	others, together := a.Otherwise(&count, m, at), []int{at}
	var names []string
	for member := 0; len(others) == 0 && len(accomplices) > 0 && member < len(a.Members); member++ {
		if its := &a.Manifest.Hosts[a.Members[member].Host]; member != at && count.Members.Has(member) && slices.Contains(accomplices, its.Key.String()) {
			together, names = append(together, member), append(names, its.Name)
		}
	}
	if len(names) > 0 {
		if others = a.Otherwise(&count, m, together...); len(others) > 0 {
			part.With = names
		}
	}
	for _, other := range others {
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
