package follow

import (
	"math/rand/v2"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// maxWishes bounds a line. A newcomer then takes the place of one at random, whose follower will ask again.
const maxWishes = 64

// wishes is a line of the slots that followers lack. Each keeps its turn whether or not its follower is attached, so polls and streams fare alike.
type wishes []wish

// wish lasts until a read brings an outcome for it, or none of it is left to read.
type wish struct{ all, left interval.Set }

func (w wish) includes(slots interval.Set) bool {
	return !slices.ContainsFunc(slots, func(s interval.Span) bool { return w.all.Skip(s.From) < s.Below })
}

// add puts slots in line, unless an earlier wish includes them.
func (line *wishes) add(slots interval.Set, random *rand.Rand) {
	if len(slots) == 0 || slices.ContainsFunc(*line, func(w wish) bool { return w.includes(slots) }) {
		return
	}
	if len(*line) < maxWishes {
		*line = append(*line, wish{slots, slots})
	} else {
		(*line)[random.IntN(maxWishes)] = wish{slots, slots}
	}
}

// next returns what is left of the first wish that is still worth a read, or nil, and sends that to the back. trim drops what is not.
func (line *wishes) next(trim func(interval.Set) interval.Set) interval.Set {
	for len(*line) > 0 {
		first := (*line)[0]
		if *line, first.left = (*line)[1:], trim(first.left); len(first.left) > 0 {
			*line = append(*line, first)
			return first.left
		}
	}
	return nil
}

// grant strikes off the slots that have been read.
func (line *wishes) grant(read interval.Span, results []round.Result) {
	for i := range *line {
		w := &(*line)[i]
		if slices.ContainsFunc(results, func(r round.Result) bool { return r.Record != nil && w.left.Has(r.Slot) }) {
			w.left = nil
		}
		w.left = w.left.Without(read)
	}
	*line = slices.DeleteFunc(*line, func(w wish) bool { return len(w.left) == 0 })
}

func (line *wishes) startOver() {
	for i, w := range *line {
		(*line)[i].left = w.all
	}
}
