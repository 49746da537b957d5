package follow

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// maxFailures is how many delivered failures a place remembers.
const maxFailures = 64

// failures tells a failure in a slot that a place has passed as empty from one that it has been given. No tally can turn up in such a slot.
type failures struct {
	// passed holds every slot that was passed, and given ones between them.
	passed interval.Span
	// given holds the slots of all delivered failures from forgottenBelow on, in rising order.
	given          []uint64
	forgottenBelow uint64
	// Each earlier failure that was certified by toldUntil, in Unix seconds, has been delivered or named.
	toldUntil int64
}

func (x *failures) has(slot uint64) bool {
	_, has := slices.BinarySearch(x.given, slot)
	return has
}

func (x *failures) give(slot uint64, now int64) {
	at, has := slices.BinarySearch(x.given, slot)
	if has || slot < x.forgottenBelow {
		x.toldUntil = max(x.toldUntil, now)
		return
	}
	if x.given = slices.Insert(x.given, at, slot); len(x.given) > maxFailures {
		x.given, x.forgottenBelow, x.toldUntil = x.given[1:], x.given[0]+1, now
	}
}

func (x *failures) put(w *wire.Writer, first uint64) {
	// A place that has passed nothing and met no failure takes five bytes.
	for _, slot := range []uint64{x.passed.From, x.passed.Below, x.forgottenBelow} {
		w.Uint(max(slot+1, first) - first)
	}
	w.Int(x.toldUntil)
	last := uint64(0)
	wire.PutList(w, x.given, func(w *wire.Writer, slot uint64) {
		w.Uint(slot - last)
		last = slot
	})
}

func readFailures(r *wire.Reader, first uint64) (x failures) {
	for _, slot := range []*uint64{&x.passed.From, &x.passed.Below, &x.forgottenBelow} {
		if offset := r.Uint(); offset > 0 {
			*slot = first + offset - 1
		}
	}
	x.toldUntil = r.Int()
	last := uint64(0)
	x.given = wire.List(r, maxFailures, func(r *wire.Reader) uint64 {
		last += r.Uint()
		return last
	})
	return x
}
