package gather_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// A quorum takes about 900 ms, so the ballots that still come give no silence to go by.
func TestSlowVotersHideNoDropperAndAreNotTakenForOne(t *testing.T) {
	tooltest.Slow(t)
	p := newPoll(t, "grid118.csv", sized(1, 60, 1)...)
	p.delayLinks(8 * time.Millisecond)
	p.think = func(core.HostID) time.Duration {
		return time.Duration(max(p.Rand.IntN(900), p.Rand.IntN(900), p.Rand.IntN(900))) * time.Millisecond
	}
	p.run()
	p.run()
	env, listedAt := p.Hosts[p.openers[0]].Node.Env, time.Duration(0)
	env.Net = tapped{env.Net, func(_ block.Course, m gather.CallMessage) {
		if m.Attempt > 0 && m.FloodAll {
			listedAt = cmp.Or(listedAt, m.Age)
		}
	}}
	for range 20 {
		p.run()
	}
	if listedAt > 0 {
		t.Fatalf("a calm round had floods after %v", listedAt)
	}
	p.corrupt(p.central(3), attacks[1].conduct(p))
	if p.run(); listedAt == 0 || listedAt > 900*time.Millisecond {
		t.Errorf("the floods were ordered after %v", listedAt)
	}
}
