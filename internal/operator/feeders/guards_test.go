package feeders_test

import (
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/operator/feeders"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestGatewayReliesOnTheVotersOnlyIfMostHaveAMeterOfTheWholeGrid(t *testing.T) {
	const meter = ", point = 'p', vote = [{ below = 1, choose = 10 }]"
	const grid, oil = meter + ", local = false", meter + ", local = true"
	for meters, want := range map[[4]string]bool{
		{"", grid, grid, grid}: true, {"", "", grid, grid}: false, {"", oil, grid, grid}: false, {"", meter, grid, grid}: false,
		{oil, grid, grid, grid}: true, {grid, grid, grid, grid}: false,
	} {
		body := network()
		tooltest.Must(lay(t, body))
		body.Authorities[body.Feeders[0].Authority].Voters = []manifest.AgentID{0, 1, 2, 3}
		own := map[manifest.AgentID][]step.Keys{}
		for agent, keys := range meters {
			var settings step.Keys
			tooltest.Must(0, toml.Unmarshal([]byte("question.shed = { amounts = [0, 100, 10]"+keys+" }"), &settings))
			own[manifest.AgentID(agent)] = []step.Keys{settings}
		}
		feeders.RelyOnVoters(body, own)
		file := tooltest.Must(feeders.GatewayFile(body, "id", 0, own[0]...))
		var gaps feeders.Unguarded
		tooltest.Must(0, gaps.Add(file))
		if strings.Contains(string(file), "relies_on_voters = true") != want || (gaps.Warnings() == "") != (want || meters[0] == grid) {
			t.Errorf("with the meters %q it warns %q, and writes\n%s", meters, gaps.Warnings(), file)
		}
	}
}

func TestOfficeIsWarnedOfFeedersThatHaveNoCounter(t *testing.T) {
	var gaps feeders.Unguarded
	tooltest.Must(0, gaps.Add([]byte(`mesh.relies_on_voters = true
		breaker = { bare.close = {}, waived = { close = {}, operations = "none" }, tripped.trip = {} }`)))
	if got := gaps.Warnings(); !strings.Contains(got, `1 of the feeders, such as "bare": give each its counter`) || strings.Count(got, "\n") != 1 {
		t.Error(got)
	}
}
