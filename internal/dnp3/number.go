package dnp3

import (
	"encoding/binary"
	"math"
	"strconv"
)

// Number is an encoding of a value. The zero value is that of a state, which takes no bytes beside its flags.
type Number byte

// The first four are also the variations of a set point.
const (
	Int32 Number = iota + 1
	Int16
	Float32
	Float64
	uint32Number
	uint16Number
)

var numberRanges = [...][2]float64{
	Int32: {math.MinInt32, math.MaxInt32}, Int16: {math.MinInt16, math.MaxInt16},
	Float32: {-math.MaxFloat32, math.MaxFloat32}, Float64: {-math.MaxFloat64, math.MaxFloat64},
	uint32Number: {0, math.MaxUint32}, uint16Number: {0, math.MaxUint16},
}

// Nearest returns the closest value that the encoding has, and whether the value lies in its range.
func (n Number) Nearest(value float64) (nearest float64, inRange bool) {
	bounded := min(max(value, numberRanges[n][0]), numberRanges[n][1])
	return n.read(n.append(nil, bounded)), bounded == value
}

// append lets an integer wrap round, as a counter does.
func (n Number) append(b []byte, value float64) []byte {
	switch whole := int64(math.Round(value)); n {
	case Int32, uint32Number:
		return binary.LittleEndian.AppendUint32(b, uint32(whole))
	case Int16, uint16Number:
		return binary.LittleEndian.AppendUint16(b, uint16(whole))
	case Float32:
		return binary.LittleEndian.AppendUint32(b, math.Float32bits(float32(value)))
	case Float64:
		return binary.LittleEndian.AppendUint64(b, math.Float64bits(value))
	}
	return b
}

func (n Number) read(b []byte) float64 {
	switch n {
	case Int32:
		return float64(int32(binary.LittleEndian.Uint32(b)))
	case Int16:
		return float64(int16(binary.LittleEndian.Uint16(b)))
	case Float32:
		// Widened bit by bit, 59.3 would be below 59.3.
		single := math.Float32frombits(binary.LittleEndian.Uint32(b))
		meant, _ := strconv.ParseFloat(strconv.FormatFloat(float64(single), 'g', -1, 32), 64) // It reads all that it writes.
		return meant
	case Float64:
		return math.Float64frombits(binary.LittleEndian.Uint64(b))
	case uint32Number:
		return float64(binary.LittleEndian.Uint32(b))
	case uint16Number:
		return float64(binary.LittleEndian.Uint16(b))
	}
	return 0
}
