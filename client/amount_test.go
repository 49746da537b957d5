package client_test

import (
	"math"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/client"
)

func TestStepsAreNamedAsAPersonWouldWriteThem(t *testing.T) {
	for span, want := range map[[3]float64]string{
		{0, 20, 5}:          "0 5 10 15 20",
		{-0.2, 0.3, 0.1}:    "-0.2 -0.1 0 0.1 0.2 0.3",
		{-0.9, 0, 0.3}:      "-0.9 -0.6 -0.3 0",
		{0, 10, 3}:          "do not end at 10",
		{10, 0, 1}:          "rises",
		{0, 10, 0}:          "rises",
		{0, math.NaN(), 1}:  "rises",
		{0, math.Inf(1), 1}: "over 256 steps",
	} {
		steps, err := client.Steps(span[0], span[1], span[2])
		if got := strings.Join(steps, " "); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%v: got %q, %v; want %q", span, got, err, want)
		}
	}
}

func TestNearestRoundsOnlyOnRisingNumbers(t *testing.T) {
	m := &client.Motion{Ordered: true, Options: []string{"0", "5", "20"}}
	for amount, want := range map[float64]string{-3: "0", 2.5: "0", 2.6: "5", 12.6: "20", 1e9: "20", math.Inf(1): "", math.NaN(): ""} {
		if got, err := client.Nearest(m, amount); got != want || (err != nil) != (want == "") {
			t.Errorf("%v: got %q, %v", amount, got, err)
		}
	}
	for amount, want := range map[float64]string{0.65: "0.6", 0.6500000001: "0.7", 0.75: "0.7"} {
		if got, _ := client.Nearest(&client.Motion{Ordered: true, Options: []string{"0", "0.6", "0.7", "0.8"}}, amount); got != want {
			t.Errorf("%v: got %q", amount, got)
		}
	}
	for _, bad := range []*client.Motion{{Options: m.GetOptions()}, {Ordered: true, Options: []string{"0", "900", "5"}}, {Ordered: true, Options: []string{"0", "NaN"}},
		{Ordered: true, Options: []string{"90", "100"}}} {
		if got, err := client.Nearest(bad, 1); err == nil {
			t.Errorf("%v gave %q", bad, got)
		}
	}
}
