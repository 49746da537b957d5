package keys

import (
	"crypto/sha512"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func signedBy(host Signer, digest Hash) Signed {
	return Signed{host.Public(), digest, host.Sign(digest)}
}

// crafted signs with the given private key and nonce, and adds a point of small order to the public half of each.
func crafted(private, nonce uint64, onKey, onNonce *curve.EdwardsPoint) (signed Signed) {
	a, r := scalar.NewFromUint64(private), scalar.NewFromUint64(nonce)
	public := func(factor *scalar.Scalar, small *curve.EdwardsPoint) []byte {
		point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
		return new(curve.CompressedEdwardsY).SetEdwardsPoint(point.Add(point, small))[:]
	}
	signed.Key = Public(public(a, onKey))
	copy(signed.Signature[:], public(r, onNonce))
	challenge := sha512.Sum512(slices.Concat(signed.Signature[:32], signed.Key[:], signed.Digest[:]))
	k, _ := scalar.NewFromBytesModOrderWide(challenge[:])
	_ = k.Add(k.Mul(k, a), r).ToBytes(signed.Signature[32:])
	return signed
}

// unreduced adds the group's order to a signature's second half.
func unreduced(signed Signed) Signed {
	s := signed.Signature[32:]
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	return signed
}

func TestATableChangesNoVerdict(t *testing.T) {
	good := signedBy(Standard.NewSigner(Seed{1}), Hash{1})
	cases := []Signed{good, unreduced(good), {good.Key, Hash{2}, good.Signature}}
	for bit := range 8 * len(good.Signature) {
		changed := good
		changed.Signature[bit/8] ^= 1 << (bit % 8)
		cases = append(cases, changed)
	}
	for _, onKey := range curve.EIGHT_TORSION {
		for _, onNonce := range curve.EIGHT_TORSION {
			cases = append(cases, crafted(5, 7, onKey, onNonce), crafted(0, 7, onKey, onNonce), crafted(5, 0, onKey, onNonce))
		}
	}
	stranger := signedBy(Standard.NewSigner(Seed{2}), Hash{3})
	byTable, byLibrary := 0, 0
	for _, signed := range cases {
		suite := &standard{}
		want := suite.verifyAlone(&signed)
		for range minUses {
			suite.frequent.use(signed.Key)
		}
		if suite.frequent.passes(&signed) {
			byTable++
		} else if want {
			byLibrary++
		}
		if suite.Verify(signed.Key, signed.Digest, signed.Signature) != want {
			t.Errorf("%x: the verdict with a table is %t", signed, !want)
		}
		for _, others := range []int{0, minBatch, largeBatch} {
			batch := slices.Insert(slices.Repeat([]Signed{stranger}, others), others/2, signed)
			if got := suite.VerifyBatch(batch); !slices.Equal(got, slices.Insert(slices.Repeat([]bool{true}, others), others/2, want)) {
				t.Errorf("%x: the verdict is %t alone, and %v in a batch", signed, want, got)
			}
		}
	}
	if byTable == 0 || byLibrary == 0 {
		t.Errorf("%d signatures passed by table, and %d only with the cofactor: want some of each", byTable, byLibrary)
	}
}

func TestTablesAreBoundedAndFollowTheKeysInUse(t *testing.T) {
	var f frequent
	var last Public
	for n := range byte(2 * maxTables) {
		last = Standard.NewSigner(Seed{n}).Public()
		for range minUses {
			f.use(last)
		}
	}
	if len(f.tables) != maxTables || f.use(last)() != nil {
		t.Fatalf("%d keys have tables, want the first %d", len(f.tables), maxTables)
	}
	for range 2 * useWindow {
		f.use(last)
	}
	if len(f.tables) != 1 || f.use(last)() == nil {
		t.Errorf("%d keys have tables, want only the one still in use", len(f.tables))
	}
}
