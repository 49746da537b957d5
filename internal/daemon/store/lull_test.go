package store

import (
	"slices"
	"testing"
)

func TestCheckpointWaitsForALullAndKeepsWhatIsWrittenMeanwhile(t *testing.T) {
	b := newBench(t)
	b.Put("t", []byte("large"), make([]byte, checkpointBytes/2))
	b.Put("t", []byte("changed"), []byte("1"))
	b.Put("t", []byte("kept"), []byte("1"))
	if b.mustSync(); b.files.base.epoch.count() != 0 {
		t.Fatal("a sync has waited for a checkpoint, though the log had room")
	}
	for ring := b.timers.Pop(lull); ring != nil; ring = b.timers.Pop(lull) {
		ring()
	}
	if b.Flush(); !b.busy {
		t.Fatal("nothing begins in a lull")
	}
	b.Delete("t", []byte("large"))
	b.Put("t", []byte("changed"), []byte("2"))
	(<-b.posted)()
	if got := b.rows("t", ""); b.files.base.epoch.count() != 1 || b.recent.Len() != 2 || !slices.Equal(got, []string{"changed=2", "kept=1"}) {
		t.Errorf("after %d checkpoints, %d rows are in memory, of %.20q", b.files.base.epoch.count(), b.recent.Len(), got)
	}
}
