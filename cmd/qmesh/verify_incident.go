package main

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/operator/incident"
	"github.com/quarantine-mesh/qmesh/verify"
)

// checkFolder takes a folder for an incident's only if it holds nothing else, so that no file's name can choose that check for an archive.
func (v *verifier) checkFolder(judge *verify.Judge, dir string) (*verify.Findings, error) {
	contents, err := incident.ContentsOf(dir)
	if err != nil {
		return nil, err
	}
	if contents.Evidence != nil && contents.Others == nil && v.through == "" {
		return v.checkIncident(judge, contents)
	}
	return judge.Folder(dir, verify.Demand{Authority: v.authority, Through: v.throughTime})
}

// checkIncident checks the evidence of `qmesh incident`, of which the first file has the manifests and the proof.
// It only counts the rounds, since there may be millions.
func (v *verifier) checkIncident(judge *verify.Judge, contents incident.Contents) (*verify.Findings, error) {
	files := contents.Evidence
	if judge.Export() == nil {
		if err := judge.Consult(files[0]); err != nil {
			return nil, err
		}
	}
	var found *verify.Findings
	for _, path := range files {
		bundle, report, err := judge.File(path)
		if err != nil {
			return nil, err
		}
		if bundle.GetCovers() != nil || bundle.GetIndex() != nil {
			return nil, fmt.Errorf("%s is a file of an archive, and lies among the evidence of an incident: move it back", path)
		}
		if v.incidentRounds += len(report.Outcomes); found == nil {
			found = report.Findings()
		} else {
			found.Unconfirmed += report.Findings().Unconfirmed
		}
	}
	lacks, err := contents.Lacks(len(found.Alarms), v.incidentRounds)
	found.Lacks, found.Unread, v.incident = lacks, contents.Unread, true
	return found, err
}
