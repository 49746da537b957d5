package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// MaxBundle is the size of the largest file that ReadBundle takes.
const MaxBundle = 256 << 20

// ReadBundle reads what `qmesh export` or the API's Export call wrote, with or without the
// byte order mark or the UTF-16 that a Windows shell gives it. It checks no signature.
func ReadBundle(r io.Reader) (*qmeshv1.Bundle, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), MaxBundle+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxBundle {
		return nil, fmt.Errorf("larger than the limit of %d MiB", MaxBundle>>20)
	}
	bundle := &qmeshv1.Bundle{}
	// An unknown field is refused, so that no unchecked claim can ride in a file that verifies.
	if err := protojson.Unmarshal(data, bundle); err != nil {
		return nil, fmt.Errorf("not the JSON that `qmesh export` or the Export call gives: %w", err)
	}
	if len(bundle.GetManifests()) == 0 {
		return nil, errors.New("holds no manifest")
	}
	return bundle, nil
}

// Report is all that a bundle shows.
type Report struct {
	Network  string     `json:"network"`
	Manifest uint64     `json:"manifest"`
	Outcomes []*Outcome `json:"outcomes"`
	Alarms   []*Alarm   `json:"alarms"`
	// Coverage is set for a file of an archive.
	Coverage *Coverage `json:"coverage,omitempty"`
}

// Bundle checks every outcome and alarm in a bundle, on all cores, and stops if one fails.
func (n *Network) Bundle(bundle *qmeshv1.Bundle) (*Report, error) {
	outcomes, err := checkAll(bundle.GetOutcomes(), "outcomes", n.Outcome)
	if err != nil {
		return nil, err
	}
	proofs, err := checkAll(bundle.GetProofs(), "proofs", n.Proof)
	if err != nil {
		return nil, err
	}
	twins, err := checkAll(bundle.GetTwins(), "twins", n.Twin)
	if err != nil {
		return nil, err
	}
	report := &Report{Network: n.Identity(), Manifest: n.Manifest(), Outcomes: outcomes, Alarms: append(proofs, twins...)}
	if covers := bundle.GetCovers(); covers != nil {
		if report.Coverage, err = n.cover(covers, outcomes); err != nil {
			return nil, verdict("the range of slots", err)
		}
	}
	return report, nil
}

func checkAll[T any](list [][]byte, field string, check func([]byte) (T, error)) ([]T, error) {
	checked := make([]T, len(list))
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < len(list) && failed.Err() == nil; i++ {
		group.Go(func() (err error) {
			if checked[i], err = check(list[i]); err != nil {
				return fmt.Errorf("%s[%d]: %w", field, i, err)
			}
			return nil
		})
	}
	return checked, group.Wait()
}
