package witness

import (
	"bytes"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

// memoryLog is the Log of a host without files. It answers challenges, and has no pages.
type memoryLog struct {
	mu      sync.Mutex
	records map[uint64][]byte
}

const memoryBlocks = 2048

func (l *memoryLog) Append(height uint64, _ time.Time, record []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.records == nil {
		l.records = map[uint64][]byte{}
	}
	l.records[height] = bytes.Clone(record)
	delete(l.records, height-memoryBlocks)
}

func (l *memoryLog) Record(height uint64) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.records[height]
}

func (*memoryLog) Page(block.LogPosition, int) (block.Page, error) { return block.Page{}, nil }
