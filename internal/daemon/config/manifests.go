package config

import (
	"errors"
	"fmt"
	"io/fs"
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
	newest, err := f.NewestManifest()
	if err != nil {
		return nil, err
	}
	chain, err := f.Shelf().Open(keys.Standard, newest)
	return chain, f.NameFile(err)
}

// NewestManifest returns the number up to which the folder has a file for every manifest.
func (f Folder) NewestManifest() (newest uint64, err error) {
	held, err := f.heldManifests()
	for held[f.ManifestFile(newest+1)] {
		newest++
	}
	if err == nil && newest == 0 {
		err = fmt.Errorf("%s %w: %s is missing", f, ErrNoManifest, f.ManifestFile(1))
	}
	return newest, err
}

// NameFile adds its path to an error about a manifest's file.
func (f Folder) NameFile(err error) error {
	switch bad, _ := errors.AsType[*manifest.FileError](err); {
	case bad == nil:
		return err
	case errors.Is(err, manifest.ErrUnknownVersion) || disk.Fault(err):
		return fmt.Errorf("%s: %w", f.ManifestFile(bad.Number), err)
	default:
		return fmt.Errorf("%s is damaged: %w", f.ManifestFile(bad.Number), err)
	}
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
