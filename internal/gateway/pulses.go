package gateway

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// A pulse may turn a breaker over, and a plain coil of an old file may be one. So an order from before the start trips it only if nothing can have been sent.
// No trip waits for the disk, so only the state that a gateway writes as it stops says that, and only until the next start.

const (
	// stampFile tells that state from a copy. Each start writes it anew.
	stampFile = "started"
	// standbyClaim shows an output's closer that another gateway will take over.
	standbyClaim = "standby"
)

func (o *output) mayBeAPulse() bool {
	return o.Once && o.raise != nil && o.Sense == switchgear.Coil
}

// renewStamp returns the stamp that the last start left, if any, and the new one, which is empty if it cannot be written.
func (g *Gateway) renewStamp() (last, next string) {
	if !slices.ContainsFunc(g.outputs, (*output).mayBeAPulse) {
		return "", ""
	}
	path := filepath.Join(g.mesh.State, stampFile)
	last = stampOf(path)
	return last, writeStamp(path)
}

func writeStamp(path string) string {
	if os.WriteFile(path, []byte(rand.Text()), 0o600) != nil {
		return ""
	}
	return stampOf(path)
}

// recordedSince returns the date from which the state has all of an output's commands, as the gateway stops, or the zero time.
func (g *Gateway) recordedSince(o *output) time.Time {
	switch stoodBy := o.standby || o.since.After(g.started); {
	case !o.mayBeAPulse() || stoodBy || g.hasStandby(o):
		return time.Time{}
	case o.Recorded.IsZero():
		return g.clocks().Date(o.since)
	}
	return o.Recorded
}
