package keys

import (
	"math/big"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// A share is a secret number times a public point. This file does the part that needs no secret, in variable time:
// most of the doublings. seat.go adds the results up. See journal/seat-keys.md.

const (
	// curveSeed is the number from which BLS12-381 is built, without its sign. Every key is low + high·curveSeed², with halves of halfBits.
	curveSeed = 0xd201000000010000
	halfBits  = 128
	// Each addition takes so many teeth of a half's bits, which lie a stride apart.
	teeth  = 4
	stride = halfBits / teeth
)

// comb holds multiples of a point: entry i is the point times the number that has i's bits, a stride apart.
type comb [1 << teeth]limbs

// limbs is the memory of circl's G1, which has no other way to take a point without a check of the subgroup, or to select one.
// Both libraries keep a coordinate alike, as a test makes sure.
type limbs [3 * fp.Limbs]uint64

// This compiles only while the sizes are equal.
var _ [unsafe.Sizeof(limbs{})]byte = [unsafe.Sizeof(bls12381.G1{})]byte{}

func (l *limbs) point() *bls12381.G1      { return (*bls12381.G1)(unsafe.Pointer(l)) }
func (l *limbs) elements() *[3]fp.Element { return (*[3]fp.Element)(unsafe.Pointer(l)) }

// cubeRoot is the β for which (βx, -y) is curveSeed² times any (x, y) of the group.
var cubeRoot = sync.OnceValue(func() *fp.Element {
	_, _, generator, _ := bls.Generators()
	seed := new(big.Int).SetUint64(curveSeed)
	multiple := new(bls.G1Affine).ScalarMultiplication(&generator, seed.Mul(seed, seed))
	return new(fp.Element).Div(&multiple.X, &generator.X)
})

// timesSeedSquared is right only for a point of the group.
func timesSeedSquared(point bls.G1Affine) bls.G1Affine {
	point.X.Mul(&point.X, cubeRoot())
	point.Y.Neg(&point.Y)
	return point
}

// combsOf returns the combs for a key's low and high half. It must be given no point but a digest's hash, which lies in the group by construction.
func combsOf(hash *bls.G1Affine) (combs [2]comb) {
	if !hash.IsOnCurve() {
		panic("a digest's hash is not on the curve") // Signing it could give the key away.
	}
	var multiples [len(comb{})]bls.G1Jac
	multiples[0].Y.SetOne()
	multiples[1].FromAffine(hash)
	for i := 2; i < len(multiples); i++ {
		if top := 1 << (bits.Len(uint(i)) - 1); i > top {
			multiples[i].Set(&multiples[top]).AddAssign(&multiples[i-top])
			continue
		}
		multiples[i] = multiples[i/2]
		for range stride {
			multiples[i].DoubleAssign()
		}
	}
	for i, p := range multiples {
		var z fp.Element
		z.Square(&p.Z).Mul(&z, &p.Z)
		low := bls.G1Affine{X: *p.X.Mul(&p.X, &p.Z), Y: p.Y}
		high := timesSeedSquared(low)
		*combs[0][i].elements(), *combs[1][i].elements() = [3]fp.Element{low.X, low.Y, z}, [3]fp.Element{high.X, high.Y, z}
	}
	return combs
}
