// Package blame says what a proof of an offence is. The package that owns a kind of evidence checks it.
package blame

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// ProofKind names an offence. The numbers are part of the wire format.
type ProofKind uint8

// The offences that can be proved.
const (
	ProofConflictingBallots ProofKind = iota + 1
	ProofConflictingMotions
	ProofConflictingTallies
	ProofForgedVote
	ProofForgedRelay
	ProofForkedLog
	ProofBrokenLog
	ProofFalsifiedLog
	ProofFalseVouch
	ProofEarlyVote
	ProofForgedBundle
	// ProofForgedSilentVote is ProofForgedVote for a ballot with a silent seat.
	ProofForgedSilentVote
	// ProofForgedParcel is ProofForgedBundle for a bundle under a waybill.
	ProofForgedParcel
	// ProofFalseDocket is against a host that has listed a false bundle, and ProofFalseParcel against one that has sealed a false docket or bundle.
	ProofFalseDocket
	ProofFalseParcel
)

// MaxEvidence is the size of the largest evidence that can be true.
const MaxEvidence = 16 << 10

// Finding is what a true proof shows.
type Finding struct {
	Host manifest.HostID
	// Key is the convicted key. The host may have been given another since.
	Key keys.Public
	// Offence says what the host did, as a clause without its subject: "signed two ballots in slot 7".
	Offence string
}

// ProofCheck judges one kind of evidence. Hosts stake their own standing on Valid and on Invalid, so
// neither a later manifest, a later release nor the state of the judge's disk may turn one into the other:
// evidence that a release found Invalid needs a new kind to become Valid. It may run beside the loop.
type ProofCheck func(chain *manifest.Chain, evidence []byte) Verdict

// Proof is evidence of an offence, in the format of the package that checks its kind.
type Proof struct {
	Kind     ProofKind
	Evidence []byte
}
