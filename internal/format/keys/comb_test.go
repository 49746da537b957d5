package keys

import (
	"math/big"
	"reflect"
	"testing"
	"unsafe"

	"github.com/cloudflare/circl/ecc/bls12381"
	"github.com/cloudflare/circl/ecc/bls12381/ff"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

func TestProjectiveHasTheFieldsOfCirclsPoint(t *testing.T) {
	ours, theirs := reflect.TypeFor[projective](), reflect.TypeFor[bls12381.G1]()
	if ours.NumField() != theirs.NumField() {
		t.Fatalf("circl's point has %d fields", theirs.NumField())
	}
	for i := range ours.NumField() {
		if a, b := ours.Field(i), theirs.Field(i); a.Name != b.Name || a.Type != b.Type || a.Offset != b.Offset {
			t.Errorf("field %d is %v, and circl's is %v", i, a, b)
		}
	}
}

func TestBothLibrariesKeepACoordinateAlike(t *testing.T) {
	if unsafe.Sizeof(limbs{}) != unsafe.Sizeof(bls12381.G1{}) || unsafe.Sizeof(ff.Fp{}) != unsafe.Sizeof(fp.Element{}) {
		t.Fatal("the sizes differ")
	}
	var x ff.Fp
	if x.SetUint64(12345); publicElement(&x).String() != "12345" {
		t.Errorf("circl's 12345 is gnark-crypto's %v", publicElement(&x))
	}
}

func TestCombsGiveTheShareThatCirclAloneWould(t *testing.T) {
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
			if got := reveal(multiply(&key, &combs)).Bytes(); got != Share(want.BytesCompressed()) {
				t.Fatalf("key %v signs %x, want %x", key, got, want.BytesCompressed())
			}
		}
	}
}
