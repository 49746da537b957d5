//go:build open_bugs

package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestPulseWithNoConfirmIsNotRepeatedAfterALostFolder(t *testing.T) {
	onBench(t, pulseTables, func(b *bench) {
		o := b.outcome("shed", "30", true)
		b.give(o)
		time.Sleep(5 * second)
		b.stop()
		tooltest.Must(0, os.RemoveAll(b.g.mesh.State))
		b.start()
		b.give(o)
		time.Sleep(5 * second)
		b.with(func() {
			if got := strings.Join(b.commands, " "); strings.Count(got, "trip") != 1 {
				b.t.Errorf("the commands are %s", got)
			}
		})
	})
}

func TestFirstPulseWithNoConfirmIsNotRepeatedAfterALostAnswer(t *testing.T) {
	onBench(t, pulseTables, func(b *bench) { b.wantOnePulse(errSilent) })
}
