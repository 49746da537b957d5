package core

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Culprit returns the proof that ends a host's say in the term of a manifest. A rotated host votes
// with that term's key and offends with its present one, so any that it has had since counts.
func (e *Env) Culprit(term *manifest.Manifest, host HostID) (Proof, bool) {
	key, newest := term.Hosts[host].Key, e.Manifest()
	proof, _, held := e.Standing.Convicted(key)
	if held || key == newest.Hosts[host].Key {
		return proof, held
	}
	return e.proofAgainstAny(e.Chain.KeysOf(host, term.Number, newest.Number))
}

// Culprits returns the members of an electorate against whom Culprit has a proof.
func (e *Env) Culprits(a tally.Agreement) (members wire.Bits) {
	for at, member := range a.Members {
		if _, held := e.Culprit(a.Manifest, member.Host); held {
			members.Add(at)
		}
	}
	return members
}

// Escaped returns the hosts to which an authority's term under a manifest would give a say, though one of their earlier keys is convicted
// and the newest manifest has neither readmitted nor revoked them. A thief of an honest host's old key
// leaves the same proof, so they are no culprits there. The term must wait for the operator instead.
func (e *Env) Escaped(term, newest *manifest.Body, id manifest.AuthorityID) (hosts []HostID) {
	a := &term.Authorities[id]
	for _, r := range newest.Rotations {
		if r.Since >= term.Number || a.Retired || !newest.Active(r.Host) || !slices.Contains(a.Openers, r.Host) && !term.VotesIn(r.Host, id) {
			continue
		}
		_, guilty := e.proofAgainstAny(e.Chain.KeysOf(r.Host, r.Since, term.Number))
		if _, _, shutOut := e.Standing.Convicted(term.Hosts[r.Host].Key); guilty && !shutOut {
			hosts = append(hosts, r.Host)
		}
	}
	return hosts
}

// AnyRotatedGuilty reports whether Escaped can name a host at all.
func (e *Env) AnyRotatedGuilty() bool {
	return slices.ContainsFunc(e.Manifest().Rotations, func(r manifest.Rotation) bool {
		_, guilty := e.proofAgainstAny(e.Chain.KeysOf(r.Host, r.Since, e.Manifest().Number))
		return guilty
	})
}

func (e *Env) proofAgainstAny(given []keys.Public) (Proof, bool) {
	for _, key := range given {
		if proof, _, held := e.Standing.Convicted(key); held {
			return proof, true
		}
	}
	return Proof{}, false
}
