package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (s *site) rewriteFile(tables string) { s.rewriteWholeFile(stationTables + tables) }

func (s *site) rewriteWholeFile(text string) {
	tooltest.Must(0, os.WriteFile(s.path, []byte(text), 0o600))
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

func TestEditOfAnyInputOfABreakerEndsItsPermit(t *testing.T) {
	for old, edit := range map[string]string{
		`"bench"`: `"bench", unit = 2`, `at = "position"`: `at = "position", type = "uint16"`, `at = "count"`: `at = "a"`, `at = "lockout"`: `at = "mw"`,
	} {
		onBench(t, counted, func(b *bench) {
			b.set("a", 1)
			b.shed("trip=1")
			b.rewriteWholeFile(strings.Replace(stationTables, old, edit, 1) + counted)
			b.restart(0)
			b.order("restore", "restore")
			b.want(5*second, "", heldBack)
		})
	}
}
