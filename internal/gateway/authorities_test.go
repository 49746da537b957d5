package gateway

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func (b *bench) orderInTheSouth(proposer, question, winner string) {
	o := b.outcome(proposer, question, winner)
	o.Authority = "south"
	b.give(o)
}

func TestSagThatReturnsAfterAnotherAuthoritysRestoreIsProposedAgain(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.sag(49.3, "30")
		b.want(10*second, "trip=1", "")
		b.set("frequency", 49.7)
		b.orderInTheSouth("dispatcher", "restore", "restore")
		b.wantAsked(5*second, "")
		b.set("frequency", 49.3)
		b.wantAsked(second, "shed")
	})
}

// dispatched is an authority with a table of its own.
type dispatched struct {
	southern
	table *verify.FeederTable
}

func (d dispatched) Feeders() *verify.FeederTable { return d.table }

func TestDispatcherClosesNoFeederOfAnotherAuthority(t *testing.T) {
	tooltest.Slow(t)
	south := step.NewTable(&manifest.Body{
		Hosts: []manifest.Host{{Name: "centre"}}, Agents: []manifest.Agent{{Name: "day"}},
		Authorities: []manifest.Authority{{Name: "south"}}, Grants: []manifest.Grant{{LimitKW: 30_000}},
	}, "south")
	for question, winner := range map[string]string{"restore": "restore", "close site/feeder": "close"} {
		for proposer, want := range map[string][2]string{"control-room": {"shut=1", ""}, "day": {"", heldBack}} {
			onTable(t, dualUse, func(b *bench) {
				b.g.locked(func() {
					b.g.mesh.Operators, b.g.sources[1] = []string{proposer}, dispatched{southern{b.site}, south}
				})
				b.shed("trip=1")
				b.orderInTheSouth(proposer, question, winner)
				b.want(5*second, want[0], want[1])
			})
		}
	}
}
