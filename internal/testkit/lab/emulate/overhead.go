package emulate

import (
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/dilation"
)

// pricedWaits is how many waits are timed to find the price of one.
const pricedWaits = 16

// overhead adds up what the emulation costs this process. Nearly all of that is wake-ups which a real host
// would not have: for bytes that came before they were due, and after each sleep of a slow processor or disk.
// The rest is readings of the processor's clocks.
var overhead struct {
	wakeUp, reading time.Duration
	total           *atomic.Int64
}

// CountOverhead measures the processor time of a wake-up and a reading, and from then on adds it to total, in nanoseconds, for each.
// Call it before anything else here, in a process that has no other work.
func CountOverhead(total *atomic.Int64) error {
	alarm, err := dilation.NewAlarm()
	if err != nil {
		return err
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // As a host has it.
	before := readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	for i := 0; i < pricedWaits && err == nil; i++ {
		until := time.Now().Add(time.Millisecond)
		err = alarm.Wait(func() time.Duration { return time.Until(until) })
	}
	waited, read := readClock(unix.CLOCK_PROCESS_CPUTIME_ID), time.Duration(0)
	for range pricedWaits {
		read = readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	}
	overhead.wakeUp, overhead.reading, overhead.total = (waited-before)/pricedWaits, (read-waited)/pricedWaits, total
	return errors.Join(err, alarm.Close())
}

func countOverhead(price time.Duration) {
	if overhead.total != nil {
		overhead.total.Add(int64(price))
	}
}

func sleep(d time.Duration) {
	if d > 0 {
		countOverhead(overhead.wakeUp)
		dilation.Sleep(d)
	}
}
