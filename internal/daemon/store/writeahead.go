package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

const (
	recordHeader = 8
	// growBytes is the step in which the file grows, with zeros. A sync that
	// overwrites changes no metadata, and takes half the time of one that appends.
	growBytes = 64 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// writeAhead is one file of records, reused from its start after each checkpoint.
// A record is a length, a checksum and the bytes. Each checksum continues the
// last, and the first continues the checkpoint's salt, so the first torn or stale
// record ends the log.
type writeAhead struct {
	file     disk.File
	size     int64
	end      int64
	checksum uint32
	buffer   []byte
}

func openWriteAhead(fs disk.FS, path string, salt uint32, replay func([]byte) error) (*writeAhead, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	w := &writeAhead{file: file, checksum: salt}
	if err := w.recover(replay); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

func (w *writeAhead) recover(replay func([]byte) error) (err error) {
	w.size, err = w.file.Size()
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.NewSectionReader(w.file, 0, w.size))
	if err != nil {
		return err
	}
	for len(data) > recordHeader {
		length := int64(binary.BigEndian.Uint32(data))
		if length == 0 || length > int64(len(data)-recordHeader) {
			break
		}
		record := data[recordHeader : recordHeader+length]
		checksum := crc32.Update(w.checksum, castagnoli, record)
		if checksum != binary.BigEndian.Uint32(data[4:]) {
			break
		}
		if err := replay(record); err != nil {
			return err
		}
		w.checksum, w.end, data = checksum, w.end+recordHeader+length, data[recordHeader+length:]
	}
	// The last process may have died between a write and its sync. Cores will
	// act on what was read, so it must not be able to vanish later. A disk that
	// fails here must not stop the start: at worst it turns out to be an old one.
	if w.end > 0 {
		_ = w.file.Sync()
	}
	return nil
}

// append returns nil once the record, and all before it, are durable.
func (w *writeAhead) append(record []byte) error {
	if len(record) == 0 {
		return w.file.Sync()
	}
	checksum := crc32.Update(w.checksum, castagnoli, record)
	w.buffer = binary.BigEndian.AppendUint32(w.buffer[:0], uint32(len(record)))
	w.buffer = binary.BigEndian.AppendUint32(w.buffer, checksum)
	w.buffer = append(w.buffer, record...)
	end, size := w.end+int64(len(w.buffer)), w.size
	if end > size {
		size = (end/growBytes + 1) * growBytes
		w.buffer = append(w.buffer, make([]byte, size-end)...)
	}
	if _, err := w.file.WriteAt(w.buffer, w.end); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.checksum, w.end, w.size = checksum, end, size
	return nil
}

func (w *writeAhead) restart(salt uint32) { w.checksum, w.end = salt, 0 }

// wipe overwrites a log that a checkpoint has just made void.
func (w *writeAhead) wipe() error {
	if _, err := w.file.WriteAt(make([]byte, w.size), 0); err != nil {
		return err
	}
	return w.file.Sync()
}
