package relay_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

func TestAHostShortOfTimeBatchesMessagesButNotVotes(t *testing.T) {
	frames := func(overload time.Duration) uint64 {
		m := newMesh(t, "a-b b-c")
		m.Host("b").Overload = overload
		m.every(10*time.Millisecond, 5*time.Second, func() { m.send("a b c", core.ClassMessage, "reading") })
		sent, at := m.relay("b").Stats().FramesSent, m.Now()
		m.send("a b c", core.ClassRound, "vote")
		m.Run(time.Second)
		if len(m.at("c")) != 501 {
			t.Fatalf("%d of 501 packets arrived", len(m.at("c")))
		}
		for _, got := range m.at("c") {
			if got.Class == core.ClassRound && got.at-at > 10*time.Millisecond {
				t.Errorf("the vote took %v", got.at-at)
			}
		}
		return sent
	}
	if calm, eased := frames(0), frames(450*time.Millisecond); 5*eased > calm {
		t.Errorf("%d frames with time to spare, and %d without", calm, eased)
	}
}
