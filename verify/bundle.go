package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// MaxBundle is the size of the largest file that ReadBundle takes. A manifest counts only by its difference from an earlier one.
const MaxBundle = 256 << 20

// ReadBundle reads what `qmesh export` or the API's Export call wrote, with or without the
// byte order mark or the UTF-16 that a Windows shell gives it. It checks no signature.
func ReadBundle(r io.Reader) (*qmeshv1.Bundle, error) {
	manifests, rest, err := splitBundle(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	if errors.Is(err, errTooLarge) {
		return nil, err
	}
	bundle := &qmeshv1.Bundle{}
	if err == nil {
		// An unknown field is refused, so that no unchecked claim can ride in a file that verifies.
		err = protojson.Unmarshal(rest, bundle)
	}
	if err != nil {
		return nil, fmt.Errorf("not the JSON that `qmesh export` or the Export call gives: %w", err)
	}
	bundle.Manifests = manifests
	if len(bundle.GetManifests()) == 0 {
		return nil, errors.New("holds no manifest")
	}
	return bundle, nil
}

// ReadFile is ReadBundle for a file, which its errors name.
func ReadFile(path string) (*qmeshv1.Bundle, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	bundle, err := ReadBundle(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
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

	index *index
	// authorities names those that the file's newest manifest has or had, and retired the latter.
	authorities, retired []string
}

// Bundle checks every outcome and alarm in a bundle, on all cores, and stops if one fails.
func (n *Network) Bundle(bundle *qmeshv1.Bundle) (*Report, error) {
	if err := n.Learn(bundle.GetBoundaries()...); err != nil {
		return nil, err
	}
	outcomes, err := n.outcomes(bundle.GetOutcomes())
	if err != nil {
		return nil, err
	}
	proofs, err := checkAll(bundle.GetProofs(), "proofs", 1, singly(n.Proof))
	if err != nil {
		return nil, err
	}
	twins, err := checkAll(bundle.GetTwins(), "twins", 1, singly(n.Twin))
	if err != nil {
		return nil, err
	}
	report := &Report{Network: n.Identity(), Manifest: n.Manifest(), Outcomes: outcomes, Alarms: append(proofs, twins...)}
	if bundle.GetIndex() != nil {
		report.index, err = n.index(bundle.GetIndex())
		if err != nil {
			return nil, err
		}
	}
	for _, a := range n.chain.Latest().Authorities {
		report.authorities = append(report.authorities, a.Name)
		if a.Retired {
			report.retired = append(report.retired, a.Name)
		}
	}
	if bundle.GetCovers() != nil {
		report.Coverage, err = n.cover(bundle, outcomes)
		if err != nil {
			return nil, verdict("the range of slots", err)
		}
	}
	return report, nil
}

func (n *Network) outcomes(list [][]byte) ([]*Outcome, error) {
	const mostTogether = 32
	together := min(mostTogether, len(list)/runtime.GOMAXPROCS(0)+1)
	return checkAll(list, "outcomes", together, func(some [][]byte) func(int) (*Outcome, error) {
		all := n.checkSignatures(some)
		return func(i int) (*Outcome, error) { return n.outcome(all[i], n.mayPredateBoundaries) }
	})
}

// checker does the work that some items share, and returns the function that finishes each.
type checker[T any] func(some [][]byte) func(i int) (T, error)

func singly[T any](check func([]byte) (T, error)) checker[T] {
	return func(some [][]byte) func(int) (T, error) {
		return func(i int) (T, error) { return check(some[i]) }
	}
}

func checkAll[T any](list [][]byte, field string, together int, check checker[T]) ([]T, error) {
	checked := make([]T, len(list))
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < len(list) && failed.Err() == nil; first += together {
		group.Go(func() (err error) {
			some := list[first:min(first+together, len(list))]
			finish := check(some)
			for i := range some {
				if checked[first+i], err = finish(i); err != nil {
					return fmt.Errorf("%s[%d]: %w", field, first+i, err)
				}
			}
			return nil
		})
	}
	return checked, group.Wait()
}
