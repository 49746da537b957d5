package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

const (
	// usageSample is how many of an authority's newest outcomes Usage measures.
	usageSample = 32
	// rowOverhead is what the store adds to a row: its table's name, its key, a checksum, and its share of a page's header and slack.
	rowOverhead = 56
	day         = 24 * time.Hour
)

// Usage is how fast outcomes take up a host's disk.
type Usage struct {
	// BytesPerDay is what the newest rounds add in a day, at their present rate. It errs on the high side, since it leaves out compression.
	BytesPerDay float64
	// GrowthPerDay is the part of that which no pruning takes away again.
	GrowthPerDay float64
}

// DaysLeft returns how long so many free bytes last. It is infinite while pruning keeps up.
func (u Usage) DaysLeft(freeBytes uint64) float64 {
	if u.GrowthPerDay == 0 {
		return math.Inf(1)
	}
	return float64(freeBytes) / u.GrowthPerDay
}

// Usage estimates the use of the disk. It costs the same however much the host holds.
func (h *History) Usage() (u Usage) {
	for id := range h.env.Manifest().Authorities {
		l := h.Log(manifest.AuthorityID(id))
		rate := l.bytesPerDay()
		u.BytesPerDay += rate
		if l.pruningKeepsUp() {
			rate *= l.shareOfAll()
		}
		u.GrowthPerDay += rate
	}
	return u
}

// sized is the room that one outcome takes.
type sized struct {
	slot  uint64
	bytes int
}

func (l *Log) sizeOf(record *tally.Record, row []byte) sized {
	s := sized{record.Slot.Number, len(row) + rowOverhead}
	if l.rounds != nil {
		s.bytes += len(record.Motion.ID) + rowOverhead
	}
	return s
}

// noteSize keeps the sample up to date, once it has been read. To read it at each scrape would hold up the loop for milliseconds.
func (l *Log) noteSize(s sized) {
	if l.sizes != nil && s.slot <= l.present() {
		at, _ := slices.BinarySearchFunc(l.sizes, s, func(a, b sized) int { return cmp.Compare(b.slot, a.slot) })
		l.sizes = slices.Insert(l.sizes, at, s)
		l.sizes = l.sizes[:min(len(l.sizes), usageSample)]
	}
}

// sample reads the sizes, unless they are known. A start does so while the store's check has left the rows in memory.
func (l *Log) sample() {
	if l.sizes != nil && (len(l.sizes) == 0 || l.sizes[0].slot <= l.present()) {
		return
	}
	l.sizes = []sized{}
	for record := l.Record(l.LastDecided(l.present() + 1)); record != nil && len(l.sizes) < usageSample; record = l.Record(l.LastDecided(record.Slot.Number)) {
		l.sizes = append(l.sizes, l.sizeOf(record, l.row(record.Slot.Number)))
	}
}

func (l *Log) bytesPerDay() float64 {
	l.sample()
	present := l.present()
	first, bytes := present+1, 0
	for _, s := range l.sizes {
		first, bytes = s.slot, bytes+s.bytes
	}
	return float64(bytes) * float64(day) / (float64(l.spec().Period) * float64(max(1, present+1-first)))
}

// pruningKeepsUp reports whether archivers have lately moved the mark, or this host has only just started.
func (l *Log) pruningKeepsUp() bool {
	return l.deleteBelow() > 0 && l.hasArchivers() && !l.pruner.refused && l.env.Now() < l.marks.movedAt+2*markEvery
}
