package keys

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestSignaturesAreThoseOfTheStandardLibrary(t *testing.T) {
	for n := range byte(100) {
		seed, digest := Seed{n}, Sum([]byte{n})
		derived := seed.Derive("sign")
		private, host := ed25519.NewKeyFromSeed(derived[:]), Standard.NewSigner(seed)
		key, signature := host.Public(), host.Sign(digest)
		if !bytes.Equal(signature[:], ed25519.Sign(private, digest[:])) || !Standard.Verify(key, digest, signature) {
			t.Fatalf("seed %d signs %x", n, signature)
		}
		signature[n%64] ^= 1 << (n % 8)
		if Standard.Verify(key, digest, signature) || ed25519.Verify(key[:], digest[:], signature[:]) {
			t.Fatalf("a changed signature of seed %d passes", n)
		}
	}
}
