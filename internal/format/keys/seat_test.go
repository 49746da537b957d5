package keys

import (
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// A short factor can be found by search from the long one and the public key. One of 200 bits or fewer comes by chance once in 2^54.
func TestSeatKeyIsSplitAnewIntoTwoFactorsOfFullWidth(t *testing.T) {
	private, seen := Seed{1}.seat(0), map[string]bool{}
	for range 100 {
		first, second := split(private)
		if product := new(fr.Element).SetBigInt(new(big.Int).Mul(first, second)); !product.Equal(private) {
			t.Fatal("the factors are not the key's")
		}
		for _, factor := range []*big.Int{first, second} {
			if factor.BitLen() <= 200 || seen[factor.String()] {
				t.Fatalf("the factor %x is short, or was used before", factor)
			}
			seen[factor.String()] = true
		}
	}
}
