package quorum

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Seat is this host's place in an electorate.
type Seat struct {
	tally.Agreement
	// Place is its position, or -1 if it has no vote there or no longer has the key.
	Place int
	Key   keys.Signer
}

// SeatIn returns this host's seat in an electorate.
func (d *Desk) SeatIn(electorate tally.Agreement) Seat {
	member, votes := electorate.Member(d.env.Self)
	if !votes {
		member = -1
	}
	for _, key := range append([]keys.Signer{d.env.Signer}, d.env.OldSigners...) {
		if electorate.Holds(d.env.Self, key.Public()) {
			return Seat{electorate, member, key}
		}
	}
	return Seat{electorate, -1, d.env.Signer}
}

// SpeaksIn reports whether a host's key in a term still opens rounds and casts ballots there. A rotated one does:
// calls and replies travel under the host's present key, which a thief of the old one lacks.
func (d *Desk) SpeaksIn(a tally.Agreement, host core.HostID) bool {
	if !d.env.Manifest().Active(host) || !a.Manifest.Active(host) {
		return false
	}
	_, culprit := d.env.Culprit(a.Manifest, host)
	return !culprit
}

// SignerOf returns a way to sign as this incarnation that may be used beside the loop.
// It signs under the manifest of the term, so that a record needs no later one.
func (d *Desk) SignerOf(own Seat) tally.Sign {
	m, draft := d.manifestOf(own), d.DrafterOf(own)
	return func(purpose keys.Purpose, body []byte) core.Statement {
		statement := draft(purpose, body)
		statement.Sign(m, own.Key)
		return statement
	}
}

// DrafterOf is SignerOf with a blank for the signature. A bare share needs none.
func (d *Desk) DrafterOf(own Seat) tally.Sign {
	self, incarnation, number := d.env.Self, d.env.Incarnation, d.manifestOf(own).Number
	return func(purpose keys.Purpose, body []byte) core.Statement {
		return core.Statement{Purpose: purpose, Manifest: number, Host: self, Incarnation: incarnation, Body: body}
	}
}

func (d *Desk) manifestOf(own Seat) *manifest.Manifest {
	if own.Holds(d.env.Self, own.Key.Public()) {
		return own.Manifest
	}
	return d.env.Manifest()
}
