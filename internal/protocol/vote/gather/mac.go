package gather

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// MACSize is the length of the MAC that ends a routed packet.
const MACSize = 16

const purposeMAC keys.Purpose = "routed call or reply"

// macs authenticates routed packets between this host and another, under the secret of their sealing keys.
type macs struct {
	env *core.Env
	// secrets has at most one entry a host.
	secrets map[core.HostID]secret
}

type secret struct {
	peer  keys.SealKey
	value keys.Hash
}

// agree works out a secret. It may run beside the loop.
func agree(signer keys.Signer, peer keys.SealKey) secret {
	value, _ := signer.Shared(peer) // A manifest holds no key that fails.
	return secret{peer, value}
}

func (m *macs) keep(host core.HostID, s secret) {
	if m.secrets == nil {
		m.secrets = map[core.HostID]secret{}
	}
	m.secrets[host] = s
}

// strangers lists the voters of this host's authorities with which it has no secret yet.
func (m *macs) strangers() (hosts []core.HostID) {
	manifest := m.env.Manifest()
	for _, a := range manifest.Authorities {
		if !opensFor(a, m.env.Self) {
			continue
		}
		for _, agent := range a.Voters {
			if host := manifest.Agents[agent].Host; m.secrets[host].peer != manifest.Hosts[host].Seal {
				hosts = append(hosts, host)
			}
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// sum returns the MAC of a packet between two hosts, one of which is this one.
func (m *macs) sum(from, to core.HostID, data []byte) []byte {
	manifest, peer := m.env.Manifest(), from+to-m.env.Self
	s := m.secrets[peer]
	if key := manifest.Hosts[peer].Seal; s.peer != key {
		s = agree(m.env.Signer, key)
		m.keep(peer, s)
	}
	w := wire.Borrow()
	defer w.Return()
	wire.PutID(w, from)
	wire.PutID(w, to)
	w.Raw(data)
	digest, mac := keys.Digest(manifest.NetworkID(), 0, purposeMAC, *w), hmac.New(sha256.New, s.value[:])
	mac.Write(digest[:])
	return mac.Sum(nil)[:MACSize]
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
