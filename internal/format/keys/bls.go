package keys

import (
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// These bound the caches of hashed digests, of decoded shares, and of a host's own.
const (
	maxCachedHashes = 1 << 8
	maxCachedShares = 1 << 11
	maxCachedSigned = 1 << 6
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

// noteSigned compresses a new share, and keeps its point for Hint.
func (s *standard) noteSigned(uncompressed []byte) Share {
	point := decode[bls.G1Affine](uncompressed)
	share := point.Bytes()
	s.signed.put(share, maxCachedSigned, point)
	return share
}

// Hint lists the shares' y coordinates. A share holds only x, and the square root is most of what it costs to add.
func (s *standard) Hint(shares ...Share) (hint []byte) {
	for _, share := range shares {
		point := s.signed.get(share, maxCachedSigned, decodeShare)
		if point == nil {
			return nil
		}
		y := point.Y.Bytes()
		hint = append(hint, y[:]...)
	}
	return hint
}

func (s *standard) TakeHint(hint []byte, shares ...Share) bool {
	if len(hint) != len(shares)*fp.Bytes {
		return false
	}
	for i, share := range shares {
		point := withY(share, hint[i*fp.Bytes:][:fp.Bytes])
		if point == nil {
			return false
		}
		s.shares.put(share, maxCachedShares, point)
	}
	return true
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
	sums, weights := make([]*bls.G1Affine, len(claims)), make([]weight, len(claims))
	for i, claim := range claims {
		key := claim.Roster.(*roster).sum(claim.Seats)
		sums[i], weights[i] = signature(claim.Sum), weight{low: 1}
		if key == nil || sums[i] == nil {
			return false
		}
		if i > 0 {
			weights[i] = randomWeight()
		}
		term, shared := termOf[claim.Digest]
		switch {
		case uses[claim.Digest] == 1: // Weighting the hash is cheaper than weighting the key.
			hashes, keys = append(hashes, *weightedSum([]*bls.G1Affine{s.hash(claim.Digest)}, weights[i:i+1])), append(keys, *key)
		case shared:
			keys[term].AddAssign(new(bls.G2Jac).ScalarMultiplication(key, weights[i].number()))
		default:
			termOf[claim.Digest] = len(keys)
			hashes = append(hashes, *new(bls.G1Jac).FromAffine(s.hash(claim.Digest)))
			keys = append(keys, *new(bls.G2Jac).ScalarMultiplication(key, weights[i].number()))
		}
	}
	if len(claims) == 0 {
		return true
	}
	hashPoints, keyPoints := mergeTerms(hashes, keys)
	return signs(affine(weightedSum(sums, weights)), hashPoints, keyPoints)
}

// mergeTerms spares a pairing where the same seats have signed two digests.
func mergeTerms(hashes []bls.G1Jac, keys []bls.G2Jac) (_ []bls.G1Affine, distinct []bls.G2Affine) {
	var merged []bls.G1Jac
	places := make(map[bls.G2Affine]int, len(keys))
	for i := range keys {
		key := *new(bls.G2Affine).FromJacobian(&keys[i])
		if at, known := places[key]; known {
			merged[at].AddAssign(&hashes[i])
			continue
		}
		places[key] = len(distinct)
		merged, distinct = append(merged, hashes[i]), append(distinct, key)
	}
	return bls.BatchJacobianToAffineG1(merged), distinct
}
