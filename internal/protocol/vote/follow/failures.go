package follow

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A place lists its last maxFailures delivered failures one by one, and up to maxOlder runs of others.
const maxFailures, maxOlder = 64, 128

// failures tells a failure in a slot that a place has passed as empty from one that it has been given. No tally can turn up in such a slot.
type failures struct {
	// passed holds every slot that was passed, and given ones between them.
	passed interval.Span
	// given holds the slots of all delivered failures from forgottenBelow on, in rising order.
	given          []uint64
	forgottenBelow uint64
	// Each earlier failure that was certified by toldUntil, in Unix seconds, has been delivered or named.
	toldUntil int64
	// older holds some of the delivered failures before forgottenBelow. The run that was last added to comes last.
	older []interval.Span
}

func (x *failures) has(slot uint64) bool {
	_, has := slices.BinarySearch(x.given, slot)
	return has || slices.ContainsFunc(x.older, func(run interval.Span) bool { return run.Has(slot) })
}

// listed returns the slots of all failures that are known to be delivered.
func (x *failures) listed() interval.Set {
	runs := slices.Clone(x.older)
	for _, slot := range x.given {
		runs = append(runs, interval.Span{From: slot, Below: slot + 1})
	}
	return interval.Set(runs).With()
}

// keepOlder goes by the time of delivery and not by slot, since it is the late failures that hosts ask about.
func (x *failures) keepOlder(slot uint64) {
	run := interval.Span{From: slot, Below: slot + 1}
	others := slices.DeleteFunc(slices.Clone(x.older), func(old interval.Span) bool {
		touches := old.From <= slot+1 && slot <= old.Below
		if touches {
			run = run.Hull(old)
		}
		return touches
	})
	x.older = slices.Concat(others[max(0, len(others)+1-maxOlder):], []interval.Span{run})
}

func (x *failures) give(slot uint64, now int64) {
	at, has := slices.BinarySearch(x.given, slot)
	if slot < x.forgottenBelow {
		x.keepOlder(slot)
	}
	if has || slot < x.forgottenBelow {
		x.toldUntil = max(x.toldUntil, now)
		return
	}
	if x.given = slices.Insert(x.given, at, slot); len(x.given) > maxFailures {
		x.keepOlder(x.given[0])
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

// The older runs travel at the end of a place's list of shown motions, behind a step that leads past every slot. A host that
// knows nothing of them carries them on unread, so a cursor still serves after a way back.
const pastEverySlot = 1 << 62

// olderSteps returns those steps of that list.
func (x *failures) olderSteps() (steps []uint64) {
	last := uint64(0)
	for i, run := range x.older {
		if i == 0 {
			steps = append(steps, pastEverySlot)
		}
		if run.From >= last { // The lowest bit is the sign.
			steps = append(steps, 2*(run.From-last))
		} else {
			steps = append(steps, 2*(last-run.From)+1)
		}
		steps, last = append(steps, run.Below-run.From), run.From
	}
	return steps
}

// readOlder is given the steps after the first.
func readOlder(steps []uint64) (runs []interval.Span) {
	for from := uint64(0); len(steps) >= 2 && len(runs) < maxOlder; steps = steps[2:] {
		if steps[0]%2 == 0 {
			from += steps[0] / 2
		} else {
			from -= steps[0] / 2
		}
		if run := (interval.Span{From: from, Below: from + steps[1]}); !run.Empty() {
			runs = append(runs, run)
		}
	}
	return runs
}
