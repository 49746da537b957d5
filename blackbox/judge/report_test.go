package judge

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestChecksThatFailARunArePrintedFirstAndAloneInCapitals(t *testing.T) {
	var text strings.Builder
	Report{Counts: []string{"seed 1"}, Verdicts: []Verdict{
		{Name: "late", Timed: true, Cases: 1, Breaches: []string{"by a second"}},
		{Name: "sound", Cases: 1},
		{Name: "wrong", Cases: 1, Breaches: []string{"two outcomes"}},
		{Name: "idle"},
	}}.Untimed().Print(&text, 1)
	got := regexp.MustCompile(`(?m)^\w+`).FindAllString(text.String(), -1)
	if !slices.Equal(got, []string{"BROKEN", "UNTESTED", "seed", "kept", "These", "missed"}) {
		t.Errorf("the report is:\n%s", &text)
	}
}
