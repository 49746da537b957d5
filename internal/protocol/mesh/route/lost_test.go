package route_test

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

func reportLost(e *echoes, a, b string) {
	outages := &e.Host("a").Node.Env.Outages
	*outages = core.Outages{Links: map[manifest.Link]bool{manifest.Between(e.Host(a).ID, e.Host(b).ID): true}, Changes: outages.Changes + 1}
}

func TestPathLeavesALinkThatIsReportedLostBeforeItLosesAPacket(t *testing.T) {
	e := layout("a-x x-z a-p p-q q-z")
	routes, x, z := e.Host("a").Node.Routes, e.Host("x").ID, e.Host("z").ID
	if path := routes.Path(z); !slices.Contains(path, x) {
		t.Fatalf("the first path is %v", path)
	}
	reportLost(e, "x", "z")
	if path := routes.Path(z); path == nil || slices.Contains(path, x) {
		t.Errorf("the path is %v", path)
	}
}

func TestLinkThatIsWronglyReportedLostStillCarriesWhatNoOtherCan(t *testing.T) {
	e := layout("a-x x-z a-p p-q q-z")
	a, z := e.Host("a").ID, e.Host("z").ID
	reportLost(e, "x", "z")
	e.Host("q").Pause()
	for range 2 { // Nor does the next report take a path away for good.
		for range 3 {
			e.try(a, z)
		}
		if answer := e.try(a, z); answer == nil || answer.Flooded {
			t.Fatalf("the answer is %v", answer)
		}
		reportLost(e, "x", "z")
	}
}
