package keys

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"math/big"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// randomFactor returns an odd number that nobody can guess.
func randomFactor() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.LittleEndian.Uint64(random[:]) | 1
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

// decode reads a point of the curve, which may lie outside the group, or returns nil. The length of data says if it must be compressed.
func decode[Point bls.G1Affine | bls.G2Affine](data []byte) *Point {
	point := new(Point)
	if bls.NewDecoder(bytes.NewReader(data), bls.NoSubgroupChecks()).Decode(point) != nil {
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

// signature returns a share's point, or nil unless that lies in the group. The group's zero is
// the true sum for seats whose keys cancel, which intruders can choose, and verifies for no others.
func signature(share Share) *bls.G1Affine {
	point := decodeShare(share)
	if point == nil || !point.IsInSubGroup() {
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
