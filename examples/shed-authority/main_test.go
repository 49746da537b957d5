package main

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestExampleAuthorityTakesNoOtherRoundsTally(t *testing.T) {
	outcome := &verify.Outcome{
		Authority: "main", ID: "storm-1/7", Body: []byte("feeder 7"), Options: []string{"shed", "hold"},
		Saved: true, Winner: "shed", Votes: []int{4, 0}, Opened: time.Now(), Expires: time.Now().Add(time.Hour),
	}
	for id, ours := range map[string]bool{"storm-1/7": true, "storm-2/7": false} {
		if err := report(outcome, &client.Proposal{Id: id, Body: outcome.Body, Options: outcome.Options}); (err == nil) != ours {
			t.Errorf("as the answer to %s it gives %v", id, err)
		}
	}
}
