package main

import (
	"github.com/quarantine-mesh/qmesh/verify"
)

// checkIncident checks the evidence of `qmesh incident`, of which the first file has the manifests and the proof.
// It only counts the rounds, since there may be millions.
func (v *verifier) checkIncident(judge *verify.Judge, files []string) (*verify.Findings, error) {
	if judge.Export() == nil {
		if err := judge.Consult(files[0]); err != nil {
			return nil, err
		}
	}
	var found *verify.Findings
	for _, path := range files {
		_, report, err := judge.File(path)
		if err != nil {
			return nil, err
		}
		if v.incidentRounds += len(report.Outcomes); found == nil {
			found = report.Findings()
		} else {
			found.Unconfirmed += report.Findings().Unconfirmed
		}
	}
	return found, nil
}
