package store

import (
	"bytes"
	"os"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// coldReads has the store count the reads of parts that it has not read before.
func (b *bench) coldReads() *int {
	count, file, cached := new(int), b.files.base.file, map[int64]bool{}
	clear(b.files.base.reader.nodes)
	b.files.base.patient.file = readerFunc(func(data []byte, at int64) (int, error) {
		if !cached[at] {
			cached[at] = true
			*count++
		}
		return file.ReadAt(data, at)
	})
	return count
}

func (b *bench) scanSome(from, count int) {
	b.Scan("t", numbered(from), func(_, _ []byte) bool { count--; return count > 0 })
}

func TestTheLoopWaitsForNoRowThatWasWarmed(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	b.fillWithRows()
	cold := b.coldReads()
	b.Warm(t.Context(), []core.Stretch{{Table: "t", From: numbered(7), Below: numbered(manyRows), Most: manyRows / 2}})
	warmed := *cold
	if b.scanSome(7, manyRows/2); warmed == 0 || *cold != warmed {
		t.Errorf("%d reads were made beside the loop, and %d on it", warmed, *cold-warmed)
	}
}

func TestTheLoopWaitsForNoneOfTheNewestRowsAfterWarming(t *testing.T) {
	b := newBench(t)
	b.fillWithRows()
	cold, below := b.coldReads(), numbered(manyRows/2)
	b.AfterWarming([]core.Stretch{{Table: "t", Below: below, Most: 100, Newest: true}}, func() {
		warmed := *cold
		for range 100 {
			below, _ = b.Last("t", below)
		}
		if warmed == 0 || *cold != warmed {
			t.Errorf("%d reads were made beside the loop, and %d on it", warmed, *cold-warmed)
		}
	})
	(<-b.posted)()
}

func TestTheLoopWaitsForNoRowAtAll(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "XS1", "on the loop")
	b := newBench(t)
	b.fillWithRows()
	cold := b.coldReads()
	if b.scanSome(7, manyRows/2); *cold > 0 {
		t.Errorf("%d reads were made on the loop", *cold)
	}
}

func TestPinnedPagesAreLockedUntilTheyAreReleased(t *testing.T) {
	b := newBench(t)
	b.fillWithRows()
	locked := func() bool {
		for _, area := range bytes.Split(tooltest.Must(os.ReadFile("/proc/self/smaps")), []byte(b.files.base.path))[1:] {
			_, flags, _ := bytes.Cut(area, []byte("VmFlags:"))
			if flags, _, _ = bytes.Cut(flags, []byte("\n")); bytes.Contains(flags, []byte(" lo")) {
				return true
			}
		}
		return false
	}
	rows := newRows()
	rows.Set(row{key: rowKey("t", numbered(7))})
	release := pin(b.files.base.file, tooltest.Must(b.files.base.plan(rows)).touched)
	during := locked()
	if release(); !during || locked() {
		t.Errorf("locked is %v, and then %v", during, locked())
	}
}
