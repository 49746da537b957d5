package store

import (
	"context"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxWarming bounds the threads that a hung disk can hold in Warm.
const maxWarming = 4

// Warm brings rows into the kernel's cache, so that the loop can then read them without waiting for a slow disk. Any goroutine may call it.
func (s *Store) Warm(ctx context.Context, stretches []core.Stretch) {
	select {
	case s.warming <- struct{}{}:
	case <-ctx.Done():
		return
	}
	done := make(chan struct{})
	go func() {
		for _, stretch := range stretches {
			// A checkpoint may use the pages again meanwhile, so an error means little. The loop's own read finds any true one.
			for left := stretch.Most + 1; stretch.Most < left; {
				if left = stretch.Most; s.files.base.warm(ctx, &stretch) == nil {
					break
				}
			}
		}
		<-s.warming
		close(done)
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// warm shortens the stretch as it goes.
func (b *base) warm(ctx context.Context, rows *core.Stretch) error {
	b.reading.Lock()
	if b.reader == nil {
		b.reading.Unlock()
		return nil
	}
	own := *b.reader
	b.reading.Unlock()
	own.file, own.nodes = b.patient.file, map[uint64]*node{}
	_ = own.unchanged() // The loop reads the roots too.
	from, below := rowKey(rows.Table, rows.From), rowKey(rows.Table, rows.Below)
	// The loop's walks read up to a batch more than they use.
	start, next, dir, spare := from, &rows.From, upwards, largestBatch
	if rows.Newest {
		start, next, dir, spare = below, &rows.Below, downwards, 5*firstBatch
	}
	return own.scan([]byte(rowKey(rows.Table, nil)), []byte(start), dir, func(key, _ []byte) bool {
		if *next, rows.Most = key[len(rows.Table)+1:], rows.Most-1; string(key) < from || string(key) > below {
			rows.Most = min(rows.Most, 0)
		}
		return rows.Most > -spare && ctx.Err() == nil
	})
}

// AfterWarming is Warm for a core. It gives up on a disk that is too slow, and a later call finds what this one has read.
func (s *Store) AfterWarming(stretches []core.Stretch, read func()) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), readStuckAfter)
		defer cancel()
		if s.Warm(ctx, stretches); ctx.Err() == nil {
			s.loop.Post(read)
		}
	}()
}

// WhenWarm is AfterWarming that never gives up. Its callers each wait for one call at a time.
func (s *Store) WhenWarm(stretches []core.Stretch, read func()) {
	go func() {
		s.Warm(context.Background(), stretches)
		s.loop.Post(read)
	}()
}
