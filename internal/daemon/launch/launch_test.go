package launch

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestFileThatWasHashedIsTheOneToRunWhateverBecomesOfItsName(t *testing.T) {
	d := &depot{dir: t.TempDir()}
	path := filepath.Join(d.dir, "6", "qmesh")
	put := func(text string) {
		tooltest.Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		tooltest.Must(0, os.WriteFile(path+".new", []byte(text), 0o700))
		tooltest.Must(0, os.Rename(path+".new", path))
	}
	six := &manifest.Release{Name: "6", Builds: []manifest.Build{{Architecture: runtime.GOARCH, SHA256: keys.Sum([]byte("true"))}}}
	put("true")
	stock, file := d.Stock(), d.open(six)
	defer func() { _ = file.Close() }()
	put("fake")
	if text, _ := io.ReadAll(io.NewSectionReader(file, 0, 9)); !stock.Has(six) || string(text) != "true" {
		t.Errorf("it would run %q", text)
	}
	if stock = d.Stock(); stock.Has(six) || d.open(six) != nil {
		t.Error("another file passes for the release")
	}
}

func TestPowerCutsAreNotHeldAgainstABuild(t *testing.T) {
	folder, log := config.Folder(t.TempDir()), slog.New(slog.DiscardHandler)
	book := openLogbook(folder, log)
	book.change(func(r *upgrade.Record) { r.Switch.To.Name, r.Starts, r.Tries = "6", 2, 1 })
	book.save()
	if starts := openLogbook(folder, log).current().Starts; starts != 2 {
		t.Errorf("a restart of the service leaves %d of 2 starts", starts)
	}
	file := tooltest.Must(os.ReadFile(folder.ReleaseFile()))
	tooltest.Must(0, os.WriteFile(folder.ReleaseFile(), bytes.Replace(file, []byte(`"Boot":"`), []byte(`"Boot":"earlier`), 1), 0o600))
	if r := openLogbook(folder, log).current(); r.Starts != 0 || r.Tries != 1 {
		t.Errorf("a boot leaves %+v", r)
	}
}
