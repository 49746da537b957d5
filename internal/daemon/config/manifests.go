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

// Chain checks the folder's newest manifest. The chain reads older ones from the folder when it needs them.
func (f Folder) Chain() (*manifest.Chain, error) {
	held, err := f.heldManifests()
	if err != nil {
		return nil, err
	}
	newest := uint64(0)
	for held[f.ManifestFile(newest+1)] {
		newest++
	}
	if newest == 0 {
		return nil, fmt.Errorf("%s %w: %s is missing", f, ErrNoManifest, f.ManifestFile(1))
	}
	chain, err := f.Shelf().Open(keys.Standard, newest)
	if bad := new(manifest.FileError); errors.As(err, &bad) {
		if errors.Is(err, manifest.ErrUnknownVersion) {
			return nil, fmt.Errorf("%s: %w", f.ManifestFile(bad.Number), err)
		}
		return nil, fmt.Errorf("%s is damaged: %w", f.ManifestFile(bad.Number), err)
	}
	return chain, err
}

// Shelf reads the folder's manifests.
func (f Folder) Shelf() manifest.Shelf { return ShelfIn(filepath.Dir(f.ManifestFile(1))) }

// ShelfIn reads a folder of manifests, or a copy of one under any name.
func ShelfIn(dir string) manifest.Shelf {
	return func(number uint64) ([]byte, error) {
		return os.ReadFile(filepath.Join(dir, filepath.Base(Folder("").ManifestFile(number))))
	}
}

// heldManifests returns the paths in the folder of manifests.
func (f Folder) heldManifests() (map[string]bool, error) {
	dir := filepath.Dir(f.ManifestFile(1))
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	held := make(map[string]bool, len(entries))
	for _, entry := range entries {
		held[filepath.Join(dir, entry.Name())] = true
	}
	return held, nil
}

// MendChain is Chain for a starting host, which can get any manifest but the first again.
// It sets a damaged one aside, and returns the chain that ends before it.
func (f Folder) MendChain(log *slog.Logger) (*manifest.Chain, error) {
	for {
		chain, err := f.Chain()
		if !f.SetAside(log, err) {
			return chain, err
		}
	}
}

// SetAside renames the manifest that err calls damaged, so that a start replaces it. It reports whether it did.
func (f Folder) SetAside(log *slog.Logger, err error) bool {
	bad := new(manifest.FileError)
	if !errors.As(err, &bad) || bad.Number == 1 || errors.Is(err, manifest.ErrUnknownVersion) {
		return false
	}
	log.Error("setting a manifest aside; the store or a neighbour will replace it", "error", err)
	path := f.ManifestFile(bad.Number)
	err = os.Rename(path, path+".damaged")
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

// SaveChain writes the manifests that the folder lacks.
func (f Folder) SaveChain(chain *manifest.Chain) error {
	if err := os.MkdirAll(filepath.Dir(f.ManifestFile(1)), 0o750); err != nil {
		return err
	}
	held, err := f.heldManifests()
	made := []string{filepath.Dir(f.ManifestFile(1))}
	for number := uint64(1); number <= chain.Latest().Number && err == nil; number++ {
		if held[f.ManifestFile(number)] {
			continue
		}
		var file []byte
		file, err = chain.Kept(number)
		if err == nil {
			err = disk.WriteNew(f.ManifestFile(number), file, 0o640)
		}
		if err == nil {
			made = append(made, f.ManifestFile(number))
		}
	}
	return errors.Join(err, f.GiveToOwner(made...))
}
