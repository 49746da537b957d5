package tooltest

import "time"

// LetRun lets other goroutines and programs run for at least d. Unlike time.Sleep, it does not count a stall of the whole machine.
func LetRun(d time.Duration) {
	const step = 20 * time.Millisecond
	for ; d > 0; d -= step {
		time.Sleep(step)
	}
}
