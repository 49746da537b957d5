package store

import (
	"bytes"
	"fmt"
	"slices"
)

const (
	// maxDepth is far more than any sound tree has.
	maxDepth = 32
	// nodesKept bounds the nodes that a tree has in memory.
	nodesKept = 256
)

// tree reads the rows of one transaction, and checks each page that it meets. It is for one goroutine.
type tree struct {
	pages
	// rows is the root of the rows' bucket, or nil in a new file.
	rows  *node
	epoch epoch
	// above has the nodes that lead to it.
	above []*node
	// earlier says that the file has the layout of an earlier release.
	earlier bool
	// unused lists the free pages, none of which may be in the tree.
	unused []uint64
	nodes  map[uint64]*node
}

type node struct {
	// head is the first page of length bytes, which begin at start. A bucket too small for a page of its own is all in head.
	head          []byte
	start, length int64
	leaf          bool
	entries       []entry
}

type entry struct {
	key   []byte
	child uint64
	// A leaf's value has a place in its node, and may be a bucket.
	at, length int64
	bucket     bool
}

// newTree finds the rows in a transaction's pages.
func newTree(p pages) (t *tree, err error) {
	t = &tree{pages: p, nodes: map[uint64]*node{}}
	if t.unused, err = p.free(); err != nil {
		return nil, err
	}
	return t, t.findRows()
}

func (t *tree) findRows() error {
	top, err := t.node(native.Uint64(t.meta[metaRoot:]))
	if err != nil || len(top.entries) == 0 {
		return err
	}
	switch name := top.entries[0].key; {
	case bytes.Equal(name, layoutBucket) || bytes.Equal(name, fourthLayout):
		t.earlier, t.above = bytes.Equal(name, fourthLayout), []*node{top}
		if top, _, err = t.bucket(top, name); err != nil {
			return err
		}
	case bytes.HasPrefix(name, []byte("rows-v")) && bytes.Equal(name[:len(name)/2], name[len(name)/2:]):
		return fmt.Errorf("its layout %.16q is newer than this build", name[:len(name)/2])
	default:
		t.earlier = true
	}
	t.above = append(t.above, top)
	t.rows, t.epoch, err = t.bucket(top, rowsBucket)
	return err
}

// bucket opens the one bucket that a node holds.
func (t *tree) bucket(in *node, name []byte) (*node, epoch, error) {
	if len(in.entries) != 1 || !in.entries[0].bucket || !bytes.Equal(in.entries[0].key, name) || in.entries[0].length < bucketHeader {
		return nil, 0, fmt.Errorf("%w: it names no layout", errDamaged)
	}
	value, err := t.value(in, in.entries[0])
	if err != nil {
		return nil, 0, err
	}
	root := &node{head: value[bucketHeader:], length: int64(len(value) - bucketHeader)}
	if id := native.Uint64(value); id != 0 {
		root, err = t.node(id)
	} else if _, err = t.decode(root); err != nil {
		root = nil
	}
	return root, epoch(native.Uint64(value[8:])), err
}

func (t *tree) node(id uint64) (*node, error) {
	if n := t.nodes[id]; n != nil {
		return n, nil
	}
	head, err := t.read(id, t.size())
	if err != nil {
		return nil, err
	}
	last := id + uint64(native.Uint32(head[12:]))
	if native.Uint64(head) != id || last >= t.count() || holdsAny(t.unused, id, last) {
		return nil, fmt.Errorf("%w: page %d is another, or is free", errDamaged, id)
	}
	n := &node{head: head, start: int64(id) * t.size(), length: int64(last-id+1) * t.size()}
	used, err := t.decode(n)
	if err != nil {
		return nil, err
	}
	if n.length-used > t.size() { // A commit would free the pages of others.
		return nil, fmt.Errorf("%w: page %d claims more than it uses", errDamaged, id)
	}
	if len(t.nodes) >= nodesKept {
		clear(t.nodes)
	}
	t.nodes[id] = n
	return n, nil
}

// decode reads a node's entries, and returns how many bytes it uses.
func (t *tree) decode(n *node) (used int64, err error) {
	header, err := t.part(n, 0, pageHeader)
	if err != nil {
		return 0, err
	}
	flags, count := native.Uint16(header[8:]), int64(native.Uint16(header[10:]))
	if n.leaf = flags == leafFlag; !n.leaf && (flags != branchFlag || count == 0) {
		return 0, fmt.Errorf("%w: a page is neither branch nor leaf", errDamaged)
	}
	list, err := t.part(n, pageHeader, count*pageEntry)
	if err != nil {
		return 0, err
	}
	n.entries, used = make([]entry, count), pageHeader+count*pageEntry
	for i := range n.entries {
		e, fields := &n.entries[i], list[i*pageEntry:][:pageEntry]
		if n.leaf {
			e.bucket, e.length = native.Uint32(fields)&1 != 0, int64(native.Uint32(fields[12:]))
			fields = fields[4:]
		} else {
			e.child = native.Uint64(fields[8:])
		}
		keyAt, keyLength := int64(pageHeader+i*pageEntry)+int64(native.Uint32(fields)), int64(native.Uint32(fields[4:]))
		if e.at = keyAt + keyLength; keyAt != used || keyLength == 0 || e.at+e.length > n.length {
			return 0, fmt.Errorf("%w: a page's entries do not follow each other", errDamaged)
		}
		if e.key, err = t.part(n, keyAt, keyLength); err != nil {
			return 0, err
		}
		if i > 0 && bytes.Compare(n.entries[i-1].key, e.key) >= 0 {
			return 0, errOutOfOrder
		}
		used = e.at + e.length
	}
	return used, nil
}

