package keys

import (
	"bytes"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestATableMultipliesAsTheLibraryDoes(t *testing.T) {
	tooltest.Slow(t)
	one := scalar.NewFromUint64(1)
	factors := []*scalar.Scalar{scalar.NewFromUint64(0), one, scalar.New().Neg(one)}
	for fill := range 256 {
		// Equal bytes give the largest digits and the longest carries.
		repeated := append(bytes.Repeat([]byte{byte(fill)}, 31), byte(fill)&0x0f)
		drawn := Sum(repeated)
		for _, raw := range [][]byte{repeated, drawn[:]} {
			factor, _ := scalar.NewFromBytesModOrder(raw)
			factors = append(factors, factor)
		}
	}
	tables := map[*curve.EdwardsPoint]*multiples{curve.ED25519_BASEPOINT_POINT: baseMultiples()}
	for n := range byte(4) {
		point := Standard.NewSigner(Seed{n}).Public().point()
		tables[point] = multiplesOf(point, keyBits, keyPasses)
	}
	for point, table := range tables {
		sums := make([]edwards, len(factors))
		for i, factor := range factors {
			var raw [32]byte
			_ = factor.ToBytes(raw[:])
			sums[i] = edwardsZero
			table.addTo(&sums[i], &raw)
		}
		flatten(sums)
		for i, factor := range factors {
			if want := new(curve.CompressedEdwardsY).SetEdwardsPoint(new(curve.EdwardsPoint).Mul(point, factor)); sums[i].encode() != *want {
				t.Errorf("factor %d gives %x, want %x", i, sums[i].encode(), *want)
			}
		}
	}
}

func TestEachSignatureOfABatchGetsItsOwnVerdictByTable(t *testing.T) {
	var f frequent
	known, stranger := Standard.NewSigner(Seed{1}), Standard.NewSigner(Seed{2})
	for range minUses {
		f.use(known.Public())
	}
	good := signedBy(known, Hash{1})
	batch := []Signed{signedBy(stranger, Hash{1}), good, unreduced(good), {good.Key, Hash{2}, good.Signature}, signedBy(known, Hash{3})}
	verdicts := make([]bool, len(batch))
	if f.pass(batch, verdicts); [5]bool(verdicts) != [5]bool{false, true, false, false, true} {
		t.Errorf("the verdicts are %v, want only the second and the last to pass", verdicts)
	}
}
