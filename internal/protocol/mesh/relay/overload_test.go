package relay_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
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
	if calm, overloaded := frames(0), frames(450*time.Millisecond); 2*overloaded > calm {
		t.Errorf("%d frames with time to spare, and %d without", calm, overloaded)
	}
}

func TestABusyHostReadsAllItsLinksOnOneTickAndAVoteWaitsForNone(t *testing.T) {
	m := newMesh(t, "a-hub b-hub c-hub d-hub")
	sent := 0
	m.every(3*time.Millisecond, 3*time.Second, func() {
		m.send(string("abcd"[sent%4])+" hub", core.ClassMessage, "reading")
		sent++
	})
	ticks, began := 0, time.Duration(0)
	for _, got := range m.at("hub") {
		// The first ticks need no gap. The slices of one follow each other within a millisecond.
		if got.at > m.Now()-2*time.Second && got.at > began+time.Millisecond {
			ticks, began = ticks+1, got.at
		}
	}
	if most := int(2*time.Second/core.TickGap) + 1; ticks > most {
		t.Errorf("the hub took messages in %d ticks, want at most %d", ticks, most)
	}
	at := m.Now()
	m.send("a hub", core.ClassRound, "vote")
	m.Run(time.Second)
	vote := slices.IndexFunc(m.at("hub"), func(d delivery) bool { return d.Class == core.ClassRound })
	if took := m.at("hub")[vote].at - at; took != 2*time.Millisecond || len(m.at("hub")) != sent+1 {
		t.Errorf("the vote took %v over a link of 2ms, and %d of %d packets came", took, len(m.at("hub")), sent+1)
	}
}

