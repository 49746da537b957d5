package incident

import (
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	hostFile, roundsDir = "evidence/host.json", "evidence/rounds"
	// evidenceBytes of outcomes end a file, which `qmesh verify` then checks in a few seconds.
	evidenceBytes = 1 << 20
)

// evidence writes the rounds' own.
type evidence struct {
	dir   string
	files int
	// first began the file that is being filled.
	first    archive.Round
	outcomes [][]byte
	bytes    int
}

func (e *evidence) name() string { return fmt.Sprintf("%s/%06d.json", roundsDir, e.files) }

// add returns the file in which the round will be.
func (e *evidence) add(round archive.Round) (string, error) {
	if e.files == 0 || e.bytes >= evidenceBytes || round.Source != e.first.Source || round.Authority != e.first.Authority {
		if err := e.flush(); err != nil {
			return "", err
		}
		e.files, e.first = e.files+1, round
	}
	e.outcomes, e.bytes = append(e.outcomes, round.Evidence), e.bytes+len(round.Evidence)
	return e.name(), nil
}

func (e *evidence) flush() error {
	if len(e.outcomes) == 0 {
		return nil
	}
	bundle := &qmeshv1.Bundle{Manifests: e.first.Source.GetManifests(), Outcomes: e.outcomes}
	e.outcomes, e.bytes = nil, 0
	if e.first.Source.GetCovers() == nil { // An archive's file has been cut already.
		if err := archive.CutManifests(bundle, e.first.Authority); err != nil {
			return err
		}
	}
	return e.write(e.name(), bundle)
}

func (e *evidence) write(name string, bundle *qmeshv1.Bundle) error {
	data, err := protojson.MarshalOptions{Multiline: true}.Marshal(bundle)
	if err != nil {
		return err
	}
	path := filepath.Join(e.dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o640)
}
