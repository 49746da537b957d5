package schedule

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// starve leaves one host, or all, short of processor time. Each then runs only in bursts, so its timers ring late, and its loop reports overload.
func (w *world) starve() {
	hosts := []*sim.Host{w.anyHost()}
	if w.oneIn(3) {
		hosts = w.originals()
	}
	lateness, over := pick(w.Rand, 5*time.Millisecond, 40*time.Millisecond, 300*time.Millisecond), false
	for _, h := range hosts {
		w.tell("host %d is short of processor time, and up to %v late", h.ID, lateness)
		w.count("overloads")
		h.Overload, h.Saturated = w.upTo(pace.MaxOverload), !w.oneIn(3)
		var burst func()
		burst = func() {
			if !w.stormy {
				return
			}
			if h.Resume(); over {
				h.Overload, h.Saturated = 0, false
				return
			}
			w.After(time.Microsecond, func() { // The batch that has just run ends first.
				if w.stormy {
					h.Pause()
					w.After(lateness/2+w.upTo(lateness/2), burst)
				}
			})
		}
		burst()
	}
	w.undo(func() { over = true })
}
