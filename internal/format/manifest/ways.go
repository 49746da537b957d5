package manifest

import (
	"cmp"
	"slices"
	"time"
)

// shortBytes is about what a short request or its answer takes of a link, with its frame.
const shortBytes = 512

// Way is what the declared lines make of a request and its answer. It leaves out all work, and is zero where nothing is declared.
type Way struct {
	// Trip is how long a short request and its answer take on idle lines.
	Trip time.Duration
	// Rate is that of the thinnest line, or 0.
	Rate int64
	// Queue is how long the requests that go with it, or their answers, hold the line on which that takes longest.
	Queue time.Duration
}

// Way returns that of one request on a path.
func (b *Body) Way(path []HostID) (w Way) {
	for i := 1; i < len(path); i++ {
		line := b.Line(path[i-1], path[i])
		if w.Trip += 2 * line.Time(shortBytes); line.Rate > 0 {
			w.Rate = min(cmp.Or(w.Rate, line.Rate), line.Rate)
		}
	}
	return w
}

// Ways returns the median and the longest way, of requests that leave on all the paths at once.
func (b *Body) Ways(paths [][]HostID) (median, longest Way) {
	if len(paths) == 0 {
		return median, longest
	}
	crossings := map[Link]int{}
	for _, path := range paths {
		for i := 1; i < len(path); i++ {
			crossings[Between(path[i-1], path[i])]++
		}
	}
	ways := make([]Way, len(paths))
	for at, path := range paths {
		ways[at] = b.Way(path)
		for i := 1; i < len(path); i++ {
			link := Between(path[i-1], path[i])
			ways[at].Queue = max(ways[at].Queue, Way{Rate: b.Lines[link].Rate}.Short(crossings[link]))
		}
	}
	slices.SortStableFunc(ways, func(x, y Way) int { return cmp.Compare(x.Lag(), y.Lag()) })
	return ways[len(ways)/2], ways[len(ways)-1]
}

// Carry returns how long so many bytes hold the thinnest line, if they get two thirds of it.
func (w Way) Carry(bytes int) time.Duration { return Line{Rate: w.Rate}.Time(bytes) * 3 / 2 }

// Short is Carry for so many short requests.
func (w Way) Short(requests int) time.Duration { return w.Carry(requests * shortBytes) }

// Lag returns how long the answer takes.
func (w Way) Lag() time.Duration { return w.Trip + w.Queue }
