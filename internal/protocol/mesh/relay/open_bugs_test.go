package relay_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The link sees the same if b and an accomplice behind it have made the far origins up. Two hosts should then leave the near one a third.
func TestNeighbourGetsNoMoreOfALinkByNamingMoreOrigins(t *testing.T) {
	tooltest.ExpectFailure(t, "KS8", "the near host had")
	if share := nearShare(t, 16); share < 0.25 {
		t.Errorf("the near host had %.3f of the link", share)
	}
}
