package loop

import (
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

const (
	// A long job gets a thread of its own. On the loop's, it would hold up every packet for 10 ms at a time.
	jobThreads = 2
	// BusyThreads are for a host that is using a third of a core: one each for the loop, two urgent jobs, a long one,
	// and the API, the store or the collector. See journal/two-cores.md.
	// It goes by the time that it was given: on a machine with none to spare, more threads only cost more.
	BusyThreads = 5
	// The use is measured over busyWindow. The threads stay for busyLinger, which spans the lull between two rounds.
	busyWindow, busyLinger = 250 * time.Millisecond, 3 * time.Second
)

// threads adds threads to a process that has one for Go code. It leaves any other alone, and one whose environment has chosen.
var threads threadCount

type threadCount struct {
	mu sync.Mutex
	// asked counts those who want each number of threads.
	asked [BusyThreads + 1]int
	added bool
}

// ask changes how many want a number of threads.
func (t *threadCount) ask(threads, change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asked[threads] += change
	most := 1
	for count, askers := range t.asked {
		if askers > 0 {
			most = count
		}
	}
	if t.added || (runtime.GOMAXPROCS(0) == 1 && os.Getenv("GOMAXPROCS") == "") {
		runtime.GOMAXPROCS(most)
		t.added = most > 1
	}
}

// usage follows the share of a core that the process uses.
type usage struct {
	// cpu reads the process's processor time, which was used at readAt.
	cpu          func() time.Duration
	used, readAt time.Duration
	// busyAt is when a window last ended in which that was over a third.
	busyAt time.Duration
	busy   bool
	heap   heapRoom
}

func processTime() time.Duration { return socket.ReadClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func (u *usage) follow(now time.Duration) {
	if now-u.readAt < busyWindow {
		return
	}
	used := u.cpu()
	if 3*(used-u.used) > now-u.readAt {
		u.busyAt = now
		u.setBusy(runtime.NumCPU() > 1)
	} else if now-u.busyAt > busyLinger {
		u.setBusy(false)
	}
	u.used, u.readAt = used, now
	if u.busy {
		u.heap.fit(now)
	}
}

func (u *usage) setBusy(busy bool) {
	switch {
	case busy && !u.busy:
		threads.ask(BusyThreads, 1)
	case u.busy && !busy:
		threads.ask(BusyThreads, -1)
		u.heap.giveBack()
	}
	u.busy = busy
}
