package keys

import (
	"math/big"
	"math/bits"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// These bound the caches of hashed digests and decoded shares.
const (
	maxCachedHashes = 1 << 10
	maxCachedShares = 1 << 12
)

// Validate checks a seat's key and its proof of possession. Without it, a host
// could choose a key that cancels the others in a sum.
func (k SeatKey) Validate(possession Share) error {
	key, proof := decodeKey(k), signature(possession)
	if key == nil || key.IsInfinity() || !key.IsInSubGroup() || proof == nil {
		return ErrWeakKey
	}
	if !signs(proof, []bls.G1Affine{*hashToCurve(k[:], possessionDomain)}, []bls.G2Affine{*key}) {
		return ErrWeakKey
	}
	return nil
}

// hash maps a digest to the curve, and keeps the point for the next check.
func (s *standard) hash(digest Hash) *bls.G1Affine {
	return s.hashes.get(digest, maxCachedHashes, func(digest Hash) *bls.G1Affine { return hashToCurve(digest[:], shareDomain) })
}

// point decodes a share, or returns nil. An opener's shares are decoded as they come, and summed when the last has.
func (s *standard) point(share Share) *bls.G1Affine {
	return s.shares.get(share, maxCachedShares, decodeShare)
}

func (s *standard) Expect(share Share) { s.point(share) }

func (s *standard) Add(shares ...Share) (Share, error) {
	if len(shares) == 0 {
		return Share{}, ErrBadShare
	}
	var sum bls.G1Jac
	for _, share := range shares {
		point := s.point(share)
		if point == nil {
			return Share{}, ErrBadShare
		}
		sum.AddMixed(point)
	}
	return affine(&sum).Bytes(), nil
}

// Check tests that e(Σ wᵢ·sumᵢ, g) = Π e(H(digest), Σ wᵢ·keyᵢ). The random weights wᵢ keep errors in two claims from cancelling.
func (s *standard) Check(claims ...Claim) bool {
	uses := make(map[Hash]int, len(claims))
	for _, claim := range claims {
		uses[claim.Digest]++
	}
	var hashes []bls.G1Jac
	var keys []bls.G2Jac
	termOf := map[Hash]int{}
	sums, weights := make([]*bls.G1Affine, len(claims)), make([]uint64, len(claims))
	for i, claim := range claims {
		key := claim.Roster.(*roster).sum(claim.Seats)
		sums[i], weights[i] = signature(claim.Sum), 1
		if key == nil || sums[i] == nil {
			return false
		}
		if i > 0 {
			weights[i] = randomFactor()
		}
		weight := new(big.Int).SetUint64(weights[i])
		term, shared := termOf[claim.Digest]
		switch {
		case uses[claim.Digest] == 1: // Weighting the hash is cheaper than weighting the key.
			hashes, keys = append(hashes, *times(s.hash(claim.Digest), weight)), append(keys, *key)
		case shared:
			keys[term].AddAssign(new(bls.G2Jac).ScalarMultiplication(key, weight))
		default:
			termOf[claim.Digest] = len(keys)
			hashes = append(hashes, *new(bls.G1Jac).FromAffine(s.hash(claim.Digest)))
			keys = append(keys, *new(bls.G2Jac).ScalarMultiplication(key, weight))
		}
	}
	if len(claims) == 0 {
		return true
	}
	hashPoints, keyPoints := make([]bls.G1Affine, len(keys)), make([]bls.G2Affine, len(keys))
	for i := range keys {
		hashPoints[i].FromJacobian(&hashes[i])
		keyPoints[i].FromJacobian(&keys[i])
	}
	return signs(weightedSum(sums, weights), hashPoints, keyPoints)
}

// weightedSum lets all the points share one run of doublings.
func weightedSum(points []*bls.G1Affine, weights []uint64) *bls.G1Affine {
	var sum bls.G1Jac
	for bit := bits.Len64(slices.Max(weights)) - 1; bit >= 0; bit-- {
		sum.DoubleAssign()
		for i, point := range points {
			if weights[i]>>bit&1 == 1 {
				sum.AddMixed(point)
			}
		}
	}
	return affine(&sum)
}
