package core

import (
	"bytes"
	"encoding/binary"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// The keys of most tables of rounds and history are an authority and a number.

// RowPrefix begins all of an authority's keys.
func RowPrefix(id manifest.AuthorityID) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(id))
}

// RowKey returns that of an authority's numbered row.
func RowKey(id manifest.AuthorityID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(RowPrefix(id), number)
}

func numberOf(id manifest.AuthorityID, key []byte) (uint64, bool) {
	if len(key) != 12 || !bytes.HasPrefix(key, RowPrefix(id)) {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[4:]), true
}

// ScanRows visits an authority's rows from a number upwards, until visit returns false.
func (e *Env) ScanRows(table Table, id manifest.AuthorityID, from uint64, visit func(number uint64, value []byte) bool) {
	e.Disk.Scan(table, RowKey(id, from), func(key, value []byte) bool {
		number, ok := numberOf(id, key)
		return ok && visit(number, value)
	})
}

// LastRow returns an authority's highest row below a number. With none, the number is 0.
func (e *Env) LastRow(table Table, id manifest.AuthorityID, below uint64) (number uint64, value []byte, found bool) {
	key, value := e.Disk.Last(table, RowKey(id, below))
	number, found = numberOf(id, key)
	return number, value, found
}

// GetNumber reads a row that holds one number.
func (e *Env) GetNumber(table Table, key []byte) (uint64, bool) {
	number, err := tally.Decode(e.Disk.Get(table, key), (*wire.Reader).Uint)
	return number, err == nil
}

// PutNumber writes such a row.
func (e *Env) PutNumber(table Table, key []byte, number uint64) {
	e.Disk.Put(table, key, binary.AppendUvarint(nil, number))
}

// DeleteRows deletes those of an authority's rows that pass a test. A key that is no number counts as 0.
func (e *Env) DeleteRows(table Table, id manifest.AuthorityID, test func(number uint64, value []byte) bool) {
	var keys [][]byte
	prefix := RowPrefix(id)
	e.Disk.Scan(table, prefix, func(key, value []byte) bool {
		if number, _ := numberOf(id, key); bytes.HasPrefix(key, prefix) && test(number, value) {
			keys = append(keys, key)
		}
		return bytes.HasPrefix(key, prefix)
	})
	for _, key := range keys {
		e.Disk.Delete(table, key)
	}
}
