package host

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/hostlog"
)

// keepLog puts the node's blocks in the ring on disk, and returns the function that closes it.
func (h *incarnation) keepLog() (func(), error) {
	dir := hostlog.In(h.Folder.Data())
	ring, err := hostlog.Open(h.FS, dir, h.settings.LogBudgetMiB<<20, h.env.Log)
	if err != nil {
		return nil, fmt.Errorf("cannot open the log: %w", err)
	}
	h.node.Relay.Follow(dir.LastHead())
	began := time.Now()
	h.node.Witness.Log, h.node.Witness.Stopwatch = ring, func() time.Duration { return time.Since(began) }
	return func() {
		if err := ring.Close(); err != nil {
			h.env.Log.Error("the end of the log may be lost", "cause", err)
		}
	}, nil
}
