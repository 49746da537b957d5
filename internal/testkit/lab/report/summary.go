package report

import (
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"unicode"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// maxShown is how many violations of each promise the terminal gets.
const maxShown = 6

// A phrase of the summary shows one figure, and is left out if the figure was not measured.
type phrase struct {
	key, format string
	// unlessZero leaves out a count of something that seldom happens.
	unlessZero bool
}

var summaryLines = []struct {
	title   string
	phrases []phrase
}{
	{"Rounds", []phrase{
		{"rounds.due", "%s due", false}, {"rounds.owed", "%s owed", false}, {"rounds.saved", "%s saved", false},
		{"rounds.late", "%s late", true}, {"rounds.failed", "%s failed", true}, {"rounds.unopened", "%s unopened", true},
		{"rounds.refused", "%s of those refused openly", true}, {"rounds.periods_to_resume", "all saved again %s periods after the stall", false},
		{"rounds.cut_off", "%s cut off", true}, {"rounds.unresolved", "%s unresolved", true},
		{"rounds.owed_missed", "%s owed and missed", true}, {"rounds.warmup_missed", "%s more missed in the warm-up", true},
	}},
	{"Clear votes", latencyPhrases("rounds.clear", "rounds.latency_ms")},
	{"Close votes", latencyPhrases("rounds.close", "rounds.close_latency_ms")},
	{"Other times", []phrase{
		{"rounds.floor_ms.p99", "p99 of one bare round trip %s ms", true},
		{"rounds.saved_latency_ms.max", "slowest of all saved %s ms", false},
		{"rounds.tally_spread_ms.p99", "p99 from there to the last voter %s ms", false},
		{"rounds.takeover_ms.max", "slowest takeover %s ms", false}, {"rounds.rejoin_ms.max", "slowest rejoin %s ms", false},
	}},
	{"Messages", []phrase{
		{"messages.offered", "%s offered", false}, {"messages.delivered", "%s delivered", false},
		{"messages.undeliverable", "%s undeliverable", true}, {"messages.refused", "%s refused", true},
		{"messages.latency_ms.p99", "p99 %s ms", false}, {"messages.logged_per_host", "%s logged a host a second", false},
	}},
	{"Quarantine", []phrase{
		{"quarantine.guilty", "%s guilty", false}, {"quarantine.honest", "%s honest", false},
		{"quarantine.detect_ms.max", "proved within %s ms", false}, {"quarantine.spread_ms.max", "spread within %s ms", false},
		{"twins.alarms", "twin alarms: %s", true},
	}},
	{"Cost", []phrase{
		{"cost.cpu_per_host", "%s core a host", false}, {"cost.cpu_busiest_host", "%s on the busiest", false},
		{"cost.rss_mib.p50", "%s MiB a host", false}, {"cost.kernel_disk_bytes_per_s.p50", "%s bytes a second to disk", false},
	}},
	{"Mean host", workPhrases("mean", "cost.priced_cpu_per_host")},
	{"Busiest", workPhrases("max", "cost.priced_cpu_busiest_host")},
	{"Links", []phrase{
		{"links.full.max", "the fullest at %s of its rate", false}, {"links.calm_backup_full.mean", "a calm backup at %s", false},
		{"links.spur_kbit.mean", "a thinnest spur %s kbit/s", false}, {"links.spur_gb_a_month.mean", "or %s GB a month", false},
		{"links.far_growth", "a far host's bytes %s times as many under attack", false},
	}},
	{"The lab", []phrase{
		{"dilation", "time slowed %s times", false}, {"cost.lab_cpu", "%s core for agents", false},
		{"cost.emulation_share", "emulation %s of the hosts' CPU", false}, {"cost.queued_share", "waits for a core added %s to their work", false},
	}},
}

func latencyPhrases(count, times string) []phrase {
	return []phrase{
		{count, "%s owed", false}, {times + ".p50", "to a tally p50 %s ms", false}, {times + ".p99", "p99 %s ms", false}, {times + ".max", "slowest %s ms", false},
	}
}

func workPhrases(which, price string) []phrase {
	return []phrase{
		{"work.signed." + which, "each second %s blocks signed", false}, {"work.checked." + which, "%s signatures checked", false},
		{"work.bundles_checked." + which, "%s bundles checked", false}, {"work.frames." + which, "%s frames", false},
		{"work.bytes." + which, "%s bytes", false}, {price, "priced at %s core", false},
	}
}

func summarize(p *plan.Plan, r *check.Result) string {
	lines := []string{heading(p)}
	for _, line := range summaryLines {
		var parts []string
		for _, phrase := range line.phrases {
			if value, ok := r.Figures[phrase.key]; ok && (value != 0 || !phrase.unlessZero) {
				parts = append(parts, fmt.Sprintf(phrase.format, number(value)))
			}
		}
		if len(parts) > 0 {
			lines = append(lines, fmt.Sprintf("  %-11s %s", line.title, strings.Join(parts, ", ")))
		}
	}
	if used := excusesUsed(r); len(used) > 0 {
		lines = append(lines, fmt.Sprintf("  %-11s %s", "Excused", strings.Join(used, ", ")))
	}
	for _, note := range r.Notes {
		lines = append(lines, "Note: "+note)
	}
	if r.Invalid != "" {
		lines = append(lines, "INVALID: "+r.Invalid)
	}
	shown := map[string]int{}
	for _, v := range r.Violations {
		shown[v.Promise]++
		if shown[v.Promise] <= maxShown {
			lines = append(lines, fmt.Sprintf("BROKEN %s: %s", v.Promise, v.Detail))
		} else if shown[v.Promise] == maxShown+1 {
			lines = append(lines, fmt.Sprintf("BROKEN %s: there are more in %s", v.Promise, resultFile))
		}
	}
	for _, goal := range r.Goals {
		if !goal.Met {
			lines = append(lines, fmt.Sprintf("MISSED %s %s: %s", goal.Key, goal.Goal, outcomeOf(goal)))
		}
	}
	for i, line := range lines {
		lines[i] = strings.Map(printable, line)
	}
	return strings.Join(append(lines, verdict(r)), "\n")
}

func excusesUsed(r *check.Result) (used []string) {
	for _, key := range scenario.Figures {
		if name, ok := strings.CutPrefix(key, "excuses."); ok && r.Figures[key] > 0 {
			used = append(used, number(r.Figures[key])+" "+name)
		}
	}
	return used
}

// printable keeps a host's name or a hostile reason from steering the terminal.
func printable(r rune) rune {
	if unicode.IsControl(r) {
		return ' '
	}
	return r
}

func heading(p *plan.Plan) string {
	s := p.Scenario
	return fmt.Sprintf("%s: %d hosts, seed %d, %v measured", filepath.Base(s.Path), len(p.Hosts), s.Seed, s.Duration)
}

func verdict(r *check.Result) string {
	switch {
	case r.Status() == check.StatusViolation:
		return "A promise was broken."
	case r.Status() == check.StatusInvalid:
		return "The run is invalid, since its machine was full."
	case r.Status() == check.StatusGoalMissed:
		return "Every promise held, but a goal was missed."
	case len(r.Goals) > 0:
		return "Every promise held, and every goal was met."
	default:
		return "Every promise held."
	}
}

func outcomeOf(goal check.GoalResult) string {
	if goal.Value == nil {
		return "no samples"
	}
	return strconv.FormatFloat(*goal.Value, 'g', 7, 64)
}

// number rounds a figure for reading: to a whole number, or to three digits if it is small.
func number(value float64) string {
	if math.Abs(value) >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
