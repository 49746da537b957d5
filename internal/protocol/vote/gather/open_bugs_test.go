package gather_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestVotersStopFloodingForAnOpenerThatNeverGetsAQuorum(t *testing.T) {
	tooltest.ExpectFailure(t, "KL6", "replies were flooded in")
	p := newHopeless()
	for range 20 {
		p.run()
	}
	before := p.stats().FloodedReplies
	for range 5 {
		p.run()
	}
	if flooded := p.stats().FloodedReplies - before; flooded >= 5 {
		t.Errorf("%d replies were flooded in 5 rounds", flooded)
	}
}
