package api

import (
	"testing"
)

func TestGreedyAgentsLeaveEachOtherOneItsPart(t *testing.T) {
	const agents = 16
	for _, size := range []int{maxCursorRequest, maxRequest, 1 << 20, smallMessage + 1} {
		all := newShares()
		join := func() *share {
			s := all.add()
			s.divideConnections(agents)
			return s
		}
		for range agents - 1 {
			greedy := join()
			for refusal := error(nil); refusal == nil; {
				refusal = greedy.take(heldBytes, size)
			}
		}
		if held := all.pooled[heldBytes]; held < size || held > pools[heldBytes]*3/2 {
			t.Errorf("in calls of %d bytes they hold %d", size, held)
		}
		if err := join().take(heldBytes, 1<<20); err != nil {
			t.Errorf("beside calls of %d bytes: %v", size, err)
		}
	}
}
