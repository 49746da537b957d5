// Package report turns a run's records into result.json, report.html and a summary for the terminal.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// Judge merges and checks the records in recordDirs, writes result.json and report.html into outDir,
// and prints a summary. It returns the lab's exit status, or an error if the run could not be judged.
func Judge(outDir string, recordDirs []string, summary io.Writer) (status int, err error) {
	p, record, err := load(recordDirs)
	if err != nil {
		return 0, err
	}
	verifier, err := check.NewVerifier(p, record.Manifests, record.Boundaries)
	if err != nil {
		return 0, fmt.Errorf("the record's manifests: %w", err)
	}
	return Publish(outDir, p, check.Run(p, record, verifier), summary)
}

// Publish writes a result's files into outDir, prints its summary, and returns the lab's exit status.
func Publish(outDir string, p *plan.Plan, result *check.Result, summary io.Writer) (status int, err error) {
	if err := write(outDir, p, result); err != nil {
		return 0, err
	}
	_, err = fmt.Fprintf(summary, "%s\nThe figures are in %s, and the report in %s.\n",
		summarize(p, result), filepath.Join(outDir, resultFile), filepath.Join(outDir, pageFile))
	return result.Status(), err
}

const (
	resultFile = "result.json"
	pageFile   = "report.html"
)

func load(dirs []string) (*plan.Plan, *history.Record, error) {
	var first *scenario.Scenario
	var records []*history.Record
	for _, dir := range dirs {
		s, record, err := history.Load(dir)
		if err != nil {
			return nil, nil, err
		}
		if first == nil {
			first = s
		}
		s.Path = first.Path // Machines may keep the file in different places.
		if !reflect.DeepEqual(s, first) {
			return nil, nil, fmt.Errorf("%s and %s hold runs of different scenarios", dirs[0], dir)
		}
		records = append(records, record)
	}
	if first == nil {
		return nil, nil, errors.New("no record to check")
	}
	p := plan.New(first)
	record, err := history.Merge(p, records)
	return p, record, err
}

func write(dir string, p *plan.Plan, result *check.Result) error {
	figures, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	page, err := renderPage(p, result)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, resultFile), append(figures, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, pageFile), page, 0o644))
}
