package modbus

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func TestNumbersLieInRegistersAsDevicesExpect(t *testing.T) {
	for _, c := range []struct {
		kind         string
		lowWordFirst bool
		value        float64
		words        []uint16
	}{
		{"uint16", true, 65535, []uint16{0xffff}},
		{"int16", false, -2, []uint16{0xfffe}},
		{"uint32", false, 0xfffe0001, []uint16{0xfffe, 1}},
		{"int32", true, -2, []uint16{0xfffe, 0xffff}},
		{"float32", false, 49.5, []uint16{0x4246, 0}},
		{"float32", true, 49.5, []uint16{0, 0x4246}},
		{"float32", false, 49.3, []uint16{0x4245, 0x3333}},
		{"uint16", false, 65536, nil},
		{"uint32", false, -1, nil},
		{"uint16", false, 2.5, nil},
		{"float32", false, 16777217, nil},
		{"int16", false, 32767.6, nil},
	} {
		r, err := parseRegister(field.Address{At: "holding 0", Type: c.kind}, c.lowWordFirst)
		if err != nil {
			t.Fatal(err)
		}
		words, err := r.encode(c.value)
		if !slices.Equal(words, c.words) || (err == nil && r.decode(words) != c.value) {
			t.Errorf("%+v: got %x, %v", c, words, err)
		}
	}
}
