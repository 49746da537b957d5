package relay_test

import (
	"strings"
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
	if calm, overloaded := frames(0), frames(450*time.Millisecond); 5*overloaded > calm {
		t.Errorf("%d frames with time to spare, and %d without", calm, overloaded)
	}
}

func TestAnOverloadedHubSlowsItsNeighboursMessagesButNotTheirVotes(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	received := func(span time.Duration) uint64 {
		before := m.relay("b").Stats().BytesReceived
		m.every(2*time.Millisecond, span, func() { m.send("a b", core.ClassMessage, strings.Repeat("x", 16000)) })
		return (m.relay("b").Stats().BytesReceived - before) / uint64(span/time.Second)
	}
	calm := received(2 * time.Second)
	m.Host("b").Overload = 500 * time.Millisecond
	if pushed := received(4 * time.Second); 5*pushed > calm || pushed > 1200<<10 { // The manual says 1 MiB a second.
		t.Errorf("the hub took %d bytes a second with time to spare, and %d without", calm, pushed)
	}
	at := m.Now()
	m.send("a b c", core.ClassRound, "vote")
	m.Run(20 * time.Millisecond)
	if got := m.at("c"); len(got) != 1 || got[0].at-at > 10*time.Millisecond {
		t.Errorf("the vote was held up: %v", got)
	}
	m.Host("b").Overload = 0
	received(2 * time.Second)
	if after := received(time.Second); 10*after < 9*calm {
		t.Errorf("the link still carries only %d bytes a second of %d", after, calm)
	}
}

// Ten seconds of messages come at once. Their sender will have sent the later ones again long before their turn.
func TestMessagesThatHaveWaitedForSecondsLeaveTheLinkToNewOnes(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.Link(m.Host("b").ID, m.Host("c").ID).BytesPerSecond = 20_000
	for range 100 {
		m.send("a b c", core.ClassMessage, strings.Repeat("x", 2000))
	}
	m.Run(4 * time.Second)
	before := len(m.at("c"))
	m.send("a b c", core.ClassMessage, "new")
	m.Run(200 * time.Millisecond)
	if got := m.at("c"); before < 20 || len(got) != before+1 || string(got[before].Payload) != "new" {
		t.Errorf("%d packets came in time, and then %d", before, len(got)-before)
	}
}

func TestAnOverloadedHubGetsFloodedRepliesInFewerFrames(t *testing.T) {
	frames := func(overload time.Duration) uint64 {
		m := newMesh(t, "a-b c-a d-a e-a f-a")
		m.Host("b").Overload = overload
		for _, host := range m.Hosts {
			m.takeForReplies(host.Name, always)
		}
		sent := 0
		m.every(10*time.Millisecond, 4*time.Second, func() {
			m.flood(string("cdef"[sent%4]), core.ClassRound, "reply")
			sent++
		})
		m.Run(time.Second)
		if len(m.at("b")) != sent {
			t.Fatalf("%d of %d floods arrived", len(m.at("b")), sent)
		}
		return m.relay("b").Stats().FramesReceived
	}
	if calm, overloaded := frames(0), frames(500*time.Millisecond); 2*overloaded > calm {
		t.Errorf("%d frames with time to spare, and %d without", calm, overloaded)
	}
}

func TestOverloadedRelayStillPassesMessagesSeveralTimesASecond(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.Host("b").Overload = 500 * time.Millisecond
	m.every(10*time.Millisecond, 5*time.Second, func() { m.send("a b c", core.ClassMessage, "reading") })
	got := m.at("c")
	for i := 1; i < len(got); i++ {
		if gap := got[i].at - got[i-1].at; gap > 400*time.Millisecond {
			t.Fatalf("no message came for %v", gap)
		}
	}
}
