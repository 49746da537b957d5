package gather_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
)

// reportDown tells the opener that all of a host's links are lost.
func (p *poll) reportDown(name string) {
	host, outages := p.Host(name).ID, core.Outages{Links: map[manifest.Link]bool{}}
	for _, other := range p.Chain.Latest().Neighbours(host) {
		outages.Links[manifest.Link{A: min(host, other), B: max(host, other)}] = true
	}
	outages.Hosts.Add(int(host))
	p.Hosts[p.openers[0]].Node.Env.Outages = outages
}

func TestTreeAvoidsARelayThatIsReportedDown(t *testing.T) {
	p := newFork()
	p.reportDown("x")
	if p.run(); p.stats() != (gather.Stats{}) {
		t.Errorf("the round needed %+v", p.stats())
	}
}

func TestCallsKeepToTheTreeThoughAVoterIsDown(t *testing.T) {
	p := newFork()
	clear(p.Conduct)
	p.Host("v1").Crash()
	p.reportDown("v1")
	env := p.Host("a").Node.Env
	env.Net = tapped{env.Net, func(course block.Course, _ gather.CallMessage) {
		if course.Beside != block.Never {
			t.Error("a call took the other links too")
		}
	}}
	p.run()
	p.run()
}

func TestVoterThatIsWronglyReportedDownIsHeard(t *testing.T) {
	p := newFork()
	clear(p.Conduct)
	p.reportDown("v1")
	if p.run(); !p.heard[0].Has(int(p.Host("v1").ID)) {
		t.Error("it was left out")
	}
}
