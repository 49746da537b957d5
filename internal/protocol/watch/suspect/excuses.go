package suspect

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An honest relay loses packets when it stalls, or a link of it is full, lags or is reset. Only it knows, so each echo says so. A liar
// gains little by that, since it could as well pass the tests: one that keeps making excuses is named for them.

const (
	// An echo tells the latest maxExcuses of the last excusesKept.
	maxExcuses, excusesKept = 16, time.Minute
	// A link is full if what waits for it takes fullFor, or is fullBytes where no rate is known.
	fullFor, fullBytes = 250 * time.Millisecond, 256 << 10
	// A relay is named after namedExcuses episodes, and the suspicion is repeated after lastingExcuses. The count starts anew after excusesLapse.
	namedExcuses, lastingExcuses, excusesLapse = 3, int(Lasts / episodeGap), 3 * time.Minute
)

// LagsAfter is how late heartbeats must be to show a queue that a relay cannot see: in a modem, or in the host beyond.
const LagsAfter = 1500 * time.Millisecond

// cause is a set of reasons for a loss. The bits are part of the wire format.
type cause byte

const (
	strained cause = 1 << iota
	linkFull
	linkReset
	linkLags
	anyCause = strained | linkFull | linkReset | linkLags
)

// excuse is a host's word on its link to another, or on itself.
type excuse struct {
	by, other core.HostID
	cause     cause
}

// episodes counts occasions that are at least episodeGap apart.
type episodes struct {
	count int
	at    time.Duration
}

func (e *episodes) add(now time.Duration) {
	if e.count == 0 || now >= e.at+episodeGap {
		e.count, e.at = e.count+1, now
	}
}

// excuses is a Lookout's part for them.
type excuses struct {
	// own and others hold when each last applied.
	own, others map[excuse]time.Duration
	// toldAt is when each host last echoed, and used how often its excuses have been needed.
	toldAt map[core.HostID]time.Duration
	used   map[core.HostID]*episodes
}

func (l *Lookout) noteOwn(other core.HostID, c cause) {
	l.own[excuse{l.env.Self, other, c}] = l.env.Now()
}

// noteStrain is also called between ticks, since the probes that waited through a stall come before the next.
func (l *Lookout) noteStrain() {
	if l.env.Now()-l.tickedAt > stalledAfter || l.env.Overload() > 0 || l.env.ShortOfCPU() {
		l.strainedAt = l.env.Now()
		l.noteOwn(l.env.Self, strained)
	}
}

func (l *Lookout) noteLinks() {
	m := l.env.Manifest()
	for _, host := range m.Neighbours(l.env.Self) {
		most := fullBytes
		for _, rate := range []int{int(min(m.Line(l.env.Self, host).Rate/8, 1<<30)), l.env.Links.Rate(host)} {
			if rate > 0 {
				most = min(most, rate/int(time.Second/fullFor))
			}
		}
		if l.relay.Queued(host) > most {
			l.noteOwn(host, linkFull)
		}
		if l.links.Lags(host) {
			l.noteOwn(host, linkLags)
		}
	}
}

func (l *Lookout) forgetExcuses() {
	now := l.env.Now()
	maps.DeleteFunc(l.own, func(_ excuse, at time.Duration) bool { return now-at > excusesKept })
	maps.DeleteFunc(l.others, func(_ excuse, at time.Duration) bool { return now-at > excusesKept+leadLife })
	maps.DeleteFunc(l.used, func(_ core.HostID, e *episodes) bool { return now-e.at > excusesLapse })
}

// told is an excuse as an echo carries it.
type told struct {
	other core.HostID
	cause cause
	age   time.Duration
}

func (l *Lookout) putExcuses(w *wire.Writer) {
	l.noteStrain()
	var all []told
	for e, at := range l.own {
		all = append(all, told{e.other, e.cause, min(l.env.Now()-at, excusesKept)})
	}
	slices.SortFunc(all, func(a, b told) int {
		return cmp.Or(cmp.Compare(a.age, b.age), cmp.Compare(a.other, b.other), cmp.Compare(a.cause, b.cause))
	})
	wire.PutList(w, all[:min(len(all), maxExcuses)], func(w *wire.Writer, t told) {
		wire.PutID(w, t.other)
		w.Byte(byte(t.cause))
		w.Count(int(t.age / time.Second))
	})
}

func readExcuses(r *wire.Reader) []told {
	return wire.List(r, maxExcuses, func(r *wire.Reader) told {
		return told{wire.ID[core.HostID](r), cause(r.Byte()), time.Duration(r.Below(int(excusesKept/time.Second)+1)) * time.Second}
	})
}

func (l *Lookout) takeExcuses(by core.HostID, all []told) {
	m, now := l.env.Manifest(), l.env.Now()
	for _, t := range all {
		if t.cause == strained && t.other == by || (t.cause == linkFull || t.cause == linkReset || t.cause == linkLags) && m.Active(t.other) && m.Linked(by, t.other) {
			e := excuse{by, t.other, t.cause}
			if last, known := l.others[e]; !known || last < now-t.age { // Echoes may overtake each other.
				l.others[e] = now - t.age
			}
		}
	}
}

// toldSince reports whether each other host of a path has had the chance to make excuses for a time.
func (l *Lookout) toldSince(path core.Path, since time.Duration) bool {
	return !slices.ContainsFunc(path[1:], func(host core.HostID) bool { return l.toldAt[host] <= since })
}

// excusesOn returns those of some causes that have applied to a path's hosts and links at or after a time.
func (l *Lookout) excusesOn(path core.Path, since time.Duration, causes cause) (found []excuse) {
	for at, by := range path {
		table := l.others
		if by == l.env.Self {
			table = l.own
		}
		for _, other := range path[max(0, at-1):min(len(path), at+2)] {
			for c := strained; c <= linkLags; c <<= 1 {
				if last, ok := table[excuse{by, other, c}]; ok && c&causes != 0 && last >= since {
					found = append(found, excuse{by, other, c})
				}
			}
		}
	}
	return found
}

// chargeExcuses counts a lead against the relays whose excuses alone explain it.
func (l *Lookout) chargeExcuses(d *lead, all []excuse) {
	if slices.ContainsFunc(all, func(e excuse) bool { return e.by == l.env.Self || e.by == d.Path[len(d.Path)-1] }) {
		return
	}
	for _, e := range slices.CompactFunc(all, func(a, b excuse) bool { return a.by == b.by }) {
		used := core.Entry(l.used, e.by)
		if used.add(l.env.Now()); used.count >= namedExcuses {
			l.note(finding{host: e.by, harm: ExcusedLosses, count: d.Count, weight: 1, slight: used.count < lastingExcuses})
		}
	}
}
