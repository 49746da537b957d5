package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// suspended returns how long the machine has been suspended since it was switched on.
func suspended() time.Duration {
	var awake, up unix.Timespec
	// Every Linux that Go runs on has both. A stall between the two readings makes the answer too low, and never too high.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake)
	return time.Duration(up.Nano() - awake.Nano())
}
