package loop

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A core's line in /proc/stat has its name, and then timeColumns which add up to all its time.
const timeColumns, idleColumn, diskColumn = 8, 4, 5

// kernelTimes reads the kernel's figures under root. Any that cannot be read count as time to spare.
func kernelTimes(root string) func() pace.ProcessorTimes {
	groups, _ := os.ReadFile(filepath.Join(root, "proc/self/cgroup"))
	_, group, _ := strings.Cut(string(groups), "0::")
	quota, stat := rereader(filepath.Join(root, "sys/fs/cgroup", strings.TrimSpace(group), "cpu.stat")), rereader(filepath.Join(root, "proc/stat"))
	return func() pace.ProcessorTimes {
		times := pace.ProcessorTimes{Wanted: processTime() + throttled(quota())}
		var allowed unix.CPUSet
		_ = unix.SchedGetaffinity(0, &allowed)
		for line := range bytes.Lines(stat()) {
			name, _, _ := bytes.Cut(line, []byte(" "))
			if core, err := strconv.Atoi(strings.TrimPrefix(string(name), "cpu")); err == nil && allowed.IsSet(core) {
				addCore(&times, strings.Fields(string(line)))
			}
		}
		return times
	}
}

func addCore(times *pace.ProcessorTimes, columns []string) {
	for i := 1; i < len(columns) && i <= timeColumns; i++ {
		ticks, _ := strconv.ParseFloat(columns[i], 64)
		if times.All += ticks; i == idleColumn || i == diskColumn {
			times.Idle += ticks
		}
	}
}

func throttled(stat []byte) time.Duration {
	_, rest, _ := strings.Cut(string(stat), "throttled_usec ")
	number, _, _ := strings.Cut(rest, "\n")
	micros, _ := strconv.ParseInt(number, 10, 64)
	return time.Duration(micros) * time.Microsecond
}

// rereader keeps one of the kernel's files open. A round's opening waits for each reading, so its calls wake no other thread.
func rereader(path string) func() []byte {
	file, _ := os.Open(path) // Reading it then fails too.
	fd, text := file.Fd(), make([]byte, 4<<10)
	return func() []byte {
		defer runtime.KeepAlive(file)
		for {
			// The offset is 0, in whichever arguments this processor has it.
			n, _, _ := unix.RawSyscall6(unix.SYS_PREAD64, fd, uintptr(unsafe.Pointer(&text[0])), uintptr(len(text)), 0, 0, 0)
			if int(n) < len(text) {
				return text[:max(int(n), 0)]
			}
			text = make([]byte, 2*len(text))
		}
	}
}
