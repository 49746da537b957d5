package hostlog_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/hostlog"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/emulate"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// writer builds real blocks of host 0 into a ring.
type writer struct {
	*hostlog.Ring
	t       *testing.T
	mesh    *sim.Mesh
	dir     hostlog.Dir
	builder *block.Builder
	last    []byte
	height  uint64
}

func newWriter(t *testing.T, fs disk.FS, budget int64) *writer {
	w := &writer{t: t, mesh: sim.New(sim.Options{Body: sim.Layout("a-b")}), dir: hostlog.In(t.TempDir())}
	w.start(fs, budget)
	return w
}

// start begins another incarnation.
func (w *writer) start(fs disk.FS, budget int64) {
	host := w.mesh.Hosts[0]
	host.Crash()
	host.Start()
	ring, err := hostlog.Open(fs, w.dir, budget, slog.New(slog.DiscardHandler))
	if err != nil {
		w.t.Fatal(err)
	}
	w.Ring, w.builder = ring, block.NewBuilder(host.Node.Env.Author, block.NewGroupMACs(host.Node.Env.Author))
	w.t.Cleanup(func() { _ = ring.Close() })
}

func (w *writer) build(blocks int) {
	for i := range blocks {
		packet := block.NewPacket(core.Path{0, 1}, core.PortMail, core.ClassMessage, uint32(i), nil)
		built := w.builder.Build(&block.Draft{Slices: []block.Slice{{To: 1, Packets: []block.Packet{packet}}}})
		w.Append(built.Header.Height, sim.Epoch, built.Record)
		w.last, w.height = slices.Clone(built.Record), built.Header.Height
	}
}

func (w *writer) replay(pageSize int) hostlog.Report {
	replay := hostlog.Replay{Chain: w.mesh.Chain, Keep: 1}
	if err := replay.Run(func(from block.LogPosition) (block.Page, error) { return w.dir.Page(from, pageSize) }); err != nil {
		w.t.Fatal(err)
	}
	return replay.Report
}

func (w *writer) files() []string {
	files, _ := filepath.Glob(filepath.Join(string(w.dir), "*"))
	return files
}

func TestRingKeepsTheLatestBlocksWithinItsBudget(t *testing.T) {
	tooltest.Slow(t)
	const budget = 256 << 10
	w := newWriter(t, disk.OS{}, budget)
	if len(w.files()) > 0 {
		t.Error("an empty log has files")
	}
	for i := range 100 {
		if i == 95 {
			w.start(disk.OS{}, budget)
		}
		w.build(50)
		if !bytes.Equal(w.Record(w.builder.Height), w.last) {
			t.Fatal("a block that waits for the disk cannot be read")
		}
		w.Flush()
		if !bytes.Equal(w.Record(w.builder.Height), w.last) {
			t.Fatal("a block cannot be read back")
		}
	}
	r := w.replay(100)
	if r.Bytes > budget || r.Bytes < budget*3/4 || r.Incarnations != 2 || r.Missing+r.Torn+r.Damaged > 0 || r.Proof != nil {
		t.Errorf("%+v", r)
	}
	tail := w.dir.Tail()
	if got := r.Latest[0].Header.Height; got != w.builder.Height || tail[len(tail)-1].Header.Head() != w.builder.Head {
		t.Errorf("the log ends at block %d", got)
	}
}

func TestUnsyncedBlocksCanBeAudited(t *testing.T) {
	w := newWriter(t, &emulate.Disk{}, 1<<20)
	w.build(3)
	page, err := w.Page(0, 1<<10)
	if err != nil || !bytes.HasSuffix(page.Data, w.last) || !bytes.Equal(w.Record(3), w.last) {
		t.Errorf("a page of %d bytes, %v", len(page.Data), err)
	}
}

func TestDamageAnywhereCostsOneBlockAndIsNeverGuilt(t *testing.T) {
	tooltest.Slow(t)
	w := newWriter(t, disk.OS{}, 1<<20)
	w.build(3)
	w.Flush()
	path := w.files()[0]
	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	entry := len(sound) / 3
	for at := range sound {
		flipped := slices.Clone(sound)
		flipped[at] ^= 1 << (at % 8)
		for content, blocks := range map[*[]byte]int{&flipped: 2, new(sound[:at]): at / entry} {
			if err := os.WriteFile(path, *content, 0o600); err != nil {
				t.Fatal(err)
			}
			r := w.replay(1 << 10)
			if noticed := r.Damaged+r.Torn == 1 || len(*content) == blocks*entry; r.Blocks != int64(blocks) || !noticed || r.Proof != nil {
				t.Fatalf("byte %d of %d: %+v", at, len(*content), r)
			}
			if w.Record(uint64(1+at/entry)) != nil {
				t.Fatalf("byte %d of %d: a damaged block was served", at, len(*content))
			}
		}
	}
}

