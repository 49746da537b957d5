package dnp3

import (
	"fmt"
	"math"
	"time"
)

// Kind is one of an outstation's tables of points.
type Kind byte

// Output and Setpoint are the states of binary and analog outputs. The others are inputs.
const (
	Binary Kind = iota
	Double
	Output
	Counter
	Analog
	Setpoint
	// Kinds is how many there are.
	Kinds
)

func (k Kind) String() string {
	if k >= Kinds {
		return fmt.Sprint("kind ", byte(k))
	}
	return [Kinds]string{"binary", "double", "output", "counter", "analog", "setpoint"}[k]
}

// IsState reports whether points of the kind are on or off, and not numbers.
func (k Kind) IsState() bool { return k <= Output }

// Point is one value of an outstation.
type Point struct {
	Kind  Kind
	Index int
}

func (p Point) String() string { return fmt.Sprint(p.Kind, " ", p.Index) }

// The values of a state. Only a Double can have the last two.
const (
	Off = iota
	On
	InTravel
	Indeterminate
)

// Flags give a reading's quality.
type Flags byte

// The flags from OverRange on have a meaning for each kind.
const (
	Online       Flags = 0x01
	Restart      Flags = 0x02
	Lost         Flags = 0x04
	RemoteForced Flags = 0x08
	LocalForced  Flags = 0x10
	OverRange    Flags = 0x20
	Chatter      Flags = 0x20
	BadReference Flags = 0x40
	Discontinued Flags = 0x40
)

// Reading is a point's value.
type Reading struct {
	Point
	Value float64
	Flags Flags
	// Event is set if the point had the value at some time, which may be long ago.
	Event bool
	// Delta is set if a counter gives only what it has counted since it was last read.
	Delta bool
	// Time is sent with an event. It is not read, since nothing shows whether the other end's clock is right.
	Time time.Time
}

// Doubt returns why the value does not show the equipment, or nil.
func (r Reading) Doubt() error {
	var why string
	switch measured := r.Kind == Analog || r.Kind == Setpoint; {
	case r.Flags&Lost != 0:
		why = "lost"
	case r.Flags&Restart != 0:
		why = "not read since a restart"
	case r.Flags&Online == 0:
		why = "off line"
	case r.Flags&(RemoteForced|LocalForced) != 0:
		why = "forced"
	case r.Kind.IsState() && r.Flags&Chatter != 0:
		why = "chattering"
	case measured && r.Flags&OverRange != 0:
		why = "over range"
	case measured && r.Flags&BadReference != 0:
		why = "inaccurate"
	case r.Kind == Counter && r.Flags&Discontinued != 0:
		why = "discontinuous"
	case r.Delta:
		why = "a difference, and not a total"
	case r.Kind == Double && r.Value == InTravel:
		why = "in travel"
	case r.Kind == Double && r.Value == Indeterminate:
		why = "indeterminate"
	case math.IsNaN(r.Value) || math.IsInf(r.Value, 0):
		why = "not a number"
	default:
		return nil
	}
	return fmt.Errorf("the outstation gives %v as %s", r.Point, why)
}
