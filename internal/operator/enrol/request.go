// Package enrol turns hosts' public keys and the operator's files into manifests.
// No private key of a host ever comes here.
package enrol

import (
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
)

const (
	label                                         = "QMESH ENROLMENT V1"
	purposeEnrolment, purposeVoucher keys.Purpose = "enrolment", "next key"
	// Extension ends the name of each enrolment file in the operator's folder.
	Extension = ".enrolment"
)

// A host enrols before there is a network to name.
func digest(purpose keys.Purpose, host manifest.Host) keys.Hash {
	fingerprint := host.Fingerprint()
	return keys.Digest(keys.Hash{}, 1, purpose, fingerprint[:])
}

// enrolment is what a file holds. In that of a next key, the host's present key vouches that both are on one machine.
type enrolment struct {
	manifest.Host
	voucher keys.Signature
}

// Request returns a host's entry for the manifest, and a text file that holds it, signed by the host.
// present is the key that signer is to replace on the same machine, or nil.
func Request(name, address string, signer, present keys.Signer, seats int) (manifest.Host, []byte, error) {
	if seats < 1 || seats > manifest.MaxSeats {
		return manifest.Host{}, nil, fmt.Errorf("%d seats: a host has 1 to %d", seats, manifest.MaxSeats)
	}
	host := setup.Enrol(name, address, signer, seats)
	if err := cmp.Or(host.Validate(), CheckAddress(&host)); err != nil {
		return host, nil, err
	}
	var w wire.Writer
	manifest.PutHost(&w, host)
	signature := signer.Sign(digest(purposeEnrolment, host))
	w.Raw(signature[:])
	if present != nil {
		voucher := present.Sign(digest(purposeVoucher, host))
		w.Raw(voucher[:])
	}
	return host, pem.EncodeToMemory(&pem.Block{Type: label, Bytes: w}), nil
}

func parse(file []byte) (e enrolment, err error) {
	block, _ := pem.Decode(file)
	if block == nil || block.Type != label {
		return e, errors.New("not a file that `qmesh enrol` wrote")
	}
	r := wire.NewReader(block.Bytes)
	e.Host = manifest.ReadHost(r)
	var signature keys.Signature
	if r.Fill(signature[:]); r.Left() > 0 {
		r.Fill(e.voucher[:])
	}
	if err := r.Finish(); err != nil {
		return e, err
	}
	if e.Retired || !keys.Standard.Verify(e.Key, digest(purposeEnrolment, e.Host), signature) {
		return e, errors.New("changed since its host signed it")
	}
	return e, nil
}

func read(path string) (enrolment, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return enrolment{}, err
	}
	e, err := parse(file)
	if err != nil {
		return e, fmt.Errorf("%s: %w", path, err)
	}
	return e, nil
}

// ReadAll returns the enrolments in a folder, and their vouchers, by host name.
func ReadAll(dir string) (map[string]manifest.Host, map[string]keys.Signature, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return filepath.Ext(entry.Name()) != Extension })
	enrolled, failures := make([]enrolment, len(entries)), make([]error, len(entries))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range entries {
		group.Go(func() error {
			enrolled[i], failures[i] = read(filepath.Join(dir, entry.Name()))
			return failures[i]
		})
	}
	if group.Wait() != nil {
		return nil, nil, cmp.Or(failures...) // The first by name, whichever was read first.
	}
	hosts, vouchers, sources := map[string]manifest.Host{}, map[string]keys.Signature{}, map[string]string{}
	for i, host := range enrolled {
		path := filepath.Join(dir, entries[i].Name())
		if other, twice := sources[host.Name]; twice {
			return nil, nil, fmt.Errorf("%s and %s both enrol host %q: keep the newer one", other, path, host.Name)
		}
		hosts[host.Name], vouchers[host.Name], sources[host.Name] = host.Host, host.voucher, path
	}
	return hosts, vouchers, nil
}
