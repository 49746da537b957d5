//go:build !cgo

package keys

import (
	"math/big"
	"slices"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/format/keys/purebls"
)

// This file stands in for bls.go and roster.go where there is no C compiler. It gives the same verdicts, more slowly.

type blsCaches struct{ seats cache[SeatKey, *purebls.Key] }

type seatSecret = big.Int

func (s *signer) seat(seat int) *seatSecret {
	return s.seats.get(seat, maxCachedKeys, func(seat int) *seatSecret { return purebls.KeyGen(s.seed.seatMaterial(seat)) })
}

func (s *signer) SeatKey(seat int) SeatKey { return purebls.Public(s.seat(seat)) }

func (s *signer) Possession(seat int) Share {
	key := s.SeatKey(seat)
	return purebls.Sign(s.seat(seat), key[:], possessionDomain)
}

// Validate checks a seat's key and its proof of possession.
func (k SeatKey) Validate(possession Share) error {
	key := purebls.DecodeKey(k)
	if !purebls.Usable(key) || !purebls.Verify([]*purebls.Key{key}, k[:], possessionDomain, possession) {
		return ErrWeakKey
	}
	return nil
}

func (s *signer) SignShare(seats []int, digest Hash) Share {
	var sum seatSecret
	for _, seat := range seats {
		sum.Add(&sum, s.seat(seat))
	}
	return purebls.Sign(&sum, digest[:], shareDomain)
}

func (*standard) Expect(Share) {}

func (*standard) Add(shares ...Share) (Share, error) {
	signatures := make([]purebls.Signature, len(shares))
	for i := range shares {
		signatures[i] = shares[i]
	}
	sum, ok := purebls.Add(signatures...)
	if !ok || len(shares) == 0 {
		return Share{}, ErrBadShare
	}
	return sum, nil
}

func (*standard) Check(claims ...Claim) bool {
	for _, claim := range claims {
		points := claim.Roster.(*roster).points()
		if slices.Contains(points, nil) || claim.Seats.Count() == 0 || !claim.Seats.Within(len(points)) {
			return false
		}
		var signers []*purebls.Key
		for seat := range claim.Seats.All() {
			signers = append(signers, points[seat])
		}
		if !purebls.Verify(signers, claim.Digest[:], shareDomain, claim.Sum) {
			return false
		}
	}
	return true
}

type roster struct{ points func() []*purebls.Key }

func (s *standard) NewRoster(seats []SeatKey) Roster {
	return &roster{sync.OnceValue(func() (points []*purebls.Key) {
		for _, key := range seats {
			points = append(points, s.seats.get(key, maxCachedKeys, func(key SeatKey) *purebls.Key { return purebls.DecodeKey(key) }))
		}
		return points
	})}
}

func (r *roster) Warm() { r.points() }
