package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// ErrDataOfOtherBranch marks a host's data that cannot follow it to another branch of the manifests.
var ErrDataOfOtherBranch = errors.New("it was written under manifests of another branch, which has begun a term: " +
	"move it away, and the host will fill a new one from its peers on the kept branch. Rounds that none of those holds are then only in an archive, so archive first")

// ManifestsAfter returns the files of the manifests that come after a number, in order, whether or not they follow each other.
func (f Folder) ManifestsAfter(number uint64) ([]string, error) {
	held, err := f.heldManifests()
	last := f.ManifestFile(number)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(held)), func(path string) bool {
		var n uint64
		_, err := fmt.Sscanf(filepath.Base(path), "%d", &n)
		return err != nil || path != f.ManifestFile(n) || path <= last
	}), err
}

// LeaveBranch moves the manifests after a number, which belong to one branch, into a folder beside the others, and returns that.
// It begins with the newest, so it can be cut short and run again.
func (f Folder) LeaveBranch(left *manifest.Chain, common uint64) (aside string, err error) {
	first, err := left.HashAt(common + 1)
	if err != nil {
		return "", err
	}
	paths, err := f.ManifestsAfter(common)
	aside = f.Path(fmt.Sprintf("manifests-left-%.16s", first))
	if err := errors.Join(err, os.MkdirAll(aside, 0o750)); err != nil {
		return "", err
	}
	for _, path := range slices.Backward(paths) {
		if err := os.Rename(path, filepath.Join(aside, filepath.Base(path))); err != nil {
			return "", err
		}
	}
	return aside, errors.Join(disk.SyncDir(aside), disk.SyncDir(filepath.Dir(f.ManifestFile(1))), f.GiveToOwner(aside))
}
