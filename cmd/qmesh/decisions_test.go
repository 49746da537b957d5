package main

import (
	"testing"
	"time"
)

func TestASlowClockDoesNotEndAListOfDecisions(t *testing.T) {
	slow, saved := time.Date(2027, 3, 1, 11, 0, 0, 0, time.UTC), time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)
	for _, dates := range [][2]string{{"", ""}, {"2027-03-01", ""}, {"", "2027-03-01"}, {"", "9999-12-31"}} {
		if _, end, err := parseDates(dates[0], dates[1], slow); err != nil || end.UnixNano() <= saved.UnixNano() {
			t.Errorf("the list for %q ends at %v: %v", dates, end, err)
		}
	}
}
