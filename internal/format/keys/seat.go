package keys

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"math/bits"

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
	combs := combsOf(s.suite.hash(digest))
	// The product's z tells of the key, so circl divides by it.
	return s.suite.noteSigned(multiply(&sum, &combs).Bytes())
}

// multiply makes the same calls and reads the same memory for every key. circl's addition has no special cases.
func multiply(key *bls12381.Scalar, combs *[2]comb) *bls12381.G1 {
	halves, product := split(key), new(bls12381.G1)
	product.SetIdentity()
	for column := stride - 1; column >= 0; column-- {
		product.Double()
		for i, half := range halves {
			var entry uint64
			for tooth := range teeth {
				bit := tooth*stride + column
				entry |= (half[bit/64] >> (bit % 64) & 1) << tooth
			}
			term := combs[i].pick(entry)
			product.Add(product, term.point())
		}
	}
	return product
}

// pick reads every entry, and keeps one.
func (c *comb) pick(entry uint64) (picked limbs) {
	for i := range c {
		mask := -uint64(subtle.ConstantTimeByteEq(byte(i), byte(entry)))
		for at, limb := range &c[i] {
			picked[at] |= limb & mask
		}
	}
	return picked
}

// split returns the remainder and the quotient of a key by curveSeed², each with its low word first. It is a long division, bit by bit.
func split(key *bls12381.Scalar) [2][2]uint64 {
	bigEndian, _ := key.MarshalBinary() // It never fails.
	divisorHigh, divisorLow := bits.Mul64(curveSeed, curveSeed)
	var rest, quotient [2]uint64
	for bit := range 8 * len(bigEndian) {
		overflow := rest[1] >> 63
		rest = [2]uint64{rest[0]<<1 | uint64(bigEndian[bit/8]>>(7-bit%8)&1), rest[1]<<1 | rest[0]>>63}
		low, borrow := bits.Sub64(rest[0], divisorLow, 0)
		high, borrow := bits.Sub64(rest[1], divisorHigh, borrow)
		fits := overflow | (borrow ^ 1)
		rest = [2]uint64{rest[0] ^ (rest[0]^low)&-fits, rest[1] ^ (rest[1]^high)&-fits}
		quotient = [2]uint64{quotient[0]<<1 | fits, quotient[1]<<1 | quotient[0]>>63}
	}
	return [2][2]uint64{rest, quotient}
}
