//go:build open_bugs

package relay_test

import "testing"

// The link sees the same if b and an accomplice behind it have made the far origins up. Two hosts should then leave the near one a third.
func TestNeighbourGetsNoMoreOfALinkByNamingMoreOrigins(t *testing.T) {
	if share := nearShare(t, 16); share < 0.25 {
		t.Errorf("the near host had %.3f of the link", share)
	}
}
