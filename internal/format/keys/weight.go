package keys

import (
	"crypto/rand"
	"encoding/binary"
	"math/big"
	"math/bits"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// weight is the number low + high·curveSeed². It takes half the doublings of any other that is as hard to guess.
type weight struct{ low, high uint32 }

// randomWeight returns one of 2⁶³ weights, none of which is 0.
func randomWeight() weight {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return weight{binary.LittleEndian.Uint32(random[:]) | 1, binary.LittleEndian.Uint32(random[4:])}
}

func (w weight) number() *big.Int {
	n := new(big.Int).SetUint64(curveSeed)
	return n.Mul(n, n).Mul(n, big.NewInt(int64(w.high))).Add(n, big.NewInt(int64(w.low)))
}

// weightedSum lets all the points share one run of doublings. They must lie in the group.
func weightedSum(points []*bls.G1Affine, weights []weight) *bls.G1Jac {
	raised, used := make([]bls.G1Affine, len(points)), uint32(0)
	for i, point := range points {
		raised[i], used = timesSeedSquared(*point), used|weights[i].low|weights[i].high
	}
	sum := new(bls.G1Jac)
	for bit := bits.Len32(used) - 1; bit >= 0; bit-- {
		sum.DoubleAssign()
		for i, w := range weights {
			if w.low>>bit&1 == 1 {
				sum.AddMixed(points[i])
			}
			if w.high>>bit&1 == 1 {
				sum.AddMixed(&raised[i])
			}
		}
	}
	return sum
}
