//go:build open_bugs

package gather_test

import "testing"

func TestVotersStopFloodingForAnOpenerThatNeverGetsAQuorum(t *testing.T) {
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
