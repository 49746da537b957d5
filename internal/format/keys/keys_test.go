package keys

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func seats(members ...int) (set wire.Bits) {
	for _, member := range members {
		set.Add(member)
	}
	return set
}

func electorate(n int) ([]Signer, Roster) {
	var signers []Signer
	var public []SeatKey
	for i := range n {
		signers = append(signers, Standard.NewSigner(Seed{byte(i), byte(i >> 8)}))
		public = append(public, signers[i].SeatKey(0))
	}
	return signers, Standard.NewRoster(public)
}

func claim(t testing.TB, signers []Signer, roster Roster, digest Hash, members ...int) Claim {
	var shares []Share
	for _, member := range members {
		shares = append(shares, signers[member].SignShare([]int{0}, digest))
	}
	sum, err := Standard.Add(shares...)
	if err != nil {
		t.Fatal(err)
	}
	return Claim{Roster: roster, Seats: seats(members...), Digest: digest, Sum: sum}
}

func TestASumNamesExactlyItsSigners(t *testing.T) {
	signers, roster := electorate(5)
	for _, members := range [][]int{{1}, {0, 3}, {0, 1, 2, 4}, {0, 1, 2, 3, 4}} {
		good := claim(t, signers, roster, Hash{1}, members...)
		if !Standard.Check(good) {
			t.Errorf("the sum of %v is refused", members)
		}
		for _, wrong := range []wire.Bits{nil, seats(2), seats(0, 1, 2, 3), seats(append(members, 5)...)} {
			good.Seats = wrong
			if Standard.Check(good) {
				t.Errorf("the sum of %v passes for %v", members, slices.Collect(wrong.All()))
			}
		}
	}
}

func TestEarlierSumsDoNotChangeAVerdict(t *testing.T) {
	tooltest.Slow(t)
	signers, roster := electorate(40)
	random, order := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(3, 4)).Perm(40)
	for range 30 {
		for range 3 { // Each quorum is much like the last.
			in, out := random.IntN(25), 25+random.IntN(15)
			order[in], order[out] = order[out], order[in]
		}
		good := claim(t, signers, roster, Hash{1}, order[:25]...)
		wrong := good
		wrong.Seats = seats(order[1:26]...)
		if Standard.Check(wrong) || !Standard.Check(good) {
			t.Fatalf("a wrong verdict on the sum of %v", order[:25])
		}
		clear(good.Seats) // The roster must have kept its own copy.
	}
}

func TestOneFalseClaimSpoilsABatchWhereverItIs(t *testing.T) {
	signers, roster := electorate(3)
	for _, size := range []int{2, 5, 40} {
		var claims []Claim
		for i := range size {
			claims = append(claims, claim(t, signers, roster, Hash{byte(i)}, 0, 1+i%2))
		}
		if !Standard.Check(claims...) {
			t.Errorf("%d true claims are refused", size)
		}
		for _, at := range []int{0, 1, size - 1} {
			spoiled := slices.Clone(claims)
			spoiled[at].Sum = claims[(at+1)%size].Sum
			if Standard.Check(spoiled...) {
				t.Errorf("false claim %d of %d passes", at, size)
			}
		}
	}
}

func TestErrorsInTwoClaimsDoNotCancel(t *testing.T) {
	signers, roster := electorate(4)
	for _, second := range []Hash{{1}, {2}} {
		a, b := claim(t, signers, roster, Hash{1}, 0, 1), claim(t, signers, roster, second, 2, 3)
		if !Standard.Check(a, b) {
			t.Error("two true claims are refused")
		}
		a.Sum, b.Sum = b.Sum, a.Sum
		if Standard.Check(a, b) {
			t.Error("swapped sums pass")
		}
	}
}

func TestOneShareSignsForSeveralSeats(t *testing.T) {
	host := Standard.NewSigner(Seed{1})
	roster := Standard.NewRoster([]SeatKey{host.SeatKey(0), host.SeatKey(1), host.SeatKey(2)})
	if !Standard.Check(Claim{roster, seats(0, 2), Hash{1}, host.SignShare([]int{0, 2}, Hash{1})}) {
		t.Fatal("refused")
	}
}

func TestASeatKeyNeedsItsOwnProofOfPossession(t *testing.T) {
	host := Standard.NewSigner(Seed{1})
	if err := host.SeatKey(0).Validate(host.Possession(0)); err != nil {
		t.Fatal(err)
	}
	if err := host.SeatKey(0).Validate(host.Possession(1)); !errors.Is(err, ErrWeakKey) {
		t.Fatalf("got %v", err)
	}
}

