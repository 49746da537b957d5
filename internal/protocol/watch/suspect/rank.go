package suspect

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A reporter has so much weight to give. If it names more hosts, each gets less.
	weightEach = 4 * surest
	// ownTimes is how many reporters this host's own sightings count as, since it need not doubt them.
	ownTimes = 3
	// A host that names more than fewAccused stands out.
	fewAccused = 8
)

// Report is a sighting, and whose word it is.
type Report struct {
	By core.HostID
	Sighting
}

// Suspect is all that is said of one host.
type Suspect struct {
	Host core.HostID
	// Level is the highest of its reports' now.
	Level       Level
	First, Last time.Time
	// Alike lists the hosts that each of the weightier reports would fit as well.
	Alike []core.HostID
	// Reports has the weightiest first.
	Reports []Report
	// Backed says that some reporter is not among the Accusers.
	Backed bool

	score int
}

// Accuser is a host that names many.
type Accuser struct {
	Host core.HostID
	// Alone is how many of the Accused are named by no host but such ones.
	Accused, Alone int
}

// Ranking orders suspects for a person's attention. It is no verdict: colluders can put an honest host first, and can take no host off it.
type Ranking struct {
	// Suspects has those whose suspicion has not ended first, and then the best attested.
	Suspects []*Suspect
	Accusers []Accuser

	byHost map[core.HostID]*Suspect
}

// Of returns nil for a host that nobody names.
func (r *Ranking) Of(host core.HostID) *Suspect { return r.byHost[host] }

// Rank is for a viewer that has these reports, of which no two have the same reporter and host.
func Rank(reports []Report, viewer core.HostID, now time.Time) *Ranking {
	r := &Ranking{byHost: map[core.HostID]*Suspect{}}
	given, named := map[core.HostID]int{}, map[core.HostID]int{}
	for i := range reports {
		given[reports[i].By] += reports[i].Weight
		named[reports[i].By]++
	}
	weight := func(report *Report) int {
		if report.By == viewer {
			return ownTimes * report.Weight * weightEach
		}
		return report.Weight * weightEach * weightEach / max(weightEach, given[report.By])
	}
	for _, report := range reports {
		s := r.byHost[report.Host]
		if s == nil {
			s = &Suspect{Host: report.Host, First: report.First}
			r.byHost[s.Host], r.Suspects = s, append(r.Suspects, s)
		}
		s.Reports, s.score, s.Level = append(s.Reports, report), s.score+weight(&report), max(s.Level, report.LevelAt(now))
		if s.First = earliest(s.First, report.First); report.Last.After(s.Last) {
			s.Last = report.Last
		}
	}
	alone := map[core.HostID]int{}
	for _, s := range r.Suspects {
		slices.SortStableFunc(s.Reports, func(a, b Report) int { return weight(&b) - weight(&a) })
		s.Alike = slices.Clone(s.Reports[0].Alike)
		s.Backed = slices.ContainsFunc(s.Reports, func(report Report) bool { return named[report.By] <= fewAccused })
		for _, report := range s.Reports {
			if 2*report.Weight > s.Reports[0].Weight {
				s.Alike = slices.DeleteFunc(s.Alike, func(host core.HostID) bool { return !slices.Contains(report.Alike, host) })
			}
			if !s.Backed {
				alone[report.By]++
			}
		}
	}
	slices.SortFunc(r.Suspects, func(a, b *Suspect) int {
		return cmp.Or(cmp.Compare(min(b.Level, Once), min(a.Level, Once)), b.score-a.score, cmp.Compare(a.Host, b.Host))
	})
	for host, count := range named {
		if count > fewAccused {
			r.Accusers = append(r.Accusers, Accuser{host, count, alone[host]})
		}
	}
	slices.SortFunc(r.Accusers, func(a, b Accuser) int {
		return cmp.Or(b.Alone-a.Alone, b.Accused-a.Accused, cmp.Compare(a.Host, b.Host))
	})
	return r
}