func TestReplayProvesAForkWithinTheLog(t *testing.T) {
	w := newWriter(t, disk.OS{}, 1<<20)
	w.build(3)
	w.builder.Head[0]++
	w.build(3)
	w.Flush()
	r := w.replay(1 << 10)
	if r.Proof == nil {
		t.Fatalf("%+v", r)
	}
	if finding, err := proof.Verify(w.mesh.Chain, *r.Proof); err != nil || finding.Host != 0 {
		t.Errorf("%+v, %v", finding, err)
	}
}

func TestCulpritCannotHoldItsProofBackByClaimingMoreLog(t *testing.T) {
	w := newWriter(t, disk.OS{}, 1<<20)
	w.build(3)
	w.builder.Head[0]++
	w.build(3)
	replay, filler := hostlog.Replay{Chain: w.mesh.Chain, Remote: true}, 0
	err := replay.Run(func(from block.LogPosition) (block.Page, error) {
		page, err := w.Page(from, 1<<10)
		if page.End += 1000; len(page.Data) == 0 {
			page.At, page.Data, filler = from, []byte{0}, filler+1
		}
		return page, err
	})
	if err != nil || replay.Proof == nil || filler > 0 {
		t.Errorf("after %d more pages: %+v, %v", filler, replay.Report, err)
	}
}

type fillable struct {
	disk.OS
	full *atomic.Bool
}

func (f fillable) Open(path string) (disk.File, error) {
	file, err := f.OS.Open(path)
	return fillableFile{file, f.full}, err
}

type fillableFile struct {
	disk.File
	full *atomic.Bool
}

func (f fillableFile) WriteAt(b []byte, at int64) (int, error) {
	if f.full.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, at)
}

func TestLogGoesOnByItselfAfterAFullDisk(t *testing.T) {
	fs := fillable{full: new(atomic.Bool)}
	w := newWriter(t, fs, 1<<20)
	for i := range 20 {
		fs.full.Store(i >= 5 && i < 15)
		w.build(10)
		w.Flush()
	}
	if r := w.replay(1 << 10); r.Blocks != 100 || r.Missing != 100 || r.Damaged > 0 || r.Proof != nil || len(w.files()) > 3 {
		t.Errorf("%+v in %d files", r, len(w.files()))
	}
}

func TestLatestBlocksCanBeAuditedWhileTheDiskTakesNone(t *testing.T) {
	tooltest.Slow(t)
	fs := fillable{full: new(atomic.Bool)}
	fs.full.Store(true)
	w := newWriter(t, fs, 1<<20)
	var records [][]byte
	for range 100 {
		w.build(1)
		w.Flush()
		records = append(records, w.last)
	}
	if !slices.Equal(w.Record(w.height-20), records[79]) {
		t.Error("a recent block is gone")
	}
	if w.Record(w.height-90) != nil {
		t.Error("the blocks in memory have no bound")
	}
}

func TestWriteThatFailsOnceLeavesNoHole(t *testing.T) {
	fs := fillable{full: new(atomic.Bool)}
	w := newWriter(t, fs, 1<<20)
	for i := range 5 {
		fs.full.Store(i == 2)
		w.build(10)
		w.Flush()
	}
	if r := w.replay(1 << 10); r.Blocks != 50 || r.Damaged > 0 {
		t.Errorf("%+v", r)
	}
}

func TestBlocksReachTheDiskUnasked(t *testing.T) {
	tooltest.Slow(t)
	w := newWriter(t, disk.OS{}, 1<<20)
	w.build(1)
	for deadline := time.Now().Add(time.Minute); w.replay(1<<10).Blocks == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("nothing was written")
		}
	}
}

func TestAuditedHostCannotKeepAReplayGoingInCircles(t *testing.T) {
	replay := hostlog.Replay{}
	err := replay.Run(func(block.LogPosition) (block.Page, error) { return block.Page{At: 1, Data: []byte{1}, End: 9}, nil })
	if err == nil {
		t.Errorf("got %v", err)
	}
}
