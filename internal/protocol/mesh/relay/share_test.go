package relay_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// nearShare returns a near host's part of a full link. The far hosts all come by one link, and the near one has a link to itself.
func nearShare(t *testing.T, far int) float64 {
	edges := "near-c b-c c-d"
	for i := range far {
		edges += fmt.Sprintf(" f%d-b", i)
	}
	m, text := newMesh(t, edges), strings.Repeat("x", 1000)
	m.Link(m.id("c"), m.id("d")).BytesPerSecond = 100_000
	m.every(50*time.Millisecond, 4*time.Second, func() {
		for range 3 {
			m.send("near c d", core.ClassMessage, text)
		}
		for i := range far {
			m.send(fmt.Sprintf("f%d b c d", i), core.ClassMessage, text)
		}
	})
	near := 0.0
	for _, d := range m.at("d") {
		if d.Origin == m.id("near") {
			near++
		}
	}
	return near / float64(len(m.at("d")))
}

func TestOriginsShareAFullLinkEquallyUpToABoundForOneNeighbour(t *testing.T) {
	for far, want := range map[int]float64{7: 1.0 / 8, 40: 1.0 / 17} {
		if share := nearShare(t, far); share < 0.8*want || share > 1.5*want {
			t.Errorf("beside %d far hosts the near one had %.3f of the link, want about %.3f", far, share, want)
		}
	}
}
