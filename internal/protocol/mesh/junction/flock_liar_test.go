package junction_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

// The liar k gives a another docket under the same number, so that only j's own can bring u's bundle. Its colluder v sends off the beat.
func TestLiarThatListsABundleFirstHoldsItUpAtItsOwnJunctionForNoBeat(t *testing.T) {
	for _, pesters := range []bool{false, true} {
		m, gap := newFlocks()
		m.Conduct[m.id("k")] = drop
		var slowest time.Duration
		own := uint64(0)
		for beat := range uint64(40) {
			m.Run(gap)
			m.hand("k a", block.Docketed(m.author("k", "k"), 1+beat, m.bundle("k", "k", 1+beat)))
			body := m.bundle("u", "u", 1+beat)
			m.hand("u j", bare(body))
			m.hand("k j", block.Docketed(m.author("k", "k"), 1+beat, body))
			began := m.Now()
			for m.heard("u") <= int(beat) && m.Now() < began+time.Second {
				if m.Run(gap / 16); pesters {
					own++
					m.hand("v j", bare(m.bundle("v", "v", own)))
				}
			}
			slowest = max(slowest, m.Now()-began)
		}
		if t.Logf("the slowest took %v, with beats %v apart", slowest, gap); slowest > gap*3/4 {
			t.Error("that is over the gap between dockets and the way")
		}
	}
}
