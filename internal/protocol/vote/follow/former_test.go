package follow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// No agent votes, so each round runs for longer than the pause between two reads.
func TestFormerVotersFollowerGetsASlowRoundSoonAfterItIsSaved(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, func(a *manifest.Authority) { a.Deadline = 20 * time.Second })
	r.amend(func(b *manifest.Body) { b.Authorities[0].Voters = []manifest.AgentID{0, 1, 2, 4} })
	r.Run(time.Minute)
	r.stream("d")
	for i := range 3 {
		id := fmt.Sprint("slow ", i)
		slot := r.open("a", id, 0)
		r.RunUntil(time.Minute, func() bool { return r.Host("a").Node.Rounds.History.Log(0).Decided(slot) })
		if r.Run(2 * time.Second); !slices.Contains(r.got, id) || r.notices > 0 {
			t.Fatalf("2 s after %q was saved, the follower has %q and %d notices", id, r.got, r.notices)
		}
	}
}
