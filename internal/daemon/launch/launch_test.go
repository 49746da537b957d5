package launch

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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

func TestFileThatOnlyOthersMayExecuteIsNotStaged(t *testing.T) {
	dir := t.TempDir()
	tooltest.Must(0, os.Chmod(filepath.Dir(dir), 0o755))
	tooltest.Must(0, os.Chmod(dir, 0o755))
	othersOnly := os.FileMode(0o645)
	if os.Getuid() == 0 {
		othersOnly = 0o744
		runtime.LockOSThread() // The thread ends with the test.
		_, _, _ = syscall.RawSyscall(syscall.SYS_SETRESUID, 65534, 0, 0)
	}
	for mode, want := range map[os.FileMode]bool{othersOnly: false, 0o755: true} {
		path := filepath.Join(dir, mode.String())
		tooltest.Must(0, os.WriteFile(path, nil, mode))
		tooltest.Must(0, os.Chmod(path, mode))
		if _, staged := new(depot).identify(place{"6", path}); staged != want {
			t.Errorf("with mode %v, staged is %v", mode, staged)
		}
	}
}

func TestWatchdogIsFedForAsLongAsTheUnitLetsAHostStart(t *testing.T) {
	unit := tooltest.Must(os.ReadFile(tooltest.InRepository(t, "packaging/qmesh.service")))
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		feedWatchdog(t.Context())
		if fed := time.Since(began); !bytes.Contains(unit, fmt.Appendf(nil, "TimeoutStartSec=%dmin", fed/time.Minute)) {
			t.Errorf("it is fed for %v", fed)
		}
	})
}
