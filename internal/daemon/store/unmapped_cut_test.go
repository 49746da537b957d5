package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// moment is what a power cut would find: the synced file, the writes since, and the log.
type moment struct {
	synced, log []byte
	unsynced    []pendingWrite
}

type pendingWrite struct {
	at   int
	data []byte
}

// witnessed notes the moment after each write and each sync.
type witnessed struct {
	pageFile
	b       *bench
	now     moment
	moments []moment
}

func (w *witnessed) note() {
	w.now.log = w.b.file("store.wal")
	w.moments = append(w.moments, w.now)
}

func (w *witnessed) WriteAt(data []byte, at int64) (int, error) {
	w.now.unsynced = append(w.now.unsynced, pendingWrite{int(at), slices.Clone(data)})
	w.note()
	return w.pageFile.WriteAt(data, at)
}

func (w *witnessed) Sync() error {
	w.now.synced, w.now.unsynced = w.b.file(dbName), nil
	w.note()
	return nil
}

// cut returns the file after a power cut. fate says how many bytes of each sector of each write have arrived.
func (m moment) cut(fate func(write, length int) int) []byte {
	const sector = 512
	file := slices.Clone(m.synced)
	for i, w := range m.unsynced {
		for from := 0; from < len(w.data); from += sector {
			if arrived := fate(i, min(sector, len(w.data)-from)); arrived > 0 {
				file = append(file, make([]byte, max(0, w.at+from+arrived-len(file)))...)
				copy(file[w.at+from:], w.data[from:from+arrived])
			}
		}
	}
	return file
}

func TestPowerCutAtAnyStepOfACommitWithoutAMapLosesNoSyncedRow(t *testing.T) {
	tooltest.Slow(t)
	b, after, random, model := newBench(t), newBench(t), rand.New(rand.NewPCG(tooltest.Seed(t), 0)), map[int]string{}
	change := func(count int) (rows []string) {
		for range count {
			if i := random.IntN(200); model[i] != "" && random.IntN(3) == 0 {
				b.Delete("t", numbered(i))
				delete(model, i)
			} else {
				value := bytes.Repeat(numbered(random.IntN(1000)), 1+random.IntN(1<<random.IntN(11)))
				b.Put("t", numbered(i), value)
				model[i] = string(numbered(i)) + "=" + string(value)
			}
		}
		b.mustSync()
		return slices.Sorted(maps.Values(model))
	}
	survives := func(m moment, want []string) {
		last := len(m.unsynced) - 1
		for name, fate := range map[string]func(write, length int) int{
			"all dropped":       func(int, int) int { return 0 },
			"all arrived":       func(_, length int) int { return length },
			"only the last":     func(write, length int) int { return length * (1 - min(1, last-write)) },
			"the last one torn": func(write, length int) int { return length - length/2*(1-min(1, last-write)) },
			"some sectors":      func(_, length int) int { return length * random.IntN(2) },
		} {
			after.close()
			for file, data := range map[string][]byte{dbName: m.cut(fate), "store.wal": m.log} {
				tooltest.Must(0, os.WriteFile(filepath.Join(after.dir, file), data, 0o600))
			}
			after.open()
			read := after.rows("t", "")
			after.files.base.writer.most = 0
			after.Put("u", numbered(0), numbered(0))
			if after.checkpoint(); !slices.Equal(read, want) || !slices.Equal(after.checkByBbolt(), want) || after.restarted {
				t.Fatalf("of %d unsynced writes, %s: %d of %d rows, and the loss %q", last+1, name, len(read), len(want), after.loss())
			}
		}
	}
	// Later commits write to pages that earlier ones have freed.
	for range 5 {
		want, writer := change(40), &b.files.base.writer
		w := &witnessed{pageFile: writer.file, b: b, now: moment{synced: b.file(dbName)}}
		writer.most, writer.plain = 0, w
		if b.checkpoint(); len(w.moments) < 5 {
			t.Fatalf("the commit had %d steps", len(w.moments))
		}
		for _, m := range w.moments {
			survives(m, want)
		}
		want = change(1) // The log begins again.
		w.note()
		survives(w.now, want)
	}
}
