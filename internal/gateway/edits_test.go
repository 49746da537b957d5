package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (s *site) rewriteFile(tables string) {
	tooltest.Must(0, os.WriteFile(s.path, []byte(stationTables+tables), 0o600))
}

func TestOrderInForceReachesAnOutputWhoseAddressIsMended(t *testing.T) {
	for down, want := range map[time.Duration][2]string{second: {"trip=1", ""}, validFor: {"", missed}} {
		onBench(t, strings.Replace(declared, `at = "trip"`, `at = "wrong"`, 1), func(b *bench) {
			b.with(func() { b.answer = field.ErrNotSent })
			b.order("shed", "30")
			b.want(second, "", missed)
			b.stop()
			b.with(func() { b.answer = nil })
			b.rewriteFile(declared)
			b.restart(down)
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestEditedAddressKeepsWhatItsOutputsHaveDone(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.order("shed", "30")
		b.want(second, "trip=1", "")
		b.set("position", 0)
		b.rewriteFile(strings.Replace(declared, `at = "trip"`, `at = "moved"`, 1))
		b.restart(0)
		b.want(time.Minute, "", mismatched)
	})
}
