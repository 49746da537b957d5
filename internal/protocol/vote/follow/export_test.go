package follow

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const FewSpans, MaxSpans, MaxFailures = fewSpans, maxSpans, maxFailures

// WithFailures returns a cursor that has been given so many more failures, from a slot on.
func WithFailures(text string, from uint64, count int, now time.Time) string {
	c, _ := parseCursor(text)
	for i := range uint64(count) {
		c.places[0].failures.give(from+i, now.Unix())
	}
	return c.String()
}

// StillOwed returns a cursor that has yet to be given the outcome of a slot which it is past.
func StillOwed(text string, slot uint64) string {
	c, _ := parseCursor(text)
	p := &c.places[0]
	at := p.find(slot)
	parts := []span{p.done[at], {Span: interval.Span{From: slot + 1, Below: p.done[at].Below}}}
	parts[0].Below = slot
	p.done = slices.Replace(p.done, at, at+1, slices.DeleteFunc(parts, func(s span) bool { return s.Empty() })...)
	return c.String()
}

// FirstPlace returns how many runs a cursor's first place has, and the date of its beginning.
func FirstPlace(text string) (runs int, dated int64) {
	c, _ := parseCursor(text)
	return len(c.places[0].done), c.places[0].dated
}

// PresentCursor returns one of the first release's kind that begins now.
func (f *Feed) PresentCursor(id manifest.AuthorityID) string {
	return (&cursor{places: []place{f.present(id)}}).String()
}

// ShowMotion returns a cursor that has been shown the motion of a slot.
func (f *Feed) ShowMotion(text string, slot uint64) string {
	c, _ := parseCursor(text)
	f.takeMotion(&c.places[0], slot)
	return c.String()
}

func (f *Feed) ReadEmpty(id manifest.AuthorityID, slot uint64) bool {
	return f.fetcher.empty(id, interval.Span{From: slot, Below: slot + 1})
}

// WithoutOlder returns a cursor that lists no more failures than one of the last release.
func WithoutOlder(text string) string {
	c, _ := parseCursor(text)
	c.places[0].failures.older = nil
	return c.String()
}
