package keys

import (
	"math/rand/v2"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys/purebls"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

func TestBuildsWithAndWithoutCgoGiveTheSameKeysAndVerdicts(t *testing.T) {
	seed, digest := Seed{7}, Sum([]byte("shed"))
	signer, private := Standard.NewSigner(seed), purebls.KeyGen(seed.seatMaterial(0))
	key, share := signer.SeatKey(0), signer.SignShare([]int{0}, digest)
	if key != purebls.Public(private) || share != purebls.Sign(private, digest[:], shareDomain) {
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
		want := purebls.Verify([]*purebls.Key{purebls.DecodeKey(key)}, digest[:], shareDomain, sum)
		if got := Standard.Check(Claim{roster, seats, digest, sum}); got != want || got != (sum == share) {
			t.Errorf("%x: judged %v, and plainly %v", sum, got, want)
		}
		wantSum, ok := purebls.Add(sum, share)
		if got, err := Standard.Add(sum, share); (err == nil) != ok || got != wantSum {
			t.Errorf("%x: added to %x, %v, and plainly to %x, %v", sum, got, err, wantSum, ok)
		} else if ok {
			points++
		}
	}
	if points < 100 {
		t.Errorf("only %d of the sums were points", points)
	}
}
