package tally

import (
	"strconv"
	"strings"
)

// DateMark begins the part of a motion's id that is its date.
const DateMark = "/at:"

// Dated returns an id with a date, which is a slot of its authority. No round of that id opens in an earlier slot, so
// a voter that has run since then knows all that it has signed about it.
func Dated(id string, slot uint64) string { return id + DateMark + strconv.FormatUint(slot, 10) }

// DateOf returns the date of an id, or 0 if it has none. The date is the number from the first "/at:" to the next "/" or the end.
func DateOf(id string) uint64 {
	_, rest, _ := strings.Cut(id, DateMark)
	digits, _, _ := strings.Cut(rest, "/")
	slot, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0
	}
	return slot
}
