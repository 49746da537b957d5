package gateway

import (
	"maps"
	"slices"
)

// sharesEquipment reports whether two rows write the same output, or have the same confirm point.
func (row *write) sharesEquipment(other *write) bool {
	return other.output == row.output || (other.confirm == row.confirm && row.confirm != "" && row.confirm != noReadBack)
}

// fixed reports whether a value is one that a pulse could have.
func (row *write) fixed(value float64) bool { return row.scale == 0 && value != 0 }

// mayReset reports whether a value may be a pulse, which the output does not keep.
func (row *write) mayReset(value float64) bool {
	return row.mayPulse && row.fixed(value) && !row.memory.Holds
}

// pulses reports whether a value is known to be a pulse, with nothing to show whether one has been sent.
func (row *write) pulses(value float64) bool {
	return (row.mayReset(value) && row.memory.Pulses) || (row.confirm == noReadBack && row.fixed(value))
}

// exceededBy reports whether an output with a value has more than a claim asks for. The value is one that was written, or else what the read-back shows.
func (c *claim) exceededBy(value float64, written bool) bool {
	row, q := c.row, c.row.question
	unit := func(r *write, value float64) float64 {
		if written {
			return value
		}
		return r.shown(value)
	}
	if !written && row.mayPulse && row.Unset != nil && row.Unset(value) {
		return false
	}
	if row.scale != 0 {
		want, nothing := unit(row, c.value()), unit(row, row.values[q.otherwise])
		return (value-want)*(want-nothing) > 0
	}
	return slices.ContainsFunc(q.writes, func(other *write) bool {
		for option, its := range other.values {
			comparable := other.output == row.output && (written || other.confirm == row.confirm)
			if comparable && its != c.value() && unit(other, its) == value && q.deeper(c.ID, option, c.Winner) {
				return true
			}
		}
		return false
	})
}

// offScale reports whether a register that takes the amount itself reads beyond every step, as one does that has its own code for "no value".
func (c *claim) offScale(value float64) bool {
	row := c.row
	if row.scale == 0 || !row.mayPulse {
		return false
	}
	steps := slices.Sorted(maps.Values(row.values))
	return value < row.shown(steps[0]) || value > row.shown(steps[len(steps)-1])
}

// hasStageAbove reports whether the output has a value that stands for more than a claim asks for.
func (c *claim) hasStageAbove() bool {
	return slices.ContainsFunc(c.row.question.writes, func(other *write) bool {
		return other.output == c.row.output && slices.ContainsFunc(slices.Collect(maps.Values(other.values)), func(value float64) bool { return c.exceededBy(value, true) })
	})
}

// reached reports whether the output has what a claim asks for, by its read-back or else by what was written last.
func (c *claim) reached() bool {
	if shows := c.row.shows; shows != nil && c.row.readBack != nil {
		return *shows == c.row.shown(c.value()) || c.exceededBy(*shows, false)
	}
	given := c.row.memory.Given
	return given != nil && (*given == c.value() || c.exceededBy(*given, true))
}
