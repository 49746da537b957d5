package modbus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// exception is a device's answer that it has not done, or not yet done, what it was asked.
type exception byte

const illegalFunction, illegalAddress, illegalValue, acknowledge, busy, noPath, unitSilent exception = 1, 2, 3, 5, 6, 10, 11

var exceptionNames = map[exception]string{
	illegalFunction: "illegal function", illegalAddress: "illegal data address", illegalValue: "illegal data value", 4: "device failure", acknowledge: "under way",
	busy: "device busy", noPath: "no path to the unit", unitSilent: "the unit does not answer",
}

func (e exception) Error() string { return fmt.Sprintf("exception %d: %s", byte(e), exceptionNames[e]) }

// Is tells the exceptions that a device gives before it acts from those that leave this open.
func (e exception) Is(target error) bool {
	return (target == field.ErrRefused && slices.Contains([]exception{illegalFunction, illegalAddress, illegalValue, busy, noPath}, e)) ||
		(target == field.ErrFailed && e != unitSilent) ||
		(target == field.ErrWriteOnly && (e == illegalFunction || e == illegalAddress))
}

// spokenFor reports whether a converter has waited for a dead unit, and answered in its place.
func spokenFor(err error) bool { return errors.Is(err, unitSilent) || errors.Is(err, noPath) }

// answered reports whether the unit itself has answered a request that ended so.
func answered(err error) bool {
	_, refused := errors.AsType[exception](err)
	return err == nil || (refused && !spokenFor(err))
}
