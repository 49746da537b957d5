package keys

import (
	"bytes"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

func hashToCurve(message, domain []byte) *bls.G1Affine {
	point, err := bls.HashToG1(message, domain)
	if err != nil {
		panic(err) // Only a domain of over 255 bytes fails.
	}
	return &point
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

// withY returns what decodeShare would, if that point has the given y and an x that is not 0. Otherwise it returns nil.
func withY(share Share, y []byte) *bls.G1Affine {
	const flags = 0xe0
	point, x := new(bls.G1Affine), share
	x[0] &^= flags
	canonical := point.X.SetBytesCanonical(x[:]) == nil && point.Y.SetBytesCanonical(y) == nil
	if !canonical || point.X.IsZero() || !point.IsOnCurve() || point.Bytes() != share {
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
