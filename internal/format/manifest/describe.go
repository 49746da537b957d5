package manifest

import (
	"fmt"
	"slices"
	"strings"
)

// Facts returns the body as lines of text, one fact a line, in a stable order.
// Two bodies with equal facts differ only in their number, date and note.
func (b *Body) Facts() (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	say("operators needed: %d of %d", b.Threshold, len(b.Operators))
	for _, key := range b.Operators {
		say("operator %v", key)
	}
	say("settings: format version %d, %d witnesses, audit 1 block in %d", b.Settings.Version, b.Settings.Witnesses, b.Settings.AuditOneIn)
	for _, h := range b.Hosts {
		say("host %q%s: address %q, key %v, %d seats, enrolment %.16s", h.Name, retired(h.Retired, " (retired or revoked)"), h.Address, h.Key, len(h.Seats), h.Fingerprint())
	}
	for _, l := range b.Links {
		say("link %q - %q", b.Hosts[l.A].Name, b.Hosts[l.B].Name)
	}
	for _, a := range b.Agents {
		say("agent %q%s: on %q", a.Name, retired(a.Retired, " (retired)"), b.Hosts[a.Host].Name)
	}
	for _, a := range b.Authorities {
		var openers []string
		for _, host := range a.Openers {
			openers = append(openers, fmt.Sprintf("%q", b.Hosts[host].Name))
		}
		say("authority %q%s: term %d, hosts %s, period %v, offset %v, deadline %v, wins above %.1f%%",
			a.Name, retired(a.Retired, " (retired)"), a.Term, strings.Join(openers, " "), a.Period, a.Offset, a.Deadline, float64(a.WinPermille)/10)
		if a.ForcedFrom != 0 {
			say("authority %q: HANDOVER FORCED from slot %d, without the old electorate's consent", a.Name, a.ForcedFrom)
		}
		for _, agent := range a.Proposers {
			say("authority %q: proposer %q", a.Name, b.Agents[agent].Name)
		}
		for _, agent := range a.Voters {
			say("authority %q: voter %q", a.Name, b.Agents[agent].Name)
		}
	}
	return lines
}

func retired(is bool, words string) string {
	if is {
		return words
	}
	return ""
}

// Changes returns the facts that only the old body has, after "- ", and then those that only the new has, after "+ ".
func Changes(before, after *Body) []string {
	only := func(mark string, facts, others []string) (lines []string) {
		others = slices.Sorted(slices.Values(others))
		for _, fact := range facts {
			if _, both := slices.BinarySearch(others, fact); !both {
				lines = append(lines, mark+fact)
			}
		}
		return lines
	}
	was, now := before.Facts(), after.Facts()
	return append(only("- ", was, now), only("+ ", now, was)...)
}
