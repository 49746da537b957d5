package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const cellularRate = 32_000

// newLine returns a link a-b that is declared at one rate and carries another, in bytes a second.
func newLine(t *testing.T, declared, carried int) *mesh {
	body := sim.Layout("a-b")
	body.Declare(manifest.Between(0, 1), manifest.Line{Rate: 8 * int64(declared)})
	m := newMeshOf(t, body, nil)
	m.Link(0, 1).BytesPerSecond = carried
	return m
}

// bloated is a modem whose buffer takes whatever is written, and shows no rate.
type bloated struct{ core.Links }

func (bloated) Backlog(core.HostID) int         { return 0 }
func (bloated) Stall(core.HostID) time.Duration { return 0 }
func (bloated) Rate(core.HostID) int            { return 0 }

func TestVotesWaitBehindNoBulkInTheBufferOfADeclaredLine(t *testing.T) {
	for name, c := range map[string]struct {
		port        core.Port
		class       core.Class
		least, most float64
	}{
		"messages": {core.PortMail, core.ClassMessage, 0.75, 1},
		"audits":   {core.PortWitness, core.ClassAudit, 0.75, 1},
		"history":  {core.PortHistory, core.ClassMessage, 0.4, 0.75},
	} {
		t.Run(name, func(t *testing.T) {
			const watched = 10 * time.Second
			m := newLine(t, cellularRate, cellularRate)
			env := m.Host("a").Node.Env
			env.Links = bloated{env.Links}
			m.every(250*time.Millisecond, watched, func() {
				m.Host("a").Do(func(n *node.Node) {
					for range 8 {
						n.Env.Net.Send(m.path("a b"), c.port, c.class, make([]byte, 2000))
					}
				})
				m.Run(0)
				m.send("a b", core.ClassRound, m.Now().String())
			})
			delays, bulk := []time.Duration{0}, 0
			for _, d := range m.at("b") {
				if sentAt, err := time.ParseDuration(string(d.Payload)); err == nil {
					delays = append(delays, d.at-sentAt)
				} else {
					bulk += len(d.Payload)
				}
			}
			part := float64(bulk) / (watched.Seconds() * cellularRate)
			if len(delays) < 40 || slices.Max(delays) > 250*time.Millisecond || part < c.least || part > c.most {
				t.Errorf("%d votes came, the slowest after %v, and the rest had %.2f of the link", len(delays)-1, slices.Max(delays), part)
			}
		})
	}
}

func TestNoBacklogOutlastsItsCauseByMoreThanItsPacketsAreOfUse(t *testing.T) {
	for class, limit := range map[core.Class]time.Duration{core.ClassRound: 3 * time.Second, core.ClassMessage: 3 * time.Second, core.ClassAudit: 8 * time.Second} {
		m := newLine(t, thinRate, thinRate)
		m.every(100*time.Millisecond, 10*time.Second, func() { m.send("a b", class, strings.Repeat("x", 3000)) })
		if m.Run(limit + time.Second); m.relay("a").Queued(m.id("b")) > 0 {
			t.Errorf("%d bytes of class %d still wait after %v", m.relay("a").Queued(m.id("b")), class, limit+time.Second)
		}
	}
}

// ungauged is a line through a proxy, of which the kernel knows no rate.
type ungauged struct{ core.Links }

func (ungauged) Rate(core.HostID) int { return 0 }

func TestFullLinkIsSlowOnlyFarBelowItsDeclaredRate(t *testing.T) {
	for declared, want := range map[int]bool{0: false, 100_000: false, 200_000: false, 1_000_000: true, 125_000_000: true} {
		m := newLine(t, declared, 100_000)
		env := m.Host("a").Node.Env
		env.Links = ungauged{env.Links}
		m.every(50*time.Millisecond, 5*time.Second, func() {
			for range 10 {
				m.send("a b", core.ClassMessage, strings.Repeat("x", 1000))
			}
		})
		if got := m.relay("a").Slow(m.id("b")); got != want {
			t.Errorf("declared at %d bytes a second, it is slow: %v", declared, got)
		}
		if m.Run(core.RateMemory + 5*time.Second); m.relay("a").Slow(m.id("b")) {
			t.Errorf("declared at %d bytes a second, it stays slow for ever", declared)
		}
	}
}

func TestHostThatHoldsMessagesWritesLargerFramesOnlyWhereTheyTakeNoLonger(t *testing.T) {
	for declared, want := range map[int]uint64{12_500_000: 12, 0: 32, 3_000_000: 32} {
		m := newLine(t, declared, 12_500_000)
		m.Host("a").Overload = 200 * time.Millisecond
		var frames uint64
		m.every(250*time.Millisecond, 2*time.Second, func() {
			frames = m.relay("a").Stats().FramesSent
			m.send("b a", core.ClassRound, "vote")
			m.Run(10 * time.Millisecond)
			for range 120 {
				m.send("a b", core.ClassMessage, string(make([]byte, 2000)))
			}
		})
		if got := 4 * (m.relay("a").Stats().FramesSent - frames); got != want {
			t.Errorf("with %d bytes a second declared, a megabyte takes %d frames", declared, got)
		}
	}
}

func TestFullLineKeepsTheFramesThatItsDeclaredRateAllows(t *testing.T) {
	const rate = 500_000
	m := newLine(t, rate, rate)
	m.every(50*time.Millisecond, 4*time.Second, func() {
		for range 60 {
			m.send("a b", core.ClassMessage, strings.Repeat("x", 500))
		}
	})
	if stats := m.relay("a").Stats(); stats.BytesSent/stats.FramesSent < rate/50 {
		t.Errorf("%d frames held %d bytes", stats.FramesSent, stats.BytesSent)
	}
}

// A busy host writes each link once a turn, so the size of a frame bounds how soon a beat's bundles leave.
func TestBurstOfVotesTakesLargerFramesOnlyWhereTheyTakeNoLonger(t *testing.T) {
	for declared, want := range map[int]int{12_500_000: 192 << 10, 0: 64 << 10, 3_000_000: 64 << 10} {
		m := newLine(t, declared, 12_500_000)
		m.every(250*time.Millisecond, 2*time.Second, func() {
			for range 120 {
				m.send("a b", core.ClassMessage, string(make([]byte, 2000)))
			}
		})
		if m.Run(time.Second); m.relay("a").Room(m.id("b")) != want {
			t.Errorf("with %d bytes a second declared, a junction may queue %d bytes", declared, m.relay("a").Room(m.id("b")))
		}
	}
}
