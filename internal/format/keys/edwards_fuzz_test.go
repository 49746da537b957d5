package keys

import (
	"bytes"
	"crypto/ed25519"
	"math/big"
	"slices"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// The tables' sums are never reduced, so the field must be right for all 256 bits.
func TestFieldIsRightAtItsEdges(t *testing.T) {
	power := func(bits uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), bits) }
	p := new(big.Int).Sub(power(255), big.NewInt(19))
	var edges []*big.Int
	for _, near := range []*big.Int{new(big.Int), power(64), power(128), power(192), p, power(255), new(big.Int).Lsh(p, 1), power(256)} {
		for _, off := range []int64{-39, -38, -37, -19, -1, 0, 1, 18, 19, 37, 38} {
			if n := new(big.Int).Add(near, big.NewInt(off)); n.Sign() >= 0 && n.BitLen() <= 256 {
				edges = append(edges, n)
			}
		}
	}
	elt := func(n *big.Int) (e fp.Elt) {
		slices.Reverse(n.FillBytes(e[:]))
		return e
	}
	for _, a := range edges {
		for _, b := range edges {
			x, y := elt(a), elt(b)
			var sum, difference, product, square fp.Elt
			fp.Add(&sum, &x, &y)
			fp.Sub(&difference, &x, &y)
			fp.Mul(&product, &x, &y)
			fp.Sqr(&square, &x)
			fp.AddSub(&x, &y)
			more, less := new(big.Int).Add(a, b), new(big.Int).Sub(a, b)
			for got, want := range map[*fp.Elt]*big.Int{&sum: more, &x: more, &difference: less, &y: less, &product: new(big.Int).Mul(a, b), &square: new(big.Int).Mul(a, a)} {
				if fp.Modp(got); *got != elt(new(big.Int).Mod(want, p)) {
					t.Fatalf("%x and %x give %x for %x", a, b, *got, want)
				}
			}
		}
	}
}

// A table's word is final, so it must pass just what Go's own library does. That too checks without the cofactor.
func FuzzATablePassesWhatGoDoes(f *testing.F) {
	f.Add([]byte{1}, []byte{2}, []byte{})
	f.Add([]byte{3}, []byte{4}, append(make([]byte, 31), 0x80))
	f.Add([]byte{5}, []byte{6}, bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, seed, message, flips []byte) {
		good := signedBy(Standard.NewSigner(Seed(Sum(seed))), Sum(message))
		changed, replaced := good, good
		for i, flip := range flips[:min(len(flips), len(good.Signature))] {
			changed.Signature[i], replaced.Signature[i] = good.Signature[i]^flip, flip
		}
		var tables frequent
		for range minUses {
			tables.use(good.Key)
		}
		batch, verdicts := []Signed{changed, good, replaced, {good.Key, Sum(flips), good.Signature}}, make([]bool, 4)
		tables.pass(batch, verdicts)
		for i, s := range batch {
			if verdicts[i] != ed25519.Verify(s.Key[:], s.Digest[:], s.Signature[:]) {
				t.Errorf("%x: the table says %v", s, verdicts[i])
			}
		}
	})
}
