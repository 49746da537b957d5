package keys

import (
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"sync"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/quarantine-mesh/qmesh/internal/wire"
)

// The ciphersuite of the IETF BLS draft with small signatures and proofs of possession.
var (
	shareDomain      = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// weightBits is the size of the random factors that keep errors in two claims from cancelling.
const weightBits = 64

// ErrBadShare marks bytes that are not a point of the curve.
var ErrBadShare = errors.New("signature share is not a curve point")

var negatedGenerator = new(blst.P2).Sub(blst.P2Generator()).ToAffine()

func (s Seed) seat(seat int) *blst.SecretKey {
	derived := s.Derive("seat " + strconv.Itoa(seat))
	return blst.KeyGen(derived[:])
}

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

func (*standard) Add(shares ...Share) (Share, error) {
	if len(shares) == 0 {
		return Share{}, ErrBadShare
	}
	points := make(blst.P1Affines, len(shares))
	for i := range shares {
		if points[i].Uncompress(shares[i][:]) == nil {
			return Share{}, ErrBadShare
		}
	}
	return Share(points.Add().Compress()), nil
}

type roster struct {
	suite  *standard
	keys   []SeatKey
	once   sync.Once
	points []*blst.P2Affine // Nil if any key is malformed.
	total  *blst.P2
}

func (s *standard) NewRoster(seats []SeatKey) Roster { return &roster{suite: s, keys: seats} }

func (r *roster) Warm() {
	r.once.Do(func() {
		points := make([]*blst.P2Affine, len(r.keys))
		for i, key := range r.keys {
			points[i] = r.suite.seats.get(key, maxCachedKeys, func(key SeatKey) *blst.P2Affine { return new(blst.P2Affine).Uncompress(key[:]) })
		}
		if len(points) > 0 && !slices.Contains(points, nil) {
			r.points, r.total = points, blst.P2AffinesAdd(points)
		}
	})
}

// sum adds the keys of the given seats, or takes the others from the total if they are fewer.
func (r *roster) sum(seats wire.Bits) *blst.P2 {
	r.Warm()
	count := seats.Count()
	if r.points == nil || count == 0 || !seats.Within(len(r.points)) {
		return nil
	}
	if count == len(r.points) {
		return r.total
	}
	present := 2*count <= len(r.points)
	chosen := make([]*blst.P2Affine, 0, len(r.points)/2)
	for i, point := range r.points {
		if seats.Has(i) == present {
			chosen = append(chosen, point)
		}
	}
	if present {
		return blst.P2AffinesAdd(chosen)
	}
	return r.total.Sub(blst.P2AffinesAdd(chosen))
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
	var total blst.P1
	for i, claim := range claims {
		key := claim.Roster.(*roster).sum(claim.Seats)
		affine := new(blst.P1Affine).Uncompress(claim.Sum[:])
		if key == nil || affine == nil || !affine.SigValidate(true) {
			return false
		}
		weight, bits := []byte{1}, 1
		if i > 0 {
			weight, bits = make([]byte, weightBits/8), weightBits
			_, _ = rand.Read(weight) // It never fails.
			weight[0] |= 1
		}
		var sum blst.P1
		sum.FromAffine(affine)
		total.AddAssign(sum.MultAssign(weight, bits))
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
	pairing := blst.PairingCtx(true, nil)
	blst.PairingRawAggregate(pairing, negatedGenerator, total.ToAffine())
	for _, t := range terms {
		blst.PairingRawAggregate(pairing, t.key.ToAffine(), t.hash.ToAffine())
	}
	product, one := blst.PairingAsFp12(pairing), blst.Fp12One()
	product.FinalExp()
	return product.Equals(&one)
}
