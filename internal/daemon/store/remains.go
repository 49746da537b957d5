package store

import (
	"bytes"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// remains is what can be read of a checkpoint's unshared tables, whichever of its pages is lost.
type remains struct {
	epoch epoch
	rows  []row
	// counted is nil if the census is lost.
	counted census
	// holes says where there may have been more rows, and cutOff that sound leaves may lie below a lost branch.
	holes  []hole
	cutOff bool
}

// hole is a range of keys, which has no end if below is empty.
type hole struct{ from, below string }

func (h hole) touches(table string) bool {
	return h.from < table+"\x01" && (h.below == "" || table+"\x00" < h.below)
}

// lacking returns the tables that have lost rows. Without a census, those are the given ones that may have.
func (r *remains) lacking(given []core.Table) (tables []string) {
	found := census{}
	for _, row := range r.rows {
		found[tableOf(row.key)] = found[tableOf(row.key)].with([]byte(row.key), true)
	}
	for _, table := range slices.Sorted(maps.Keys(r.counted)) {
		if strings.HasPrefix(table, unsharedPrefix) && found[table].belies(r.counted[table]) {
			tables = append(tables, table)
		}
	}
	for _, table := range given {
		if r.counted == nil && slices.ContainsFunc(r.holes, func(h hole) bool { return h.touches(string(table)) || h.touches(string(sealedTable(table))) }) {
			tables = append(tables, string(table))
		}
	}
	return tables
}

// remainsOf returns nil unless the file's last checkpoint is one that the log names. The log was last written at logged.
func remainsOf(path string, named []epoch, logged time.Time) *remains {
	wanted := func(e epoch) bool { return slices.Contains(named, e) }
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }() // It was only read.
	newest, _ := newestPages(file)      // One root will do.
	info, err := file.Stat()
	if err != nil || newest.meta == nil {
		return nil
	}
	t := &tree{pages: newest, nodes: map[uint64]*node{}}
	_ = t.findRows() // Without a root there is a sweep.
	if !wanted(t.epoch) && t.alone {
		t.findCheckpoint(info.Size(), wanted)
	}
	if t.epoch != 0 && !wanted(t.epoch) {
		return nil
	}
	r := t.remains()
	if r.cutOff {
		r = t.sweep(r)
	}
	if r.epoch == 0 {
		r.epoch = r.counted.epoch()
	}
	if renamed := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()); r.epoch == 0 && !renamed.Before(logged) {
		r.epoch = t.successorAmong(named)
	}
	if !wanted(r.epoch) {
		return nil
	}
	return r
}

// successorAmong is for a file that no longer says its own epoch, and was set aside beside this very log.
// It returns the one that comes next after the older root's, or 0.
func (t *tree) successorAmong(named []epoch) epoch {
	older := tree{pages: t.pages, nodes: map[uint64]*node{}}
	meta, err := t.readAt(int64(1-t.tx()%2)*t.size(), metaBytes)
	if err != nil || t.alone {
		return 0
	}
	older.meta = meta
	_ = older.findRows() // Only its epoch is needed.
	for _, e := range named {
		if older.epoch != 0 && e.count() == older.epoch.count()+1 {
			return e
		}
	}
	return 0
}

// findCheckpoint is for a file whose newest root may be lost. The page that names a checkpoint also says where its rows begin.
func (t *tree) findCheckpoint(length int64, wanted func(epoch) bool) {
	whole := tree{pages: t.pages, nodes: t.nodes}
	whole.meta = slices.Clone(t.meta)
	native.PutUint64(whole.meta[metaCount:], uint64(length/t.size()))
	native.PutUint64(whole.meta[metaFreelist:], 0) // Only the lost root knew it.
	for leaf := range whole.leaves() {
		if whole.rows, whole.epoch, _ = whole.bucket(leaf, rowsBucket); whole.epoch > t.epoch && wanted(whole.epoch) {
			*t = whole
			return
		}
	}
}

// leaves yields the sound leaves that are not known to be free, in the order of the file.
func (t *tree) leaves() iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for id := uint64(2); id < t.count(); id++ {
			if holdsAny(t.unused, id, id) {
				continue
			}
			if n, err := t.node(id); err == nil {
				if id += uint64(n.length/t.size()) - 1; n.leaf && !yield(n) {
					return
				}
			}
		}
	}
}

// sweep does without the branches. Only the list of free pages tells a leaf from its earlier copies, so without that it adds nothing to what was reached.
func (t *tree) sweep(reached *remains) *remains {
	var err error
	if t.unused, err = t.free(); err != nil {
		return reached
	}
	r := &remains{epoch: t.epoch, holes: []hole{{}}}
	for leaf := range t.leaves() {
		r.take(t, leaf)
	}
	return r
}

// remains returns what the root still leads to.
func (t *tree) remains() *remains {
	if t.rows == nil {
		return &remains{epoch: t.epoch, holes: []hole{{}}, cutOff: true}
	}
	r := &remains{epoch: t.epoch}
	listed, _, _ := t.get([]byte(censusKey)) // The holes stand in for one that is lost.
	r.count(listed)
	r.follow(t, place{node: t.rows})
	return r
}

func (r *remains) follow(t *tree, at place) {
	if at.leaf {
		r.take(t, at.node)
		return
	}
	first, _ := at.search([]byte(unsharedPrefix))
	for i := max(first, 0); i < len(at.entries) && (i == first || bytes.HasPrefix(at.entries[i].key, []byte(unsharedPrefix))); i++ {
		child, err := t.child(at, i)
		if err == nil {
			r.follow(t, child)
			continue
		}
		beside, err := t.child(at, (i+1)%len(at.entries))
		lost := hole{string(at.entries[i].key), string(at.below)}
		if i+1 < len(at.entries) {
			lost.below = string(at.entries[i+1].key)
		}
		r.holes, r.cutOff = append(r.holes, lost), r.cutOff || err != nil || !beside.leaf
	}
}

func (r *remains) take(t *tree, leaf *node) {
	for _, e := range leaf.entries {
		isCensus := string(e.key) == censusKey
		if !isCensus && !bytes.HasPrefix(e.key, []byte(unsharedPrefix)) {
			continue
		}
		switch value, _ := t.row(leaf, e); {
		case isCensus:
			r.count(value)
		case value == nil:
			r.holes = append(r.holes, hole{string(e.key), string(e.key) + "\x00"})
		default:
			r.rows = append(r.rows, row{string(e.key), value})
		}
	}
}

func (r *remains) count(listed []byte) {
	if counted, sound := decodeCensus(listed); sound {
		r.counted = counted
	}
}
