package keys

import (
	"crypto/sha512"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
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
	tooltest.Slow(t)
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
		passed := []bool{false}
		if suite.frequent.pass([]Signed{signed}, passed); passed[0] {
			byTable++
		} else if want {
			byLibrary++
		}
		if suite.Verify(signed.Key, signed.Digest, signed.Signature) != want {
			t.Errorf("%x: the verdict with a table is %t", signed, !want)
		}
		for _, others := range []int{0, minBatch, 2 * minUses} {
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
	const keys = maxTables + 100
	for n := range 2 * maxTables * buildGap {
		f.use(Public{byte(n % keys), byte(n % keys >> 8)})
		if len(f.tables) > 1+n/buildGap {
			t.Fatalf("%d checks have begun %d tables", n+1, len(f.tables))
		}
	}
	last := Standard.NewSigner(Seed{1}).Public()
	for range buildGap {
		f.use(last)
	}
	if len(f.tables) != maxTables || f.use(last)() != nil {
		t.Fatalf("%d keys have tables, want the first %d", len(f.tables), maxTables)
	}
	for range 4 * useWindow {
		f.use(last)
	}
	if len(f.tables) != 1 || f.use(last)() == nil {
		t.Errorf("%d keys have tables, want only the one still in use", len(f.tables))
	}
}

func TestAFavouredKeyHasItsTableAtOnceAndKeepsItUnused(t *testing.T) {
	var f frequent
	first, second := Standard.NewSigner(Seed{1}).Public(), Standard.NewSigner(Seed{2}).Public()
	forget := func() {
		for range useWindow {
			f.use(Public{})
		}
	}
	f.favour([]Public{first})
	if forget(); f.use(first)() == nil {
		t.Error("a favoured key has no table")
	}
	f.favour([]Public{second})
	if forget(); f.use(first)() != nil || f.use(second)() == nil {
		t.Error("the tables have not followed the favour")
	}
}

func BenchmarkTable(b *testing.B) {
	key := Standard.NewSigner(Seed{1}).Public()
	for b.Loop() {
		key.table()
	}
}

// BenchmarkFrequent checks signatures under keys that have tables. The cold case first reads other memory, as a host finds it after a sleep.
func BenchmarkFrequent(b *testing.B) {
	var all []Signed
	for n := range 4096 {
		all = append(all, signedBy(Standard.NewSigner(Seed{byte(n % 32)}), Hash{byte(n), byte(n >> 8)}))
	}
	suite, other := &standard{}, make([]byte, 16<<20)
	for range 2 * buildGap {
		for i := range 32 {
			suite.VerifyBatch(all[i : i+1])
		}
	}
	for _, c := range []struct {
		name string
		size int
		cold bool
	}{{"alone", 1, false}, {"alone and cold", 1, true}, {"4 at once", 4, false}, {"16 at once", 16, false}, {"128 at once", 128, false}} {
		b.Run(c.name, func(b *testing.B) {
			var took []time.Duration
			for at := 0; b.Loop(); at = (at + c.size) % len(all) {
				for i := 0; c.cold && i < len(other); i += 64 {
					other[i]++
				}
				began := time.Now()
				if slices.Contains(suite.VerifyBatch(all[at:at+c.size]), false) {
					b.Fatal("a true signature was refused")
				}
				took = append(took, time.Since(began))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2])/float64(c.size), "ns/op")
		})
	}
}
