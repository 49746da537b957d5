package dnp3

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const setpointGroup = 41

var relayType = Type{12, 1}

// Code says what a binary output is to do.
type Code byte

// Trip and Close pulse one of a pair of relays.
const (
	Pulse    Code = 0x01
	LatchOn  Code = 0x03
	LatchOff Code = 0x04
	Close    Code = 0x41
	Trip     Code = 0x81
)

// Status is an outstation's answer to a control.
type Status byte

// The statuses that our outstation gives.
const (
	Success Status = iota
	SelectExpired
	NotSelected
	BadFormat
	NotSupported
)

// refusals are the statuses after which nothing has moved.
var refusals = map[Status]string{
	SelectExpired: "the select has run out", NotSelected: "not selected", BadFormat: "bad format", NotSupported: "not supported",
	7: "under local control", 8: "too many operations", 9: "not authorized", 10: "inhibited", 11: "too busy", 12: "out of range",
	13: "a device behind it is under local control", 15: "blocked", 16: "cancelled", 17: "blocked by another master",
}

var failures = map[Status]string{5: "already active", 6: "hardware error", 14: "already complete", 18: "a device behind it has failed"}

// Refused reports whether the status says that nothing was done. After any other the output may have moved.
func (s Status) Refused() bool { return refusals[s] != "" }

func (s Status) String() string {
	if name := cmp.Or(refusals[s], failures[s]); name != "" {
		return fmt.Sprintf("status %d: %s", byte(s), name)
	}
	return fmt.Sprint("status ", byte(s))
}

// Control is a command to a point of the kind Output or Setpoint.
type Control struct {
	Point
	// An Output does Code, Count times.
	Code    Code
	Count   byte
	On, Off time.Duration
	// A Setpoint takes Value, which is sent as a Number.
	Number Number
	Value  float64
	// Status is set in an answer.
	Status Status
}

// Objects returns the control as the objects of a request.
func (c Control) Objects() []byte {
	if c.Kind == Setpoint {
		b := AppendIndex(AppendIndexed(nil, Type{setpointGroup, byte(c.Number)}, 1), c.Index)
		return append(c.Number.append(b, c.Value), byte(c.Status))
	}
	b := append(AppendIndex(AppendIndexed(nil, relayType, 1), c.Index), byte(c.Code), c.Count)
	b = binary.LittleEndian.AppendUint32(b, uint32(c.On.Milliseconds()))
	b = binary.LittleEndian.AppendUint32(b, uint32(c.Off.Milliseconds()))
	return append(b, byte(c.Status))
}

// ParseControls reads objects that must all be controls.
func ParseControls(objects []byte) (controls []Control, err error) {
	_, err = AnswerControls(objects, func(c Control) Status {
		controls = append(controls, c)
		return c.Status
	})
	return controls, err
}

// AnswerControls returns a request's objects, each with the status that answer gives it. It calls answer only if all can be read.
func AnswerControls(objects []byte, answer func(Control) Status) ([]byte, error) {
	echo := slices.Clone(objects)
	blocks, err := ParseBlocks(echo)
	if err != nil {
		return nil, err
	}
	for _, b := range blocks {
		if b.Type != relayType && b.Group != setpointGroup {
			return nil, fmt.Errorf("%w: %v is no control", ErrUnknownObject, b.Type)
		} else if b.Scope != Indexed {
			return nil, fmt.Errorf("%w: a control has no index", ErrMalformed)
		}
	}
	for _, b := range blocks {
		for i := range b.Count {
			object := b.object(i)
			object[len(object)-1] = byte(answer(readControl(b.Type, b.Index(i), object)))
		}
	}
	return echo, nil
}

func readControl(t Type, index int, object []byte) Control {
	status := Status(object[len(object)-1])
	if number := Number(t.Variation); t.Group == setpointGroup {
		return Control{Point: Point{Setpoint, index}, Number: number, Value: number.read(object), Status: status}
	}
	timeAt := func(at int) time.Duration {
		return time.Duration(binary.LittleEndian.Uint32(object[at:])) * time.Millisecond
	}
	return Control{Point: Point{Output, index}, Code: Code(object[0]), Count: object[1], On: timeAt(2), Off: timeAt(6), Status: status}
}
