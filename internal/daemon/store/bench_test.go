package store

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// BenchmarkSync has many hosts on one disk each save a 600-byte tally at the same
// moment, through the write-ahead log or by a bbolt commit.
func BenchmarkSync(b *testing.B) {
	for _, hosts := range []int{1, 200} {
		for _, way := range []string{"log", "bbolt"} {
			b.Run(fmt.Sprint(way, "/", hosts), func(b *testing.B) {
				stores := make([]*bench, hosts)
				for i := range stores {
					stores[i] = openForBench(b)
				}
				var took []time.Duration
				for slot := 0; b.Loop(); slot++ {
					took = append(took, make([]time.Duration, hosts)...)
					var group sync.WaitGroup
					for i, s := range stores {
						group.Go(func() {
							began := time.Now()
							s.Put("t", fmt.Appendf(nil, "%08d", slot), make([]byte, 600))
							if way == "bbolt" {
								s.logged = checkpointBytes
							}
							if err := s.sync(); err != nil {
								b.Error(err)
							}
							took[slot*hosts+i] = time.Since(began)
						})
					}
					group.Wait()
				}
				slices.Sort(took)
				b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}

// BenchmarkLoneSync reports the processor time of a sync on a host that has one thread, and has slept since the last.
func BenchmarkLoneSync(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s, used := openForBench(b), func() int64 {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Its arguments are valid.
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	before := used()
	for slot := 0; b.Loop(); slot++ {
		time.Sleep(15 * time.Millisecond)
		s.Put("t", fmt.Appendf(nil, "%08d", slot), make([]byte, 600))
		if err := s.sync(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(used()-before)/1e3/float64(b.N), "cpu-µs")
}

func openForBench(b *testing.B) *bench {
	b.Helper()
	s := &bench{posted: make(chan func(), 1)}
	var err error
	if s.Store, err = Open(s, Options{Dir: b.TempDir(), FS: disk.OS{}, Log: slog.Default()}); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = s.Close() })
	return s
}
