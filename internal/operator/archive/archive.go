// Package archive copies a host's outcomes and alarms into a folder of bundles, which the package
// verify checks offline, and shows such a folder to a host so that it may prune.
package archive

import (
	"fmt"
	"os"
	"path/filepath"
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
