package trace

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// The explanation lists so many hosts, and so many rounds hop by hop.
const hostsShown, roundsShown = 10, 5

var stepNames = map[quorum.CallKind]string{quorum.CallMotion: "ballots", quorum.CallEndorse: "endorse", quorum.CallCommit: "commit"}

// Source is where one host's events are.
type Source struct {
	Path string
	// Behind is how far that host's clock is behind the one by which the run is explained.
	Behind time.Duration
}

// Explain reads the file of each host, and returns tables for people. The run's measured part began at zero.
func Explain(p *plan.Plan, zero time.Time, sources []Source) (string, error) {
	t, err := load(p, sources)
	if err != nil {
		return "", err
	}
	accounts := t.accounts(time.Duration(zero.UnixNano()))
	slices.SortFunc(accounts, func(a, b account) int { return cmp.Compare(b.sum().total(), a.sum().total()) })

	var text strings.Builder
	fmt.Fprintln(&text, "Each step of a round is followed along the call and the reply that completed its quorum. Times are in ms.")
	for _, c := range causes {
		fmt.Fprintf(&text, "  %-11s %s\n", c.name, c.meaning)
	}
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	writePeriods(w, p, accounts)
	writeSteps(w, accounts)
	writeHosts(w, p, accounts)
	// The slowest of all may have got no further than their first call.
	finished := slices.DeleteFunc(slices.Clone(accounts), func(a account) bool { return a.legs[len(a.legs)-1].what == "" })
	for _, a := range finished[:min(roundsShown, len(finished))] {
		heading(w, fmt.Sprintf("One of the slowest: %s at %v", p.Authorities[a.authority].Name, a.opens), "step\tpacket\tto host")
		for _, l := range a.legs {
			row(w, fmt.Sprintf("%s\t%s\t%s", stepNames[l.step], l.what, p.Hosts[l.host]), l.spent, 1)
		}
		row(w, "all\t\t", a.sum(), 1)
	}
	err = w.Flush()
	return text.String(), err
}

// group adds up some legs of some rounds.
type group struct {
	spent
	rounds, hops int
}

func groupBy[K comparable](accounts []account, keyOf func(*account, *leg) K) map[K]group {
	groups := map[K]group{}
	for _, a := range accounts {
		counted := map[K]bool{}
		for _, l := range a.legs {
			k := keyOf(&a, &l)
			g := groups[k]
			g.add(l.spent)
			if !counted[k] {
				g.rounds, counted[k] = g.rounds+1, true
			}
			if l.what != "" {
				g.hops++
			}
			groups[k] = g
		}
	}
	return groups
}

// writePeriods takes the accounts slowest first.
func writePeriods(w io.Writer, p *plan.Plan, accounts []account) {
	heading(w, "The mean round", "opened at\trounds\thops")
	write := func(label string, g group) {
		row(w, fmt.Sprintf("%s\t%d\t%d", label, g.rounds, g.hops/max(1, g.rounds)), g.spent, g.rounds)
	}
	periods := groupBy(accounts, func(a *account, _ *leg) time.Duration { return a.opens.Truncate(p.Scenario.Voting.Period) })
	for _, at := range slices.Sorted(maps.Keys(periods)) {
		write(at.String(), periods[at])
	}
	together := func(*account, *leg) bool { return true }
	write("all", groupBy(accounts, together)[true])
	write("slowest tenth", groupBy(accounts[:(len(accounts)+9)/10], together)[true])
}

func writeSteps(w io.Writer, accounts []account) {
	heading(w, "The mean hop", "step\tpacket\thops")
	kinds := groupBy(accounts, func(_ *account, l *leg) leg { return leg{step: l.step, what: l.what} })
	for _, k := range slices.SortedFunc(maps.Keys(kinds), func(a, b leg) int { return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(a.what, b.what)) }) {
		if g := kinds[k]; g.hops > 0 {
			row(w, fmt.Sprintf("%s\t%s\t%d", stepNames[k.step], k.what, g.hops), g.spent, g.hops)
		}
	}
}

func writeHosts(w io.Writer, p *plan.Plan, accounts []account) {
	heading(w, "The hosts that held rounds up longest: the mean hop to each", "host\tlinks\thops")
	hosts := groupBy(accounts, func(_ *account, l *leg) int {
		if l.what == "" {
			return -1
		}
		return l.host
	})
	delete(hosts, -1)
	heldUp := func(host int) time.Duration { g := hosts[host]; return g.spent[queue] + g.spent[work] + g.spent[hold] }
	longest := slices.SortedFunc(maps.Keys(hosts), func(a, b int) int { return cmp.Compare(heldUp(b), heldUp(a)) })
	for _, host := range longest[:min(hostsShown, len(longest))] {
		g := hosts[host]
		row(w, fmt.Sprintf("%s\t%d\t%d", p.Hosts[host], len(p.Graph.Neighbours(host)), g.hops), g.spent, g.hops)
	}
}

func heading(w io.Writer, title, labels string) {
	fmt.Fprintf(w, "\n%s\n%s\ttotal\t", title, labels)
	for _, c := range causes {
		fmt.Fprintf(w, "%s\t", c.name)
	}
	fmt.Fprintln(w)
}

// row shows the mean of so many.
func row(w io.Writer, labels string, s spent, count int) {
	fmt.Fprintf(w, "%s\t", labels)
	for _, d := range append([]time.Duration{s.total()}, s[:]...) {
		if d != 0 {
			fmt.Fprintf(w, "%.1f", d.Seconds()*1000/float64(count))
		}
		fmt.Fprint(w, "\t")
	}
	fmt.Fprintln(w)
}
