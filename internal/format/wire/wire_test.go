package wire

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"
)

type sample struct {
	n    uint64
	i    int64
	text string
	set  Bits
	ids  []uint32
}

func (s sample) encode() Writer {
	var w Writer
	w.Uint(s.n)
	w.Int(s.i)
	w.Text(s.text)
	w.Bytes(s.set)
	PutList(&w, s.ids, PutID)
	return w
}

func decode(data []byte) (sample, error) {
	r := NewReader(data)
	s := sample{r.Uint(), r.Int(), r.Text(8), r.Bits(20), List(r, 4, ID[uint32])}
	return s, r.Finish()
}

var example = sample{math.MaxUint64, math.MinInt64, "feeder", Bits{0x81, 0, 0x08}, []uint32{0, 300}}

func TestValuesSurviveTheRoundTrip(t *testing.T) {
	got, err := decode(example.encode())
	if err != nil || got.n != example.n || got.i != example.i || got.text != example.text || !slices.Equal(got.ids, example.ids) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if members := slices.Collect(got.set.All()); !slices.Equal(members, []int{0, 7, 19}) {
		t.Fatalf("the set holds %v", members)
	}
}

func TestEveryCutIsAnError(t *testing.T) {
	whole := example.encode()
	for n := range whole {
		if _, err := decode(whole[:n]); !errors.Is(err, ErrMalformed) {
			t.Errorf("%d of %d bytes: %v", n, len(whole), err)
		}
	}
}

func FuzzEachValueHasOneEncoding(f *testing.F) {
	f.Add([]byte(example.encode()))
	f.Add([]byte{0x80, 0, 0, 0, 0, 0})    // Zero, padded.
	f.Add([]byte{0, 0, 0, 1, 0, 0})       // A set with a trailing zero.
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0xff}) // Bytes left over.
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := decode(data)
		if err != nil {
			return
		}
		var rebuilt Bits
		for i := range s.set.All() {
			rebuilt.Add(i)
		}
		s.set = rebuilt
		if !bytes.Equal(s.encode(), data) {
			t.Fatalf("%x decodes, but encodes as %x", data, s.encode())
		}
	})
}
