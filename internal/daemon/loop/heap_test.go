package loop

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestGarbageIsBoundedAndNeverCollectedSoonerThanUsual(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		perSecond float64
		live      uint64
		want      int
	}{{0, 0, 100}, {5 * mib, 12 * mib, 100}, {20 * mib, 12 * mib, 300}, {1000 * mib, 16 * mib, 400}, {1000 * mib, 40 * mib, 100}, {1000 * mib, 500 * mib, 100}} {
		if got := garbagePercent(c.perSecond, c.live); got != c.want {
			t.Errorf("%.0f bytes a second beside %d live ones give %d%%, want %d", c.perSecond, c.live, got, c.want)
		}
	}
}

var garbage []byte

func TestAHostHasRoomForGarbageOnlyWhileItIsBusy(t *testing.T) {
	t.Setenv("GOGC", "")
	const usual = 77
	defer debug.SetGCPercent(debug.SetGCPercent(usual))
	percent := func() int {
		is := debug.SetGCPercent(usual)
		debug.SetGCPercent(is)
		return is
	}
	var h heapRoom
	h.fit(time.Second)
	for range mostGarbage >> 20 {
		garbage = make([]byte, 1<<20)
	}
	if h.fit(time.Second + collectEvery); percent() <= usualPercent {
		t.Errorf("a busy host collects at %d%%", percent())
	}
	if h.giveBack(); percent() != usual {
		t.Errorf("a host that is no longer busy collects at %d%%, want %d", percent(), usual)
	}
}
