package archive

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Judge checks files. A file never changes, and so cannot tell what later manifests did to its
// terms. The judge takes that from an export of all manifests, or from an index that holds one.
type Judge struct {
	// Open returns the network of some manifests, if it is the trusted one.
	Open func(manifests [][]byte) (*verify.Network, error)

	// export is nil until one has been consulted, and whole is what it shows.
	export *qmeshv1.Bundle
	whole  *verify.Network
}

// Consult has all later files judged by an export of the manifests.
func (j *Judge) Consult(path string) error {
	export, err := Read(path)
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
	paths, _ := signedIndexes(dir)
	for _, path := range slices.Backward(paths) {
		bundle, _ := Read(path)
		if newestWhole(bundle) != nil && j.consult(bundle) == nil {
			return
		}
	}
}

// newestWhole returns a bundle's newest manifest, or nil if it has only an excerpt.
func newestWhole(bundle *qmeshv1.Bundle) *manifest.Manifest {
	chain, err := manifest.NewChain(keys.Standard, bundle.GetManifests()...)
	if err != nil {
		return nil
	}
	m, _ := chain.At(chain.Latest().Number)
	return m
}

// lacks reports whether an export says more about terms than the one that has been consulted.
func (j *Judge) lacks(export *qmeshv1.Bundle) bool {
	number, known := uint64(0), uint64(1)
	if m := newestWhole(export); m != nil {
		number = m.Number
	}
	if m := newestWhole(j.export); m != nil {
		known = m.Number
	}
	return number > known || (number == known && termsBegun(export) > termsBegun(j.export))
}

// termsBegun returns a number that rises whenever some authority's next term begins.
func termsBegun(export *qmeshv1.Bundle) (sum uint64) {
	for _, encoded := range export.GetBoundaries() {
		if b, err := tally.Decode(encoded, tally.ReadBoundaries); err == nil {
			sum += b.Last().Term
		}
	}
	return sum
}

// Check checks all that a bundle holds.
func (j *Judge) Check(bundle *qmeshv1.Bundle) (*verify.Report, error) {
	own, err := j.Open(bundle.GetManifests())
	// The export has every manifest, so it does not matter if an old file's do not reach the trusted one.
	if j.whole != nil && (errors.Is(err, verify.ErrCannotJudge) || (err == nil && own.Manifest() <= j.whole.Manifest())) {
		report, wholeErr := j.whole.Bundle(bundle)
		if err != nil || own.Manifest() < j.whole.Manifest() || !errors.Is(wholeErr, verify.ErrCannotJudge) {
			return report, wholeErr
		}
	}
	if err != nil {
		return nil, err
	}
	return own.Bundle(bundle)
}

// File reads and checks a bundle.
func (j *Judge) File(path string) (*qmeshv1.Bundle, *verify.Report, error) {
	bundle, err := Read(path)
	if err != nil {
		return nil, nil, err
	}
	report, err := j.Check(bundle)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return bundle, report, nil
}

// checkSample is Check for a file whose outcomes a signed digest vouches for. It checks the manifests, and one outcome for
// each thing that they must be able to judge. To check all would take a busy host's cores for many minutes a day.
func (j *Judge) checkSample(bundle *qmeshv1.Bundle) error {
	sample, seen := proto.CloneOf(bundle), map[string]bool{}
	sample.Outcomes = nil
	for i, encoded := range bundle.GetOutcomes() {
		evidence, err := tally.DecodeEvidence(encoded)
		if err != nil {
			return fmt.Errorf("outcomes[%d]: %w", i, err)
		}
		kind := fmt.Sprint(evidence.Terms(), evidence.Record.Saved(), evidence.Record.Motion.Legacy, string(encoded[min(len(evidence.Record.Encode()), len(encoded)):]))
		if !seen[kind] || i == len(bundle.GetOutcomes())-1 {
			sample.Outcomes, seen[kind] = append(sample.Outcomes, encoded), true
		}
	}
	_, err := j.Check(sample)
	return err
}
