package loop

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// kernel writes the files of a machine whose cores have all spent so many hundredths of a second at work, idle and waiting for the disk.
// The cores that this process may not use are idle.
func kernel(t *testing.T, root string, work, idle, disk int, throttled time.Duration) {
	t.Helper()
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	var stat strings.Builder
	for core := range 1024 {
		if allowed.IsSet(core) {
			fmt.Fprintf(&stat, "cpu%d %d 0 0 %d %d 0 0 0 0 0\n", core, work, idle, disk)
		} else {
			fmt.Fprintf(&stat, "cpu%d 0 0 0 %d 0 0 0 0 0 0\n", core, work+idle+disk)
		}
	}
	for name, text := range map[string]string{
		"proc/stat": stat.String(), "proc/self/cgroup": "0::/qmesh.service\n",
		"sys/fs/cgroup/qmesh.service/cpu.stat": fmt.Sprintf("usage_usec 5\nthrottled_usec %d\nnr_bursts 0\n", throttled.Microseconds()),
	} {
		file := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyFullCoresAndAQuotaMakeAHostBusy(t *testing.T) {
	const hour = 360000
	for name, c := range map[string]struct {
		work, idle, disk int
		throttled, want  time.Duration
	}{
		"full cores":  {work: hour, want: time.Hour},
		"idle cores":  {work: hour / 4, idle: hour * 3 / 4, want: time.Hour / 4},
		"a slow disk": {work: hour / 4, disk: hour * 3 / 4, want: time.Hour / 4},
		"a quota":     {work: hour / 4, idle: hour * 3 / 4, throttled: time.Hour, want: time.Hour},
	} {
		root := t.TempDir()
		kernel(t, root, 0, 0, 0, 0)
		meter, read := pace.Busy{}, kernelTimes(root)
		before := meter.Total(0, read())
		kernel(t, root, c.work, c.idle, c.disk, c.throttled)
		if got := meter.Total(time.Hour, read()) - before; got.Round(time.Second) != c.want {
			t.Errorf("with %s it was busy for %v of an hour, want %v", name, got, c.want)
		}
	}
}
