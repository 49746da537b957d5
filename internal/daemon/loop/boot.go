package loop

import (
	"hash/fnv"
	"os"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Boot returns the machine's present run, or a zero one if the kernel does not name it.
func (l *Loop) Boot() core.Boot {
	name, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return core.Boot{}
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A container may count from elsewhere. Old kernels have no such file.
	id := fnv.New64a()
	_, _ = id.Write(append(name, offsets...)) // It never fails.
	return core.Boot{ID: id.Sum64(), Uptime: l.booted}
}
