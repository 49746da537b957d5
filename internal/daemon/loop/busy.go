package loop

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// kernelTimes reads the kernel's figures under root. Any that cannot be read count as time to spare.
func kernelTimes(root string) func() pace.ProcessorTimes {
	proc, procErr := procfs.NewFS(filepath.Join(root, "proc"))
	groups, _ := os.ReadFile(filepath.Join(root, "proc/self/cgroup"))
	_, group, _ := strings.Cut(string(groups), "0::")
	quota := filepath.Join(root, "sys/fs/cgroup", strings.TrimSpace(group), "cpu.stat")
	return func() pace.ProcessorTimes {
		times := pace.ProcessorTimes{Wanted: processTime() + throttled(quota)}
		var allowed unix.CPUSet
		if procErr != nil || unix.SchedGetaffinity(0, &allowed) != nil {
			return times
		}
		stat, _ := proc.Stat()
		for core, t := range stat.CPU {
			if allowed.IsSet(int(core)) {
				times.Idle += t.Idle + t.Iowait
				times.All += t.Idle + t.Iowait + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
			}
		}
		return times
	}
}

func throttled(file string) time.Duration {
	stat, _ := os.ReadFile(file)
	_, rest, _ := strings.Cut(string(stat), "throttled_usec ")
	number, _, _ := strings.Cut(rest, "\n")
	micros, _ := strconv.ParseInt(number, 10, 64)
	return time.Duration(micros) * time.Microsecond
}
