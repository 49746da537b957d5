package schedule

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// RunMany runs count seeds from the given one on all cores, until ctx ends. It calls each for one report at a time.
func RunMany(ctx context.Context, from, count uint64, options Options, each func(Report)) {
	var (
		taken   atomic.Uint64
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for next := taken.Add(1); next <= count && ctx.Err() == nil; next = taken.Add(1) {
				report := Run(from+(next-1)*max(options.Step, 1), options)
				mu.Lock()
				each(report)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}
