package config

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// ErrNoManifest marks a folder that belongs to no network yet.
var ErrNoManifest = errors.New("holds no manifest")

var errDamaged = errors.New("is damaged")

// Chain reads and checks the folder's manifests.
func (f Folder) Chain() (*manifest.Chain, error) {
	chain, err := f.readChain()
	if err != nil {
		return nil, err
	}
	return chain, nil
}

// MendChain is Chain for a starting host, which can get any manifest but the first
// again. It sets a damaged one aside, and returns the chain that ends before it.
func (f Folder) MendChain(log *slog.Logger) (*manifest.Chain, error) {
	chain, err := f.readChain()
	if chain != nil && errors.Is(err, errDamaged) {
		path := f.ManifestFile(chain.Latest().Number + 1)
		log.Error("setting a manifest aside; the store or a neighbour will replace it", "error", err)
		err = os.Rename(path, path+".damaged")
	}
	return chain, err
}

// readChain returns, beside any error, the manifests before the one at fault.
func (f Folder) readChain() (chain *manifest.Chain, err error) {
	for number := uint64(1); ; number++ {
		path := f.ManifestFile(number)
		file, err := os.ReadFile(path)
		var longer *manifest.Chain
		switch missing := errors.Is(err, fs.ErrNotExist); {
		case missing && chain == nil:
			return nil, fmt.Errorf("%s %w: %s is missing", f, ErrNoManifest, path)
		case missing:
			return chain, nil
		case err != nil:
			return chain, err
		case chain == nil:
			longer, err = manifest.NewChain(keys.Standard, file)
		default:
			longer, err = chain.Extend(file)
		}
		if errors.Is(err, manifest.ErrUnknownVersion) {
			return chain, fmt.Errorf("%s: %w", path, err)
		} else if err != nil {
			return chain, fmt.Errorf("%s %w: %w", path, errDamaged, err)
		}
		chain = longer
	}
}

// SaveChain writes the manifests that the folder lacks.
func (f Folder) SaveChain(chain *manifest.Chain) error {
	if err := os.MkdirAll(filepath.Dir(f.ManifestFile(1)), 0o750); err != nil {
		return err
	}
	for i, file := range chain.Files() {
		path := f.ManifestFile(uint64(i + 1))
		if _, err := os.Stat(path); err == nil {
			continue
		}
		if err := disk.WriteNew(path, file, 0o640); err != nil {
			return err
		}
	}
	return nil
}
