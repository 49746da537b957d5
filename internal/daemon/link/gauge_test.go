package link

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestGaugeTakesOnlyAFullLineForItsRate(t *testing.T) {
	var g gauge
	var now time.Duration
	var acked uint64
	run := func(seconds int, carried uint64, view unix.TCPInfo, stalled bool) int {
		for range seconds {
			now, acked = now+time.Second, acked+carried
			view.Bytes_acked = acked
			if stalled {
				view.Rwnd_limited = uint64(now)
			}
			g.read(now, &view)
		}
		return g.rate
	}
	quiet, queued := unix.TCPInfo{Min_rtt: 6000, Rtt: 9000, Unacked: 1}, unix.TCPInfo{Min_rtt: 6000, Rtt: 900_000, Unacked: 9}
	distant := unix.TCPInfo{Min_rtt: 700_000, Rtt: 750_000, Unacked: 9}
	if run(9, 300, quiet, false)+run(9, 3000, distant, false)+run(9, 2000, unix.TCPInfo{Notsent_bytes: 8000}, true) != 0 {
		t.Error("a quiet line, a distant one or a neighbour that does not read gave a rate")
	}
	if rate := run(2, 8000, queued, false); rate != 8000 {
		t.Errorf("a full line has the rate %d", rate)
	}
	if rate := run(600, 300, quiet, false); rate != 8000 {
		t.Errorf("after a quiet time it has the rate %d", rate)
	}
	for range 40 {
		run(1, uint64(g.rate)*3/4, quiet, false)
	}
	if g.rate != 0 {
		t.Errorf("a line that is never full again keeps the rate %d", g.rate)
	}
}
