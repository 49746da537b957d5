package dnp3

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const defaultPulse, longestPulse = time.Second, time.Minute

var (
	codes   = map[string]dnp3.Code{"trip": dnp3.Trip, "close": dnp3.Close, "pulse": dnp3.Pulse, "latch": dnp3.LatchOn}
	numbers = map[string]dnp3.Number{"int16": dnp3.Int16, "int32": dnp3.Int32, "float32": dnp3.Float32, "float64": dnp3.Float64}
)

// split takes an address apart into a word, an index, and the words after it. The word is empty if there is no index.
func split(at string) (word string, index int, rest []string) {
	words := strings.Fields(strings.ToLower(at))
	if len(words) < 2 {
		return "", 0, nil
	}
	number, err := strconv.ParseUint(words[1], 10, 16)
	if err != nil {
		return "", 0, nil
	}
	return words[0], int(number), words[2:]
}

func parseInput(at field.Address) (dnp3.Point, error) {
	word, index, rest := split(at.At)
	for kind := range dnp3.Kinds {
		if word == kind.String() && len(rest) == 0 {
			return dnp3.Point{Kind: kind, Index: index}, field.Only(at, "at")
		}
	}
	return dnp3.Point{}, fmt.Errorf(`at: %q is not binary, double, analog, counter, output or setpoint with an index from 0 to %d, such as "analog 3"`, at.At, dnp3.MaxIndex)
}

// target is a point that takes commands, and the word that names its control.
type target struct {
	dnp3.Control
	word string
}

func parseOutput(at field.Address) (t target, err error) {
	word, index, rest := split(at.At)
	t = target{dnp3.Control{Point: dnp3.Point{Kind: dnp3.Output, Index: index}, Code: codes[word], Count: 1}, word}
	switch {
	case word == dnp3.Setpoint.String() && len(rest) == 0:
		t.Control = dnp3.Control{Point: dnp3.Point{Kind: dnp3.Setpoint, Index: index}, Number: numbers[strings.ToLower(at.Type)]}
		if t.Number == 0 {
			err = errors.New("type: a setpoint needs int16, int32, float32 or float64")
		}
		return t, cmp.Or(err, field.Only(at, "at", "type"))
	case t.pulses():
		t.On, err = parsePulse(rest)
	case t.Code != dnp3.LatchOn || len(rest) > 0:
		err = fmt.Errorf(`at: %q is not trip, close, pulse, latch or setpoint with an index from 0 to %d, such as "trip 3"`, at.At, dnp3.MaxIndex)
	}
	return t, cmp.Or(err, field.Only(at, "at"))
}

func parsePulse(words []string) (time.Duration, error) {
	if len(words) == 0 {
		return defaultPulse, nil
	}
	on, err := time.ParseDuration(strings.Join(words[1:], ""))
	if words[0] != "for" || err != nil || on < time.Millisecond || on > longestPulse {
		return 0, fmt.Errorf(`at: %q is not the length of a pulse, from 1ms to 60s, such as "for 500ms"`, strings.Join(words, " "))
	}
	return on, nil
}

func (t target) pulses() bool {
	return t.Code == dnp3.Trip || t.Code == dnp3.Close || t.Code == dnp3.Pulse
}

// relays names what the target moves. An index may have a relay to trip and one to close, and a plain pulse or latch may move either.
func (t target) relays() []string {
	if t.Code == dnp3.Pulse || t.Code == dnp3.LatchOn {
		return []string{"trip", "close"}
	}
	return []string{t.word}
}

// held returns what the point reads once a value is written.
func (t target) held(value float64) (float64, error) {
	switch {
	case t.Kind == dnp3.Setpoint:
		nearest, inRange := t.Number.Nearest(value)
		// A float keeps any number to seven digits, which is the same amount unless a whole one is lost.
		if same := nearest == value || (t.Number == dnp3.Float32 && math.Abs(nearest-value) < 1); !inRange || !same {
			return 0, fmt.Errorf("%v does not fit the type of %v", value, t.Point)
		}
		return nearest, nil
	case t.pulses() && value != 1:
		return 0, fmt.Errorf("a %s takes the value 1, and not %v", t.word, value)
	case value != 0 && value != 1:
		return 0, fmt.Errorf("a latch takes 0 or 1, and not %v", value)
	}
	return value, nil
}

// control returns the one that writes a value.
func (t target) control(value float64) (dnp3.Control, error) {
	value, err := t.held(value)
	if t.Kind == dnp3.Setpoint {
		t.Value = value
	} else if t.Code == dnp3.LatchOn && value == 0 {
		t.Code = dnp3.LatchOff
	}
	return t.Control, err
}
