package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const slowRate, socketBuffer = 375_000, 16 << 10

// buffered is a slow link behind a socket's buffer, which takes bytes long before they leave.
type buffered struct {
	core.Links
	env *core.Env
}

func (b buffered) Backlog(to core.HostID) int { return max(0, b.Links.Backlog(to)-socketBuffer) }

func (b buffered) AwaitDrain(to core.HostID) {
	b.env.After(time.Duration(b.Backlog(to))*time.Second/slowRate, func() { b.env.LinkDrained.Fire(to) })
}

func TestBulkLeavesASlowLinksBufferEmptyForVotes(t *testing.T) {
	m := newMesh(t, "a-b")
	link, env := m.Link(m.id("a"), m.id("b")), m.Host("a").Node.Env
	link.BytesPerSecond, env.Links = slowRate, buffered{env.Links, env}
	m.every(50*time.Millisecond, 10*time.Second, func() {
		for range 100 {
			m.send("a b", core.ClassMessage, strings.Repeat("x", 300))
		}
		m.send("a b", core.ClassRound, m.Now().String())
	})
	var delays []time.Duration
	for _, d := range m.at("b") {
		if sentAt, err := time.ParseDuration(string(d.Payload)); err == nil {
			delays = append(delays, d.at-sentAt)
		}
	}
	slices.Sort(delays)
	median, used := delays[len(delays)/2], float64(link.Bytes)/(10*slowRate)
	t.Logf("the median vote took %v, and %.2f of the link was used", median, used)
	if median > socketBuffer*time.Second/slowRate/2 || used < 0.8 {
		t.Error("votes wait behind the buffer, or the link is idle")
	}
}

func TestBusyLoopIsNotTakenForASlowLink(t *testing.T) {
	m := newMesh(t, "a-b")
	m.Link(m.id("a"), m.id("b")).BytesPerSecond = 12_500_000
	const turn, packets = 20 * time.Millisecond, 80
	sent := 0
	for range 50 {
		for range packets {
			m.send("a b", core.ClassRound, strings.Repeat("x", 300))
		}
		sent += packets
		m.Run(0)
		m.Host("a").Pause()
		m.Run(turn)
		m.Host("a").Resume()
	}
	if got := len(m.at("b")); got < sent-3*packets {
		t.Errorf("%d of %d packets have come, on a link with room for all", got, sent)
	}
}

func TestFramesThatComeByTheTickAreNotTakenForALinksRate(t *testing.T) {
	m := newMesh(t, "a-b")
	m.Link(m.id("a"), m.id("b")).BytesPerSecond = 2_500_000
	send := func(packets int) {
		for range packets {
			m.send("a b", core.ClassMessage, strings.Repeat("x", 1000))
		}
	}
	m.every(core.TickGap, time.Second, func() { send(20) })
	m.Run(2 * core.TickGap)
	before := len(m.at("b"))
	send(200)
	m.Run(200 * time.Millisecond)
	if got := len(m.at("b")) - before; got < 200 {
		t.Errorf("%d of 200 packets have crossed, in twice the time that they need", got)
	}
}
