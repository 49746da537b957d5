package core

import (
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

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
	// ReportFrom is Report for a proof that another host sent, which pays for the check if the proof is false.
	ReportFrom(host HostID, proof Proof)
	// Convicted returns the proof held against a key and since when, on
	// Loop.Now's clock; a proof that was read from disk has been held since long before 0.
	Convicted(key keys.Public) (proof Proof, since time.Duration, ok bool)
	// Quarantined reports whether a proof is held against the host's present key.
	Quarantined(host HostID) bool
	// Informed is false while a host with a blank store has yet to hear of the others' proofs. It then hands agents no message of another host's. ProofsHeard fires when that ends.
	Informed() bool
	// Carriage says what a host may relay.
	Carriage(host HostID) Carriage
}

// ErrUnannounced means that a host's newest announcement has yet to come. HostAnnounced fires when it does.
var ErrUnannounced = errors.New("the host's announcement has not come")

// Presence knows each host's newest incarnation.
type Presence interface {
	// Observe takes note of a statement whose signature the caller has checked. It
	// returns false if the statement comes from an incarnation that is shut out.
	Observe(statement *Statement) bool
	// Heard is Observe for a statement that its signer has just sent over its own
	// link, which shows that the incarnation is still running.
	Heard(statement *Statement) bool
	// Compare takes two checked statements of one slot. If they conflict it reports the proof
	// that they make or, if two incarnations of one host signed them, raises a twin alarm.
	Compare(a, b *Statement)
	// RepeatedTwin reports whether a host's present key has drawn more than one twin
	// alarm. Such a host has lost its turns as an opener: it gets only slots that no other claims.
	RepeatedTwin(host HostID) bool
	// MayVote reports whether this incarnation may give a ballot, an endorsement or
	// a commitment in a slot that begins at the given time. Giving one otherwise convicts.
	MayVote(slotStart time.Time) bool
	// Newest returns a host's newest known incarnation.
	Newest(host HostID) (Incarnation, bool)
	// Shared returns a secret that only this incarnation and the host's newest can work out. Neither stores
	// what it takes, so a stolen disk opens nothing that was sealed with it. It costs about as much as a Verify.
	Shared(host HostID) (keys.Hash, error)
	// Announced returns the incarnation in the announcement that is held of a host, which may be unchecked, or a zero one.
	Announced(host HostID) Incarnation
	// AnnouncedAt is when the announcement that Shared uses was heard, on Loop.Now's clock.
	AnnouncedAt(host HostID) time.Duration
}
