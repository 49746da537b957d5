package loop

import (
	"runtime"
	"sync"
)

// secondThread lets long jobs run beside the loop in a process that has one thread for Go code.
// On the loop's own thread, a job would hold up every packet for 10 ms at a time.
var secondThread extraThread

type extraThread struct {
	mu      sync.Mutex
	holders int
	added   bool
}

func (t *extraThread) hold() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holders++
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
		t.added = true
	}
}

func (t *extraThread) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holders--
	if t.holders == 0 && t.added {
		runtime.GOMAXPROCS(1)
		t.added = false
	}
}
