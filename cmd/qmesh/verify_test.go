package main

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/verify"
)

func TestVerifyTakesAnAmountOnlyWithItsStepsAndALowerBoundOnlyWhenAsked(t *testing.T) {
	now := time.Now()
	won := verify.Outcome{
		Authority: "main", Saved: true, Opened: now, Expires: now, Options: []string{"0", "10", "20", "30"}, Ordered: true,
		Verdict: verify.Won, Winner: "20", Amount: &verify.Amount{AtLeast: "20"},
	}
	open := won
	open.Verdict, open.Winner = verify.Inconclusive, ""
	for _, c := range []struct {
		demand          verifier
		ifWon, ifUnsure bool
	}{
		{verifier{option: "20"}, false, false},
		{verifier{option: "20", amounts: "0:30:10"}, true, false},
		{verifier{option: "10", amounts: "0:30:10"}, false, false},
		{verifier{option: "20", amounts: "0:40:10"}, false, false},
		{verifier{option: "20", steps: strings.Split("30,20,10,0", ",")}, false, false},
		{verifier{option: "10", amounts: "0:30:10", atLeast: true}, true, true},
		{verifier{option: "20", amounts: "0:30:10", atLeast: true}, true, true},
		{verifier{option: "30", amounts: "0:30:10", atLeast: true}, false, false},
	} {
		v := c.demand
		v.authority = "main"
		if err := v.readDemand(true); err != nil {
			t.Fatal(err)
		}
		if ifWon, ifUnsure := v.allowed(&won, now), v.allowed(&open, now); (ifWon == nil) != c.ifWon || (ifUnsure == nil) != c.ifUnsure {
			t.Errorf("%+v: got %v if won, and %v if inconclusive", c.demand, ifWon, ifUnsure)
		}
	}
	if v := (verifier{authority: "main", option: "25", amounts: "0:30:10", atLeast: true}); v.readDemand(true) == nil {
		t.Error("a demand for something that is no step was taken")
	}
}