func TestSingleAndBatchChecksRefuseTheSameOddSignatures(t *testing.T) {
	host := Standard.NewSigner(Seed{1})
	good := Signed{host.Public(), Hash{1}, host.Sign(Hash{1})}

	odd := []Signed{unreduced(good), {Key: Public{2}}}
	for _, point := range curve.EIGHT_TORSION {
		var small curve.CompressedEdwardsY
		small.SetEdwardsPoint(point)
		entry := Signed{Key: Public(small), Digest: Hash{1}}
		copy(entry.Signature[:], small[:]) // R of small order and s = 0 satisfy the cofactored equation.
		odd = append(odd, entry)
		if Public(small).Validate() == nil {
			t.Errorf("the small-order key %x may enrol", small)
		}
	}
	for i, entry := range odd {
		if Standard.Verify(entry.Key, entry.Digest, entry.Signature) {
			t.Errorf("odd signature %d passes alone", i)
		}
		if got := Standard.VerifyBatch([]Signed{good, entry, good}); !slices.Equal(got, []bool{true, false, true}) {
			t.Errorf("odd signature %d in a batch: %v", i, got)
		}
	}
	if err := good.Key.Validate(); err != nil {
		t.Error(err)
	}
}

func TestTwoHostsShareASecretThatAThirdDoesNot(t *testing.T) {
	a, b, c := Standard.NewSigner(Seed{1}), Standard.NewSigner(Seed{2}), Standard.NewSigner(Seed{3})
	ab, _ := a.Shared(b.SealKey())
	ba, _ := b.Shared(a.SealKey())
	cb, _ := c.Shared(b.SealKey())
	if ab != ba || ab == cb {
		t.Fatalf("a-b %v, b-a %v, c-b %v", ab, ba, cb)
	}
	if _, err := a.Shared(SealKey{}); err == nil {
		t.Fatal("a low-order key gives a secret")
	}
}

// BenchmarkCertificate checks a quorum of 201 out of 300, as one sum and as a list of Ed25519 signatures.
func BenchmarkCertificate(b *testing.B) {
	signers, roster := electorate(300)
	var members []int
	var list []Signed
	for i := range 201 {
		members = append(members, i)
		list = append(list, Signed{signers[i].Public(), Hash{1}, signers[i].Sign(Hash{1})})
	}
	sum, other := claim(b, signers, roster, Hash{1}, members...), claim(b, signers, roster, Hash{2}, members...)
	for name, check := range map[string]func() bool{
		"sum":      func() bool { return Standard.Check(sum) },
		"two sums": func() bool { return Standard.Check(sum, other) },
		"list":     func() bool { return !slices.Contains(Standard.VerifyBatch(list), false) },
		"one":      func() bool { return Standard.Verify(list[0].Key, Hash{1}, list[0].Signature) },
		"sign":     func() bool { return signers[0].Sign(Hash{1}) == list[0].Signature },
		"share":    func() bool { return signers[0].SignShare([]int{0}, Hash{1}) != Share{} },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !check() {
					b.Fatal("refused")
				}
			}
		})
	}
}

// BenchmarkOpener times the sum of 201 fresh shares, from when the last has come.
func BenchmarkOpener(b *testing.B) {
	signers, _ := electorate(201)
	var shares []Share
	for _, signer := range signers {
		shares = append(shares, signer.SignShare([]int{0}, Hash{1}))
	}
	for name, early := range map[string][]Share{"decoded at the end": nil, "decoded as they come": shares[1:]} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				suite := &standard{}
				for _, share := range early {
					suite.Expect(share)
				}
				b.StartTimer()
				if _, err := suite.Add(shares...); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestZeroIsTheSumOnlyOfKeysThatCancel(t *testing.T) {
	host := Standard.NewSigner(Seed{1})
	key := host.SeatKey(0)
	opposite := key
	opposite[0] ^= 0x20 // The sign of y.
	roster, zero := Standard.NewRoster([]SeatKey{key, opposite, host.SeatKey(1)}), Share{0xc0}
	cancelled, other := Claim{roster, seats(0, 1), Hash{1}, zero}, Claim{roster, seats(2), Hash{2}, host.SignShare([]int{1}, Hash{2})}
	if !Standard.Check(cancelled) || !Standard.Check(cancelled, other) || !Standard.Check(other, cancelled, cancelled) {
		t.Error("the true sum of opposite keys is refused")
	}
	for _, wrong := range []Claim{{roster, seats(0), Hash{1}, zero}, {roster, seats(0, 1, 2), Hash{1}, zero}, {roster, nil, Hash{1}, zero}, {roster, seats(0, 1), Hash{2}, other.Sum}} {
		if Standard.Check(wrong) || Standard.Check(cancelled, wrong) {
			t.Errorf("%x passes for seats %v", wrong.Sum, slices.Collect(wrong.Seats.All()))
		}
	}
}

func TestErrorsDoNotCancelInClaimsThatShareTheirKeys(t *testing.T) {
	signers, roster := electorate(1)
	var claims []Claim
	for i := range byte(3) {
		claims = append(claims, Claim{roster, seats(0), Hash{i}, signers[0].SignShare([]int{0}, Hash{i})})
	}
	if !Standard.Check(claims...) {
		t.Error("true claims are refused")
	}
	for i := range claims {
		swapped, next := slices.Clone(claims), (i+1)%len(claims)
		swapped[i].Sum, swapped[next].Sum = claims[next].Sum, claims[i].Sum
		if Standard.Check(swapped...) {
			t.Errorf("sums %d and %d pass for each other", i, next)
		}
	}
}
