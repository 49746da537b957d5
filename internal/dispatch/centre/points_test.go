package centre

import (
	"math"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestPositionAndLoadAreLostUnlessTheyAreKnownAndTrue(t *testing.T) {
	for name, c := range map[string]struct {
		state                   qmeshv1.FeederView_State
		unsure, pretended, good bool
		why                     string
	}{
		"known":             {state: qmeshv1.FeederView_STATE_OUT, good: true},
		"no quorum":         {state: qmeshv1.FeederView_STATE_ON, unsure: true},
		"silent":            {state: qmeshv1.FeederView_STATE_SILENT},
		"spared and unseen": {state: qmeshv1.FeederView_STATE_SPARED, why: "gateway mill does not report"},
		"pretended":         {state: qmeshv1.FeederView_STATE_OUT, pretended: true},
	} {
		points := map[dnp3.Point]float64{}
		view := &qmeshv1.SheddingView{Unsure: c.unsure, Feeders: []*qmeshv1.FeederView{{State: c.state, Mw: 6, Why: c.why, WatchOnly: c.pretended}}}
		show(func(p dnp3.Point, value float64) { points[p] = value }, view, nil)
		if position, mw := points[binary(firstFeeder)], points[analog(firstFeeder+1)]; math.IsNaN(position) == c.good || math.IsNaN(mw) == c.good {
			t.Errorf("%s: the position is %v, and the load %v", name, position, mw)
		}
	}
}
