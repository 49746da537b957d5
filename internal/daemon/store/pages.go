package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// bbolt follows a loop of pages until memory runs out, and never gives a free page back to the file system.
// Mending both needs these few facts of its file format, which is stable.
const (
	pageHeader    = 16
	branchEntry   = 16
	branchFlag    = 0x01
	metaFreelist  = pageHeader + 32
	metaTx        = pageHeader + 48
	countOverflow = 0xffff
)

var native = binary.NativeEndian

const (
	// releaseBytes is the least free space that is worth giving back. Less is soon used again.
	releaseBytes = 256 << 10
	// branchesCheckedAtOpen bounds the pages of one level that a start reads. It covers all of a store of about 1 GB.
	branchesCheckedAtOpen = 2048
)

// pages reads the database's file beside bbolt, while nothing writes to it.
type pages struct {
	*os.File
	tx   uint64
	size int64
	// count is how many pages the newest transaction uses.
	count uint64
}

func (b *base) pages(tx *bolt.Tx) *pages {
	return &pages{File: b.file, tx: uint64(tx.ID()), size: b.pageSize, count: uint64(tx.Size() / b.pageSize)}
}

func (p *pages) read(id uint64, bytes int) ([]byte, error) {
	if id >= p.count || int64(bytes) > int64(p.count-id)*p.size {
		return nil, fmt.Errorf("%w: page %d runs past the end", errDamaged, id)
	}
	data := make([]byte, bytes)
	_, err := p.ReadAt(data, int64(id)*p.size)
	return data, err
}

// free lists the pages that a transaction does not use, in rising order.
func (p *pages) free() ([]uint64, error) {
	meta, err := p.read(p.tx%2, metaTx+8)
	if err != nil {
		return nil, err
	}
	if native.Uint64(meta[metaTx:]) != p.tx {
		return nil, fmt.Errorf("%w: its newest root is missing", errDamaged)
	}
	list := native.Uint64(meta[metaFreelist:])
	head, err := p.read(list, pageHeader+8)
	if err != nil {
		return nil, err
	}
	start, count := pageHeader, uint64(native.Uint16(head[10:]))
	if count == countOverflow {
		start, count = pageHeader+8, min(native.Uint64(head[pageHeader:]), p.count)
	}
	data, err := p.read(list, start+8*int(count))
	if err != nil {
		return nil, err
	}
	ids := make([]uint64, count)
	for i := range ids {
		ids[i] = native.Uint64(data[start+8*i:])
	}
	slices.Sort(ids)
	return ids, nil
}

// children returns the pages below a branch page, and nothing for a leaf.
func (p *pages) children(id uint64) ([]uint64, error) {
	head, err := p.read(id, pageHeader)
	if err != nil || native.Uint16(head[8:]) != branchFlag {
		return nil, err
	}
	ids := make([]uint64, native.Uint16(head[10:]))
	data, err := p.read(id, pageHeader+branchEntry*len(ids))
	if err != nil {
		return nil, err
	}
	for i := range ids {
		ids[i] = native.Uint64(data[pageHeader+branchEntry*i+8:])
	}
	return ids, nil
}

// checkTree refuses a tree that names a page twice, or names a free one. It reads only the branches, which are
// about a hundredth of the file: all leaves lie at one depth, so any page of a level speaks for the rest.
// Of a level wider than most it reads a random sample. A loop that it misses ends the process, and a later start finds it.
func (p *pages) checkTree(root uint64, most int) error {
	free, err := p.free()
	if err != nil {
		return err
	}
	var taken wire.Bits
	for level := slices.Concat(free, []uint64{root}); len(level) > 0; free = nil {
		for _, id := range level {
			if id >= p.count || taken.Has(int(id)) {
				return fmt.Errorf("%w: page %d is named twice, or does not exist", errDamaged, id)
			}
			taken.Add(int(id))
		}
		var next []uint64
		level = level[len(free):]
		rand.Shuffle(len(level), func(i, j int) { level[i], level[j] = level[j], level[i] })
		for _, id := range level[:min(most, len(level))] {
			below, err := p.children(id)
			if err != nil {
				return err
			}
			next = append(next, below...)
			if len(next) == 0 {
				break
			}
		}
		level = next
	}
	return nil
}

func punch(file *os.File, offset, length int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// releaseFreePages gives the file system back what deleted rows took, and so erases them.
// It needs no room, so it works on a full disk. The file keeps its length, with holes.
// Only the store's one job may call it, after a checkpoint: bbolt's list also names the pages
// of the tree before, which neither a read nor a power cut can lead to by then.
func (b *base) releaseFreePages() error {
	return b.db.View(func(tx *bolt.Tx) error {
		p := b.pages(tx)
		free, err := p.free()
		for len(free) > 0 && err == nil {
			run := 1
			for run < len(free) && free[run] == free[0]+uint64(run) {
				run++
			}
			err = punch(p.File, int64(free[0])*p.size, int64(run)*p.size)
			free = free[run:]
		}
		return err
	})
}
