package verify

import (
	"fmt"
	"slices"
	"time"
)

// Archive adds up the reports on the files of an archive. The zero value is empty.
type Archive struct {
	files       []*Coverage
	alarms      []*Alarm
	indexes     []*index
	authorities []string
	retired     map[string]bool
}

// Add takes note of one file. It keeps none of its outcomes.
func (a *Archive) Add(report *Report) {
	a.alarms = append(a.alarms, report.Alarms...)
	if report.Coverage != nil {
		a.files = append(a.files, report.Coverage)
	}
	if report.index != nil {
		a.indexes = append(a.indexes, report.index)
	}
	if a.retired == nil {
		a.retired = map[string]bool{}
	}
	for _, name := range report.retired {
		a.retired[name] = true
	}
	for _, name := range report.authorities {
		if !slices.Contains(a.authorities, name) {
			a.authorities = append(a.authorities, name)
		}
	}
}

// Inventory is what an archive holds, and what it lacks.
type Inventory struct {
	Rounds []*Coverage `json:"archive,omitempty"`
	// Lacks names what should be there and is not, besides the gaps in Rounds.
	Lacks []string `json:"lacks,omitempty"`
	// Unvouched says what nobody can tell from the archive.
	Unvouched []string `json:"unvouched,omitempty"`
	// Signers are the hosts that signed its indexes, from FirstSigned to LastSigned by their own clocks.
	Signers     []string  `json:"signers,omitempty"`
	FirstSigned time.Time `json:"first_signed,omitzero"`
	LastSigned  time.Time `json:"last_signed,omitzero"`
	// Reaches is the time up to which it has the rounds of each authority, and a signed index. It is zero without an index.
	Reaches time.Time `json:"reaches,omitzero"`
}

// Whole reports whether nothing is known to be missing.
func (i *Inventory) Whole() bool {
	return len(i.Lacks) == 0 && !slices.ContainsFunc(i.Rounds, func(c *Coverage) bool { return len(c.Gaps) > 0 })
}

// Inventory holds the files against the manifest, and against the indexes that were written with them.
// If only is not empty, it leaves out the rounds of all authorities but that one.
func (a *Archive) Inventory(only string) (*Inventory, error) {
	rounds, err := Join(slices.DeleteFunc(slices.Clone(a.files), func(c *Coverage) bool { return only != "" && c.Authority != only }))
	if err != nil {
		return nil, err
	}
	i := &Inventory{Rounds: rounds}
	authorities := a.authorities
	if only != "" {
		authorities = []string{only}
	}
	for _, name := range authorities {
		if at := slices.IndexFunc(rounds, func(c *Coverage) bool { return c.Authority == name }); at >= 0 {
			a.compareWithIndexes(rounds[at])
			a.heedIndex(rounds[at])
		} else {
			i.lack("the rounds of authority %q: no file covers any of its slots", name)
		}
	}
	i.Lacks = append(i.Lacks, a.LostAlarms()...)
	a.checkSigned(i, only)
	a.noteReach(i)
	return i, nil
}

func (i *Inventory) lack(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(i.Lacks, text) {
		i.Lacks = append(i.Lacks, text)
	}
}

// LostAlarms names the proofs and twin alarms that an index lists, and that no file so far added holds.
// An index names a host once for each of its keys that is proved guilty, and once for each twin alarm.
func (a *Archive) LostAlarms() []string {
	var lost Inventory
	compare := func(hosts []string, guilty bool, what string) {
		listed := map[string]int{}
		for _, host := range hosts {
			listed[host]++
			if held := a.countAlarms(host, guilty); held == 0 {
				lost.lack("the %s host %.128q, which an index lists", what, host)
			} else if held < listed[host] {
				lost.lack("a further %s host %.128q, which an index lists", what, host)
			}
		}
	}
	for _, index := range a.indexes {
		compare(index.GetProofs(), true, "proof against")
		compare(index.GetTwins(), false, "twin alarm of")
	}
	return lost.Lacks
}

func (a *Archive) countAlarms(host string, guilty bool) int {
	distinct := map[string]bool{}
	for _, alarm := range a.alarms {
		switch {
		case alarm.Host != host || alarm.Guilty != guilty:
		case guilty:
			distinct[alarm.Key] = true
		default:
			distinct[alarm.evidence.String()] = true
		}
	}
	return len(distinct)
}

// compareWithIndexes adds a gap where an index says that the files once began earlier, or ended later.
func (a *Archive) compareWithIndexes(c *Coverage) {
	from, below := c.From, c.Below
	for _, index := range a.indexes {
		for _, listed := range index.GetRounds() {
			if listed.GetAuthority() == c.Authority {
				from, below = min(from, listed.GetFromSlot()), max(below, listed.GetBelowSlot())
			}
		}
	}
	if from < c.From {
		c.Gaps = slices.Insert(c.Gaps, 0, Gap{From: from, Below: c.From})
	}
	if below > c.Below {
		c.Gaps = append(c.Gaps, Gap{From: c.Below, Below: below})
	}
}
