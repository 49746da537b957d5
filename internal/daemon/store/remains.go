package store

import (
	"bytes"
	"iter"
	"os"
	"slices"
)

// remains is what can be read of a checkpoint's unshared tables, whichever of its pages is lost.
type remains struct {
	epoch epoch
	rows  []row
	// counted is nil if the census is lost.
	counted census
	// holed says that there may have been more rows, and cutOff that sound leaves may lie below a lost branch.
	holed, cutOff bool
}

// remainsOf returns nil unless the file's last checkpoint is the wanted one.
func remainsOf(path string, wanted func(epoch) bool) *remains {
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
	if !wanted(r.epoch) {
		return nil
	}
	return r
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
	r := &remains{epoch: t.epoch, holed: true}
	for leaf := range t.leaves() {
		r.take(t, leaf)
	}
	return r
}

// remains returns what the root still leads to.
func (t *tree) remains() *remains {
	r := &remains{epoch: t.epoch, holed: t.rows == nil, cutOff: t.rows == nil}
	if t.rows != nil {
		listed, _, _ := t.get([]byte(censusKey)) // It is needed only where there are holes.
		r.count(listed)
		r.follow(t, place{node: t.rows})
	}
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
		r.holed, r.cutOff = true, r.cutOff || err != nil || !beside.leaf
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
			r.holed = true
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
