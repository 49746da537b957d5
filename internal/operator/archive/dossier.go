package archive

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/archivedir"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Dossier is what is held against one host.
type Dossier struct {
	// Bundle has its proofs and twin alarms, with the fullest manifests and the boundaries that are to be had.
	Bundle *qmeshv1.Bundle
	// Accused, unless zero, is when the source had the first of those, by its own word. Taken is the date of all that it holds.
	Accused, Taken time.Time
}

// ReadDossier collects a host's from an archive.
func ReadDossier(dir, host string, open func(manifests [][]byte) (*verify.Network, error)) (Dossier, error) {
	d, judge := Dossier{Bundle: &qmeshv1.Bundle{}}, verify.Judge{Open: open}
	judge.ConsultIndexes(dir)
	d.Bundle.Boundaries = judge.Export().GetBoundaries()
	paths, err := archivedir.Files(dir)
	if err != nil {
		return d, err
	}
	if len(paths) == 0 {
		return d, fmt.Errorf("%s holds nothing written by `qmesh archive`", dir)
	}
	var indexes verify.Archive
	var fullest uint64
	for _, path := range paths { // Alarms come first, then the indexes from the oldest, and then the rounds.
		if strings.HasPrefix(filepath.Base(path), "rounds-") && d.Bundle.Manifests != nil {
			continue
		}
		bundle, err := verify.ReadFile(path)
		if err != nil {
			return d, err
		}
		bundle.Outcomes, bundle.Covers = nil, nil // An archive with no index has its manifests only beside those.
		report, err := judge.Check(bundle)
		if err != nil {
			return d, fmt.Errorf("%s: %w", path, err)
		}
		if m := newestWhole(bundle); m != nil && m.Number > fullest {
			d.Bundle.Manifests, fullest = bundle.GetManifests(), m.Number
		} else if fullest == 0 {
			d.Bundle.Manifests = bundle.GetManifests()
		}
		for at, evidence := range slices.Concat(bundle.GetProofs(), bundle.GetTwins()) {
			if alarm := report.Alarms[at]; alarm.Host == host && alarm.Guilty {
				d.Bundle.Proofs = append(d.Bundle.Proofs, evidence)
			} else if alarm.Host == host {
				d.Bundle.Twins = append(d.Bundle.Twins, evidence)
			}
		}
		indexes.Add(report)
		d.Taken = indexes.LastSigned()
		if index := bundle.GetIndex(); d.Accused.IsZero() && slices.Contains(slices.Concat(index.GetProofs(), index.GetTwins()), host) {
			d.Accused = d.Taken
		}
	}
	return d, nil
}
