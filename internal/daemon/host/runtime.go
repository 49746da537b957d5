package host

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// heapSettles is about how long a starting host takes to reach the heap that it keeps.
const heapSettles = 4 * time.Second

// usualMemory is the runtime's part of the 256 MiB that docs/sizing.md gives an ordinary host. The rest is for the program's text, and for bursts.
const usualMemory = 144 << 20

// tuneRuntime runs the host's Go code on one thread, unless the environment says
// otherwise. Its work is one loop; more threads only wake each other. Syncs still run
// beside it, since they leave the Go scheduler while they last, and the loop adds threads for long jobs and heavy load.
func tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	time.AfterFunc(heapSettles, useHugePages)
	if os.Getenv("GOMEMLIMIT") == "" && os.Getenv("GOGC") == "" {
		limitMemory()
	}
}

// limitMemory sets the collector's limit, and again after each collection. By Go's own rule, garbage would double the memory of full queues.
func limitMemory() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetMemoryLimit(memoryLimit(int64(live[0].Value.Uint64())))
	runtime.AddCleanup(new(*byte), func(struct{}) { limitMemory() }, struct{}{})
}

// memoryLimit leaves room for some garbage however much is live, so that a larger host never does nothing but collect.
func memoryLimit(live int64) int64 { return max(usualMemory, live+live/4) }

// useHugePages asks the kernel to back the heap so far with large pages. A host sleeps between its bursts of work, and
// each begins with the processor's page tables cold. See journal/mail-tick.md. A kernel that refuses costs only time.
func useHugePages() {
	maps, _ := os.ReadFile("/proc/self/maps")
	inHeap := uintptr(unsafe.Pointer(unsafe.SliceData(maps)))
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil && from <= inHeap && inHeap < to {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
		}
	}
}
