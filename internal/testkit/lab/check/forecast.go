package check

import (
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// OwedShare returns the share of a plan's measured rounds that will be owed, if these
// effects come about and no standby takes over.
func OwedShare(p *plan.Plan, effects []history.Effect) float64 {
	record := &history.Record{Effects: effects}
	j := &judge{plan: p, record: record, truth: newTruth(p, record)}
	var due, owed float64
	for a, authority := range p.Authorities {
		for number := range p.RoundCount(a) {
			round := plan.Round{Authority: a, Number: number}
			if p.Opens(round) < 0 {
				continue
			}
			due++
			if _, ok := j.winnable(round, authority.Hosts[0]); ok {
				owed++
			}
		}
	}
	return owed / due
}
