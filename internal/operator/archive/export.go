package archive

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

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
func (f *folder) lacks(export *qmeshv1.Bundle) bool {
	var number, known uint64
	if m := newestWhole(export); m != nil {
		number = m.Number
	}
	if m := newestWhole(f.judge.Export()); m != nil {
		known = m.Number
	}
	return number > known || (number == known && termsBegun(export) > termsBegun(f.judge.Export()))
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

// checkSample is the judge's Check for a file whose outcomes a signed digest vouches for. It checks the manifests, and one outcome for
// each thing that they must be able to judge. To check all would take a busy host's cores for many minutes a day.
func (f *folder) checkSample(bundle *qmeshv1.Bundle) error {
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
	_, err := f.judge.Check(sample)
	return err
}
