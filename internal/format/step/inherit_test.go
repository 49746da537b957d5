package step_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

func TestSparingThatHasEndedUnderANewNameDoesNotComeBackFromTheOld(t *testing.T) {
	const old, renamed = 0, 1
	row := manifest.Feeder{Name: "old", Retired: true, Gateways: []manifest.AgentID{0}, Points: []manifest.Point{{Key: "position", Value: "1"}}}
	body := &manifest.Body{Agents: []manifest.Agent{{Name: "site"}}, Authorities: []manifest.Authority{{Name: "main"}}, Feeders: []manifest.Feeder{row, row}}
	body.Feeders[renamed].Name, body.Feeders[renamed].Retired = "new", false
	table, now := step.NewTable(body, "main"), dawn.Add(time.Hour)

	var b step.Board
	b.Adopt(step.Standing{Spared: step.Marked{old: 20}}, now)
	if b.Inherit(table, &b); !b.Spares(renamed) {
		t.Fatal("the sparing has not followed the feeder")
	}
	b.Add(given(50, "ann", step.Directive{Do: step.Include, Feeders: []int{renamed}}), now)
	if b.Inherit(table, &b); b.Spares(renamed) {
		t.Error("it is spared again")
	}
}
