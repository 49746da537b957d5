package gateway

import (
	"crypto/rand"
	"log/slog"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestTwoGatewaysShareNoOutputUnlessTheyObeyTheSameAuthorities(t *testing.T) {
	tables := stationTables + strings.ReplaceAll(oldFeeder, `"a"`, `"`+rand.Text()+`"`)
	run := func(tables string) (func(), error) {
		g := tooltest.Must(loadWith(folderWith(t, tables), slog.New(slog.DiscardHandler), (&site{bench: new(bench)}).protocols()))
		return g.machine.release, g.excludeOthers()
	}
	first, err := run(tables)
	tooltest.Must(0, err)
	twin, err := run(tables)
	tooltest.Must(0, err)
	twin()
	other := strings.Replace(tables, `"main"`, `"north"`, 1)
	release, err := run(other)
	release()
	if err == nil || !strings.Contains(err.Error(), "other_authorities") {
		t.Errorf("a second writer gave %v", err)
	}
	first()
	release, err = run(other)
	release()
	tooltest.Must(0, err)
}
