package fleet

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

func TestEachKindOfSpoiledDisk(t *testing.T) {
	old, written := []byte("old"), bytes.Repeat([]byte{'w'}, 300)
	for kind, want := range map[string][]byte{
		scenario.DiskIntact: append(written[:300:300], 0, 0),
		scenario.DiskOld:    old,
		scenario.DiskEmpty:  nil,
		scenario.DiskTorn:   append(written[:172:172], bytes.Repeat([]byte{'w' ^ 0xa5}, tornBytes)...),
	} {
		m := &Member{folder: config.Folder(filepath.Join(t.TempDir(), "host"))}
		log := filepath.Join(m.folder.Data(), "store.wal")
		if err := errors.Join(os.MkdirAll(m.folder.Data(), 0o700), os.WriteFile(log, old, 0o600), m.Backup(),
			os.WriteFile(log, append(written[:300:300], 0, 0), 0o600), m.Spoil(kind)); err != nil {
			t.Fatal(err)
		}
		if got, _ := os.ReadFile(log); !bytes.Equal(got, want) {
			t.Errorf("%s: the log holds %q", kind, got)
		}
	}
}
