package follow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestFollowerOnAFullDiskGetsATallyThatItsHostHasMissed(t *testing.T) {
	tooltest.Slow(t)
	for _, streams := range []bool{false, true} {
		r := newRoamer(t, func(*manifest.Authority) {})
		r.want("b")
		if streams {
			r.stream("b")
		}
		r.Hosts[1].Disk.Full = true
		r.save(0, "first")
		r.Partition(1)
		r.save(0, "missed")
		r.Run(10 * time.Second)
		r.Heal()
		r.Run(5 * time.Second)
		r.save(0, "later")
		for range 2 { // The second time, the disk has room and the host copies the tally. It must not come again.
			for range 20 {
				if r.Run(time.Second); !streams {
					_ = r.poll("b") // An error leaves the list short.
				}
			}
			if got := slices.Sorted(slices.Values(r.got)); !slices.Equal(got, []string{"first", "later", "missed"}) {
				t.Fatalf("streams: %v, full: %v. The follower has %q", streams, r.Hosts[1].Disk.Full, r.got)
			}
			r.Hosts[1].Disk.Full = false
		}
	}
}
