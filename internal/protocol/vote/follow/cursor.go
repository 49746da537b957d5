package follow

import (
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// cursorVersion 1 holds only the places' slots, and the count of alarms. Version 2 lacks the date of each place's beginning, and 3 its failures.
const cursorVersion = 4

// cursor is all that is known of a follower. It names slots, and nothing on this host's disk, so
// it means the same after a restart or a lost disk.
type cursor struct {
	places []place
	// Hosts learn of alarms in any order, so their count holds for one incarnation only.
	incarnation uint64
	alarms      uint64
	// network is the beginning of the network's identity.
	network [4]byte
	// manifest is the newest that the cursor has met, and 0 in one of version 1. byDefault is the newest
	// under which it has followed all of its caller's authorities, or 0.
	manifest, byDefault uint64
	// used is when a host last gave it out, in Unix seconds.
	used int64
}

func (c *cursor) place(authority manifest.AuthorityID) *place {
	at := slices.IndexFunc(c.places, func(p place) bool { return p.authority == authority })
	if at < 0 {
		return nil
	}
	return &c.places[at]
}

func (c *cursor) String() string {
	w := make(wire.Writer, 0, 64)
	w.Byte(cursorVersion)
	w.Uint(c.incarnation)
	w.Uint(c.alarms)
	w.Raw(c.network[:])
	w.Uint(c.manifest)
	w.Uint(c.byDefault)
	w.Int(c.used)
	wire.PutList(&w, c.places, putPlace)
	return base64.RawURLEncoding.EncodeToString(w)
}

func putPlace(w *wire.Writer, p place) {
	wire.PutID(w, p.authority)
	for _, slot := range p.marks() {
		w.Uint(*slot)
	}
	w.Uint(p.earliest)
	w.Int(p.begun.Milliseconds())
	w.Int(p.dated)
	var steps []uint64
	last := uint64(0)
	for _, slot := range p.shown {
		steps, last = append(steps, slot-last), slot
	}
	if older := p.failures.olderSteps(); len(steps)+len(older) <= maxSpans {
		steps = append(steps, older...)
	}
	wire.PutList(w, steps, (*wire.Writer).Uint)
	wire.PutList(w, p.early, func(w *wire.Writer, e earlySlot) {
		w.Uint(p.first - e.slot)
		w.Bool(e.given)
	})
	end := p.first
	wire.PutList(w, p.done, func(w *wire.Writer, s span) {
		w.Uint(s.From - end)
		w.Uint(s.Below - s.From)
		w.Uint(max(s.awaits+1, end) - end)
		end = s.Below
	})
	p.failures.put(w, p.first)
}

func parseCursor(text string) (c cursor, err error) {
	if text == "" {
		return c, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		r := wire.NewReader(data)
		c = readFeedCursor(r)
		err = r.Finish()
	}
	if err != nil {
		return cursor{}, fmt.Errorf("the cursor did not come from a host: %w", err)
	}
	return c, nil
}

func readFeedCursor(r *wire.Reader) cursor {
	version := r.Byte()
	if version < 1 || version > cursorVersion {
		r.Fail("unknown version %d", version)
	}
	c := cursor{incarnation: r.Uint(), alarms: r.Uint()}
	if version > 1 {
		r.Fill(c.network[:])
		c.manifest, c.byDefault, c.used = r.Uint(), r.Uint(), r.Int()
	}
	seen := map[manifest.AuthorityID]bool{}
	c.places = wire.List(r, manifest.MaxAuthorities, func(r *wire.Reader) place {
		p := readPlace(r, version, c.used)
		if seen[p.authority] || p.authority >= manifest.MaxAuthorities {
			r.Fail("a place for authority %d", p.authority)
		}
		seen[p.authority] = true
		return p
	})
	return c
}

func readPlace(r *wire.Reader, version byte, used int64) place {
	p := place{authority: wire.ID[manifest.AuthorityID](r)}
	for _, slot := range p.marks() {
		if version == 1 && slot == &p.nextOverdue {
			p.shown = []uint64{max(r.Uint(), 1) - 1}
		}
		*slot = r.Uint()
	}
	var older []interval.Span
	p.earliest = p.first
	if version > 1 {
		p.earliest, p.begun = r.Uint(), time.Duration(r.Int())*time.Millisecond
		if version > 2 {
			p.dated = r.Int()
		}
		p.shown, older = readShown(r)
		next := uint64(0)
		p.early = wire.List(r, maxSpans, func(r *wire.Reader) earlySlot {
			e := earlySlot{p.first - r.Uint(), r.Bool()}
			if e.slot < next || e.slot >= p.first {
				r.Fail("slots out of order")
			}
			next = e.slot + 1
			return e
		})
	}
	end := p.first
	p.done = wire.List(r, maxSpans, func(r *wire.Reader) (s span) {
		s.From = end + r.Uint()
		s.Below = s.From + r.Uint()
		if into := r.Uint(); version > 1 && into > 0 && into <= s.From-end {
			s.awaits = end + into - 1
		}
		if s.From < end || s.Below <= s.From {
			r.Fail("slots out of order")
		}
		end = s.Below
		return s
	})
	if p.failures = (failures{passed: interval.Span{From: p.first, Below: end}, forgottenBelow: end, toldUntil: used}); version > 3 {
		p.failures = readFailures(r, p.first)
	}
	p.failures.older = older
	return p
}

func readShown(r *wire.Reader) (shown []uint64, older []interval.Span) {
	steps, last := wire.List(r, maxSpans, (*wire.Reader).Uint), uint64(0)
	for at, step := range steps {
		if last += step; step >= pastEverySlot/2 && last >= pastEverySlot {
			return shown, readOlder(steps[at+1:])
		}
		shown = append(shown, last)
	}
	return shown, nil
}
