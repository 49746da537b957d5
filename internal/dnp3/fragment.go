// Package dnp3 holds the application layer of a subset of DNP3, for both roles: fragments, objects, readings and controls.
// It has no clock and no socket. spec/devices.md lists the subset.
package dnp3

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// MaxObjectBytes is the room for objects in a response of 2,048 bytes, which is the most that is sent.
const MaxObjectBytes = 2044

// ErrMalformed marks a fragment that cannot be understood.
var ErrMalformed = errors.New("malformed DNP3 message")

// Function says what a fragment asks or answers.
type Function byte

// The functions of the subset.
const (
	Confirm            Function = 0
	Read               Function = 1
	Write              Function = 2
	Select             Function = 3
	Operate            Function = 4
	DirectOperate      Function = 5
	EnableUnsolicited  Function = 20
	DisableUnsolicited Function = 21
	Response           Function = 129
	Unsolicited        Function = 130
)

// Indications are an outstation's internal indications, with IIN1 in the high byte.
type Indications uint16

// The indications of the subset. Those for events of classes 2 and 3 are the two bits above Class1Events.
const (
	Class1Events    Indications = 0x0200
	Restarted       Indications = 0x8000
	UnknownFunction Indications = 0x01
	UnknownObject   Indications = 0x02
	BadParameter    Indications = 0x04
	Overflowed      Indications = 0x08
	CorruptSettings Indications = 0x20
)

// Refusal returns why the outstation has not done all that it was asked, or nil.
func (i Indications) Refusal() error {
	switch {
	case i&UnknownFunction != 0:
		return errors.New("the outstation does not support the function (IIN2.0)")
	case i&UnknownObject != 0:
		return errors.New("the outstation has no such objects (IIN2.1)")
	case i&BadParameter != 0:
		return errors.New("the outstation has no such point, or does not understand the request (IIN2.2)")
	}
	return nil
}

// Marks are the flags in a fragment's first byte.
type Marks byte

// Whole marks a message that has one fragment.
const (
	First         Marks = 0x80
	Final         Marks = 0x40
	WantsConfirm  Marks = 0x20
	IsUnsolicited Marks = 0x10
	Whole               = First | Final
)

// Sequence numbers fragments, from 0 to Sequences-1 and round again.
type Sequence byte

// Sequences is how many numbers there are.
const Sequences = 16

// Next returns the number after s.
func (s Sequence) Next() Sequence { return (s + 1) % Sequences }

// Fragment is a request, or one part of a response.
type Fragment struct {
	Marks    Marks
	Sequence Sequence
	Function Function
	// Indications are in responses only.
	Indications Indications
	Objects     []byte
}

// ParseFragment reads a fragment's header. The result shares its objects with b.
func ParseFragment(b []byte) (Fragment, error) {
	if len(b) < 2 || (Function(b[1]) >= Response && len(b) < 4) {
		return Fragment{}, fmt.Errorf("%w: it ends within its header", ErrMalformed)
	}
	f := Fragment{Marks: Marks(b[0] &^ (Sequences - 1)), Sequence: Sequence(b[0] % Sequences), Function: Function(b[1]), Objects: b[2:]}
	if f.Function >= Response {
		f.Indications, f.Objects = Indications(binary.BigEndian.Uint16(b[2:])), b[4:]
	}
	return f, nil
}

// Bytes returns the fragment as it is sent.
func (f Fragment) Bytes() []byte {
	b := []byte{byte(f.Marks) | byte(f.Sequence), byte(f.Function)}
	if f.Function >= Response {
		b = binary.BigEndian.AppendUint16(b, uint16(f.Indications))
	}
	return append(b, f.Objects...)
}

// Confirmation returns the fragment that confirms f.
func (f Fragment) Confirmation() Fragment {
	return Fragment{Marks: Whole | f.Marks&IsUnsolicited, Sequence: f.Sequence, Function: Confirm}
}
