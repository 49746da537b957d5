package store

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestSuccessorRelaysUntilTheProcessBeforeItLetsGoOfTheStore(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	b.Put("t", []byte("k"), []byte("kept"))
	b.mustSync()
	if _, err := NewKeeper(b.files.Options).Open(b); !errors.Is(err, ErrInUse) {
		t.Fatalf("a second process got %v", err)
	}
	keeper := NewKeeper(b.files.Options)
	defer keeper.Close()
	keeper.Succeeds, keeper.every = true, time.Millisecond
	without, err := keeper.Open(b)
	if err != nil || !without.Unreachable() {
		t.Fatalf("the successor got %v", err)
	}
	b.close()
	<-keeper.opening.ended
	_ = without.Close() // It has no files.
	if b.Store, err = keeper.Open(b); err != nil || string(b.Get("t", []byte("k"))) != "kept" {
		t.Errorf("it then got %v", err)
	}
}
