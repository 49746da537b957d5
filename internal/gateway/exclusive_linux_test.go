package gateway

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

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

func TestCloserThatIsPausedKeepsItsClaimHoweverOftenItsStandbyAsks(t *testing.T) {
	cell := rand.Text()
	paused := tooltest.Must(newSocket())
	defer func() { tooltest.Must(0, unix.Close(paused)) }()
	tooltest.Must(0, errors.Join(unix.Bind(paused, &unix.SockaddrUnix{Name: socketName([]any{cell})}), unix.Listen(paused, 2)))
	standby := thisMachine()
	defer standby.release()
	for try := range 10 {
		if standby.hold(cell) {
			t.Fatalf("the standby became a closer too, at try %d", try)
		}
	}
}
