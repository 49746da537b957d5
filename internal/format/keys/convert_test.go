package keys

import (
	"reflect"
	"testing"

	"github.com/cloudflare/circl/ecc/bls12381"
)

func TestProjectiveHasTheFieldsOfCirclsPoint(t *testing.T) {
	ours, theirs := reflect.TypeFor[projective](), reflect.TypeFor[bls12381.G1]()
	if ours.NumField() != theirs.NumField() {
		t.Fatalf("circl's point has %d fields", theirs.NumField())
	}
	for i := range ours.NumField() {
		if a, b := ours.Field(i), theirs.Field(i); a.Name != b.Name || a.Type != b.Type || a.Offset != b.Offset {
			t.Errorf("field %d is %v, and circl's is %v", i, a, b)
		}
	}
}

func TestSeatsSignThePointThatCirclWouldHash(t *testing.T) {
	for n := range byte(200) {
		digest := Sum([]byte{n})
		var want bls12381.G1
		want.Hash(digest[:], shareDomain)
		if got := forSigning(hashToCurve(digest[:], shareDomain)); !got.IsOnG1() || !got.IsEqual(&want) {
			t.Fatalf("digest %v is hashed to %v, want %v", digest, got, want)
		}
	}
}
