package review

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// lineRisks holds new rates, delays, links and authorities to what `plan` asks. Hosts keep to a declared rate, so a wrong one starves a sound link.
func (c comparison) lineRisks() []string {
	newTerm := slices.ContainsFunc(c.now.Authorities, func(a manifest.Authority) bool { return !a.Retired && a.Term == c.now.Number })
	if len(c.now.Lines) == 0 || !newTerm && maps.Equal(c.was.Lines, c.now.Lines) && slices.Equal(c.was.Links, c.now.Links) {
		return nil
	}
	var given sizing.Given
	for _, link := range c.now.Links {
		line := c.now.Lines[link]
		given.Links = append(given.Links, topology.Link{A: int(link.A), B: int(link.B), Rate: line.Rate, Delay: line.Delay, HasDelay: line.HasDelay})
	}
	problems := sizing.New(c.now, given).Problems
	if len(problems) == 0 {
		return nil
	}
	heading := "RATES OR DELAYS THAT `qmesh plan` REFUSES. Hosts keep to them, so check the topology's figures and units: " + problems[0]
	if len(problems) > 1 {
		heading += fmt.Sprintf("; and %d more", len(problems)-1)
	}
	return []string{heading}
}
