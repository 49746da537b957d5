package config

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

func TestAKeyFileIsNeverOverwritten(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "host.key"), keys.NewSecret()
	if err := SaveKey(path, first); err != nil {
		t.Fatal(err)
	}
	if err := SaveKey(path, keys.NewSecret()); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("second save: %v", err)
	}
	if got, err := keys.LoadSecret(path); err != nil || got != first {
		t.Fatalf("the file changed: %v", err)
	}
}
