// Package review tells a signer what a draft would do, with the risks first, in about a page for a network of any size.
package review

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const (
	// namesShown is how many names a line gives before it counts the rest.
	namesShown = 5
	// factsShown is how many changed facts are still listed one by one.
	factsShown = 25
)

// Lines returns the review of a draft, given the manifests before it, which are nil for the first. With all, it lists every fact that changes.
func Lines(chain *manifest.Chain, draft *manifest.Body, all bool) []string {
	c := comparison{chain: chain, was: &manifest.Body{}, now: draft}
	facts := draft.Facts()
	if chain != nil {
		c.was = &chain.Latest().Body
		facts = manifest.Changes(c.was, draft)
	}
	lines := section("CHECK THESE FIRST", "No change of a risky kind.", c.risks())
	if totals := c.totals(); len(totals) > 0 || len(facts) == 0 {
		lines = append(lines, section("In all", "Nothing changes.", totals)...)
	}
	if !all && len(facts) > factsShown {
		return append(lines, "", fmt.Sprintf("--all lists the %d facts behind this, with each host's key.", len(facts)))
	}
	return append(append(lines, ""), facts...)
}

func section(title, ifEmpty string, items []string) []string {
	if len(items) == 0 {
		return []string{"", ifEmpty}
	}
	lines := []string{"", title}
	for _, item := range items {
		lines = append(lines, "  * "+item)
	}
	return lines
}

type comparison struct {
	chain    *manifest.Chain
	was, now *manifest.Body
}

// findings gathers examples under headings, so that a thousand of one kind take one line.
type findings struct {
	headings []string
	examples map[string][]string
	// everyName is for lists in which any one name may be what the signer must see.
	everyName bool
}

// note adds an example if it is so. A heading's place is that of its first mention, whether so or not.
func (f *findings) note(so bool, heading, format string, args ...any) {
	if f.examples == nil {
		f.examples = map[string][]string{}
	}
	if _, known := f.examples[heading]; !known {
		f.headings, f.examples[heading] = append(f.headings, heading), nil
	}
	if so {
		f.examples[heading] = append(f.examples[heading], fmt.Sprintf(format, args...))
	}
}

func (f *findings) lines() (lines []string) {
	for _, heading := range f.headings {
		switch examples := f.examples[heading]; {
		case len(examples) > namesShown && !f.everyName:
			lines = append(lines, fmt.Sprintf("%s (%d): %s and %d more", heading, len(examples), strings.Join(examples[:namesShown], ", "), len(examples)-namesShown))
		case len(examples) > 0:
			lines = append(lines, heading+": "+strings.Join(examples, ", "))
		}
	}
	return lines
}

func (c comparison) totals() []string {
	var f findings
	for id, host := range c.now.Hosts {
		f.note(!host.Retired && !c.was.Active(manifest.HostID(id)), "hosts added", "%q", host.Name)
	}
	c.eachLink(c.now, c.was, func(a, b string) { f.note(true, "links added", "%q - %q", a, b) })
	c.eachLink(c.was, c.now, func(a, b string) { f.note(true, "links removed", "%q - %q", a, b) })
	for id, agent := range c.now.Agents {
		wasActive := id < len(c.was.Agents) && !c.was.Agents[id].Retired
		f.note(!agent.Retired && !wasActive, "agents added", "%q", agent.Name)
		f.note(agent.Retired && wasActive, "agents retired", "%q", agent.Name)
		f.note(!agent.Retired && wasActive && c.was.Agents[id].Host != agent.Host, "agents moved", "%q to %q", agent.Name, c.now.Hosts[agent.Host].Name)
	}
	for id, a := range c.now.Authorities {
		f.note(id >= len(c.was.Authorities), "authorities added", "%q with %d voters", a.Name, len(a.Voters))
		f.note(id < len(c.was.Authorities) && a.Term == c.now.Number && !a.Retired, "authorities that begin a new term", "%q", a.Name)
	}
	for _, host := range c.now.Archivers {
		f.note(!slices.Contains(c.was.Archivers, host), "archivers added", "%q", c.now.Hosts[host].Name)
	}
	for _, host := range c.was.Archivers {
		f.note(!slices.Contains(c.now.Archivers, host), "archivers that step down; keep their disks until no archiver says that it is refilling", "%q", c.was.Hosts[host].Name)
	}
	return f.lines()
}

// eachLink visits the links that one body has and the other lacks.
func (c comparison) eachLink(in, notIn *manifest.Body, visit func(a, b string)) {
	others := map[manifest.Link]bool{}
	for _, link := range notIn.Links {
		others[link] = true
	}
	for _, link := range in.Links {
		if !others[link] {
			visit(in.Hosts[link.A].Name, in.Hosts[link.B].Name)
		}
	}
}
