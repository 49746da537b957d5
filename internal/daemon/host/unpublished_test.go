package host

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
)

func TestNoteThatCouldNotBeWrittenIsNotTakenForWritten(t *testing.T) {
	h := &incarnation{}
	h.Folder, h.byHand = config.Folder(t.TempDir()), new(atomic.Uint64)
	if err := os.WriteFile(h.Folder.KeyFile(), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.MkdirAll(h.Folder.Path("by-hand/in-the-way"), 0o700); err != nil {
		t.Fatal(err)
	}
	for try := range 2 {
		if h.changeByHand(func(uint64) uint64 { return 2 }) == nil {
			t.Errorf("try %d succeeds with no note on the disk", try+1)
		}
	}
}
