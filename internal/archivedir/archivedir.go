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

var signedIndexName = regexp.MustCompile(`^index-[0-9]{8}-.*\.json$`)

// Files returns the paths of the bundles in a folder. Each authority's are in order of slot.
func Files(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		// A dot begins the name of a file that is being written, or that a file manager added.
		if name := entry.Name(); strings.HasSuffix(name, Suffix) && !strings.HasPrefix(name, ".") {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths, err
}

// SignedIndexes returns the paths of a folder's signed indexes, oldest first.
func SignedIndexes(dir string) ([]string, error) {
	paths, err := Files(dir)
	return slices.DeleteFunc(paths, func(path string) bool { return !signedIndexName.MatchString(filepath.Base(path)) }), err
}
