package main

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

// farLog is three segments, whose last pages are short. Each page takes a round trip.
type farLog struct {
	trip time.Duration

	mu            sync.Mutex
	waiting, most int
}

const segmentBytes, pageBytes, segments = 3010, 100, 3

func (l *farLog) count(change int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting += change
	l.most = max(l.most, l.waiting)
}

func (l *farLog) read(ctx context.Context, from block.LogPosition) (block.Page, error) {
	l.count(1)
	defer l.count(-1)
	select {
	case <-ctx.Done():
		return block.Page{}, ctx.Err()
	case <-time.After(l.trip):
	}
	if from.Offset() >= segmentBytes {
		from = block.LogPositionOf(from.Segment()+1, 0)
	}
	return block.Page{At: from, Data: make([]byte, min(pageBytes, segmentBytes-from.Offset())), End: block.LogPositionOf(segments, segmentBytes)}, nil
}

// readAll wants each byte once and in order, and returns the round trips that they took.
func (l *farLog) readAll(t *testing.T) (trips int) {
	pages, began := pager{read: l.read}, time.Now()
	from := block.LogPositionOf(1, 0)
	for at := 0; at < segments*segmentBytes; {
		page, err := pages.page(t.Context(), from)
		if want := block.LogPositionOf(uint32(1+at/segmentBytes), int64(at%segmentBytes)); err != nil || page.At != want {
			t.Fatalf("got %v and %v, want %v", page.At, err, want)
		}
		at, from = at+len(page.Data), page.At+block.LogPosition(len(page.Data))
	}
	return int(time.Since(began) / l.trip)
}

func TestAnAuditReadsAheadOnlyOverAQuickPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages = segments * (1 + segmentBytes/pageBytes)
		if trips := (&farLog{trip: quickPage / 5}).readAll(t); trips > pages/3 {
			t.Errorf("%d pages took %d round trips", pages, trips)
		}
		thin := &farLog{trip: 2 * quickPage}
		if thin.readAll(t); thin.most != 1 {
			t.Errorf("%d pages were on a thin path at once", thin.most)
		}
	})
}
