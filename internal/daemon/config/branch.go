package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// ErrDataOfOtherBranch marks a host's data that cannot follow it to another branch of the manifests.
var ErrDataOfOtherBranch = errors.New("it was written under manifests of another branch, which has begun a term: keep that branch if you can. " +
	"Otherwise archive, and move it away. The host then fills a new one from its peers on the kept branch, and rounds that none of those holds are only in the archive")

// ErrUnarchivedBranch marks a host's data that would lose tallies, or miss their ids, on another branch of the manifests.
var ErrUnarchivedBranch = errors.New("a term of the left branch has begun, and no other branch can verify what it has saved: keep that branch if you can. " +
	"Otherwise run `qmesh archive` on it, and give that folder to `qmesh manifest install --leave-branch --archive` on each of its hosts")

const leftPrefix = "manifests-left-"

// leftFolder returns where the manifests after a number go when their branch is left.
func (f Folder) leftFolder(left *manifest.Chain, common uint64) (string, error) {
	first, err := left.HashAt(common + 1)
	return f.Path(fmt.Sprintf("%s%.16s", leftPrefix, first)), err
}

// LeftBranches returns the chains that the host has left, as far as their manifests can still be read.
func (f Folder) LeftBranches() (left []*manifest.Chain) {
	entries, _ := os.ReadDir(string(f)) // Those that it returns with an error are as good.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), leftPrefix) {
			continue
		}
		aside, newest := ShelfIn(f.Path(entry.Name())), uint64(0)
		files, _ := os.ReadDir(f.Path(entry.Name()))
		for _, file := range files {
			var number uint64
			if _, err := fmt.Sscanf(file.Name(), "%d", &number); err == nil {
				newest = max(newest, number)
			}
		}
		shelf := manifest.Shelf(func(number uint64) ([]byte, error) {
			if file, err := aside(number); err == nil {
				return file, nil
			}
			return f.Shelf()(number)
		})
		if newest == 0 {
			continue
		}
		if chain, err := shelf.Open(keys.Standard, newest); err == nil {
			left = append(left, chain)
		}
	}
	return left
}

// ArchivedIDs holds, by authority and slot, the ids of the tallies that an archive has of a left branch's terms. It is nil if none was shown.
type ArchivedIDs = map[manifest.AuthorityID]map[uint64]string

// archivedNote holds them, in that folder.
const archivedNote = "archived.json"

// LeftArchived returns those with which a branch was left.
func (f Folder) LeftArchived(left *manifest.Chain, common uint64) (ids ArchivedIDs) {
	aside, err := f.leftFolder(left, common)
	if err != nil {
		return nil
	}
	if note, err := os.ReadFile(filepath.Join(aside, archivedNote)); err != nil || json.Unmarshal(note, &ids) != nil {
		return nil
	}
	return ids
}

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
func (f Folder) LeaveBranch(left *manifest.Chain, common uint64, archived ArchivedIDs) (aside string, err error) {
	if aside, err = f.leftFolder(left, common); err != nil {
		return "", err
	}
	paths, err := f.ManifestsAfter(common)
	if err := errors.Join(err, os.MkdirAll(aside, 0o750)); err != nil {
		return "", err
	}
	if archived != nil {
		note, _ := json.Marshal(archived) // Maps of strings always have a form.
		if err := disk.Replace(filepath.Join(aside, archivedNote), note, 0o644); err != nil {
			return "", err
		}
	}
	if err := os.RemoveAll(f.ReleaseFile()); err != nil { // It may hold the left branch's switch.
		return "", err
	}
	for _, path := range slices.Backward(paths) {
		if err := os.Rename(path, filepath.Join(aside, filepath.Base(path))); err != nil {
			return "", err
		}
	}
	return aside, errors.Join(disk.SyncDir(aside), disk.SyncDir(filepath.Dir(f.ManifestFile(1))), f.GiveToOwner(aside))
}
