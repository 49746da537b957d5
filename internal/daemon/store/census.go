package store

import (
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// A start checks so much of each table. Only history grows with age, and a survey checks the rest of it while the host runs.
	rowsCheckedAtOpen, bytesCheckedAtOpen = 1 << 16, 64 << 20
	// Tables with unsharedPrefix are checked whole: no peer holds their messages, and the mailbox's limits bound them.
	unsharedPrefix = "mail-"
	// A survey reads so much at a time, between the store's jobs.
	surveyRows, surveyBytes, surveyEvery = 512, 128 << 10, 10 * time.Millisecond
	// uncounted stands for the size of a table that has never been counted. Later writes move it a little.
	uncounted = 1 << 62
	// censusKey is in no table.
	censusKey = "\x00census"
	// epochEntry is the name of no table. Under it a stored census repeats its checkpoint's epoch, as if that were a table which was never counted.
	epochEntry = "\x00epoch"
)

// A census says which keys each table has. A row's checksum cannot show that damage to a page has hidden the row.
type census map[string]keySet

type keySet struct {
	rows uint64
	sum  uint32
}

func tableOf(key string) string {
	table, _, _ := strings.Cut(key, "\x00")
	return table
}

func (s keySet) with(key []byte, added bool) keySet {
	sum := crc32.Checksum(key, castagnoli)
	if added {
		return keySet{s.rows + 1, s.sum + sum}
	}
	return keySet{s.rows - 1, s.sum - sum}
}

// belies reports whether what was found is not what was counted.
func (s keySet) belies(counted keySet) bool { return counted.rows < uncounted/2 && s != counted }

func (c census) epoch() epoch {
	return epoch(c[epochEntry].rows&^uncounted)<<32 | epoch(c[epochEntry].sum)
}

func (c census) encode(of epoch) []byte {
	c = maps.Collect(maps.All(c))
	c[epochEntry] = keySet{uncounted + uint64(of.count()), of.salt()}
	var w wire.Writer
	wire.PutList(&w, slices.Sorted(maps.Keys(c)), func(w *wire.Writer, table string) {
		w.Text(table)
		w.Uint(c[table].rows)
		w.Uint(uint64(c[table].sum))
	})
	return w
}

func decodeCensus(row []byte) (c census, sound bool) {
	c, r := census{}, wire.NewReader(row)
	for left := r.Uint(); left > 0 && r.Err() == nil; left-- {
		table := r.Text(len(row))
		c[table] = keySet{r.Uint(), uint32(r.Uint())}
	}
	return c, r.Finish() == nil
}

// takeCensus checks the rows, and reports each table that is not as the last checkpoint left it. It leaves large ones to the survey.
func (b *base) takeCensus() error {
	stored, sound := census{}, false
	b.counted = census{}
	size := 0
	for from := []byte{}; from != nil; {
		first := from
		from = nil
		err := b.tree.scan(nil, first, upwards, func(key, value []byte) bool {
			if string(key) == censusKey {
				stored, sound = decodeCensus(value)
				return true
			}
			if value == nil {
				b.spoilt(string(key))
			}
			table := tableOf(string(key))
			set := b.counted[table].with(key, true)
			if set.rows == 1 {
				size = 0
			}
			if size += len(value); (set.rows > rowsCheckedAtOpen || size > bytesCheckedAtOpen) && !strings.HasPrefix(table, unsharedPrefix) {
				set, from = keySet{rows: uncounted}, []byte(table+"\x01")
				b.survey.tables = append(b.survey.tables, table)
			}
			b.counted[table] = set
			return from == nil
		})
		if err != nil {
			return err
		}
	}
	if b.epoch.count() == 0 {
		return nil
	}
	if !sound {
		b.lost(anyTable, "the list of store.db's rows is damaged")
	}
	for table, set := range stored {
		if b.counted[table].rows == uncounted {
			b.counted[table] = set
		} else if b.counted[table].belies(set) {
			b.rowsMissing(table)
		}
	}
	return nil
}

// survey goes through the tables that were too large for a start.
type survey struct {
	// tables begins with the one in hand. found counts its keys that are below next.
	tables []string
	next   string
	found  keySet
}

func (s *survey) passed(key string) bool { return key < s.next && tableOf(key) == s.tables[0] }

// surveySome returns the keys of the damaged rows that it met, and a table that it found rows to be missing from.
func (b *base) surveySome() (spoilt, lacking []string, err error) {
	s := &b.survey
	table, rows, size, ended := s.tables[0], 0, 0, true
	prefix := table + "\x00"
	err = b.tree.scan([]byte(prefix), []byte(max(prefix, s.next)), upwards, func(key, value []byte) bool {
		if value == nil {
			spoilt = append(spoilt, string(key))
		}
		s.found, s.next = s.found.with(key, true), string(key)+"\x00"
		rows, size = rows+1, size+len(value)
		ended = rows < surveyRows && size < surveyBytes
		return ended
	})
	if err = b.tree.confirm(err); err != nil {
		*s = survey{}
		return nil, nil, err
	}
	if ended {
		if s.found.belies(b.counted[table]) {
			lacking = []string{table}
		}
		b.counted[table], *s = s.found, survey{tables: s.tables[1:]}
	}
	return spoilt, lacking, nil
}
