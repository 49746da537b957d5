package dnp3

import (
	"encoding/binary"
	"slices"
)

// layout is an object with a reading: flags unless it is bare, a number, and a time in any bytes that are left.
type layout struct {
	number Number
	bare   bool
}

// isDelta reports whether the objects count since they were last read, and are no totals.
func (t Type) isDelta() bool {
	return families[t.Group].kind == Counter && slices.Contains([]byte{3, 4, 7, 8}, t.Variation)
}

// family is a group of objects with readings.
type family struct {
	kind  Kind
	event bool
	// layouts start with variation 1, and usual is the variation that is sent unless another is asked for.
	layouts []layout
	usual   byte
}

var (
	i32, i16, f32, f64 = layout{number: Int32}, layout{number: Int16}, layout{number: Float32}, layout{number: Float64}
	u32, u16           = layout{number: uint32Number}, layout{number: uint16Number}
	bareU32, bareU16   = layout{uint32Number, true}, layout{uint16Number, true}
	states, changes    = []layout{{bare: true}, {}}, []layout{{}, {}, {}}

	families = map[byte]family{
		1:  {Binary, false, states, 2},
		2:  {Binary, true, changes, 2},
		3:  {Double, false, states, 2},
		4:  {Double, true, changes, 2},
		10: {Output, false, states, 2},
		20: {Counter, false, []layout{u32, u16, u32, u16, bareU32, bareU16, bareU32, bareU16}, 1},
		22: {Counter, true, []layout{u32, u16, u32, u16, u32, u16, u32, u16}, 1},
		30: {Analog, false, []layout{i32, i16, {Int32, true}, {Int16, true}, f32, f64}, 5},
		32: {Analog, true, []layout{i32, i16, i32, i16, f32, f64, f32, f64}, 7},
		40: {Setpoint, false, []layout{i32, i16, f32, f64}, 3},
	}

	// doubleStates has the value for each pair of bits.
	doubleStates = []float64{InTravel, Off, On, Indeterminate}
)

// Group returns the group of a kind's present values.
func (k Kind) Group() byte { return [Kinds]byte{1, 3, 10, 20, 30, 40}[k] }

// EventGroup returns the group of a kind's events, or 0 if the subset has none.
func (k Kind) EventGroup() byte { return [Kinds]byte{2, 4, 0, 22, 32, 0}[k] }

// stateShift returns where a state lies in the byte of its flags.
func (k Kind) stateShift() int {
	if k == Double {
		return 6
	}
	return 7
}

// Holds returns what the objects of a group are about, if they are readings.
func (t Type) Holds() (kind Kind, events, ok bool) {
	f, ok := families[t.Group]
	return f.kind, f.event, ok
}

// Answer returns the type in which to answer a read of t. That always has flags, so that a lost point never looks sound.
func (t Type) Answer() (answer Type, ok bool) {
	f, ok := families[t.Group]
	hasRelativeTime := f.event && f.kind.IsState() && t.Variation == 3
	switch {
	case !ok || int(t.Variation) > len(f.layouts):
		return t, false
	case t.Variation == 0 || hasRelativeTime:
		t.Variation = f.usual
	case f.layouts[t.Variation-1].bare:
		t.Variation = byte(1 + slices.Index(f.layouts, layout{number: f.layouts[t.Variation-1].number}))
	}
	return t, true
}

// Append adds the reading as an object of a type that Answer gave.
func (r Reading) Append(objects []byte, t Type) []byte {
	number, end := families[t.Group].layouts[t.Variation-1].number, len(objects)+t.bits()/8
	switch r.Kind {
	case Double:
		r.Flags |= Flags(slices.Index(doubleStates, r.Value)) << r.Kind.stateShift()
	case Binary, Output:
		r.Flags |= Flags(r.Value) << r.Kind.stateShift()
	case Analog, Setpoint:
		if nearest, inRange := number.Nearest(r.Value); !inRange {
			r.Value, r.Flags = nearest, r.Flags|OverRange
		}
	}
	objects = number.append(append(objects, byte(r.Flags)), r.Value)
	return binary.LittleEndian.AppendUint64(objects, uint64(r.Time.UnixMilli()))[:end] // The type has room for six bytes of it, or none.
}

// ParseReadings returns the readings among a response's objects, in their order. With an UnknownObjectError it returns those before that object.
func ParseReadings(objects []byte) (readings []Reading, err error) {
	blocks, err := ParseBlocks(objects)
	for _, b := range blocks {
		if f, ok := families[b.Group]; ok {
			readings = slices.Grow(readings, b.Count)
			for i := range b.Count {
				r := f.read(f.layouts[b.Variation-1], b.Index(i), b.object(i))
				r.Delta = b.isDelta()
				readings = append(readings, r)
			}
		}
	}
	return readings, err
}

func (f family) read(l layout, index int, object []byte) Reading {
	r := Reading{Point: Point{f.kind, index}, Event: f.event, Flags: Online}
	switch shift := f.kind.stateShift(); {
	case f.kind.IsState() && l.bare:
		r.Value = float64(object[0])
	case f.kind.IsState():
		r.Value, r.Flags = float64(object[0]>>shift), Flags(object[0]&(1<<shift-1))
	case l.bare:
		r.Value = l.number.read(object)
	default:
		r.Value, r.Flags = l.number.read(object[1:]), Flags(object[0])
	}
	if f.kind == Double {
		r.Value = doubleStates[int(r.Value)]
	}
	return r
}
