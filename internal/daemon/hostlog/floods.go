package hostlog

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// A ring forgets its oldest blocks first, so a neighbour's flood would soon have all of it. Segments that a flood has filled therefore
// have a share. Within that the oldest are thinned of the neighbour's packets, and keep the others'. Only a full log does any of this.

const (
	// A segment is flooded if it filled at a pace that fills the log within floodPace, and one neighbour caused hogPercent of it.
	floodPace, hogPercent = 24 * time.Hour, 67
	// That is judged from so many stretches of it.
	samples, sampleBytes = 8, 192 << 10
	// Flooded segments get one part in floodShare of a full log.
	floodShare = 4
	// thinBase is added to offsets in a thinned segment, so that a reader who was within the full one begins it anew.
	thinBase = 1 << 30
)

// verdict is what is known of a segment's traffic.
type verdict struct {
	flooded bool
	hog     manifest.HostID
}

// makeRoom frees some of a full log.
func (r *Ring) makeRoom(room int64) error {
	closed := len(r.segments)
	if r.file != nil {
		closed--
	}
	var floods int64
	var thinned, full []int
	for i, s := range r.segments[:closed] {
		switch {
		case s.thinned:
			thinned = append(thinned, i)
		case r.judge(s, room).flooded:
			full = append(full, i)
		default:
			continue
		}
		floods += s.size
	}
	switch {
	case floods <= room/floodShare || room < r.budget/2: // A disk that is short of room has none for a copy.
		return r.remove(0)
	case len(full) > 1: // Audits ask for the latest blocks.
		return r.thin(full[0])
	case len(thinned) > 0:
		return r.remove(thinned[0])
	}
	return r.remove(0)
}

func (r *Ring) judge(s segment, room int64) verdict {
	if s.size < min(maxSegment, room/8)/4 { // A restart has ended it.
		return verdict{}
	}
	if known, judged := r.verdicts[s.number]; judged {
		return known
	}
	var times []time.Time
	bytes := map[manifest.HostID]int{}
	weigh := func(_ time.Time, data []byte) {
		if record, err := block.DecodeRecord(data); err == nil {
			record.Weigh(bytes)
		}
	}
	for _, from := range []int64{0, max(0, s.size-sampleBytes)} {
		r.scan(s, from, sampleBytes, func(at time.Time, _ []byte) { times = append(times, at) })
	}
	var v verdict
	if len(times) > 0 && times[len(times)-1].Sub(times[0]).Seconds() < floodPace.Seconds()*float64(s.size)/float64(room) {
		for range samples {
			r.scan(s, rand.Int64N(max(1, s.size-sampleBytes)), sampleBytes, weigh)
		}
		all := 0
		for count := range maps.Values(bytes) {
			all += count
		}
		for host, count := range bytes {
			if 100*count > hogPercent*all {
				v = verdict{true, host}
			}
		}
	}
	r.verdicts[s.number] = v
	return v
}

// scan visits the intact entries in a stretch of a full segment.
func (r *Ring) scan(s segment, from, size int64, visit func(at time.Time, record []byte)) {
	entries := scanner{record: visit, damaged: func(block.LogPosition, bool) {}}
	for end := min(s.size, from+size); from < end; from += writeBytes {
		at := block.LogPositionOf(s.number, from)
		data, _ := r.dir.read(at, int(min(writeBytes, end-from))) // What cannot be read is lost either way.
		entries.feed(block.Page{At: at, Data: data})
	}
}

// thin replaces a flooded segment by one without its hog's packets. Until the full one is gone, readers pass over the other.
func (r *Ring) thin(i int) error {
	s := r.segments[i]
	var kept []byte
	r.scan(s, 0, s.size, func(at time.Time, data []byte) {
		if record, err := block.DecodeRecord(data); err == nil && !record.IsBrief {
			if rest := record.Without(r.verdicts[s.number].hog); rest != nil {
				kept = appendEntry(kept, at, rest)
			}
		}
	})
	thinned := segment{number: s.number, size: int64(len(kept)), thinned: true}
	if len(kept) == 0 || thinned.size >= s.size || r.writeWhole(r.dir.pathOf(thinned), kept) != nil {
		return r.remove(i)
	}
	if err := r.fs.Remove(r.dir.pathOf(s)); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.segments = slices.Replace(r.segments, i, i+1, thinned)
	delete(r.verdicts, s.number)
	return nil
}

func (r *Ring) writeWhole(path string, data []byte) error {
	if err := r.fs.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) { // A crash may have left one.
		return err
	}
	file, err := r.fs.Open(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Sync(), file.Close())
}
