package verify

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
)

// Findings is what a file or a folder shows. Of an archive's outcomes, which may be millions, it has only the sums.
type Findings struct {
	Report
	Inventory
	// Unconfirmed counts the outcomes that Outcome marks so.
	Unconfirmed int `json:"unconfirmed,omitempty"`
	// Unread names the files of a folder that are not named as bundles are.
	Unread []string `json:"unread,omitempty"`
	// IsArchive is set for a folder with files of rounds, or an index. One that holds no more than exported tallies is none.
	IsArchive bool `json:"-"`
}

// Demand is what an archive must hold, beyond all that its own files show to exist.
type Demand struct {
	// Authority, unless empty, is the only one whose rounds count.
	Authority string
	// Through, unless zero, is the time up to which it must reach. Nothing else shows an archive that was cut back to an earlier run.
	Through time.Time
}

// Folder checks every file of a folder, and holds them against each other. An archive is sound if there is no error and the findings are Whole.
// Unless the judge has consulted an export, it takes the newest that the folder's indexes hold.
// Each folder in it must be sound by itself.
func (j *Judge) Folder(dir string, demand Demand) (*Findings, error) {
	paths, err := archivedir.Files(dir)
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no .json file", dir)
	}
	found, err := j.files(dir, paths, demand)
	if err != nil {
		return nil, err
	}
	if err := j.below(found, dir, Demand{Authority: demand.Authority}); err != nil {
		return nil, err
	}
	return found, nil
}

// below adds what the folders in one lack, at any depth, and names the files that are not read.
func (j *Judge) below(found *Findings, dir string, demand Demand) error {
	folders, unread, err := archivedir.Others(dir)
	if err != nil {
		return err
	}
	found.Unread = append(found.Unread, unread...)
	for _, folder := range folders {
		paths, err := archivedir.Files(folder)
		if err != nil {
			return err
		}
		inner, err := j.files(folder, paths, demand)
		if err != nil {
			return err
		}
		found.Unconfirmed += inner.Unconfirmed
		found.addAlarms(inner.Alarms)
		if !inner.Whole() {
			found.lack("a part of the archive in the folder %q: verify that by itself", folder)
		}
		for _, claim := range inner.Unvouched {
			found.Unvouched = append(found.Unvouched, fmt.Sprintf("of the folder %q %s", folder, claim))
		}
		if err := j.below(found, folder, demand); err != nil {
			return err
		}
	}
	return nil
}

func (j *Judge) files(dir string, paths []string, demand Demand) (*Findings, error) {
	if j.export == nil {
		j.ConsultIndexes(dir)
	}
	found := &Findings{}
	var files Archive
	for _, path := range paths {
		_, report, err := j.File(path)
		if err != nil {
			return nil, err
		}
		files.Add(report)
		found.add(report)
		isExport := report.Coverage == nil && report.index == nil && len(report.Outcomes) > 0 && !strings.HasPrefix(filepath.Base(path), archivedir.RoundsPrefix)
		found.IsArchive = found.IsArchive || !isExport
		if report.Coverage == nil {
			found.Outcomes = append(found.Outcomes, report.Outcomes...)
		}
	}
	if found.IsArchive {
		inventory, err := files.Inventory(demand.Authority)
		if err != nil {
			return nil, err
		}
		if number := files.undatedBy(demand.Authority); number > 0 && !inventory.Whole() {
			return nil, fmt.Errorf("%w: the archive is whole if its signer's key was replaced after its last run, so give manifest %d too", ErrCannotJudge, number)
		}
		found.Inventory = *inventory
	} else if len(paths) > 0 {
		found.lack("an index, since the folder holds only loose tallies. If they are exports, verify each by itself")
	}
	if !demand.Through.IsZero() {
		files.demandThrough(&found.Inventory, demand.Through)
	}
	return found, nil
}

// Findings returns what one file shows.
func (r *Report) Findings() *Findings {
	found := &Findings{}
	found.add(r)
	found.Outcomes = append(found.Outcomes, r.Outcomes...)
	if r.Coverage != nil {
		found.Rounds = []*Coverage{r.Coverage}
	}
	return found
}

func (f *Findings) add(report *Report) {
	f.Network, f.Manifest = report.Network, max(f.Manifest, report.Manifest)
	f.addAlarms(report.Alarms)
	for _, outcome := range report.Outcomes {
		if outcome.Unconfirmed {
			f.Unconfirmed++
		}
	}
}

func (f *Findings) addAlarms(alarms []*Alarm) {
	for _, alarm := range alarms {
		if !slices.ContainsFunc(f.Alarms, alarm.Repeats) {
			f.Alarms = append(f.Alarms, alarm)
		}
	}
}
