package host

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/hostlog"
)

// keepLog puts the node's blocks in the ring on disk, and returns the function that closes it.
func (h *incarnation) keepLog() func() {
	dir := hostlog.In(h.Folder.Data())
	ring, err := hostlog.Open(h.FS, dir, h.settings.LogBudgetMiB<<20, h.env.Log)
	if err != nil {
		h.env.Log.Error("cannot open the log; until the next start, only the latest blocks are kept, in memory", "cause", err)
		return func() {}
	}
	h.node.Relay.Follow(dir.LastHead())
	h.node.Witness.Log, h.node.Witness.Stopwatch = ring, cpuStopwatch
	return func() {
		if err := ring.Close(); err != nil {
			h.env.Log.Error("the end of the log may be lost", "cause", err)
		}
	}
}

// cpuStopwatch reads the thread's CPU clock, since on a busy machine elapsed time is mostly waiting.
func cpuStopwatch() func() time.Duration {
	read := func() time.Duration {
		var now unix.Timespec
		// It fails only for an unknown clock. A raw call does not wake the runtime's monitor thread.
		_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&now)), 0)
		return time.Duration(now.Nano())
	}
	runtime.LockOSThread()
	began := read()
	return func() time.Duration {
		defer runtime.UnlockOSThread()
		return read() - began
	}
}
