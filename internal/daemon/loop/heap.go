package loop

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// A busy host collects its garbage no more often than collectEvery, as far as mostGarbage allows. See journal/hub-costs.md.
const (
	collectEvery = 2 * time.Second
	mostGarbage  = 64 << 20
	// usualPercent is Go's own rule: as much garbage as there is live memory, or as leastLive.
	usualPercent, leastLive = 100, 4 << 20
)

// heapRoom sets how much garbage may gather. It leaves alone a process whose environment has chosen.
type heapRoom struct {
	// allocated bytes were counted at readAt, which is 0 before the first reading.
	allocated uint64
	readAt    time.Duration
	// percent is 0 until it has been changed from former.
	percent, former int
}

func (h *heapRoom) fit(now time.Duration) {
	if h.readAt > 0 && now-h.readAt < collectEvery || os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocated, live := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	if h.readAt > 0 {
		h.set(garbagePercent(float64(allocated-h.allocated)/(now-h.readAt).Seconds(), live))
	}
	h.allocated, h.readAt = allocated, now
}

// garbagePercent goes in whole steps, since each change stops all threads.
func garbagePercent(bytesPerSecond float64, live uint64) int {
	garbage := uint64(min(bytesPerSecond*collectEvery.Seconds(), mostGarbage))
	return usualPercent * int(max(1, garbage/max(live, leastLive)))
}

func (h *heapRoom) set(percent int) {
	if h.percent == 0 {
		h.former = debug.SetGCPercent(percent)
	} else if percent != h.percent {
		debug.SetGCPercent(percent)
	}
	h.percent = percent
}

func (h *heapRoom) giveBack() {
	if h.percent > 0 {
		debug.SetGCPercent(h.former)
	}
	*h = heapRoom{}
}
