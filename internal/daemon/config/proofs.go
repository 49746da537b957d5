package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// Proofs returns the folder of exported proofs, by which commands refuse to rotate a convicted key.
func (f Folder) Proofs() string { return f.Path("proofs") }

// SaveProofs replaces the file in Proofs that holds the host's own.
func (f Folder) SaveProofs(export []byte) error {
	if err := os.Mkdir(f.Proofs(), 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	path := f.HeldProofs()
	if err := disk.Replace(path, export, 0o640); err != nil {
		return err
	}
	return f.GiveToOwner(f.Proofs(), path)
}

// HeldProofs is the file that SaveProofs writes.
func (f Folder) HeldProofs() string { return filepath.Join(f.Proofs(), "held.json") }
