package keys

import (
	"crypto/hkdf"
	"crypto/sha256"

	"github.com/cloudflare/circl/ecc/bls12381"
)

// All that touches a seat's private key is in this file, and uses circl, which multiplies in constant time.
// Checks and the hashing of digests handle only public values, and use gnark-crypto, which is faster and does not.

// seat derives a seat's private key, as the IETF's BLS draft does.
func (s Seed) seat(seat int) *bls12381.Scalar {
	const length = 48
	salt, private := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-")), new(bls12381.Scalar)
	for ; private.IsZero() == 1; salt = sha256.Sum256(salt[:]) {
		wide, err := hkdf.Key(sha256.New, append(s.seatMaterial(seat), 0), salt[:], string([]byte{0, length}), length)
		if err != nil {
			panic(err) // The length is fixed, and allowed.
		}
		private = reduce(wide)
	}
	return private
}

// reduce reads a number modulo the group's order, a byte at a time. Scalar.SetBytes would divide in variable time.
func reduce(bigEndian []byte) *bls12381.Scalar {
	var sum, base, digit bls12381.Scalar
	base.SetUint64(256)
	for _, b := range bigEndian {
		digit.SetUint64(uint64(b))
		sum.Mul(&sum, &base)
		sum.Add(&sum, &digit)
	}
	return &sum
}

func (s *signer) seat(seat int) *bls12381.Scalar {
	return s.seats.get(seat, maxCachedKeys, s.seed.seat)
}

func (s *signer) SeatKey(seat int) SeatKey {
	var key bls12381.G2
	key.ScalarMult(s.seat(seat), bls12381.G2Generator())
	return SeatKey(key.BytesCompressed())
}

func (s *signer) Possession(seat int) Share {
	key := s.SeatKey(seat)
	var point bls12381.G1
	point.Hash(key[:], possessionDomain)
	point.ScalarMult(s.seat(seat), &point)
	return Share(point.BytesCompressed())
}

func (s *signer) SignShare(seats []int, digest Hash) Share {
	var sum bls12381.Scalar
	for _, seat := range seats {
		sum.Add(&sum, s.seat(seat))
	}
	point := forSigning(s.suite.hash(digest))
	point.ScalarMult(&sum, point)
	return Share(point.BytesCompressed())
}
