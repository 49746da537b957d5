//go:build cgo

package keys

import (
	"math/rand/v2"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The first release signed and judged with blst, which shares no code with our library.
func TestKeysAndVerdictsAreThoseOfTheFirstRelease(t *testing.T) {
	tooltest.Slow(t)
	seed, digest := Seed{7}, Sum([]byte("shed"))
	signer, private := Standard.NewSigner(seed), blst.KeyGen(seed.seatMaterial(0))
	key, share := signer.SeatKey(0), signer.SignShare([]int{0}, digest)
	if key != SeatKey(new(blst.P2Affine).From(private).Compress()) || share != Share(new(blst.P1Affine).Sign(private, digest[:], shareDomain).Compress()) {
		t.Fatal("the two differ in a key or a signature")
	}
	var seats wire.Bits
	seats.Add(0)
	sums := []Share{share, {}, {0xc0}, {0x80}, {0xe0}, {0x40}, {0xc0, 47: 1}, signer.Possession(0)}
	for bit := range 8 * len(share) {
		flipped := share
		flipped[bit/8] ^= 1 << (bit % 8)
		sums = append(sums, flipped)
	}
	random, points := rand.NewChaCha8([32]byte{}), 0
	for range 200 { // About half of these lie on the curve, and outside the group.
		var junk Share
		_, _ = random.Read(junk[:])
		junk[0] = 0x80 | junk[0]&0x2f
		sums = append(sums, junk)
	}
	roster := Standard.NewRoster([]SeatKey{key})
	for _, sum := range sums {
		want := new(blst.P1Affine).VerifyCompressed(sum[:], true, key[:], true, digest[:], shareDomain)
		if got := Standard.Check(Claim{roster, seats, digest, sum}); got != want || got != (sum == share) {
			t.Errorf("%x: judged %v, and with blst %v", sum, got, want)
		}
		possesses := new(blst.P1Affine).VerifyCompressed(sum[:], true, key[:], true, key[:], possessionDomain)
		if err := key.Validate(sum); (err == nil) != possesses {
			t.Errorf("%x: as a proof of possession it gives %v, and with blst %v", sum, err, possesses)
		}
		var wantSum Share
		point := new(blst.P1Affine).Uncompress(sum[:])
		ok := point != nil
		if ok {
			wantSum = Share(blst.P1AffinesAdd([]*blst.P1Affine{point, new(blst.P1Affine).Uncompress(share[:])}).Compress())
		}
		if got, err := Standard.Add(sum, share); (err == nil) != ok || got != wantSum {
			t.Errorf("%x: added to %x, %v, and with blst to %x, %v", sum, got, err, wantSum, ok)
		} else if ok {
			points++
		}
	}
	for bit := range 8 * len(key) {
		flipped := key
		flipped[bit/8] ^= 1 << (bit % 8)
		if got, want := decodeKey(flipped) != nil, new(blst.P2Affine).Uncompress(flipped[:]) != nil; got != want {
			t.Errorf("key %x: decoded %v, and with blst %v", flipped, got, want)
		}
	}
	if points < 100 {
		t.Errorf("only %d of the sums were points", points)
	}
}
