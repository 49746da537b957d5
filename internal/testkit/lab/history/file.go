package history

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// FileName is the name of a machine's record in its output folder.
const FileName = "record.gob.gz"

// formatVersion rises whenever the meaning of a record changes.
const formatVersion = 1

// file holds the scenario beside the record, so that a folder can be checked on any machine.
type file struct {
	Version  int
	Scenario *scenario.Scenario
	Record   *Record
}

// Save writes one machine's record of a run into dir.
func Save(dir string, s *scenario.Scenario, record *Record) error {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(gob.NewEncoder(packer).Encode(file{formatVersion, s, record}), packer.Close()); err != nil {
		return fmt.Errorf("encoding the record: %w", err)
	}
	return os.WriteFile(filepath.Join(dir, FileName), packed.Bytes(), 0o644)
}

// Load reads what Save wrote.
func Load(dir string) (*scenario.Scenario, *Record, error) {
	path := filepath.Join(dir, FileName)
	packed, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	var f file
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		err = gob.NewDecoder(unpacker).Decode(&f)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s is not a whole record: %w", path, err)
	}
	if f.Version != formatVersion {
		return nil, nil, fmt.Errorf("%s has format version %d, and this lab reads %d", path, f.Version, formatVersion)
	}
	return f.Scenario, f.Record, nil
}