var errOutOfOrder = fmt.Errorf("%w: a key is out of order", errDamaged)

func (t *tree) part(n *node, at, length int64) ([]byte, error) {
	switch {
	case at+length > n.length:
		return nil, fmt.Errorf("%w: a page runs past its end", errDamaged)
	case at+length <= int64(len(n.head)):
		return n.head[at:][:length], nil
	}
	return t.readAt(n.start+at, length)
}

func (t *tree) value(n *node, e entry) ([]byte, error) { return t.part(n, e.at, e.length) }

// row returns a copy of a row's value, or nil if that fails its checksum.
func (t *tree) row(n *node, e entry) ([]byte, error) {
	if e.bucket {
		return nil, fmt.Errorf("%w: a row has turned into a bucket", errDamaged)
	}
	stored, err := t.value(n, e)
	return checked(e.key, stored), err
}

// place is a node, with the key that all of its own are below, if there is one.
type place struct {
	*node
	below []byte
	depth int
}

func (t *tree) child(of place, i int) (place, error) {
	n, err := t.node(of.entries[i].child)
	if err != nil {
		return place{}, err
	}
	child := place{n, of.below, of.depth + 1}
	if i+1 < len(of.entries) {
		child.below = of.entries[i+1].key
	}
	if child.depth > maxDepth || (len(n.entries) > 0 && (bytes.Compare(n.entries[0].key, of.entries[i].key) < 0 ||
		(child.below != nil && bytes.Compare(n.entries[len(n.entries)-1].key, child.below) >= 0))) {
		return place{}, errOutOfOrder
	}
	return child, nil
}

// search returns the last entry that is not above a key, or -1.
func (n *node) search(key []byte) (i int, exact bool) {
	i, exact = slices.BinarySearchFunc(n.entries, key, func(e entry, key []byte) int { return bytes.Compare(e.key, key) })
	if !exact {
		i--
	}
	return i, exact
}

// find returns the leaf where a key belongs, and its entry if it is there. passing, if not nil, sees each step down.
func (t *tree) find(key []byte, passing func(branch place, i int) error) (leaf *node, found *entry, err error) {
	for at := (place{node: t.rows}); at.node != nil && err == nil; {
		i, exact := at.search(key)
		switch {
		case at.leaf && exact:
			return at.node, &at.entries[i], nil
		case at.leaf:
			return at.node, nil, nil
		case passing != nil:
			err = passing(at, max(i, 0))
		}
		if err == nil {
			at, err = t.child(at, max(i, 0))
		}
	}
	return nil, nil, err
}

// get returns a row's value, which is nil if the row is absent or fails its checksum.
func (t *tree) get(key []byte) (value []byte, present bool, err error) {
	leaf, found, err := t.find(key, nil)
	if found != nil {
		value, err = t.row(leaf, *found)
	}
	return value, found != nil, err
}

// scan visits the rows with a prefix from a key on, until visit returns false. A row that fails its checksum has no value.
func (t *tree) scan(prefix, first []byte, dir direction, visit func(key, value []byte) bool) error {
	var within func(at place) (more bool, err error)
	within = func(at place) (more bool, err error) {
		i, exact := at.search(first)
		if dir == upwards && (i < 0 || (at.leaf && !exact)) {
			i++
		}
		for more = true; more && err == nil && i >= 0 && i < len(at.entries); i += int(dir) {
			if !at.leaf {
				var child place
				if child, err = t.child(at, i); err == nil {
					more, err = within(child)
				}
			} else if more = bytes.HasPrefix(at.entries[i].key, prefix); more {
				var value []byte
				value, err = t.row(at.node, at.entries[i])
				more = err == nil && visit(at.entries[i].key, value)
			}
		}
		return more, err
	}
	if t.rows == nil {
		return nil
	}
	_, err := within(place{node: t.rows})
	return err
}

// rehearse reads and checks all that bbolt will touch to write a key, which then finds it in the kernel's cache.
// It returns the row's entry, if it has one. read has the lengths of the nodes that have been read whole.
func (t *tree) rehearse(key []byte, deleting bool, read map[int64]int64) (*entry, error) {
	whole := func(n *node) (err error) {
		if n == nil || read[n.start] > 0 {
			return nil
		}
		read[n.start] = n.length
		for at := int64(len(n.head)); at < n.length && err == nil; at += 1 << 20 {
			_, err = t.readAt(n.start+at, min(n.length-at, 1<<20))
		}
		return err
	}
	leaf, found, err := t.find(key, func(branch place, i int) error {
		err := whole(branch.node)
		for _, beside := range []int{i - 1, i + 1} { // A node that has become small is merged with one of these.
			if deleting && err == nil && beside >= 0 && beside < len(branch.entries) {
				var child place
				if child, err = t.child(branch, beside); err == nil {
					err = whole(child.node)
				}
			}
		}
		return err
	})
	if err == nil {
		err = whole(leaf)
	}
	return found, err
}
