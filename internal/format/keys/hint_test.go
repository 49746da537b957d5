package keys

import (
	"slices"
	"testing"
)

func TestNoHintChangesASum(t *testing.T) {
	signer := Standard.NewSigner(Seed{1})
	share, other := signer.SignShare([]int{0}, Hash{1}), signer.SignShare([]int{1}, Hash{1})
	opposite := share
	opposite[0] ^= 0x20 // The sign of y.
	if !new(standard).TakeHint(Standard.Hint(share, other), share, other) {
		t.Error("a true hint is refused")
	}
	two := make([]byte, len(share))
	two[len(two)-1] = 2 // The y of a point of order 3.
	hints := [][]byte{nil, two, make([]byte, len(share)), Standard.Hint(share), Standard.Hint(opposite), Standard.Hint(other), Standard.Hint(share, other)}
	shares := []Share{share, {}, {0x80}, {0xa0}, {0xc0}}
	for bit := range 8 * len(share) {
		altered := share
		altered[bit/8] ^= 1 << (bit % 8)
		shares = append(shares, altered)
	}
	for at := range share {
		hint := slices.Clone(Standard.Hint(share))
		hint[at]++
		hints = append(hints, hint)
	}
	for _, given := range shares {
		want, wantErr := new(standard).Add(given, other)
		for _, hint := range hints {
			suite := new(standard)
			if !suite.TakeHint(hint, given) && len(suite.shares.newer) == 0 {
				continue
			}
			if got, err := suite.Add(given, other); got != want || (err == nil) != (wantErr == nil) {
				t.Fatalf("with the hint %x, %x adds up to %x, %v", hint, given, got, err)
			}
		}
	}
}

func BenchmarkShare(b *testing.B) {
	signer, digest := Standard.NewSigner(Seed{1}), Hash{}
	for b.Loop() {
		digest = Sum(digest[:])
		signer.SignShare([]int{0}, digest)
	}
}
