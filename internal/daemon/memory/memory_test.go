package memory_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/memory"
)

func TestNextProcessReadsTheLastWriteUnlessOthersCouldHaveMadeIt(t *testing.T) {
	root, last := t.TempDir(), ""
	for _, next := range []string{"a longer one", "short", "", "last"} {
		f, err := memory.Open(root, "host")
		if err != nil {
			t.Fatal(err)
		}
		if got := string(f.Read()); got != last {
			t.Errorf("read %q, want %q", got, last)
		}
		f.Write([]byte(next))
		last, _ = next, f.Close()
	}
	dirs, _ := filepath.Glob(filepath.Join(root, "*"))
	if err := os.Chmod(dirs[0], 0o777); err != nil {
		t.Fatal(err)
	}
	if _, err := memory.Open(root, "host"); err == nil {
		t.Error("it uses a folder that anyone can write to")
	}
}
