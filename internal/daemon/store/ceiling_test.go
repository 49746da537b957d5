package store

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// writeToLongStore lengthens the file with a hole.
func writeToLongStore(t *testing.T, length int64) {
	b := newBench(t)
	b.close()
	tooltest.Must(0, os.Truncate(filepath.Join(b.dir, dbName), length))
	b.open()
	b.Put("t", []byte("key"), []byte("value"))
	b.logged = checkpointBytes + 1
	if err := b.sync(); err != nil {
		t.Error(err)
	}
}

func TestStoreOf100MiBTakesWrites(t *testing.T) { writeToLongStore(t, 100<<20) }

func TestStoreOfOver2GiBTakesWrites(t *testing.T) {
	if strconv.IntSize == 32 {
		tooltest.ExpectFailure(t, "ZS14", "a 32-bit build")
	}
	writeToLongStore(t, 2100<<20)
}
