package keys

import (
	"unsafe"

	"github.com/cloudflare/circl/ecc/bls12381"
	"github.com/cloudflare/circl/ecc/bls12381/ff"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// projective has the fields of circl's G1, as a test makes sure.
type projective struct{ x, y, z ff.Fp }

// forSigning hands circl a digest's hash, and must be given no other point. A hash lies in the group by construction.
// circl's only way to import a point would check that again, for a third of a signature's time. See journal/seat-keys.md.
func forSigning(hash *bls.G1Affine) *bls12381.G1 {
	var point projective
	x, y := hash.X.Bytes(), hash.Y.Bytes()
	if point.x.UnmarshalBinary(x[:]) != nil || point.y.UnmarshalBinary(y[:]) != nil || !hash.IsOnCurve() {
		panic("a digest's hash is not on the curve") // Signing it could give the key away.
	}
	point.z.SetOne()
	return (*bls12381.G1)(unsafe.Pointer(&point))
}
