package store

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"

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

func TestStoreOfOver2GiBTakesWrites(t *testing.T) { writeToLongStore(t, 2100<<20) }

// checkByBbolt has the format's own library look for pages that are lost, used twice or out of order, and returns the rows that it finds in table "t".
func (b *bench) checkByBbolt() (rows []string) {
	path := filepath.Join(b.dir, "copy")
	tooltest.Must(0, os.WriteFile(path, b.file(dbName), 0o600))
	db := tooltest.Must(bolt.Open(path, 0o600, nil))
	tooltest.Must(0, errors.Join(db.View(func(tx *bolt.Tx) error {
		for err := range tx.Check() {
			b.t.Error(err)
		}
		return tx.Bucket(layoutBucket).Bucket(rowsBucket).ForEach(func(key, value []byte) error {
			if short, ok := bytes.CutPrefix(key, []byte("t\x00")); ok {
				rows = append(rows, string(short)+"="+string(checked(key, value)))
			}
			return nil
		})
	}), db.Close()))
	return rows
}

// Long keys make the tree deep, and whole stretches of it come and go. A host may move between 32 and 64 bits, so bbolt makes some of the commits.
func TestCommitsWithAndWithoutAMapAgree(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(tooltest.Sweep(2, 8)) {
		b, random, model := newBench(t), rand.New(rand.NewPCG(seed, 0)), make([]string, 1000)
		for step := range 60 {
			for range 1 + random.IntN(3) {
				from, deleting, spared := random.IntN(len(model))*random.IntN(2), random.IntN(2) == 0, 2<<random.IntN(10)
				for i, to := from, min(len(model), from+1<<random.IntN(12)); i < to; i++ {
					key := append(numbered(i), make([]byte, i%7*150)...)
					switch value := bytes.Repeat(numbered(step), 1+random.IntN(1<<random.IntN(12))); {
					case random.IntN(spared) == 0:
					case deleting:
						b.Delete("t", key)
						model[i] = ""
					default:
						b.Put("t", key, value)
						model[i] = string(key) + "=" + string(value)
					}
				}
			}
			b.files.base.writer.most = []int64{0, 0, 0, mappable}[random.IntN(4)]
			b.checkpoint()
			want := slices.DeleteFunc(slices.Clone(model), func(row string) bool { return row == "" })
			if !slices.Equal(b.rows("t", ""), want) || !slices.Equal(b.checkByBbolt(), want) {
				t.Fatalf("seed %d, step %d: the rows are wrong", seed, step)
			}
		}
		b.reopen("", nil)
		b.OnLoss(func(cause string) { t.Error(cause) })
	}
}

// The free list is too long for its count to fit its header, and the new pages lie where 32 bits do not reach.
func TestStoreOfOver4GiBInUseTakesWrites(t *testing.T) {
	tooltest.Slow(t)
	b := newBench(t)
	b.checkpoint()
	old := b.files.base.tree
	c := commit{editor: editor{tree: old}, out: b.files.base.file, end: uint64(4200 << 20 / old.size())}
	for i := range uint64(countOverflow + 100) {
		c.freed = append(c.freed, c.end-2*i-1)
	}
	tooltest.Must(0, c.finish(native.Uint64(old.meta[metaRoot:])))
	value := bytes.Repeat([]byte("x"), 100<<10)
	for i, most := range []int64{0, mappable, 0} {
		b.reopen("", nil)
		b.files.base.writer.most, b.files.base.released = most, math.MaxInt64 // They are holes already.
		b.Put("t", numbered(i), value)
		b.checkpoint()
	}
	b.reopen("", nil)
	b.OnLoss(func(cause string) { t.Error(cause) })
	if len(b.rows("t", "")) != 3 || !bytes.Equal(b.Get("t", numbered(0)), value) {
		t.Error("rows are missing")
	}
}
