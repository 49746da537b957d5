package store

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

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
					s := &bench{posted: make(chan func(), 1)}
					var err error
					s.Store, err = Open(s, Options{Dir: b.TempDir(), FS: disk.OS{}, Log: slog.Default()})
					if err != nil {
						b.Fatal(err)
					}
					b.Cleanup(func() { _ = s.Close() })
					stores[i] = s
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
