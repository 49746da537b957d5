// Package keys holds the one rule for signatures: Ed25519 for hosts and
// operators, BLS12-381 shares for seats, and X25519 for secrets that two hosts share.
package keys

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

type (
	// Hash is a SHA-256 digest.
	Hash [32]byte
	// Seed is the secret from which a Signer's keys are derived.
	Seed [32]byte
	// Public is the Ed25519 key that names a host or an operator.
	Public [32]byte
	// Signature is an Ed25519 signature.
	Signature [64]byte
	// SealKey is a host's X25519 public key.
	SealKey [32]byte
	// SeatKey is the BLS public key of one seat.
	SeatKey [96]byte
	// Share is the BLS signature of one seat, or the sum of several.
	Share [48]byte
	// Purpose keeps signatures made for one use from standing for another.
	// Each package declares its own, as short lower-case words.
	Purpose string
)

// Sum hashes data.
func Sum(data []byte) Hash { return sha256.Sum256(data) }

// Digest is what gets signed: body, bound to a network, a format version and a purpose.
func Digest(network Hash, version byte, purpose Purpose, body []byte) Hash {
	w := wire.Borrow()
	defer w.Return()
	w.Text("qmesh")
	w.Raw(network[:])
	w.Byte(version)
	w.Text(string(purpose))
	w.Raw(body)
	return Sum(*w)
}

// Suite is the signature schemes in use. Hosts use Standard; simulations swap in
// a cheap one. Every method is safe for concurrent use.
type Suite interface {
	// NewSigner derives all of a host's keys from seed.
	NewSigner(seed Seed) Signer
	// Verify reports whether key signed digest.
	Verify(key Public, digest Hash, sig Signature) bool
	// VerifyBatch gives Verify's verdict on each entry, faster.
	VerifyBatch(batch []Signed) []bool
	// Favour makes checks under some keys cheaper from now on, in place of those that it was last given. It takes as long as eight checks for each.
	Favour(keys []Public)
	// NewRoster prepares the keys of an electorate's seats, whose possession was checked at enrolment.
	NewRoster(seats []SeatKey) Roster
	// Hint returns bytes that spare the receiver of some shares most of the work of adding them. It is cheap for shares that were just signed.
	Hint(shares ...Share) []byte
	// TakeHint is a quick Expect for each share, and reports whether the hint was theirs. A false one changes no result.
	TakeHint(hint []byte, shares ...Share) bool
	// Expect does ahead of time most of the work that Add would do for a share.
	Expect(share Share)
	// Add sums shares. It fails if one is not a point of the curve, and checks nothing else.
	Add(shares ...Share) (Share, error)
	// Check reports whether every claim is true. One call with many claims is
	// cheaper than a call for each: they share a final exponentiation, and those
	// with one digest or the same keys share a pairing too. Errors in two claims cannot cancel.
	Check(claims ...Claim) bool
}

// Signer holds a host's private keys. It is safe for concurrent use.
type Signer interface {
	Public() Public
	SealKey() SealKey
	SeatKey(seat int) SeatKey
	// Possession proves that the signer holds a seat's private key.
	Possession(seat int) Share
	// Sign is deterministic.
	Sign(digest Hash) Signature
	// SignShare returns the sum of the given seats' signatures, at the cost of one. It needs at least one seat.
	SignShare(seats []int, digest Hash) Share
	// Shared returns the secret that this host shares with the holder of peer.
	// It costs about as much as a Verify, so callers keep what they derive from it.
	Shared(peer SealKey) (Hash, error)
}

// Roster is a list of seat keys, prepared by the Suite that will Check claims about it.
type Roster interface {
	// Warm does ahead of time the work that the first Check would do.
	Warm()
}

// Signed is one entry of a batch.
type Signed struct {
	Key       Public
	Digest    Hash
	Signature Signature
}

// Claim says that Sum adds up the signatures on Digest of exactly the given seats of Roster.
// A claim with no seats, or a seat outside the roster, is false.
type Claim struct {
	Roster Roster
	Seats  wire.Bits
	Digest Hash
	Sum    Share
}

// Zero reports whether the share is the group's zero, which only keys that cancel can sign.
func (s Share) Zero() bool { return s == Share{0xc0} }

func (h Hash) String() string   { return hex.EncodeToString(h[:]) }
func (p Public) String() string { return hex.EncodeToString(p[:]) }

// MarshalText writes the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads the hash from hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

// MarshalText writes the key in hexadecimal.
func (p Public) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads the key from hexadecimal.
func (p *Public) UnmarshalText(text []byte) error { return unhex(p[:], text) }

func unhex(dst, text []byte) error {
	if len(text) != hex.EncodedLen(len(dst)) {
		return fmt.Errorf("want %d hexadecimal digits, got %d", hex.EncodedLen(len(dst)), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}
