package keys

import (
	"math/big"
	"testing"

	"github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestBothLibrariesKeepAPointAlike(t *testing.T) {
	generator, _, _, _ := bls.Generators()
	var point limbs
	if *point.elements() = [3]fp.Element{generator.X, generator.Y, generator.Z}; *point.point() != *bls12381.G1Generator() {
		t.Errorf("circl reads gnark-crypto's generator as %v", point.point())
	}
}

func TestCombsGiveTheShareThatCirclAloneWould(t *testing.T) {
	tooltest.Slow(t)
	order, base := new(big.Int).SetBytes(bls12381.Order()), new(big.Int).SetUint64(curveSeed)
	base.Mul(base, base)
	edges := []*big.Int{order, base, new(big.Int).Sub(order, base)}
	for bit := range uint(255) {
		spread := Sum([]byte{byte(bit)})
		edges = append(edges, new(big.Int).Lsh(big.NewInt(1), bit), new(big.Int).Lsh(base, bit/2), new(big.Int).SetBytes(spread[:]))
	}
	for _, edge := range edges {
		digest := Sum(edge.Bytes())
		combs := combsOf(hashToCurve(digest[:], shareDomain))
		var hash, want bls12381.G1
		hash.Hash(digest[:], shareDomain)
		for below := range int64(2) {
			var key bls12381.Scalar
			key.SetBytes(new(big.Int).Sub(edge, big.NewInt(below)).Bytes())
			want.ScalarMult(&key, &hash)
			if got := new(standard).noteSigned(multiply(&key, &combs).Bytes()); got != Share(want.BytesCompressed()) {
				t.Fatalf("key %v signs %x, want %x", key, got, want.BytesCompressed())
			}
		}
	}
}
