package store

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
)

// Peers refill a store.db that has been set aside, but for its unshared tables. Those are taken from what can still be read of it.

// salvage is for a new store.db. The file that it replaces is the one from which the log follows, and the first checkpoint ends that.
func (s *Store) salvage() {
	entries, _ := os.ReadDir(s.files.Dir) // What cannot be read is lost, and that has been reported.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), dbName+asideInfix) {
			s.salvageFrom(filepath.Join(s.files.Dir, entry.Name()))
		}
	}
}

func (s *Store) salvageFrom(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }() // It was only read.
	newest, _ := newestPages(file)      // One root will do, if the log follows from it.
	old := &tree{pages: newest, nodes: map[uint64]*node{}}
	if newest.meta == nil || old.findRows() != nil || old.rows == nil || !s.files.log.names(old.epoch) {
		return
	}
	logged, log := newStore(Options{Log: slog.New(slog.DiscardHandler)}), writeAhead{path: s.files.logPath(), file: s.files.log.file}
	if log.recover(old.epoch, logged.replay, logged.damage) != nil || log.end == 0 {
		return
	}
	rows, whole := old.readable(place{node: old.rows}, []byte(unsharedPrefix))
	listed, _, _ := old.get([]byte(censusKey))
	stored, known := decodeCensus(listed)
	if !whole && !known { // The cores must hear which tables have holes.
		return
	}
	found := census{}
	for _, r := range rows {
		found[tableOf(r.key)] = found[tableOf(r.key)].with([]byte(r.key), true)
		s.recent.Set(r)
	}
	logged.recent.Scan(func(r row) bool {
		if strings.HasPrefix(r.key, unsharedPrefix) {
			s.recent.Set(r)
		}
		return true
	})
	for table, set := range stored {
		if strings.HasPrefix(table, unsharedPrefix) && found[table].belies(set) {
			s.damage.rowsMissing(table)
		}
	}
	s.log.Warn("the waiting messages that could be read were taken from the damaged store", "file", path, "all", whole)
}

// readable returns the sound rows with a prefix, and whether there can be no others.
func (t *tree) readable(at place, prefix []byte) (rows []row, whole bool) {
	first, _ := at.search(prefix)
	whole = true
	for i := max(first, 0); i < len(at.entries) && (i == first || bytes.HasPrefix(at.entries[i].key, prefix)); i++ {
		if e := at.entries[i]; at.leaf {
			if !bytes.HasPrefix(e.key, prefix) {
				continue
			}
			if value, _ := t.row(at.node, e); value != nil {
				rows = append(rows, row{string(e.key), value})
				continue
			}
		} else if child, err := t.child(at, i); err == nil {
			more, all := t.readable(child, prefix)
			rows, whole = append(rows, more...), whole && all
			continue
		}
		whole = false
	}
	return rows, whole
}
