package tcpmodel

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

type line struct {
	rate  int64
	delay time.Duration
	loss  float64
}

var cellular, good, poor, radio = line{256e3, 70 * ms, 0.01}, line{1e6, 50 * ms, 0.01}, line{1e6, 50 * ms, 0.05}, line{10e6, 4 * ms, 0.01}

// times returns how long writes at random moments take to arrive, in rising order.
func (l line) times(bytes int, aSecond float64) []time.Duration {
	random, took := rand.New(rand.NewPCG(1, 2)), make([]time.Duration, 30_000)
	var now, free, arrival time.Duration
	for i := range took {
		now += time.Duration(random.ExpFloat64() / aSecond * 1e9)
		stall := Stall(bytes, now-free, l.delay, l.loss, random.Float64)
		free = max(free, now) + time.Duration(int64(bytes)*8e9/Rate(l.rate, l.delay, l.loss))
		arrival = max(arrival, free+l.delay+stall)
		took[i] = arrival - now
	}
	slices.Sort(took)
	return took
}

// The figures are Linux's under Reno and under BBR, with nftables dropping packets. The journal has the method.
func TestWritesTakeAboutAsLongAsOnRealTCP(t *testing.T) {
	for _, c := range []struct {
		line
		bytes     int
		aSecond   float64
		reno, bbr [3]int // p50, p90 and p99.9. At 1% loss, p99 may or may not be a stalled write
	}{
		{cellular, 200, 1, [3]int{79, 80, 808}, [3]int{79, 81, 602}},
		{cellular, 400, 10, [3]int{85, 97, 491}, [3]int{85, 95, 583}},
		{cellular, 400, 35, [3]int{92, 172, 465}, [3]int{90, 137, 404}},
		{cellular, 6000, 1, [3]int{267, 447, 1272}, [3]int{267, 448, 1585}},
		{good, 400, 10, [3]int{54, 57, 404}, [3]int{54, 57, 426}},
		{good, 800, 60, [3]int{62, 143, 621}, [3]int{59, 90, 260}},
		{poor, 400, 10, [3]int{55, 162, 818}, [3]int{55, 160, 670}},
		{radio, 400, 10, [3]int{5, 6, 231}, [3]int{5, 7, 233}},
		{radio, 800, 60, [3]int{5, 7, 114}, [3]int{5, 8, 69}},
	} {
		took := c.times(c.bytes, c.aSecond)
		for i, share := range []float64{0.5, 0.9, 0.999} {
			got, low, high := took[int(share*float64(len(took)))], time.Duration(min(c.reno[i], c.bbr[i]))*ms, time.Duration(max(c.reno[i], c.bbr[i]))*ms
			if got < low/2 || got > high*5/4 {
				t.Errorf("%v writes of %d bytes a second on %v: %v of them take up to %v, and really %v to %v", c.aSecond, c.bytes, c.line, share, got, low, high)
			}
		}
	}
}

func TestLossLeavesAboutTheRateThatRenoGets(t *testing.T) {
	for l, seen := range map[line]int64{cellular: 244e3, good: 847e3, poor: 420e3} {
		if got := Rate(l.rate, l.delay, l.loss); got < seen*9/10 || got > seen*11/10 {
			t.Errorf("%v leaves %d bit/s, and really %d", l, got, seen)
		}
	}
}
