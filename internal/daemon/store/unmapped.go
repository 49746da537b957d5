package store

import (
	"io"
	"math"
	"slices"

	"github.com/tidwall/btree"
)

// mappable is the longest file that bbolt is given. It maps all of it, and past 1 GiB wants more room in one piece than a 32-bit
// process can count on. A longer file gets the same pages by plain writes.
const mappable = math.MaxInt/2 - 128<<20

// pageFile is what a commit needs of the file. A test stands in for it, to cut the power.
type pageFile interface {
	io.WriterAt
	Sync() error
}

// commit writes one transaction in bbolt's format, to pages that the last one does not use.
type commit struct {
	editor
	out pageFile
	// spare has the runs of free pages, and tried says for each length how many of them are too short.
	spare []run
	tried map[uint64]int
	// end is the first page that the file has never used.
	end uint64
	err error
}

// writeUnmapped is write without bbolt.
func (b *base) writeUnmapped(rows *btree.BTreeG[row], counted census, next epoch) error {
	c := commit{editor: editor{tree: b.tree}, out: b.writer.plain, spare: runsOf(b.tree.unused), tried: map[uint64]int{}, end: b.tree.count()}
	root, err := c.draftOf(c.rows)
	if err == nil {
		err = c.set(root, []byte(censusKey), counted.encode(next))
	}
	rows.Scan(func(r row) bool {
		if err == nil {
			err = c.set(root, []byte(r.key), r.value)
		}
		return err == nil
	})
	if err == nil {
		root, err = c.balanced(root)
	}
	if err != nil {
		return err
	}
	for _, n := range c.above {
		c.release(n.start, n.length)
	}
	return c.finish(c.putBucket(layoutBucket, c.putBucket(rowsBucket, c.putTree(root), next), 0))
}

// putTree returns the page of the root.
func (c *commit) putTree(root *draft) uint64 {
	tops := c.putDraft(root)
	for len(tops) > 1 {
		tops = c.putDraft(&draft{items: tops})
	}
	return tops[0].page
}

// putBucket returns the page of a leaf that holds only a bucket.
func (c *commit) putBucket(name []byte, root uint64, sequence epoch) uint64 {
	header := native.AppendUint64(native.AppendUint64(nil, root), uint64(sequence))
	return c.putNode(&draft{leaf: true, items: []item{{key: name, value: header, bucket: true}}})
}

// putDraft splits a draft into nodes of at least two items, and returns its parent's items for them.
func (c *commit) putDraft(d *draft) (nodes []item) {
	rest := draft{leaf: d.leaf}
	for _, it := range d.items {
		if it.draft == nil {
			rest.items = append(rest.items, it)
		} else {
			rest.items = append(rest.items, c.putDraft(it.draft)...)
		}
	}
	for left := rest.bytes(); len(rest.items) > 0; {
		n, used := 0, int64(pageHeader)
		for ; n < len(rest.items); n++ {
			if n >= 2 && len(rest.items)-n >= 2 && left > c.size() && float64(used+rest.items[n].bytes()) > pageFill*float64(c.size()) {
				break
			}
			used += rest.items[n].bytes()
		}
		nodes = append(nodes, item{key: rest.items[0].key, page: c.putNode(&draft{d.leaf, rest.items[:n]})})
		rest.items, left = rest.items[n:], left-used+pageHeader
	}
	return nodes
}

func (c *commit) putNode(d *draft) uint64 {
	flags, data := uint16(branchFlag), make([]byte, pageHeader+pageEntry*len(d.items), d.bytes())
	for i, it := range d.items {
		at := pageHeader + i*pageEntry
		fields := data[at:]
		if d.leaf {
			if it.bucket {
				native.PutUint32(fields, 1)
			}
			native.PutUint32(fields[12:], uint32(len(it.value)))
			flags, fields = leafFlag, fields[4:]
		} else {
			native.PutUint64(fields[8:], it.page)
		}
		native.PutUint32(fields, uint32(len(data)-at))
		native.PutUint32(fields[4:], uint32(len(it.key)))
		data = append(append(data, it.key...), it.value...)
	}
	return c.putPages(c.allocate(len(data)), flags, len(d.items), data)
}

func (c *commit) allocate(length int) run {
	count := uint64((int64(length) + c.size() - 1) / c.size())
	for ; c.tried[count] < len(c.spare); c.tried[count]++ {
		if spare := &c.spare[c.tried[count]]; spare.count >= count {
			spare.first, spare.count = spare.first+count, spare.count-count
			return run{spare.first - count, count}
		}
	}
	c.end += count
	return run{c.end - count, count}
}

// putPages fills in the header with which data begins, and returns the first page.
func (c *commit) putPages(to run, flags uint16, entries int, data []byte) uint64 {
	native.PutUint64(data, to.first)
	native.PutUint16(data[8:], flags)
	native.PutUint16(data[10:], uint16(min(entries, countOverflow)))
	native.PutUint32(data[12:], uint32(to.count-1))
	if c.err == nil {
		_, c.err = c.out.WriteAt(append(data, make([]byte, int64(to.count)*c.size()-int64(len(data)))...), int64(to.first)*c.size())
	}
	return to.first
}

// putFreeList comes after all other pages.
func (c *commit) putFreeList() uint64 {
	to, free := c.allocate(pageHeader+8*(1+len(c.unused)+len(c.freed))), c.freed
	for _, spare := range c.spare {
		for i := range spare.count {
			free = append(free, spare.first+i)
		}
	}
	slices.Sort(free)
	data := make([]byte, pageHeader)
	if len(free) >= countOverflow {
		data = native.AppendUint64(data, uint64(len(free)))
	}
	for _, id := range free {
		data = native.AppendUint64(data, id)
	}
	return c.putPages(to, freeListFlag, len(free), data)
}

// finish replaces the older of the file's roots, once all that the new one leads to is on the disk.
func (c *commit) finish(top uint64) error {
	oldList := native.Uint64(c.meta[metaFreelist:])
	head, err := c.read(oldList, pageHeader)
	if err != nil {
		return err
	}
	c.release(int64(oldList)*c.size(), (1+int64(native.Uint32(head[12:])))*c.size())
	meta, tx := slices.Clone(c.meta), c.tx()+1
	native.PutUint64(meta, tx%2)
	native.PutUint64(meta[metaRoot:], top)
	native.PutUint64(meta[metaFreelist:], c.putFreeList())
	native.PutUint64(meta[metaCount:], c.end)
	native.PutUint64(meta[metaTx:], tx)
	native.PutUint64(meta[metaChecksum:], metaSum(meta))
	if c.err == nil {
		c.err = c.out.Sync()
	}
	if c.err == nil {
		_, c.err = c.out.WriteAt(meta, int64(tx%2)*c.size())
	}
	if c.err != nil {
		return c.err
	}
	return c.out.Sync()
}
