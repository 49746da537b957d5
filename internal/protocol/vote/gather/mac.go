package gather

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// MACSize is the length of the MAC that ends a routed packet.
const MACSize = 16

const purposeMAC keys.Purpose = "routed reply"

// macs authenticates routed packets between this host and another, under the secret of their sealing keys.
type macs struct {
	env *core.Env
	// secrets has at most one entry a host.
	secrets map[core.HostID]secret
}

type secret struct {
	peer keys.SealKey
	mac  hash.Hash
}

// agree works out a secret. It may run beside the loop.
func agree(signer keys.Signer, peer keys.SealKey) secret {
	value, _ := signer.Shared(peer) // A manifest holds no key that fails.
	return secret{peer, hmac.New(sha256.New, value[:])}
}

// newMACs has an opener work out a secret with each voter beforehand, which its first round would otherwise wait for.
func newMACs(env *core.Env) *macs {
	m, ready := &macs{env: env, secrets: map[core.HostID]secret{}}, env.CatchUp.Need("secrets with voters")
	prepare := func() {
		signer, strangers := env.Signer, m.strangers()
		if len(strangers) == 0 {
			ready()
			return
		}
		env.Work(core.Lengthy, func() {
			for host, s := range strangers {
				strangers[host] = agree(signer, s.peer)
			}
		}, func() {
			maps.Copy(m.secrets, strangers)
			ready()
		})
	}
	env.Started.Watch(prepare)
	env.ManifestChanged.Watch(prepare)
	return m
}

// strangers returns the voters of this host's authorities with which it has no secret yet.
func (m *macs) strangers() map[core.HostID]secret {
	manifest, hosts := m.env.Manifest(), map[core.HostID]secret{}
	for _, a := range manifest.Authorities {
		if a.Retired || !slices.Contains(a.Openers, m.env.Self) {
			continue
		}
		for _, agent := range a.Voters {
			if host := manifest.Agents[agent].Host; m.secrets[host].peer != manifest.Hosts[host].Seal {
				hosts[host] = secret{peer: manifest.Hosts[host].Seal}
			}
		}
	}
	return hosts
}

// sum returns the MAC of a packet between two hosts, one of which is this one.
func (m *macs) sum(from, to core.HostID, data []byte) []byte {
	manifest, peer := m.env.Manifest(), from+to-m.env.Self
	s := m.secrets[peer]
	if key := manifest.Hosts[peer].Seal; s.peer != key {
		s = agree(m.env.Signer, key)
		m.secrets[peer] = s
	}
	w := wire.Borrow()
	defer w.Return()
	wire.PutID(w, from)
	wire.PutID(w, to)
	w.Raw(data)
	digest := keys.Digest(manifest.NetworkID(), 0, purposeMAC, *w)
	s.mac.Reset()
	s.mac.Write(digest[:])
	return s.mac.Sum(nil)[:MACSize]
}

// add returns a packet for another host, with its MAC.
func (m *macs) add(to core.HostID, data []byte) []byte {
	return slices.Concat(data, m.sum(m.env.Self, to, data))
}

// check returns a routed packet without its MAC, or nil unless its origin made it for this host.
func (m *macs) check(p core.Packet) []byte {
	at := len(p.Payload) - MACSize
	if at <= 0 || !hmac.Equal(p.Payload[at:], m.sum(p.Origin, m.env.Self, p.Payload[:at])) {
		return nil
	}
	return p.Payload[:at]
}
