package history_test

import (
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/store"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var (
	days   = flag.Int("days", 4, "how many days' rounds TestVotersStoreStopsGrowing saves")
	perDay = flag.Int("per-day", 400, "how many rounds make one of its days; 43200 is a round every 2 s")
)

// mirror passes a simulated host's writes on to a real store, whose file can be measured.
type mirror struct {
	core.Disk
	real   *store.Store
	posted chan func()
}

func (m *mirror) Put(table core.Table, key, value []byte) {
	m.Disk.Put(table, key, value)
	m.real.Put(table, key, value)
}

func (m *mirror) Delete(table core.Table, key []byte) { m.Put(table, key, nil) }

// The real store's loop runs only within flush.
func (m *mirror) Post(f func())                          { m.posted <- f }
func (m *mirror) After(time.Duration, func()) core.Timer { return nil }
func (m *mirror) Restart(reason string)                  { panic(reason) }

func (m *mirror) flush(t *testing.T) {
	done := false
	m.real.Sync(func(err error) {
		done = true
		if err != nil {
			t.Fatal(err)
		}
	})
	for !done {
		m.real.Flush()
		(<-m.posted)()
	}
}

// Time runs 40 times as fast as in the field: a slot lasts 50 ms, and the archivers keep a day's slots.
func TestVotersStoreStopsGrowing(t *testing.T) {
	tooltest.Slow(t)
	const every = 50 * time.Millisecond
	dir, m := t.TempDir(), &mirror{posted: make(chan func(), 16)}
	var err error
	m.real, err = store.Open(m, store.Options{Dir: dir, FS: disk.OS{}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = m.real.Close() }()

	body := withArchivers()
	body.Authorities[0].Period, body.Authorities[0].Deadline = every, time.Second
	w := &world{t: t, suite: noisy{sim.Cheap}, prepare: func(n *node.Node) {
		n.Rounds.History.KeepFor = time.Duration(*perDay) * every
		n.Rounds.History.RememberFor = 43_200 * every
		if n.Env.Self == 1 {
			m.Disk, n.Env.Disk = n.Env.Disk, m
		}
	}}
	w.start(body)
	for day := 1; day <= *days; day++ {
		for i := range *perDay {
			w.open()
			if i%200 == 0 {
				m.flush(t)
			}
		}
		file, err := os.Stat(filepath.Join(dir, "store.db"))
		if err != nil {
			t.Fatal(err)
		}
		held := w.count(1)
		_, bytes := w.stored(1, "outcomes", "outcome-blocks")
		t.Logf("day %d: %d rounds so far; the voter holds %d, of %d bytes each, in a file of %d kB", day, w.proposed, held, bytes/held, file.Size()/1000)
		if held > *perDay*7/4 || bytes/held > 345 || file.Size() > 64<<20 {
			t.Fatal("the voter holds too much")
		}
	}
	w.Run(2 * time.Minute)
	for _, archiver := range []int{4, 5} {
		if held := w.count(archiver); held != w.proposed {
			t.Errorf("an archiver holds %d of %d outcomes", held, w.proposed)
		}
	}
}
