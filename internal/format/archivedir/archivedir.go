// Package archivedir finds the files of an archive's folder.
package archivedir

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Suffix ends the name of each bundle.
const Suffix = ".json"

// RoundsPrefix begins the name of each file of rounds.
const RoundsPrefix = "rounds-"

var signedIndexName = regexp.MustCompile(`^index-[0-9]{8}-.*\.json$`)

// Files returns the paths of the bundles in a folder. Each authority's are in order of slot.
func Files(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); isBundle(name) {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths, err
}

// Others returns what else a folder holds: the folders in it, and the files that are not named as bundles are.
func Others(dir string) (folders, files []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(dir, entry.Name())
		if isBundle(name) || name == "lost+found" {
			continue
		}
		if info, err := os.Stat(path); err == nil && info.IsDir() && !strings.HasPrefix(name, ".") && !encloses(info, dir) {
			folders = append(folders, path)
		} else {
			files = append(files, path)
		}
	}
	return folders, files, err
}

// encloses reports whether a folder, to which a link may lead, lies on the way to dir.
func encloses(folder os.FileInfo, dir string) bool {
	for dir, _ = filepath.Abs(dir); ; dir = filepath.Dir(dir) {
		info, err := os.Stat(dir)
		if same := err == nil && os.SameFile(info, folder); same || dir == filepath.Dir(dir) {
			return same
		}
	}
}

// A dot begins the name of a file that is being written, or that a file manager added.
func isBundle(name string) bool {
	return strings.HasSuffix(strings.ToLower(name), Suffix) && !strings.HasPrefix(name, ".")
}

// SignedIndexes returns the paths of a folder's signed indexes, oldest first.
func SignedIndexes(dir string) ([]string, error) {
	paths, err := Files(dir)
	return slices.DeleteFunc(paths, func(path string) bool { return !signedIndexName.MatchString(filepath.Base(path)) }), err
}
