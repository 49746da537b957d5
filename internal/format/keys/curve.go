package keys

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math/big"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// compressed is the bit that every point's first byte must have.
const compressed = 0x80

// seat derives a seat's private key, as the IETF's BLS draft does.
func (s Seed) seat(seat int) *fr.Element {
	const length = 48
	salt, private := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-")), new(fr.Element)
	for ; private.IsZero(); salt = sha256.Sum256(salt[:]) {
		wide, err := hkdf.Key(sha256.New, append(s.seatMaterial(seat), 0), salt[:], string([]byte{0, length}), length)
		if err != nil {
			panic(err) // The length is fixed, and allowed.
		}
		private.SetBytes(wide)
	}
	return private
}

// blind splits a private key into two factors that are new each time. The library takes
// longer over some factors than others, and that must tell a neighbour nothing about the key.
func blind(private *fr.Element) (short, long *big.Int) {
	mask := randomFactor()
	factor := fr.NewElement(mask)
	return new(big.Int).SetUint64(mask), factor.Div(private, &factor).BigInt(new(big.Int))
}

// randomFactor returns an odd number that nobody can guess.
func randomFactor() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.LittleEndian.Uint64(random[:]) | 1
}

func signPoint(private *fr.Element, hash *bls.G1Affine) Share {
	short, long := blind(private)
	point := times(hash, short)
	return affine(point.ScalarMultiplication(point, long)).Bytes()
}

func hashToCurve(message, domain []byte) *bls.G1Affine {
	point, err := bls.HashToG1(message, domain)
	if err != nil {
		panic(err) // Only a domain of over 255 bytes fails.
	}
	return &point
}

func times(point *bls.G1Affine, factor *big.Int) *bls.G1Jac {
	product := new(bls.G1Jac).FromAffine(point)
	return product.ScalarMultiplication(product, factor)
}

func affine(point *bls.G1Jac) *bls.G1Affine { return new(bls.G1Affine).FromJacobian(point) }

// decode reads a point of the curve, which may lie outside the group, or returns nil.
func decode[Point bls.G1Affine | bls.G2Affine](data []byte) *Point {
	point := new(Point)
	if data[0]&compressed == 0 || bls.NewDecoder(bytes.NewReader(data), bls.NoSubgroupChecks()).Decode(point) != nil {
		return nil
	}
	return point
}

func decodeKey(key SeatKey) *bls.G2Affine { return decode[bls.G2Affine](key[:]) }

// decodeShare also refuses the two points of order 3, as the first release did.
func decodeShare(share Share) *bls.G1Affine {
	point := decode[bls.G1Affine](share[:])
	if point == nil || (point.X.IsZero() && !point.IsInfinity()) {
		return nil
	}
	return point
}

// signature returns a share's point, or nil unless that lies in the group and is not its zero.
func signature(share Share) *bls.G1Affine {
	point := decodeShare(share)
	if point == nil || point.IsInfinity() || !point.IsInSubGroup() {
		return nil
	}
	return point
}

// signs reports whether sum adds up a signature by each key on the hash in the same place.
func signs(sum *bls.G1Affine, hashes []bls.G1Affine, keys []bls.G2Affine) bool {
	_, _, _, generator := bls.Generators()
	ok, err := bls.PairingCheck(append(hashes, *sum), append(keys, *generator.Neg(&generator)))
	return ok && err == nil
}
