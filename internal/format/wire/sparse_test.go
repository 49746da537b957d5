package wire

import (
	"bytes"
	"encoding/hex"
	"testing"
)

func TestASetTakesTheShorterOfTwoForms(t *testing.T) {
	for want, members := range map[string][]int{"00": nil, "0208": {3}, "040701": {0, 1, 2, 8}, "0109": {9}, "0303b317": {3, 2999}} {
		var set Bits
		for _, member := range members {
			set.Add(member)
		}
		var w Writer
		w.Set(append(set, 0))
		r := NewReader(w)
		if got := r.Set(3000); hex.EncodeToString(w) != want || !bytes.Equal(got, set) || r.Finish() != nil {
			t.Errorf("%v is written as %x, and read as %v (%v)", members, []byte(w), got, r.Err())
		}
	}
}

func FuzzASetHasOneEncoding(f *testing.F) {
	for _, seed := range []string{"0303b317", "0103", "040002", "0200", "01b817", "03b71700", "ff7f"} {
		data, _ := hex.DecodeString(seed)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := NewReader(data)
		set := r.Set(3000)
		var w Writer
		if w.Set(set); r.Finish() == nil && (!bytes.Equal(w, data) || !set.Within(3000)) {
			t.Errorf("%x is read as the set that is written %x", data, []byte(w))
		}
	})
}
