package enrol

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// CheckProofs refuses a later manifest that rotates a key which one of the exports in a folder convicts.
func CheckProofs(chain *manifest.Chain, later *manifest.Body, dir string, remark func(string)) error {
	if len(Rotated(chain, later)) == 0 {
		return nil
	}
	guilty, err := convictions(chain, dir, remark)
	if err != nil {
		return err
	}
	return change.CheckCulprits(chain, later, guilty)
}

// convictions judges the exports in a folder. A stolen host may have written a file, so one that proves nothing only gets a remark.
func convictions(chain *manifest.Chain, dir string, remark func(string)) (guilty []blame.Finding, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	judged, convicted := map[keys.Hash]bool{}, map[keys.Public]bool{}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		proofs, err := readProofs(path)
		if errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		for i := 0; i < len(proofs) && !errors.Is(err, proof.ErrFalse); i++ {
			if hash := keys.Sum(proofs[i]); !judged[hash] {
				judged[hash] = true
				finding, failure := judge(chain, proofs[i])
				if failure != nil {
					err = failure
				} else if !convicted[finding.Key] {
					guilty, convicted[finding.Key] = append(guilty, finding), true
				}
			}
		}
		if err != nil {
			remark(fmt.Sprintf("%s is passed over, in part or in whole: %v", path, err))
		}
	}
	return guilty, nil
}

// Rotated returns the hosts that a later manifest gives new keys without readmitting them. chain is nil for a first manifest.
func Rotated(chain *manifest.Chain, later *manifest.Body) (hosts []manifest.HostID) {
	if chain == nil {
		return nil
	}
	last := chain.Latest()
	for id, host := range last.Hosts {
		if later.RotatesOut(last, manifest.HostID(id), host.Key) || later.Reinstates(last, manifest.HostID(id), host.Key) {
			hosts = append(hosts, manifest.HostID(id))
		}
	}
	return hosts
}

func judge(chain *manifest.Chain, encoded []byte) (blame.Finding, error) {
	p, err := proof.Decode(encoded)
	if err != nil {
		return blame.Finding{}, err
	}
	return proof.Verify(chain, p)
}

// readProofs takes an export, which need hold no manifests.
func readProofs(path string) ([][]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), verify.MaxBundle))
	if err != nil {
		return nil, err
	}
	var bundle qmeshv1.Bundle
	if err := protojson.Unmarshal(text, &bundle); err != nil {
		return nil, fmt.Errorf("not the JSON that `qmesh export` gives: %w", err)
	}
	return bundle.GetProofs(), nil
}
