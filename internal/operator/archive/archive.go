// Package archive copies a host's outcomes and alarms into a folder of bundles, which the package
// verify checks offline, and shows such a folder to a host so that it may prune.
package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

const suffix = ".json"

// Files returns the paths of the bundles in a folder. Each authority's are in order of slot.
func Files(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		// A dot begins the name of a file that is being written, or that a file manager added.
		if name := entry.Name(); strings.HasSuffix(name, suffix) && !strings.HasPrefix(name, ".") {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths, err
}

// roundFile is a file of one authority's outcomes, from a slot on.
type roundFile struct {
	path string
	from uint64
}

var roundFileName = regexp.MustCompile(`^(rounds-.*-)([0-9]{20})\.json$`)

// roundFiles returns each authority's files in order of slot, by the prefix of their names.
func roundFiles(dir string) (map[string][]roundFile, error) {
	paths, err := Files(dir)
	series := map[string][]roundFile{}
	for _, path := range paths {
		if parts := roundFileName.FindStringSubmatch(filepath.Base(path)); parts != nil {
			from, _ := strconv.ParseUint(parts[2], 10, 64)
			series[parts[1]] = append(series[parts[1]], roundFile{path, from})
		}
	}
	return series, err
}

// Read reads one bundle.
func Read(path string) (*qmeshv1.Bundle, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	bundle, err := verify.ReadBundle(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return bundle, nil
}
