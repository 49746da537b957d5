package client

import (
	"testing"
	"time"
	"unsafe"
)

func TestNeitherALateReadingNorDriftMakesABatchSeemOld(t *testing.T) {
	const day, gain = 86_400_000, 8000 // in milliseconds
	start := time.Now()
	at := func(ms int) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	c := hostClock{1, start}
	c.hear(1001, at(9000))
	if got := c.read(at(9000)); got < 9001 || got > 9010 {
		t.Errorf("after a reading that was 8 s on its way, the host's 9001 reads %d", got)
	}
	if got := c.read(at(day)); got < day+gain {
		t.Errorf("after an idle day, a fast host's %d reads %d", day+gain, got)
	}
	c.hear(day-gain, at(day))
	if got := c.read(at(day)); got != day-gain {
		t.Errorf("a slow host's %d reads %d", day-gain, got)
	}
}

// steppedBy returns a time whose wall clock alone has moved, which package time has no call for.
func steppedBy(now time.Time, step time.Duration) time.Time {
	type parts struct {
		wall      uint64
		monotonic int64
	}
	stepped := now.Add(step)
	(*parts)(unsafe.Pointer(&stepped)).monotonic = (*parts)(unsafe.Pointer(&now)).monotonic
	return stepped
}

func TestStepOfTheWallClockNeitherStrandsAMessageNorDatesItAhead(t *testing.T) {
	now := steadyNow()
	stepped := steppedBy(now, time.Hour)
	if stepped.Sub(now) != 0 || stepped.Round(0).Sub(now) != time.Hour {
		t.Fatal("package time has changed its form")
	}
	if got := (&hostClock{1, now}).read(stepped); got != 1 {
		t.Errorf("the host's 1 reads %d", got)
	}
	o := outbox{streams: map[string]*outStream{}}
	if _, err := o.add("b", nil, now.Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if batches, _ := o.takeBatches(stepped); len(batches) != 1 || batches[0].GetExpiry().AsDuration() != time.Minute {
		t.Errorf("the host is offered %v", batches)
	}
}

func TestSlowGreetingNeitherEndsABatchEarlyNorMuchLate(t *testing.T) {
	asked := time.Now()
	for took, want := range map[time.Duration]uint64{0: 1000, 400 * time.Millisecond: 1399, time.Minute: 1500} {
		came := asked.Add(took)
		if got := (&hostClock{1000, came}).date(hostClock{1000, asked}, came); got != want {
			t.Errorf("after a greeting that took %v, a batch is dated %d, want %d", took, got, want)
		}
	}
}
