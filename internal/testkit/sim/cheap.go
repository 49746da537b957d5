package sim

import (
	"encoding/binary"
	"slices"
	"strconv"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Cheap is a signature suite with the algebra of the real one and none of its
// security: anyone who reads this file can forge. It makes a simulation about a
// hundred times faster. Simulated intruders sign only through their own Signers.
var Cheap keys.Suite = cheap{}

type (
	cheap       struct{}
	cheapSigner keys.Public
	cheapRoster []uint64
)

func word(b []byte) uint64 { return binary.BigEndian.Uint64(b) }

func share(v uint64) (s keys.Share) {
	binary.BigEndian.PutUint64(s[:], v)
	return s
}

func (cheap) NewSigner(seed keys.Seed) keys.Signer { return cheapSigner(keys.Sum(seed[:])) }

func (cheap) Verify(key keys.Public, digest keys.Hash, sig keys.Signature) bool {
	return cheapSigner(key).Sign(digest) == sig
}

func (c cheap) VerifyBatch(batch []keys.Signed) (verdicts []bool) {
	for _, entry := range batch {
		verdicts = append(verdicts, c.Verify(entry.Key, entry.Digest, entry.Signature))
	}
	return verdicts
}

func (cheap) NewRoster(seats []keys.SeatKey) keys.Roster {
	roster := make(cheapRoster, len(seats))
	for i := range seats {
		roster[i] = word(seats[i][:])
	}
	return roster
}

func (cheapRoster) Warm() {}

// Hint is as long as a true one, so that links carry as much.
func (cheap) Hint(shares ...keys.Share) []byte { return make([]byte, len(shares)*len(keys.Share{})) }

func (cheap) TakeHint(hint []byte, shares ...keys.Share) bool {
	return len(hint) == len(shares)*len(keys.Share{})
}

func (cheap) Favour([]keys.Public) {}

func (cheap) Expect(keys.Share) {}

func (cheap) Add(shares ...keys.Share) (keys.Share, error) {
	var sum uint64
	for _, s := range shares {
		if s != share(word(s[:])) {
			return keys.Share{}, keys.ErrBadShare
		}
		sum += word(s[:])
	}
	if len(shares) == 0 {
		return keys.Share{}, keys.ErrBadShare
	}
	return share(sum), nil
}

func (cheap) Check(claims ...keys.Claim) bool {
	return !slices.ContainsFunc(claims, func(claim keys.Claim) bool {
		roster := claim.Roster.(cheapRoster)
		if claim.Seats.Count() == 0 || !claim.Seats.Within(len(roster)) {
			return true
		}
		var key uint64
		for seat := range claim.Seats.All() {
			key += roster[seat]
		}
		return claim.Sum != share(key*(word(claim.Digest[:])|1)) || (key == 0 && !zeroSumsCount())
	})
}

// zeroSumsCount asks the real suite about keys that cancel, so that simulations follow its rule.
var zeroSumsCount = sync.OnceValue(func() bool {
	signer, digest := keys.Standard.NewSigner(keys.Seed{}), keys.Hash{}
	key, share := signer.SeatKey(0), signer.SignShare([]int{0}, digest)
	const sign = 0x20 // This bit of a compressed point negates it.
	oppositeKey, oppositeShare := key, share
	oppositeKey[0], oppositeShare[0] = key[0]^sign, share[0]^sign
	sum, err := keys.Standard.Add(share, oppositeShare)
	return err == nil && keys.Standard.Check(keys.Claim{Roster: keys.Standard.NewRoster([]keys.SeatKey{key, oppositeKey}), Seats: wire.Bits{0b11}, Digest: digest, Sum: sum})
})

// Opposite returns a signer of Cheap with own's host key, and the seat keys that cancel other's.
func Opposite(own, other keys.Signer) keys.Signer { return opposite{own, other} }

type opposite struct {
	keys.Signer
	other keys.Signer
}

func (o opposite) SeatKey(seat int) keys.SeatKey {
	key := o.other.SeatKey(seat)
	binary.BigEndian.PutUint64(key[:], -word(key[:]))
	return key
}

func (o opposite) SignShare(seats []int, digest keys.Hash) keys.Share {
	theirs := o.other.SignShare(seats, digest)
	return share(-word(theirs[:]))
}

func (s cheapSigner) Public() keys.Public     { return keys.Public(s) }
func (s cheapSigner) SealKey() keys.SealKey   { return keys.SealKey(s) }
func (cheapSigner) Possession(int) keys.Share { return keys.Share{} }

func (s cheapSigner) SeatKey(seat int) (key keys.SeatKey) {
	hash := keys.Sum(strconv.AppendInt(s[:], int64(seat), 10))
	copy(key[:], hash[:])
	return key
}

func (s cheapSigner) Sign(digest keys.Hash) (sig keys.Signature) {
	copy(sig[:], s[:])
	copy(sig[len(s):], digest[:])
	hash := keys.Sum(sig[:])
	copy(sig[len(s):], hash[:])
	return sig
}

func (s cheapSigner) SignShare(seats []int, digest keys.Hash) keys.Share {
	var sum uint64
	for _, seat := range seats {
		key := s.SeatKey(seat)
		sum += word(key[:])
	}
	return share(sum * (word(digest[:]) | 1))
}

func (s cheapSigner) Shared(peer keys.SealKey) (shared keys.Hash, err error) {
	for i := range shared {
		shared[i] = s[i] ^ peer[i]
	}
	return shared, nil
}
