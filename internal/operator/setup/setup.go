// Package setup makes a whole network in one place: keys, first manifest and
// host folders. It suits trials and the lab; in the field each host makes its own key.
package setup

import (
	"cmp"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Network is a new network with all its secrets.
type Network struct {
	Chain    *manifest.Chain
	Operator keys.Secret
	Secrets  []keys.Secret // By host.
}

// Build completes body and signs it as a first manifest. The caller gives each
// host's name and address, the links, agents and authorities; Build adds keys,
// terms and defaults. The same seed and body give the same network.
func Build(suite keys.Suite, seed keys.Seed, body manifest.Body) (*Network, error) {
	secret := func(label string) keys.Secret {
		return keys.Secret{Signing: seed.Derive(label), Credentials: seed.Derive(label + " credentials")}
	}
	n := &Network{Operator: secret("operator"), Secrets: make([]keys.Secret, len(body.Hosts))}
	operator := suite.NewSigner(n.Operator.Signing)
	body.Number, body.Operators, body.Threshold = 1, []keys.Public{operator.Public()}, 1
	body.Hosts, body.Authorities = slices.Clone(body.Hosts), slices.Clone(body.Authorities)
	Complete(&body)

	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for id, seats := range SeatsNeeded(&body) {
		group.Go(func() error {
			n.Secrets[id] = secret("host " + strconv.Itoa(id))
			host := &body.Hosts[id]
			*host = Enrol(host.Name, host.Address, suite.NewSigner(n.Secrets[id].Signing), max(seats, len(host.Seats), 1))
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	draft := manifest.Draft{Body: body}
	draft.Sign(operator)
	var err error
	n.Chain, err = manifest.NewChain(suite, draft.Encode())
	return n, err
}

// Complete puts a body's links and voters in order, and fills in the defaults.
func Complete(body *manifest.Body) {
	body.Settings = cmp.Or(body.Settings, manifest.DefaultSettings)
	if body.FirstLayout {
		body.Settings.Version = 1 // That layout was written in no other.
	}
	body.Archivers = slices.Compact(slices.Sorted(slices.Values(body.Archivers)))
	body.Links = slices.Clone(body.Links)
	for i, link := range body.Links {
		body.Links[i] = manifest.Link{A: min(link.A, link.B), B: max(link.A, link.B)}
	}
	slices.SortFunc(body.Links, manifest.CompareLinks)
	body.Links = slices.Compact(body.Links)
	for i := range body.Authorities {
		a := &body.Authorities[i]
		a.Voters = slices.Sorted(slices.Values(a.Voters))
		a.Term = cmp.Or(a.Term, body.Number)
		a.Period = cmp.Or(a.Period, 2*time.Second)
		a.Deadline = cmp.Or(a.Deadline, a.Period)
		a.WinPermille = cmp.Or(a.WinPermille, 500)
		a.Caps = a.OrDefault()
	}
}

// SeatsNeeded returns, for each host, the most agents that it has in one electorate.
func SeatsNeeded(body *manifest.Body) []int {
	needed := make([]int, len(body.Hosts))
	for id := range body.Authorities {
		for host, agents := range body.AgentsByHost(manifest.AuthorityID(id)) {
			needed[host] = max(needed[host], agents)
		}
	}
	return needed
}

// Enrol returns the manifest's entry for the host that holds signer.
func Enrol(name, address string, signer keys.Signer, seats int) manifest.Host {
	host := manifest.Host{Name: name, Address: address, Key: signer.Public(), Seal: signer.SealKey()}
	for seat := range seats {
		host.Seats = append(host.Seats, manifest.Seat{Key: signer.SeatKey(seat), Possession: signer.Possession(seat)})
	}
	return host
}

// Credential returns an agent's bearer token.
func (n *Network) Credential(agent manifest.AgentID) string {
	a := n.Chain.Latest().Agents[agent]
	return n.Secrets[a.Host].Credential(a.Name)
}

// WriteHost makes a host's folder, with its key and the example config. The manifest is
// a hard link to the file at manifestPath, since hundreds of folders hold the same one.
func (n *Network) WriteHost(folder config.Folder, id manifest.HostID, manifestPath string) error {
	if err := os.MkdirAll(filepath.Dir(folder.ManifestFile(1)), 0o750); err != nil {
		return err
	}
	if err := config.SaveKey(folder.KeyFile(), n.Secrets[id]); err != nil {
		return err
	}
	if err := folder.MarkUnstarted(); err != nil {
		return err
	}
	if err := os.Link(manifestPath, folder.ManifestFile(1)); err != nil {
		return err
	}
	return disk.WriteNew(folder.ConfigFile(), config.Example, 0o640)
}
