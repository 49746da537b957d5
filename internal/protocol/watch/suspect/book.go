package suspect

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// table holds a page for each reporter. If it is lost, this host's own sightings live on only where others have heard them.
const table core.Table = "sightings"

// A changed page waits so many ticks to be stored, so that a liar causes few writes. The host's own waits for none.
const ticksPerStore = 10

// Book holds each host's sightings, this one's included. Only the loop may call it.
type Book struct {
	env     *core.Env
	pages   map[core.HostID]*page
	changed wire.Bits
	ticks   int
	// ranking is nil once a page has changed, or a tick has passed.
	ranking *Ranking
}

// page is one reporter's share. Sightings belong to machines: they outlast a rotation of keys, and end with a revocation or a readmission.
type page struct {
	key     keys.Public
	entries []*entry
}

type entry struct {
	Sighting
	key keys.Public
}

// NewBook returns one that is empty until Load.
func NewBook(env *core.Env) *Book {
	b := &Book{env: env, pages: map[core.HostID]*page{}}
	env.ManifestChanged.Watch(b.weed)
	env.StandingChanged.Watch(func() { b.ranking = nil })
	return b
}

// Load reads what earlier incarnations stored.
func (b *Book) Load() {
	b.env.Disk.Scan(table, nil, func(key, row []byte) bool {
		r, p := wire.NewReader(row), &page{}
		r.Fill(p.key[:])
		p.entries = wire.List(r, MaxSightings, func(r *wire.Reader) *entry {
			e := &entry{Sighting: readSighting(r)}
			r.Fill(e.key[:])
			return e
		})
		if len(key) == 4 && r.Finish() == nil {
			b.pages[core.HostID(binary.BigEndian.Uint32(key))] = p
		}
		return true
	})
	b.weed()
}

// weed drops what is over a day old, and what was said by or of a machine that has left the mesh.
func (b *Book) weed() {
	now, chain := b.env.Wall(), b.env.Chain
	clockIsSet := now.Add(Kept).After(chain.Latest().Issued) // A machine may boot with its clock in the past.
	for reporter, p := range b.pages {
		before, left := len(p.entries), !chain.Continues(reporter, p.key)
		p.entries = slices.DeleteFunc(p.entries, func(e *entry) bool {
			e.Alike = slices.DeleteFunc(e.Alike, func(host core.HostID) bool { return !chain.Latest().Active(host) })
			return left || now.Sub(e.Last) > Kept || clockIsSet && e.Last.Sub(now) > Kept || !chain.Continues(e.Host, e.key)
		})
		if len(p.entries) < before {
			b.changed.Add(int(reporter))
		}
		if len(p.entries) == 0 {
			delete(b.pages, reporter)
		}
	}
	b.ranking = nil
}

// Tick is to be called each second.
func (b *Book) Tick() {
	b.ranking = nil
	if b.ticks++; b.ticks%(6*ticksPerStore) == 0 {
		b.weed()
	}
	for reporter := range slices.Clone(b.changed).All() {
		if host := core.HostID(reporter); b.env.Disk.Err() == nil && (host == b.env.Self || b.ticks%ticksPerStore == 0) {
			b.store(host)
		}
	}
}

// store needs no sync, since nothing is promised on it.
func (b *Book) store(reporter core.HostID) {
	b.changed.Remove(int(reporter))
	key, p := binary.BigEndian.AppendUint32(nil, uint32(reporter)), b.pages[reporter]
	if p == nil {
		b.env.Disk.Delete(table, key)
		return
	}
	row := wire.Writer(slices.Clone(p.key[:]))
	wire.PutList(&row, p.entries, func(w *wire.Writer, e *entry) {
		e.put(w)
		w.Raw(e.key[:])
	})
	b.env.Disk.Put(table, key, row)
}

func (b *Book) entriesOf(reporter core.HostID) []*entry {
	if p := b.pages[reporter]; p != nil {
		return p.entries
	}
	return nil
}

// find returns a copy of what a reporter has said of a host, or one with nothing in it.
func (b *Book) find(reporter, host core.HostID) Sighting {
	for _, e := range b.entriesOf(reporter) {
		if e.Host == host {
			return e.Sighting
		}
	}
	return Sighting{Host: host}
}

// write replaces what a reporter has said of a host. On a full page its weakest sighting makes room, and of those the oldest.
func (b *Book) write(reporter core.HostID, s Sighting) {
	hosts, p := b.env.Manifest().Hosts, core.Entry(b.pages, reporter)
	p.key = hosts[reporter].Key
	p.entries = append(slices.DeleteFunc(p.entries, func(e *entry) bool { return e.Host == s.Host }), &entry{s, hosts[s.Host].Key})
	slices.SortStableFunc(p.entries, func(x, y *entry) int { return cmp.Or(y.Weight-x.Weight, y.Last.Compare(x.Last)) })
	p.entries = p.entries[:min(len(p.entries), MaxSightings)]
	b.changed.Add(int(reporter))
	b.ranking = nil
}

// Put appends this host's sightings, and reports whether it has any.
func (b *Book) Put(w *wire.Writer) bool {
	own := b.entriesOf(b.env.Self)
	w.Uint(b.env.Manifest().Number)
	wire.PutList(w, own, func(w *wire.Writer, e *entry) { e.put(w) })
	return len(own) > 0
}

// Take reads what another host's Put wrote. What that leaves out stays, so a host that has lost its disk takes nothing back.
func (b *Book) Take(reporter core.HostID, r *wire.Reader) {
	m, now := b.env.Manifest(), b.env.Wall()
	number, sightings := r.Uint(), wire.List(r, MaxSightings, readSighting)
	if r.Finish() != nil || number < m.Number || reporter == b.env.Self { // Under an earlier manifest it may mean a machine that has been replaced.
		return
	}
	for _, s := range sightings {
		s.Last = earliest(s.Last, now)
		s.First = earliest(s.First, s.Last)
		if s.firstHand(m, reporter) && now.Sub(s.Last) <= Kept && !s.Last.Before(b.find(reporter, s.Host).Last) {
			b.write(reporter, s)
		}
	}
}

func earliest(a, b time.Time) time.Time {
	if a.After(b) {
		return b
	}
	return a
}

// Ranking returns all that the book holds, but for the word of quarantined hosts. The caller must not change it.
func (b *Book) Ranking() *Ranking {
	if b.ranking == nil {
		var reports []Report
		for _, reporter := range slices.Sorted(maps.Keys(b.pages)) {
			for _, e := range b.entriesOf(reporter) {
				if !b.env.Standing.Quarantined(reporter) {
					reports = append(reports, Report{reporter, e.Sighting})
				}
			}
		}
		b.ranking = Rank(reports, b.env.Self, b.env.Wall())
	}
	return b.ranking
}
