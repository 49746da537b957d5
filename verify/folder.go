package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/archivedir"
)

// Findings is what a file or a folder shows. Of an archive's outcomes, which may be millions, it has only the sums.
type Findings struct {
	Report
	Inventory
	// Unconfirmed counts the outcomes that Outcome marks so.
	Unconfirmed int `json:"unconfirmed,omitempty"`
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
func (j *Judge) Folder(dir string, demand Demand) (*Findings, error) {
	paths, err := archivedir.Files(dir)
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no .json file", dir)
	}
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
		found.IsArchive = found.IsArchive || report.Coverage != nil || len(report.Outcomes) == 0
		if report.Coverage == nil {
			found.Outcomes = append(found.Outcomes, report.Outcomes...)
		}
	}
	if found.IsArchive {
		inventory, err := files.Inventory(demand.Authority)
		if err != nil {
			return nil, err
		}
		found.Inventory = *inventory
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
	for _, alarm := range report.Alarms {
		if !slices.ContainsFunc(f.Alarms, alarm.Repeats) {
			f.Alarms = append(f.Alarms, alarm)
		}
	}
	for _, outcome := range report.Outcomes {
		if outcome.Unconfirmed {
			f.Unconfirmed++
		}
	}
}
