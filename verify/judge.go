package verify

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Judge checks files. A file never changes, and so cannot tell what later manifests did to its
// terms. The judge takes that from an export of all manifests, or from an index that holds one.
type Judge struct {
	// Open returns the network of some manifests, if it is the trusted one.
	Open func(manifests [][]byte) (*Network, error)

	// export is nil until one has been consulted, and whole is what it shows.
	export *qmeshv1.Bundle
	whole  *Network
}

// Consult has all later files judged by an export of the manifests.
func (j *Judge) Consult(path string) error {
	export, err := ReadFile(path)
	if err != nil {
		return err
	}
	if err := j.consult(export); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (j *Judge) consult(export *qmeshv1.Bundle) error {
	whole, err := j.Open(export.GetManifests())
	if err == nil {
		err = whole.Learn(export.GetBoundaries()...)
	}
	if err == nil {
		j.export, j.whole = export, whole
	}
	return err
}

// ConsultIndexes is Consult for the newest of a folder's indexes that holds an export. A bad index shows when it is checked itself.
func (j *Judge) ConsultIndexes(dir string) {
	paths, _ := archivedir.SignedIndexes(dir)
	for _, path := range slices.Backward(paths) {
		bundle, _ := ReadFile(path)
		if hasWholeManifest(bundle) && j.consult(bundle) == nil {
			return
		}
	}
}

// hasWholeManifest is false for a bundle that has only an excerpt of its newest manifest.
func hasWholeManifest(bundle *qmeshv1.Bundle) bool {
	chain, err := manifest.NewChain(keys.Standard, bundle.GetManifests()...)
	if err != nil {
		return false
	}
	m, _ := chain.At(chain.Latest().Number)
	return m != nil
}

// Export returns the one that has been consulted, or nil. The caller must not change it.
func (j *Judge) Export() *qmeshv1.Bundle { return j.export }

// Check checks all that a bundle holds.
func (j *Judge) Check(bundle *qmeshv1.Bundle) (*Report, error) {
	own, err := j.Open(bundle.GetManifests())
	// The export has every manifest, so it does not matter if an old file's do not reach the trusted one.
	if j.whole != nil && (errors.Is(err, ErrCannotJudge) || (err == nil && own.Manifest() <= j.whole.Manifest())) {
		report, wholeErr := j.whole.Bundle(bundle)
		if err != nil || own.Manifest() < j.whole.Manifest() || !errors.Is(wholeErr, ErrCannotJudge) {
			return report, wholeErr
		}
	}
	if err != nil {
		return nil, err
	}
	return own.Bundle(bundle)
}

// File reads and checks a bundle.
func (j *Judge) File(path string) (*qmeshv1.Bundle, *Report, error) {
	bundle, err := ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	report, err := j.Check(bundle)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return bundle, report, nil
}
