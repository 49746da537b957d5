package manifest

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

func TestASmallChangeGivesASmallDifference(t *testing.T) {
	last := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(last)
	next := bytes.Join([][]byte{[]byte("head"), last[100:5000], []byte("a new host"), last[5000:900_000], last[900_300:]}, nil)
	var w wire.Writer
	putSteps(&w, last, next)
	if got, err := applySteps(w, last); err != nil || !bytes.Equal(got, next) || len(w) > 200 {
		t.Fatalf("a difference of %d bytes: %v", len(w), err)
	}
}

func TestASmallDifferenceCannotUnfoldIntoALargeManifest(t *testing.T) {
	last := make([]byte, 1<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(last)
	var bomb, honest wire.Writer
	for range 1000 {
		bomb.Bytes(nil)
		bomb.Count(0)
		bomb.Count(len(last))
	}
	if got, err := applySteps(bomb, last); err == nil || len(got) > maxCopies*len(last) {
		t.Errorf("%d bytes became %d: %v", len(bomb), len(got), err)
	}
	next := bytes.Repeat(last[:1000], 10)
	putSteps(&honest, last, next)
	if got, err := applySteps(honest, last); err != nil || !bytes.Equal(got, next) {
		t.Errorf("a manifest that really repeats the last: %v", err)
	}
}
