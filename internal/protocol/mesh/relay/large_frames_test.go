package relay_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// frameMeter notes the largest frame that a host writes.
type frameMeter struct {
	core.Links
	largest *int
}

func (f frameMeter) Write(to core.HostID, frame []byte, mayWait bool) {
	*f.largest = max(*f.largest, len(frame))
	f.Links.Write(to, frame, mayWait)
}

func TestBusyRelayPassesEachVoteOfABurstOnceInLargeFramesOnAFastLine(t *testing.T) {
	const rate = 12_500_000
	for _, sizes := range [][]int{{4}, {4, 60, 700}, {4, 60, 700, core.MaxPayload}, {core.MaxPayload}} {
		body := sim.Layout("a-b b-c x-b")
		for _, link := range body.Links {
			body.Declare(link, manifest.Line{Rate: 8 * rate})
		}
		m, largest := newMeshOf(t, body, nil), 0
		m.Link(1, 2).BytesPerSecond = rate
		env := m.Host("b").Node.Env
		env.Links = frameMeter{env.Links, &largest}
		m.every(250*time.Millisecond, 2*time.Second, func() { // Frames grow only once the link has been full.
			for range 120 {
				m.send("b c", core.ClassMessage, string(make([]byte, 2000)))
			}
		})
		m.Run(time.Second)
		m.Host("b").Overload = 200 * time.Millisecond
		m.send("c b", core.ClassRound, "vote")
		m.Run(10 * time.Millisecond)
		clear(m.got)
		largest = 0
		sent := uint32(0)
		for _, path := range []string{"a b c", "x b c", "b c"} {
			for last, taken := sent+1500, true; taken && sent < last; {
				payload := make([]byte, sizes[m.Rand.IntN(len(sizes))])
				binary.BigEndian.PutUint32(payload, sent)
				if taken = m.send(path, core.ClassRound, string(payload)); taken {
					sent++
				}
			}
		}
		m.Run(2 * time.Second)
		got := map[uint32]bool{}
		for _, d := range m.at("c") {
			got[binary.BigEndian.Uint32(d.Payload)] = true
		}
		if len(got) != int(sent) || len(m.at("c")) != len(got) || largest > core.MaxFrame/2 || (sizes[len(sizes)-1] > 4 && largest < 64<<10) {
			t.Errorf("sizes %v: of %d votes %d came, in %d copies and frames of up to %d bytes", sizes, sent, len(got), len(m.at("c")), largest)
		}
		m.wantNoProof()
	}
}
