package store

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const anyTable = string(core.AnyTable)

// damage is the one way in which the store says that something which it had synced is gone. Only Open and the loop use it.
type damage struct {
	log   *slog.Logger
	first string
	tell  func(cause string)
	// tables have lost rows, and the cores do not know yet. rows have failed their checksums, and are still there.
	tables, rows []string
}

func (d *damage) lost(table, cause string, details ...any) {
	d.log.Error("the store is damaged, and may have lost what it had saved", append([]any{"cause", cause}, details...)...)
	if table = strings.TrimSuffix(table, sealedSuffix); !slices.Contains(d.tables, table) {
		d.tables = append(d.tables, table)
	}
	if d.first == "" {
		d.first = cause
		if d.tell != nil {
			d.tell(cause)
		}
	}
}

func (d *damage) spoilt(key string) { d.rows = append(d.rows, key) }

func (d *damage) rowsMissing(table string) {
	d.lost(table, "rows are missing from store.db", "table", table)
}

// OnLoss calls tell once damage has cost the store something that it had synced: at once, if opening it showed that.
func (s *Store) OnLoss(tell func(cause string)) {
	s.damage.tell = tell
	if s.damage.first != "" {
		tell(s.damage.first)
	}
}

// OnRowsLost is OnLoss for cores, which hear of every loss and its table. Call it before the first Flush, which erases the signs.
func (s *Store) OnRowsLost(tell func(core.Table)) {
	s.rowsLost = tell
	s.reportDamage()
}

// reportDamage deletes the rows that have failed their checksums, so that each is reported once, and tells the cores.
func (s *Store) reportDamage() {
	d := s.damage
	for _, key := range d.rows {
		if _, replaced := s.recent.Get(row{key: key}); !replaced {
			d.lost(tableOf(key), "a row of store.db is damaged", "key", fmt.Sprintf("%.64q", key))
			s.keyring.release(key)
			s.put(key, nil)
		}
	}
	d.rows = nil
	if s.rowsLost == nil {
		return
	}
	tables := d.tables
	d.tables = nil
	for _, table := range tables {
		s.rowsLost(core.Table(table))
	}
}

// reportSoon has damage that a read has met reported in an event of its own, since the reader may be in a scan.
func (s *Store) reportSoon() {
	if len(s.damage.rows) > 0 && s.loop != nil && !s.reporting {
		s.reporting = true
		s.loop.After(0, func() {
			s.reporting = false
			s.reportDamage()
		})
	}
}

// surveySome runs between jobs.
func (s *Store) surveySome() {
	spoilt, lacking, err := s.files.base.surveySome()
	if len(spoilt) == 0 && len(lacking) == 0 && err == nil {
		return
	}
	s.loop.Post(func() {
		s.checkRead(err)
		s.damage.rows = append(s.damage.rows, spoilt...)
		for _, table := range lacking {
			s.damage.rowsMissing(table)
		}
		s.reportDamage()
	})
}
