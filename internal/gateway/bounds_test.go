package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/verify"
)

// certifyAtLeast gives a tally that has no winner, and only a lower bound.
func (b *bench) certifyAtLeast(proposer, step string) {
	o := b.outcome(proposer, "shed", "")
	o.Verdict, o.Amount = verify.Inconclusive, &verify.Amount{AtLeast: step, AtMost: "100"}
	b.give(o)
}

func withLowerBound(tables, value string) string {
	return strings.Replace(tables, "amounts =", "lower_bound = "+value+"\namounts =", 1)
}

func TestLowerBoundNeverLowersAnAmount(t *testing.T) {
	for tables, want := range map[string][3]string{level: {"mw=60", "", ""}, oldAmount: {"topic=60", unconfirmed, heldBack}} {
		onBench(t, withLowerBound(tables, "true"), func(b *bench) {
			b.certifyAtLeast("dispatcher", "")
			b.certifyAtLeast("dispatcher", "0")
			b.want(second, "", "")
			b.certifyAtLeast("dispatcher", "60")
			b.want(second, want[0], want[1])
			b.certifyAtLeast("dispatcher", "20")
			b.want(5*second, "", want[2])
		})
	}
}

func TestGatewayThatActsOnNoLowerBoundStillProposesToRestoreIt(t *testing.T) {
	onBench(t, withLowerBound(declared, "false"), func(b *bench) {
		b.certifyAtLeast("", "30")
		b.wantAsked(6*second, "restore")
		b.automatic("restore", "restore")
		b.want(time.Minute, "", "")
		b.wantAsked(0, "")
		b.certifyAtLeast("dispatcher", "60")
		b.want(time.Minute, "", "")
	})
}
