package director

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// installEvery is how long the operator tries one host, and how often it tries again while none is up.
const installEvery = time.Second

// Manifests returns the files of the run's manifests so far.
func (d *Director) Manifests() [][]byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.chain.Files()
}

func (d *Director) revoked() []int {
	return d.hostsUnder(func(e *effect) bool { return e.phase == inForce && e.Do == scenario.Revoke })
}

// readmit brings hosts back clean: with new keys and an empty disk, and free of earlier attacks and revocations.
func (d *Director) readmit(hosts []int) error {
	hosts = slices.Clone(hosts)
	for i := range d.effects {
		if e := &d.effects[i]; e.Do == scenario.Revoke || e.Do.IsAttack() {
			e.hosts = slices.DeleteFunc(e.hosts, func(host int) bool { return slices.Contains(hosts, host) })
		}
	}
	return d.rekey(hosts, true)
}

// rotate gives hosts new keys, and leaves them their disks. It passes over those that only a readmission may bring back.
func (d *Director) rotate(hosts []int) error {
	out := slices.Concat(d.revoked(), d.colluders())
	return d.rekey(slices.DeleteFunc(slices.Clone(hosts), func(host int) bool { return slices.Contains(out, host) }), false)
}

func (d *Director) rekey(hosts []int, rebuilt bool) error {
	if len(hosts) == 0 {
		return nil
	}
	secrets := map[int]keys.Secret{}
	var readmitted []manifest.HostID
	for _, host := range hosts {
		if rebuilt {
			readmitted = append(readmitted, manifest.HostID(host))
		}
		secret := d.Network.Secrets[host] // Its agents keep their credentials.
		secret.Signing = secret.Signing.Derive(fmt.Sprint("after manifest ", d.chain.Latest().Number))
		secrets[host] = secret
	}
	if err := d.signManifest(secrets, readmitted...); err != nil {
		return err
	}
	return d.Hosts.Each(func(host int, m Host) error {
		if secret, ok := secrets[host]; ok {
			return m.Rekey(secret, d.chain, rebuilt)
		}
		return nil
	})
}

// signManifest signs the first manifest's mesh again, with the keys in use, some new ones, and without
// the revoked hosts. It uses no clock and no chance, so every machine signs the same manifest.
func (d *Director) signManifest(newKeys map[int]keys.Secret, readmitted ...manifest.HostID) error {
	last := d.chain.Latest()
	draft := last.Next(last.Issued, "Signed by a scenario's event")
	first := d.Network.Chain.Latest().Next(last.Issued, "")
	draft.Links, draft.Authorities = first.Links, first.Authorities
	for id := range draft.Hosts {
		host := &draft.Hosts[id]
		if secret, ok := newKeys[id]; ok {
			*host = setup.Enrol(host.Name, host.Address, d.Suite.NewSigner(secret.Signing), len(host.Seats))
		}
	}
	for _, host := range d.revoked() {
		draft.Drop(manifest.HostID(host))
		draft.Hosts[host].Revoked = true
	}
	draft.SetTerms(last)
	draft.SetRotations(last, readmitted...)
	draft.Sign(d.Suite.NewSigner(d.Network.Operator.Signing))
	chain, err := d.chain.Extend(draft.Encode())
	if err != nil {
		return fmt.Errorf("sign the next manifest: %w", err)
	}
	d.chain, d.uninstalled = chain, true
	return nil
}

// install hands new manifests to one honest host of this machine, and leaves their spread to the mesh.
// It reports whether one is still waiting for a host that will take it.
func (d *Director) install(ctx context.Context) (waiting bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for host := 0; d.uninstalled && host < len(d.plan.Hosts); host++ {
		if !d.Hosts.Up(host) || slices.Contains(d.revoked(), host) || slices.Contains(d.colluders(), host) {
			continue
		}
		trying, cancel := context.WithTimeout(ctx, installEvery)
		d.uninstalled = d.Hosts.Install(trying, host, d.chain) != nil
		cancel()
	}
	return d.uninstalled
}
