package change

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A manifest that gives a running host a new key ends its links, perhaps before any neighbour has got it. So the old key's last
// signature names the new one. With that succession the host is still a member to those that lack the manifest, and may bring it.
// A stopped host that is given the manifest by hand signs none, so what nobody has judged stays out.

const purposeSuccession keys.Purpose = "succession"

// SuccessionBytes is the length of one: the old key, and its signature.
const SuccessionBytes = len(keys.Public{}) + len(keys.Signature{})

// successionDigest names no manifest, since whoever checks it may hold any earlier one.
func successionDigest(m *manifest.Manifest, successor keys.Public) keys.Hash {
	return keys.Digest(m.NetworkID(), 1, purposeSuccession, successor[:])
}

// Succession returns what a running host signs as it takes the next manifest, or nil unless that replaces its key.
func Succession(last, next *manifest.Manifest, self core.HostID, signer keys.Signer) []byte {
	old := signer.Public()
	if !last.Trusts(self, old) || next.Trusts(self, old) || !next.Active(self) {
		return nil
	}
	signature := signer.Sign(successionDigest(last, next.Hosts[self].Key))
	return slices.Concat(old[:], signature[:])
}

// Member returns the host that a key stands for in a manifest, by itself or by a succession. The holder of any other key is a newcomer.
func Member(m *manifest.Manifest, key keys.Public, succession []byte) (core.HostID, bool) {
	if host, named := m.HostByKey(key); named {
		return host, m.Active(host)
	}
	var old keys.Public
	var signature keys.Signature
	r := wire.NewReader(succession)
	r.Fill(old[:])
	r.Fill(signature[:])
	host, named := m.HostByKey(old)
	return host, r.Finish() == nil && named && m.Active(host) && m.Suite.Verify(old, successionDigest(m, key), signature)
}
