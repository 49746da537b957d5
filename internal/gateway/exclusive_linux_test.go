package gateway

import (
	"crypto/rand"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestTwoGatewaysShareNoOutputUnlessTheyObeyTheSameAuthorities(t *testing.T) {
	tables := benchTables + strings.ReplaceAll(breakerTables, `"a"`, `"`+rand.Text()+`"`)
	run := func(tables string) (func(), error) {
		return tooltest.Must(loadWith(folderWith(t, tables), slog.New(slog.DiscardHandler), new(bench).protocols())).excludeOthers()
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

func TestMarkOutlastsItsGatewayAndNeverGoesBack(t *testing.T) {
	cell, opened := rand.Text(), time.Now()
	defer func() { _ = os.Remove(markPath(cell)) }() // There is none on a machine that cannot keep one.
	thisMachine().remember(cell, opened)
	thisMachine().remember(cell, opened.Add(-time.Hour))
	reach, newest := thisMachine().recollect(cell)
	if reach == 0 {
		t.Skip(markFolder, " is no folder in memory that can be written")
	}
	if reach > time.Since(opened) || !newest.Equal(opened) {
		t.Errorf("it reaches back %v, and its newest order is of %v", reach, newest)
	}
}

func TestEachStandbyHearsOnceOfACommandThoughItsWriterHasEnded(t *testing.T) {
	cell, writer, standbys := rand.Text(), thisMachine(), []machine{thisMachine(), thisMachine()}
	for _, m := range standbys {
		defer m.release()
		if !m.listen(cell) || !m.listen(cell+" too") || m.heard(cell) {
			t.Fatal("it cannot listen, or has heard of a command before any")
		}
	}
	writer.tell(cell)
	writer.release()
	for _, m := range standbys {
		if other, first, again := m.heard(cell+" too"), m.heard(cell), m.heard(cell); other || !first || again {
			t.Errorf("it has heard of another cell: %v, of this one: %v, and again: %v", other, first, again)
		}
	}
}
