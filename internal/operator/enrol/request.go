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
	label = "QMESH ENROLMENT V1"
	// Extension ends the name of each enrolment file in the operator's folder.
	Extension = ".enrolment"
)

// A host enrols before there is a network to name.
func digest(host manifest.Host) keys.Hash {
	fingerprint := host.Fingerprint()
	return keys.Digest(keys.Hash{}, 1, "enrolment", fingerprint[:])
}

// Request returns a host's entry for the manifest, and a text file that holds it, signed by the host.
func Request(name, address string, signer keys.Signer, seats int) (manifest.Host, []byte, error) {
	if seats < 1 || seats > manifest.MaxSeats {
		return manifest.Host{}, nil, fmt.Errorf("%d seats: a host has 1 to %d", seats, manifest.MaxSeats)
	}
	host := setup.Enrol(name, address, signer, seats)
	if err := cmp.Or(host.Validate(), CheckAddress(&host)); err != nil {
		return host, nil, err
	}
	var w wire.Writer
	manifest.PutHost(&w, host)
	signature := signer.Sign(digest(host))
	w.Raw(signature[:])
	return host, pem.EncodeToMemory(&pem.Block{Type: label, Bytes: w}), nil
}

func parse(file []byte) (manifest.Host, error) {
	block, _ := pem.Decode(file)
	if block == nil || block.Type != label {
		return manifest.Host{}, errors.New("not a file that `qmesh enrol` wrote")
	}
	r := wire.NewReader(block.Bytes)
	host := manifest.ReadHost(r)
	var signature keys.Signature
	r.Fill(signature[:])
	if err := r.Finish(); err != nil {
		return host, err
	}
	if host.Retired || !keys.Standard.Verify(host.Key, digest(host), signature) {
		return host, errors.New("changed since its host signed it")
	}
	return host, nil
}

func read(path string) (manifest.Host, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return manifest.Host{}, err
	}
	host, err := parse(file)
	if err != nil {
		return host, fmt.Errorf("%s: %w", path, err)
	}
	return host, nil
}

// ReadAll returns the enrolments in a folder, by host name.
func ReadAll(dir string) (map[string]manifest.Host, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return filepath.Ext(entry.Name()) != Extension })
	enrolled, failures := make([]manifest.Host, len(entries)), make([]error, len(entries))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range entries {
		group.Go(func() error {
			enrolled[i], failures[i] = read(filepath.Join(dir, entry.Name()))
			return failures[i]
		})
	}
	if group.Wait() != nil {
		return nil, cmp.Or(failures...) // The first by name, whichever was read first.
	}
	hosts, sources := map[string]manifest.Host{}, map[string]string{}
	for i, host := range enrolled {
		path := filepath.Join(dir, entries[i].Name())
		if other, twice := sources[host.Name]; twice {
			return nil, fmt.Errorf("%s and %s both enrol host %q: keep the newer one", other, path, host.Name)
		}
		hosts[host.Name], sources[host.Name] = host, path
	}
	return hosts, nil
}
