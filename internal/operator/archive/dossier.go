package archive

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Dossier is what is held against one host.
type Dossier struct {
	// Bundle has its proofs and twin alarms, with the fullest manifests and the boundaries that are to be had.
	Bundle *qmeshv1.Bundle
	// Accused, unless zero, is when the source had the first of those, by its own word. Taken is the date of all that it holds.
	Accused, Taken time.Time
	// Convicted holds the keys of other hosts that are proved guilty, in hex, each with a time before which the source did not know that.
	Convicted map[string]time.Time
	// Lacks names what the source should hold, and may not.
	Lacks []string
}

// ReadDossier collects a host's from an archive, which should reach to a date.
func ReadDossier(dir, host string, until time.Time, open func(manifests [][]byte) (*verify.Network, error)) (Dossier, error) {
	d, judge := Dossier{Bundle: &qmeshv1.Bundle{}, Convicted: map[string]time.Time{}}, verify.Judge{Open: open}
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
	var alarms []*verify.Alarm
	for _, path := range paths { // Alarms come first, then the indexes from the oldest, and then the rounds.
		if strings.HasPrefix(filepath.Base(path), archivedir.RoundsPrefix) && d.Bundle.Manifests != nil {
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
			if alarm := report.Alarms[at]; !slices.ContainsFunc(alarms, alarm.Repeats) {
				alarms = append(alarms, alarm)
				d.add(host, alarm, evidence)
			}
		}
		indexes.Add(report)
		d.Taken = indexes.LastSigned()
		if index := bundle.GetIndex(); d.Accused.IsZero() && slices.Contains(slices.Concat(index.GetProofs(), index.GetTwins()), host) {
			d.Accused = d.Taken
		}
		d.noteUnlisted(alarms, bundle.GetIndex())
	}
	d.doubtIndexes(&indexes, host, until, alarms)
	return d, nil
}

// doubtIndexes names what an archive's indexes cannot vouch for.
func (d *Dossier) doubtIndexes(indexes *verify.Archive, host string, until time.Time, alarms []*verify.Alarm) {
	d.Lacks = indexes.LostAlarms()
	doubted := []string{host}
	for _, alarm := range alarms {
		if alarm.Guilty && !slices.Contains(doubted, alarm.Host) {
			doubted = append(doubted, alarm.Host)
		}
	}
	for _, signer := range doubted {
		if indexes.SignedBy(signer) {
			d.Lacks = append(d.Lacks, fmt.Sprintf("whatever %s has left out of this archive, whose indexes it signed", signer))
		}
	}
	if d.Taken.IsZero() {
		d.Lacks = append(d.Lacks, "proofs, since the archive has no signed index that lists them")
		return
	}
	if vouched := indexes.VouchedUntil(); vouched.Before(d.Taken) {
		d.Lacks = append(d.Lacks, fmt.Sprintf("all that came after %s UTC, when the key that signed the last index was replaced", vouched.UTC().Format(timeLayout)))
	} else if d.Taken.Before(until) {
		d.Lacks = append(d.Lacks, fmt.Sprintf("all that came after the archive's last run, at %s UTC", d.Taken.UTC().Format(timeLayout)))
	}
	if hearing, found := hearingIn(indexes.LastIndex()); found {
		d.Lacks = append(d.Lacks, hearing.Lacks(host, d.Bundle)...)
	} else {
		d.Lacks = append(d.Lacks, "proofs and manifests, since the archive's last run did not note whom its host heard: run `qmesh archive` again")
	}
}

func (d *Dossier) add(host string, alarm *verify.Alarm, evidence []byte) {
	switch {
	case alarm.Host == host && alarm.Guilty:
		d.Bundle.Proofs = append(d.Bundle.Proofs, evidence)
	case alarm.Host == host:
		d.Bundle.Twins = append(d.Bundle.Twins, evidence)
	case alarm.Guilty:
		d.Convicted[alarm.Key] = time.Time{}
	}
}

// noteUnlisted dates the convictions that came after an index.
func (d *Dossier) noteUnlisted(alarms []*verify.Alarm, index *qmeshv1.ArchiveIndex) {
	for _, alarm := range alarms {
		if _, other := d.Convicted[alarm.Key]; other && index != nil && !slices.Contains(index.GetProofs(), alarm.Host) {
			d.Convicted[alarm.Key] = d.Taken
		}
	}
}
