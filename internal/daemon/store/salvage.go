package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Peers refill a store.db that has been set aside, or has fallen back to its older root, but for its unshared tables.
// Those are taken from what can still be read of the checkpoint that the log follows.

// salvage is for a store.db that the log does not follow. The first checkpoint begins a new log, which ends the use of the old file.
func (s *Store) salvage() {
	entries, _ := os.ReadDir(s.files.Dir) // What cannot be read is lost, and that has been reported.
	for _, entry := range entries {
		replaced := strings.HasPrefix(entry.Name(), dbName+asideInfix) && s.files.base.epoch.count() == 0
		if replaced || entry.Name() == dbName && s.files.base.tree.alone {
			s.salvageFrom(filepath.Join(s.files.Dir, entry.Name()))
		}
	}
}

func (s *Store) salvageFrom(path string) {
	old := remainsOf(path, s.files.log.named(), s.files.opened[s.files.logPath()].ModTime())
	if old == nil {
		return
	}
	logged, log := newStore(Options{Log: slog.New(slog.DiscardHandler)}), writeAhead{path: s.files.logPath(), file: s.files.log.file}
	if log.recover(old.epoch, logged.replay, logged.damage) != nil || log.end == 0 {
		return
	}
	for _, stale := range s.files.base.tree.remains().rows {
		s.recent.Set(row{key: stale.key})
	}
	for _, r := range old.rows {
		s.recent.Set(r)
	}
	logged.recent.Scan(func(r row) bool {
		if strings.HasPrefix(r.key, unsharedPrefix) {
			s.recent.Set(r)
		}
		return true
	})
	for _, table := range old.lacking(s.files.Mended) {
		s.damage.rowsMissing(table)
	}
	s.log.Warn("the waiting messages that could be read were taken from the damaged store", "file", path, "rows", len(old.rows))
}

// WasDamaged reports whether a store's folder holds a file that was set aside for damage.
func WasDamaged(dir string) bool {
	entries, _ := os.ReadDir(dir) // What cannot be read shows nothing.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.Contains(entry.Name(), asideInfix) })
}
