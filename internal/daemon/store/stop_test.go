package store

import "testing"

func TestAStopThatWasAskedForLosesNoWrite(t *testing.T) {
	b := newBench(t)
	b.Put("t", []byte("k"), []byte("unsynced"))
	b.Mend()
	if b.reopenWithSecrets(); len(b.rows("t", "")) != 1 {
		t.Error("the row is gone")
	}
}
