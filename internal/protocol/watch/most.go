package watch

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// AwaitMost calls done once most of the hosts that the network has ever had, retired ones included,
// have been within reach for so long that each report of a lost link would have been repeated.
func (w *Watch) AwaitMost(done func()) { w.awaitMost(0, done) }

func (w *Watch) awaitMost(lasted time.Duration, done func()) {
	m, reached := w.env.Manifest(), 0
	for i := range m.Hosts {
		if host := core.HostID(i); m.Active(host) && w.Reach(host) == Reached {
			reached++
		}
	}
	switch {
	case !w.Informed() || 2*reached <= len(m.Hosts):
		lasted = 0
	case lasted > w.repeatGap()+w.reportGap():
		done()
		return
	}
	w.env.After(tick, func() { w.awaitMost(lasted+tick, done) })
}
