package sizing

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestVotersNeedRoomForTheCopiesThatArchiversAreTooFewFor(t *testing.T) {
	body, room := sim.Layout("a-b b-c c-d d-e e-f f-g"), Room{"g": 1e9}
	body.Archivers, body.Authorities[0].Period = []manifest.HostID{0, 1}, 2*time.Second
	// A fifth of 15.8 million outcomes of 453 bytes.
	if got := room.Lacking(&body); !slices.Equal(got, []string{"host g has 1 GB for history, and keeps 1.43 more each year"}) {
		t.Errorf("with two archivers: %q", got)
	}
	body.Archivers = append(body.Archivers, 2)
	if got := room.Lacking(&body); got != nil {
		t.Errorf("with three: %q", got)
	}
}
