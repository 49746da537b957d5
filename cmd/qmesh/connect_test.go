package main

import (
	"fmt"
	"testing"
)

// A host joins the two parts again if the first names no authority.
func TestSplittingARoundLosesNoDigitOfAnID(t *testing.T) {
	for _, round := range []string{"north/feeder/7", "north/feeder/007", "north/feeder/0", "north/2027/01/09"} {
		name, slot := parseRound(round)
		if slot != 0 {
			name = fmt.Sprintf("%s/%d", name, slot)
		}
		if name != round {
			t.Errorf("%s is asked for as %s", round, name)
		}
	}
}
