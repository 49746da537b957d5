package store

import (
	"bytes"
	"fmt"
	"slices"
)

// draft is a node that a commit is changing. It may be of any size.
type draft struct {
	leaf  bool
	items []item
}

// item is a draft's entry. A branch's has its child's page, or its draft once that changes.
type item struct {
	key, value []byte
	bucket     bool
	page       uint64
	draft      *draft
}

func (it item) bytes() int64 { return int64(pageEntry + len(it.key) + len(it.value)) }

func (d *draft) bytes() int64 {
	sum := int64(pageHeader)
	for _, it := range d.items {
		sum += it.bytes()
	}
	return sum
}

// editor changes a tree in memory.
type editor struct {
	*tree
	// freed lists the pages of the nodes that have been replaced.
	freed []uint64
}

func (e *editor) release(start, length int64) {
	for at := start; start > 0 && at < start+length; at += e.size() { // A bucket with no page of its own starts at 0.
		e.freed = append(e.freed, uint64(at/e.size()))
	}
}

func (e *editor) draftOf(n *node) (*draft, error) {
	e.release(n.start, n.length)
	d := &draft{leaf: n.leaf}
	for _, old := range n.entries {
		value, err := e.value(n, old)
		if err != nil {
			return nil, err
		}
		d.items = append(d.items, item{key: old.key, value: value, bucket: old.bucket, page: old.child})
	}
	return d, nil
}

func (e *editor) open(it *item) error {
	if it.draft != nil {
		return nil
	}
	n, err := e.node(it.page)
	if err == nil {
		it.draft, err = e.draftOf(n)
	}
	return err
}

// set deletes the row if it has no value.
func (e *editor) set(d *draft, key, value []byte) error {
	i, exact := slices.BinarySearchFunc(d.items, key, func(it item, key []byte) int { return bytes.Compare(it.key, key) })
	if !d.leaf {
		if !exact {
			i = max(i-1, 0)
		}
		if err := e.open(&d.items[i]); err != nil {
			return err
		}
		return e.set(d.items[i].draft, key, value)
	}
	if exact {
		d.items = slices.Delete(d.items, i, i+1)
	}
	if value != nil {
		d.items = slices.Insert(d.items, i, item{key: key, value: withChecksum(key, value)})
	}
	return nil
}

// balance joins each small draft below d with a node beside it. bbolt needs two children in every branch, which then holds unless d itself has fewer.
func (e *editor) balance(d *draft) error {
	for _, it := range d.items {
		if it.draft != nil {
			if err := e.balance(it.draft); err != nil {
				return err
			}
		}
	}
	d.items = slices.DeleteFunc(d.items, func(it item) bool { return it.draft != nil && len(it.draft.items) == 0 })
	for i := 0; i < len(d.items) && len(d.items) > 1; {
		if child := d.items[i].draft; child == nil || len(child.items) > 1 && child.bytes() > e.size()/4 {
			i++
			continue
		}
		i = min(i, len(d.items)-2)
		if err := e.join(&d.items[i], &d.items[i+1]); err != nil {
			return err
		}
		d.items = slices.Delete(d.items, i+1, i+2)
	}
	return nil
}

func (e *editor) join(left, right *item) error {
	for _, it := range []*item{left, right} {
		if err := e.open(it); err != nil {
			return err
		}
	}
	if left.draft.leaf != right.draft.leaf {
		return fmt.Errorf("%w: a leaf lies beside a branch", errDamaged)
	}
	left.draft.items = append(left.draft.items, right.draft.items...)
	return e.balance(left.draft)
}

// balanced returns the root that is left after balancing.
func (e *editor) balanced(root *draft) (*draft, error) {
	err := e.balance(root)
	for err == nil && !root.leaf && len(root.items) == 1 {
		err = e.open(&root.items[0])
		root = root.items[0].draft
	}
	return root, err
}
