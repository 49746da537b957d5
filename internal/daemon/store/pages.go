package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// bbolt reads through a map of its file. There a failing disk is a fault that leaves its locks held, a hung one stops the
// whole process, and a loop of pages is followed until memory runs out. So bbolt only writes, and the store reads the
// file with plain calls. That needs these facts of the file's format, which is stable.
const (
	pageHeader    = 16
	pageEntry     = 16
	branchFlag    = 0x01
	leafFlag      = 0x02
	freeListFlag  = 0x10
	metaPageSize  = pageHeader + 8
	metaRoot      = pageHeader + 16
	metaFreelist  = pageHeader + 32
	metaCount     = pageHeader + 40
	metaTx        = pageHeader + 48
	metaChecksum  = pageHeader + 56
	metaBytes     = pageHeader + 64
	bucketHeader  = 16
	countOverflow = 0xffff
)

var native = binary.NativeEndian

// pages is the database's file as one transaction left it.
type pages struct {
	file io.ReaderAt
	path string
	// meta is the transaction's root, as the file has it.
	meta []byte
	// alone says that the file's other root is not sound.
	alone bool
}

func (p pages) size() int64   { return int64(native.Uint32(p.meta[metaPageSize:])) }
func (p pages) count() uint64 { return native.Uint64(p.meta[metaCount:]) }
func (p pages) tx() uint64    { return native.Uint64(p.meta[metaTx:]) }

// newestPages takes the later of the file's two roots that is sound, as bbolt does.
func newestPages(file *os.File) (pages, error) {
	newest := pages{file: file, path: file.Name()}
	take := func(at int64) error {
		meta, err := newest.readAt(at, metaBytes)
		if err != nil {
			return err
		}
		found := pages{meta: meta}
		if metaSum(meta) != native.Uint64(meta[metaChecksum:]) {
			return nil
		}
		if newest.alone = newest.meta == nil; newest.alone || found.tx() > newest.tx() {
			newest.meta = meta
		}
		return nil
	}
	err, second := take(0), int64(os.Getpagesize())
	if newest.meta != nil {
		second = newest.size()
	}
	if err = cmp.Or(err, take(second)); err == nil && newest.meta == nil {
		err = fmt.Errorf("%w: both of its roots are wrong", errDamaged)
	}
	return newest, err
}

func metaSum(meta []byte) uint64 {
	sum := fnv.New64a()
	_, _ = sum.Write(meta[pageHeader:metaChecksum]) // It never fails.
	return sum.Sum64()
}

func (p pages) readAt(at, length int64) ([]byte, error) {
	data := make([]byte, length)
	switch _, err := p.file.ReadAt(data, at); {
	case errors.Is(err, io.EOF):
		return nil, errShort
	case err != nil:
		return nil, &readError{p.path, at, length, err}
	}
	return data, nil
}

func (p pages) read(id uint64, length int64) ([]byte, error) {
	if id < 2 || id >= p.count() || length > int64(p.count()-id)*p.size() {
		return nil, fmt.Errorf("%w: page %d does not exist, or runs past the end", errDamaged, id)
	}
	return p.readAt(int64(id)*p.size(), length)
}

// unchanged notices another file's content in this one, as when a backup is copied over it.
// A commit does not disturb it, since that writes the other root.
func (p pages) unchanged() error {
	meta, err := p.readAt(int64(p.tx()%2)*p.size(), metaBytes)
	if errors.Is(err, errShort) || (err == nil && !bytes.Equal(meta, p.meta)) {
		return errGone
	}
	return err
}

// free lists the pages that the transaction does not use, in rising order.
func (p pages) free() ([]uint64, error) {
	list := native.Uint64(p.meta[metaFreelist:])
	head, err := p.read(list, pageHeader+8)
	if err != nil {
		return nil, err
	}
	start, count := int64(pageHeader), uint64(native.Uint16(head[10:]))
	if count == countOverflow {
		start, count = pageHeader+8, min(native.Uint64(head[pageHeader:]), p.count())
	}
	data, err := p.read(list, start+8*int64(count))
	if err != nil {
		return nil, err
	}
	ids := make([]uint64, count)
	for i := range ids {
		ids[i] = native.Uint64(data[start+8*int64(i):])
	}
	slices.Sort(ids)
	if native.Uint64(head) != list || native.Uint16(head[8:]) != freeListFlag || len(slices.Compact(ids)) < len(ids) ||
		holdsAny(ids, 0, 1) || holdsAny(ids, list, list+uint64(native.Uint32(head[12:]))) || (count > 0 && ids[count-1] >= p.count()) {
		return nil, fmt.Errorf("%w: its list of free pages is wrong", errDamaged)
	}
	return ids, nil
}

func holdsAny(sorted []uint64, first, last uint64) bool {
	at, _ := slices.BinarySearch(sorted, first)
	return at < len(sorted) && sorted[at] <= last
}

// run is some pages in a row.
type run struct{ first, count uint64 }

func runsOf(sorted []uint64) (runs []run) {
	for i, id := range sorted {
		if i == 0 || id != sorted[i-1]+1 {
			runs = append(runs, run{first: id})
		}
		runs[len(runs)-1].count++
	}
	return runs
}

func punch(file *os.File, offset, length int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// releaseFreePages gives the file system back what deleted rows took, and so erases them.
// It needs no room, so it works on a full disk. The file keeps its length, with holes.
// Only the store's one job may call it, after a checkpoint: bbolt's list also names the pages
// of the tree before, which neither a read nor a power cut can lead to by then.
func (b *base) releaseFreePages() error {
	for _, free := range runsOf(b.tree.unused) {
		if err := punch(b.file, int64(free.first)*b.tree.size(), int64(free.count)*b.tree.size()); err != nil {
			return err
		}
	}
	return nil
}
