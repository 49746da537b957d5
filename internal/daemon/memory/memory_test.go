package memory_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/memory"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNextProcessReadsTheLastWriteUnlessOthersCouldHaveMadeIt(t *testing.T) {
	root, last := t.TempDir(), ""
	for _, next := range []string{"a longer one", "short", "", "last"} {
		f, err := memory.Open(root, "host", nil)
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
	if _, err := memory.Open(root, "host", nil); err == nil {
		t.Error("it uses a folder that anyone can write to")
	}
}

func TestDeletedVoucherIsWrittenAgainOrItsLossIsReported(t *testing.T) {
	root, reports := filepath.Join(t.TempDir(), "shm"), 0
	empty := func() {
		tooltest.Must(0, os.RemoveAll(root))
		tooltest.Must(0, os.Mkdir(root, 0o700))
	}
	wantNextToRead := func(want string) {
		t.Helper()
		next := tooltest.Must(memory.Open(root, "host", nil))
		if got := string(next.Read()); got != want {
			t.Errorf("the next process reads %q, want %q", got, want)
		}
		tooltest.Must(0, next.Close())
	}
	empty()
	f := tooltest.Must(memory.Open(root, "host", func(error) { reports++ }))
	f.Write([]byte("first"))
	empty()
	f.Write([]byte("renewed"))
	wantNextToRead("renewed")

	tooltest.Must(0, os.RemoveAll(root))
	f.Write([]byte("lost"))
	f.Write([]byte("lost too"))
	if reports != 1 || f.Read() != nil {
		t.Errorf("with no place for it, there are %d reports, and it reads %q", reports, f.Read())
	}

	empty()
	f.Write([]byte("last"))
	empty()
	tooltest.Must(0, f.Close())
	wantNextToRead("last")
}
