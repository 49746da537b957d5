package host

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/hostlog"
	"github.com/quarantine-mesh/qmesh/internal/daemon/store"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// keepLog puts the node's blocks in the ring on disk, and returns the function that closes it.
func (h *incarnation) keepLog(kept *store.Store) func() {
	dir := hostlog.In(h.Folder.Data())
	ring, err := disk.Within(kept.Patience(), func() (*hostlog.Ring, error) { return hostlog.Open(h.FS, dir, h.settings.LogBudgetMiB<<20, h.env.Log) })
	if err != nil {
		h.env.Log.Error("cannot open the log; until the next start, only the latest blocks are kept, in memory", "cause", err)
		return func() {}
	}
	tail, _ := disk.Within(kept.Patience(), func() ([]*block.Record, error) { return dir.Tail(), nil }) // Without one, the log begins anew.
	var head keys.Hash
	for _, record := range tail {
		head = record.Header.Head()
		h.node.Witness.Recall(record)
	}
	h.node.Relay.Follow(head)
	h.node.Witness.Log, h.node.Witness.Stopwatch = ring, cpuStopwatch
	return func() {
		var unclosed error
		closed, cause := make(chan struct{}), disk.ErrNoAnswer
		go func() {
			defer close(closed)
			unclosed = ring.Close()
		}()
		if kept.AwaitEnd(closed) {
			cause = unclosed
		}
		if cause != nil {
			h.env.Log.Error("the end of the log may be lost", "cause", cause)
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