func TestAMessageInAQuietMeshWaitsForNoTick(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	for _, h := range m.Hosts {
		h.WorkTime = 0
	}
	at := m.Now()
	m.send("a b c", core.ClassMessage, "reading")
	m.Run(time.Second)
	if took := m.at("c")[0].at - at; took != 4*time.Millisecond {
		t.Errorf("it took %v over two links of 2ms", took)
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

func TestRelayShortOfTimeCarriesLittleOfOneOriginsBulkAndAllOfOthers(t *testing.T) {
	tooltest.Slow(t)
	for overload, want := range map[time.Duration][2]int{0: {9_900, 10_000}, time.Millisecond: {2_000, 3_000}} {
		m := newMesh(t, "x-a y-a a-b b-c")
		m.Host("b").Overload = overload
		m.every(time.Millisecond, 2*time.Second, func() {
			m.send("y a b c", core.ClassMessage, "reading")
			for class := range 5 {
				m.send("x a b c", core.Class(class%int(core.NumClasses)), strings.Repeat("x", 1000))
			}
		})
		m.Run(time.Second)
		got := map[core.HostID]int{}
		for _, d := range m.at("c") {
			got[d.Origin]++
		}
		if junk := got[m.id("x")]; junk < want[0] || junk > want[1] || got[m.id("y")] != 2000 {
			t.Errorf("with an overload of %v, %d of x's 10,000 packets came, and %d of y's 2,000", overload, junk, got[m.id("y")])
		}
	}
}

func TestHostShortOfTimeTakesOnlySoMuchBulkOfOneNeighbourWhateverItsOrigins(t *testing.T) {
	tooltest.Slow(t)
	const origins, seconds, mib = 32, 3, 1 << 20
	edges, text := "a-hub hub-c", strings.Repeat("x", 16<<10)
	for i := range origins {
		edges += fmt.Sprintf(" x%d-a", i)
	}
	for _, to := range []string{"hub", "hub c"} {
		m := newMesh(t, edges)
		m.Host("hub").Overload = time.Millisecond
		m.every(20*time.Millisecond, seconds*time.Second, func() {
			for i := range origins {
				m.send(fmt.Sprintf("x%d a %s", i, to), core.ClassMessage, text)
			}
		})
		m.Run(time.Second)
		if took := (len(m.at("hub")) + len(m.at("c"))) * len(text) / mib; took < 16*seconds || took > 16*(seconds+1) {
			t.Errorf("of 75 MiB for %q, the hub took %d", to, took)
		}
	}
}

func TestAHostThatHoldsMessagesPassesFullFramesOnOnlyInTicks(t *testing.T) {
	m := newMesh(t, "a-b b-c")
	m.Host("b").Overload = 200 * time.Millisecond
	m.every(10*time.Millisecond, 5*time.Second, func() {
		m.send("a b c", core.ClassMessage, string(make([]byte, 8000)))
		m.send("a b", core.ClassRound, "vote")
	})
	bursts, last := 0, time.Duration(0)
	for _, got := range m.at("c") {
		if got.at > m.Now()-3*time.Second && got.at > last+2*core.TickGap {
			bursts++
		}
		last = got.at
	}
	if bursts < 27 || bursts > 30 || len(m.at("c")) < 485 {
		t.Errorf("%d of 500 packets came, those of the last 3 s in %d bursts", len(m.at("c")), bursts)
	}
}

func TestMessagesCrossTenRelaysThatHoldThemWithinASecond(t *testing.T) {
	const path = "a b c d e f g h i j k l"
	m := newMesh(t, "a-b b-c c-d d-e e-f f-g g-h h-i i-j j-k k-l")
	for i, name := range strings.Fields(path) {
		m.Host(name).Overload = time.Duration(200+i*7) * time.Millisecond
	}
	m.every(20*time.Millisecond, 3*time.Second, func() { m.send(path, core.ClassMessage, m.Now().String()) })
	m.Run(time.Second)
	for _, got := range m.at("l") {
		if sentAt, _ := time.ParseDuration(string(got.Payload)); got.at > sentAt+time.Second {
			t.Fatalf("a message took %v", got.at-sentAt)
		}
	}
	if got := len(m.at("l")); got != 150 {
		t.Errorf("%d of 150 messages have come", got)
	}
}

func TestSearchWaitsForTheTickOnlyOfAHostThatHoldsMessages(t *testing.T) {
	for overload, waits := range map[time.Duration]bool{0: false, 200 * time.Millisecond: true} {
		m := newMesh(t, "a-b b-c")
		m.Host("b").Overload = overload
		m.every(10*time.Millisecond, time.Second, func() { m.send("a b", core.ClassMessage, "reading") })
		for read := len(m.at("b")); len(m.at("b")) == read; m.Run(time.Millisecond) { // Until just after a tick.
			m.send("a b", core.ClassMessage, "reading")
		}
		m.Host("a").Do(func(n *node.Node) { n.Relay.Flood(nil, core.PortRoute, core.ClassRound, []byte("search")) })
		if m.Run(10 * time.Millisecond); (len(m.at("c")) == 0) != waits {
			t.Errorf("with an overload of %v, %d searches came at once", overload, len(m.at("c")))
		}
		m.Run(300 * time.Millisecond)
		m.wantPayloads("c", "search")
	}
}

// crowded is a loop on which each call of Later waits long for a gap between the votes.
type crowded struct{ core.Loop }

func (c crowded) Later(f func()) { c.After(60*time.Millisecond, f) }

func TestOneLinksBacklogHoldsUpNoOtherOnAHubThatVotesFill(t *testing.T) {
	m := newMesh(t, "a-b b-c d-b b-e")
	hub := m.Host("b")
	hub.Overload, hub.Node.Env.Loop = 200*time.Millisecond, crowded{hub.Node.Env.Loop}
	m.every(10*time.Millisecond, 10*time.Second, func() {
		m.send("a b c", core.ClassMessage, string(make([]byte, 8000)))
		m.send("d b e", core.ClassMessage, "reading")
		m.send("a b", core.ClassRound, "vote")
	})
	got := m.at("e")
	for i := 1; i < len(got); i++ {
		if gap := got[i].at - got[i-1].at; gap > time.Second {
			t.Fatalf("no message came for %v", gap)
		}
	}
	if len(got) < 500 {
		t.Errorf("%d of 1,000 came", len(got))
	}
}
