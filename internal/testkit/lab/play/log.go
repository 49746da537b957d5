package play

import (
	"bytes"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

// In a mesh of over largeMesh hosts, the logs that simulated hosts usually keep would not fit in memory.
// A block is then dropped once it is keptFor old and keptBlocks behind. Audits ask for younger ones, unless they were held up.
const (
	largeMesh  = 1000
	keptFor    = 6 * time.Second
	keptBlocks = 64
)

// shortLog implements witness.Log. It has no pages.
type shortLog struct{ blocks []logged }

type logged struct {
	height uint64
	at     time.Time
	record []byte
}

func (l *shortLog) Append(height uint64, at time.Time, record []byte) {
	for len(l.blocks) >= keptBlocks && at.Sub(l.blocks[0].at) > keptFor {
		l.blocks[0], l.blocks = logged{}, l.blocks[1:]
	}
	l.blocks = append(l.blocks, logged{height, at, bytes.Clone(record)})
}

func (l *shortLog) Record(height uint64) []byte {
	for i := len(l.blocks) - 1; i >= 0; i-- {
		if l.blocks[i].height == height {
			return l.blocks[i].record
		}
	}
	return nil
}

func (*shortLog) Page(block.LogPosition, int) (block.Page, error) { return block.Page{}, nil }
