package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Facts returns the body as lines of text, one fact a line, in a stable order.
// Two bodies with equal facts differ only in their number, date, note and clearance.
func (b *Body) Facts() (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	say("operators needed: %d of %d", b.Threshold, len(b.Operators))
	for at := range b.Operators {
		say("operator %s", b.OperatorAt(at))
	}
	say("settings: %v", b.Settings)
	for _, host := range b.Archivers {
		say("archiver %q", b.Hosts[host].Name)
	}
	for _, h := range b.Hosts {
		say("host %q%s: address %q, key %v, %d seats, enrolment %.16s", h.Name, retired(h.Retired && !h.Revoked, " (retired or revoked)")+retired(h.Retired && h.Revoked, " (revoked)"), h.Address, h.Key, len(h.Seats), h.Fingerprint())
	}
	for _, r := range b.Rotations {
		say("host %q: keeps any quarantine that it has had since manifest %d", b.Hosts[r.Host].Name, r.Since)
	}
	for _, l := range b.Links {
		say("link %q - %q", b.Hosts[l.A].Name, b.Hosts[l.B].Name)
	}
	for _, a := range b.Agents {
		say("agent %q%s: on %q", a.Name, retired(a.Retired, " (retired)"), b.Hosts[a.Host].Name)
	}
	for _, a := range b.Authorities {
		say("authority %q%s: term %d, hosts %s, period %v, offset %v, %s",
			a.Name, retired(a.Retired, " (retired)"), a.Term, b.HostNames(a.Openers), a.Period, a.Offset, a.Rules())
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
	return slices.Concat(lines, b.thirdFacts(), b.lineFacts())
}

func (b *Body) thirdFacts() (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	if b.Trial {
		say("the network is a trial")
	}
	lines = append(lines, b.Switch.facts()...)
	if b.ArchiveKeep != 0 {
		say("voters keep archived rounds for %v", b.ArchiveKeep)
	}
	for i := range b.Feeders {
		say("%s", b.describeFeeder(&b.Feeders[i]))
	}
	for i := range b.Grants {
		say("%s", b.DescribeGrant(&b.Grants[i]))
	}
	for _, e := range b.Ends {
		say("authority %q: term %d, of manifest %.16s, has ended; its rounds lie from slot %d to before slot %d, seal %.16s",
			b.Authorities[e.Authority].Name, e.Term, e.Manifest, e.From, e.Below, e.Seal)
	}
	return lines
}

// OperatorAt returns an operator's key, and the holder's name if the manifest has it.
func (b *Body) OperatorAt(at int) string {
	if at < len(b.OperatorNames) && b.OperatorNames[at] != "" {
		return fmt.Sprintf("%v %q", b.Operators[at], b.OperatorNames[at])
	}
	return b.Operators[at].String()
}

// HostNames returns the hosts' names in quotes, or "none".
func (b *Body) HostNames(hosts []HostID) string {
	var names []string
	for _, host := range hosts {
		names = append(names, fmt.Sprintf("%q", b.Hosts[host].Name))
	}
	return cmp.Or(strings.Join(names, " "), "none")
}

func (s Settings) String() string {
	return fmt.Sprintf("format version %d, %d witnesses, audit 1 block in %d", s.Version, s.Witnesses, s.AuditOneIn)
}

// Rules returns those of an authority's settings that a manifest may change, with commas between.
func (a *Authority) Rules() string {
	return fmt.Sprintf("deadline %v, wins above %.1f%%, valid up to %v, amounts of up to %d steps, tolerance %d",
		a.Deadline, float64(a.WinPermille)/10, a.MaxValidity, a.MaxSteps, a.Tolerance)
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
