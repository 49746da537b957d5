package store

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	bolt "go.etcd.io/bbolt"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// rowsCheckedAtOpen bounds the search of a table at a start. Only history grows with age, and peers check that.
	rowsCheckedAtOpen = 1 << 16
	// Tables with unsharedPrefix are searched whole: no peer holds their messages, and the mailbox's limits bound them.
	unsharedPrefix = "mail-"
	// uncounted stands for the size of a table that was already too large when it was first seen.
	uncounted = 1 << 62
	// censusKey is in no table.
	censusKey = "\x00census"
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

func (c census) note(key []byte, added bool) {
	table, sum := tableOf(string(key)), crc32.Checksum(key, castagnoli)
	if set := c[table]; added {
		c[table] = keySet{set.rows + 1, set.sum + sum}
	} else {
		c[table] = keySet{set.rows - 1, set.sum - sum}
	}
}

func (c census) encode() []byte {
	var w wire.Writer
	wire.PutList(&w, slices.Sorted(maps.Keys(c)), func(w *wire.Writer, table string) {
		w.Text(table)
		w.Uint(c[table].rows)
		w.Uint(uint64(c[table].sum))
	})
	return w
}

// storedCensus returns the last checkpoint's, or an empty one if that is missing or damaged.
func storedCensus(bucket *bolt.Bucket) (c census, sound bool) {
	row := checked(censusKey, bucket.Get([]byte(censusKey)))
	c, r := census{}, wire.NewReader(row)
	for left := r.Uint(); left > 0 && r.Err() == nil; left-- {
		table := r.Text(len(row))
		c[table] = keySet{r.Uint(), uint32(r.Uint())}
	}
	return c, r.Finish() == nil
}

// takeCensus counts the tables, and reports each that is not as the last checkpoint left it.
func (b *base) takeCensus(bucket *bolt.Bucket) (census, error) {
	found := census{}
	walk, last := bucket.Cursor(), []byte(nil)
	for key, _ := walk.First(); key != nil; {
		if bytes.Compare(key, last) <= 0 || bucket.Get(key) == nil {
			return nil, fmt.Errorf("%w: a key is out of order, or cannot be looked up", errDamaged)
		}
		last = key
		found.note(key, true)
		if table := tableOf(string(key)); found[table].rows > rowsCheckedAtOpen && !strings.HasPrefix(table, unsharedPrefix) {
			found[table] = keySet{rows: uncounted}
			key, _ = walk.Seek([]byte(table + "\x01"))
		} else {
			key, _ = walk.Next()
		}
	}
	delete(found, tableOf(censusKey))
	if b.epoch.count() == 0 {
		return found, nil
	}
	stored, sound := storedCensus(bucket)
	if !sound {
		b.lost("the list of store.db's rows is damaged")
	}
	for table, set := range stored {
		switch {
		case found[table].rows == uncounted:
			found[table] = set
		case set.rows < uncounted/2 && set != found[table]:
			b.lost("rows are missing from store.db", "table", table)
		}
	}
	return found, nil
}
