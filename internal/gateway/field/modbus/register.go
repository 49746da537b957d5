// Package modbus is Modbus TCP for the gateway: a client of equipment, and a server that others can read.
package modbus

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// The tables of a Modbus device.
const (
	coil     = "coil"
	discrete = "discrete"
	input    = "input"
	holding  = "holding"
)

// encoding is how a number lies in registers.
type encoding struct {
	words       int
	least, most float64
	float       bool
}

var (
	bit       = encoding{words: 1, most: 1}
	encodings = map[string]encoding{
		"uint16":  {words: 1, most: math.MaxUint16},
		"int16":   {words: 1, least: math.MinInt16, most: math.MaxInt16},
		"uint32":  {words: 2, most: math.MaxUint32},
		"int32":   {words: 2, least: math.MinInt32, most: math.MaxInt32},
		"float32": {words: 2, least: -math.MaxFloat32, most: math.MaxFloat32, float: true},
	}
)

// register is a point's place and form.
type register struct {
	table   string
	address uint16
	encoding
	lowWordFirst bool
}

func parseRegister(at field.Address, lowWordFirst bool) (register, error) {
	table, number, _ := strings.Cut(strings.ToLower(strings.Join(strings.Fields(at.At), " ")), " ")
	address, err := strconv.ParseUint(number, 10, 16)
	if err != nil || !slices.Contains([]string{coil, discrete, input, holding}, table) {
		return register{}, fmt.Errorf(`at: %q is not coil, discrete, input or holding with an address from 0 to 65535. Register 40001 is "holding 0"`, at.At)
	}
	r := register{table: table, address: uint16(address), encoding: encodings[strings.ToLower(at.Type)], lowWordFirst: lowWordFirst}
	switch {
	case r.isBit() && at.Type != "":
		return r, errors.New("type: a coil or a discrete input is 0 or 1, and has no type")
	case r.isBit():
		r.encoding = bit
	case r.words == 0:
		return r, fmt.Errorf("type: %q is none of uint16, int16, uint32, int32 and float32", at.Type)
	case int(address)+r.words > 1<<16:
		return r, fmt.Errorf("at: a %s does not fit at the last address", at.Type)
	}
	return r, field.Only(at, "at", "type")
}

// doubtPadding finds an address in the form of manuals that count from 1.
func doubtPadding(at field.Address) error {
	if words := strings.Fields(at.At); len(words) == 2 && len(words[1]) >= 5 && words[1][0] == '0' {
		return fmt.Errorf(`at: %w: %q looks like a number that counts from 1. Give the address without leading zeros: coil 00001 is "coil 0"`, field.ErrUnsound, at.At)
	}
	return nil
}

func (r register) String() string { return fmt.Sprint(r.table, " ", r.address) }

func (r register) isBit() bool { return r.table == coil || r.table == discrete }

func (r register) decode(words []uint16) float64 {
	if r.words == 1 && r.least < 0 {
		return float64(int16(words[0]))
	} else if r.words == 1 {
		return float64(words[0])
	}
	bits := uint32(words[0])<<16 | uint32(words[1])
	if r.lowWordFirst {
		bits = bits<<16 | bits>>16
	}
	switch {
	case r.float:
		// The meter means the shortest decimal that has these bits: 49.3, and not 49.299999.
		value, _ := strconv.ParseFloat(strconv.FormatFloat(float64(math.Float32frombits(bits)), 'g', -1, 32), 64)
		return value
	case r.least < 0:
		return float64(int32(bits))
	}
	return float64(bits)
}

// encode refuses a value that would wrap around, or be rounded.
func (r register) encode(value float64) ([]uint16, error) {
	bits := math.Float32bits(float32(value))
	if !r.float {
		bits = uint32(int64(value))
	}
	if math.IsNaN(value) || value < r.least || value > r.most {
		return nil, fmt.Errorf("%v holds %g to %g, and not %g", r, r.least, r.most, value)
	}
	words := []uint16{uint16(bits >> 16), uint16(bits)}[2-r.words:]
	if r.lowWordFirst {
		slices.Reverse(words)
	}
	// A float keeps any number to seven digits, which is the same amount unless a whole one is lost.
	if held := r.decode(words); held != value && (!r.float || math.Abs(held-value) >= 1) {
		return nil, fmt.Errorf("%v would hold %g as %g. Give the row a scale, or the register another type", r, value, held)
	}
	return words, nil
}

func (r register) held(value float64) (float64, error) {
	words, err := r.encode(value)
	if err != nil {
		return 0, err
	}
	return r.decode(words), nil
}

// meansNoValue reports whether a reading is one by which meters say that they have none: the sign bit alone, or the type's highest number.
func (r register) meansNoValue(value float64) bool {
	if r.float {
		return math.Abs(float64(float32(value))) == math.MaxFloat32
	}
	return !r.isBit() && (value == r.most || math.Abs(value) == float64(uint32(1)<<(16*r.words-1)))
}

// cells names the coil or the registers that r takes up on a device.
func (r register) cells(device string) (names []string) {
	for i := range r.words {
		names = append(names, fmt.Sprintf("%s %d of %s", r.table, int(r.address)+i, device))
	}
	return names
}

func hostAndPort(address string) (string, error) {
	address, ok := field.OneSpelling(strings.TrimPrefix(address, "tcp://"))
	if !ok {
		return "", fmt.Errorf(`address: %q is not a host and a port, such as "192.0.2.10:502"`, address)
	}
	return address, nil
}
