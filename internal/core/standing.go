package core

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/keys"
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
)

// Proof is evidence of an offence, in the format of the package that checks its kind.
type Proof struct {
	Kind     ProofKind
	Evidence []byte
}

// Carriage says what a host may still relay.
type Carriage uint8

// A host carries everything until it is quarantined and the rounds in flight have drained.
const (
	Carries Carriage = iota
	Confined
	Removed
)

// Standing knows which hosts are quarantined.
type Standing interface {
	// Report verifies a proof and, if its culprit is new, stores it, spreads it and acts on it.
	Report(proof Proof)
	// Convicted returns the proof held against a key and since when, on
	// Loop.Now's clock; a proof that was read from disk has been held since long before 0.
	Convicted(key keys.Public) (proof Proof, since time.Duration, ok bool)
	// Quarantined reports whether a proof is held against the host's present key.
	Quarantined(host HostID) bool
	// Carriage says what a host may relay.
	Carriage(host HostID) Carriage
}

// Presence knows each host's newest incarnation.
type Presence interface {
	// Observe takes note of a statement whose signature the caller has checked. It
	// returns false if the statement comes from an incarnation that is shut out.
	Observe(statement *Statement) bool
	// Newest returns a host's newest known incarnation.
	Newest(host HostID) (Incarnation, bool)
}
