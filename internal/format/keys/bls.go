//go:build cgo

package keys

import (
	"crypto/rand"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// weightBytes is the size of the random factors that keep errors in two claims from cancelling.
const weightBytes = 8

// These bound the caches of hashed digests and decoded shares.
const (
	maxCachedHashes = 1 << 10
	maxCachedShares = 1 << 12
)

type blsCaches struct {
	seats  cache[SeatKey, *blst.P2Affine]
	hashes cache[Hash, *blst.P1]
	shares cache[Share, *blst.P1Affine]
}

type seatSecret = blst.SecretKey

var negatedGenerator = new(blst.P2).Sub(blst.P2Generator()).ToAffine()

func (s Seed) seat(seat int) *seatSecret { return blst.KeyGen(s.seatMaterial(seat)) }

func (s *signer) Possession(seat int) Share {
	key := s.SeatKey(seat)
	return Share(new(blst.P1Affine).Sign(s.seats.get(seat, maxCachedKeys, s.seed.seat), key[:], possessionDomain).Compress())
}

// Validate checks a seat's key and its proof of possession. Without it, a host
// could choose a key that cancels the others in a sum.
func (k SeatKey) Validate(possession Share) error {
	if !new(blst.P1Affine).VerifyCompressed(possession[:], true, k[:], true, k[:], possessionDomain) {
		return ErrWeakKey
	}
	return nil
}

func (s *signer) SeatKey(seat int) SeatKey {
	return SeatKey(new(blst.P2Affine).From(s.seats.get(seat, maxCachedKeys, s.seed.seat)).Compress())
}

func (s *signer) SignShare(seats []int, digest Hash) Share {
	sum := *s.seats.get(seats[0], maxCachedKeys, s.seed.seat)
	for _, seat := range seats[1:] {
		sum.AddAssign(s.seats.get(seat, maxCachedKeys, s.seed.seat))
	}
	return Share(s.suite.hash(digest).Mult(&sum).Compress())
}

// hash maps a digest to the curve. A voter checks the very digests that it has just signed, so it keeps the points.
func (s *standard) hash(digest Hash) *blst.P1 {
	return s.hashes.get(digest, maxCachedHashes, func(digest Hash) *blst.P1 { return blst.HashToG1(digest[:], shareDomain) })
}

// point decodes a share, or returns nil. An opener's shares are decoded as they come, and summed when the last has.
func (s *standard) point(share Share) *blst.P1Affine {
	return s.shares.get(share, maxCachedShares, func(share Share) *blst.P1Affine { return new(blst.P1Affine).Uncompress(share[:]) })
}

func (s *standard) Expect(share Share) { s.point(share) }

func (s *standard) Add(shares ...Share) (Share, error) {
	points := make([]*blst.P1Affine, len(shares))
	for i := range shares {
		points[i] = s.point(shares[i])
	}
	if len(points) == 0 || slices.Contains(points, nil) {
		return Share{}, ErrBadShare
	}
	return Share(blst.P1AffinesAdd(points).Compress()), nil
}

// Check tests that e(Σ wᵢ·sumᵢ, −g) · Π e(H(digest), Σ wᵢ·keyᵢ) = 1 for random weights wᵢ.
func (s *standard) Check(claims ...Claim) bool {
	type term struct {
		hash *blst.P1
		key  *blst.P2
	}
	var terms []term
	uses := make(map[Hash]int, len(claims))
	for _, claim := range claims {
		uses[claim.Digest]++
	}
	shared := map[Hash]*blst.P2{}
	sums, weights := make(blst.P1Affines, len(claims)), make([]byte, len(claims)*weightBytes)
	_, _ = rand.Read(weights) // It never fails.
	for i, claim := range claims {
		key := claim.Roster.(*roster).sum(claim.Seats)
		if key == nil || sums[i].Uncompress(claim.Sum[:]) == nil || !sums[i].SigValidate(true) {
			return false
		}
		weight, bits := []byte{1}, 1
		if i > 0 {
			weight, bits = weights[i*weightBytes:][:weightBytes], 8*weightBytes
			weight[0] |= 1
		}
		switch {
		case uses[claim.Digest] == 1: // Weighting the hash is cheaper than weighting the key.
			terms = append(terms, term{s.hash(claim.Digest).Mult(weight, bits), key})
		case shared[claim.Digest] == nil:
			shared[claim.Digest] = key.Mult(weight, bits)
			terms = append(terms, term{s.hash(claim.Digest), shared[claim.Digest]})
		default:
			shared[claim.Digest].AddAssign(key.Mult(weight, bits))
		}
	}
	if len(terms) == 0 {
		return true
	}
	var total blst.P1
	if total.FromAffine(&sums[0]); len(sums) > 1 {
		total.AddAssign(sums[1:].Mult(weights[weightBytes:], 8*weightBytes))
	}
	pairing := blst.PairingCtx(true, nil)
	blst.PairingRawAggregate(pairing, negatedGenerator, total.ToAffine())
	for _, t := range terms {
		blst.PairingRawAggregate(pairing, t.key.ToAffine(), t.hash.ToAffine())
	}
	product, one := blst.PairingAsFp12(pairing), blst.Fp12One()
	product.FinalExp()
	return product.Equals(&one)
}
