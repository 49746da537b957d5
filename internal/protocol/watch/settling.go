package watch

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// No news of a voter is good news only if bad news would have come by now. A host that has just started, or come back within reach,
// has yet to report its faults and its lost links. So until it has settled, its silence says nothing of itself or of the hosts behind it.

// A host keeps starting if it has started restlessStarts times in a row, each within restlessFor of the last, and for as long after that.
const restlessStarts, restlessFor = 3, time.Minute

// starts is when a host was last heard to have started, and how many times in a row.
type starts struct {
	last  time.Duration
	inRow int
}

// linksTake is how long a starting host needs to report the links that it lacks.
func (w *Watch) linksTake() time.Duration {
	return startupGrace + w.reportGap() + lostAfterUnconnected*tick
}

// unsettle gives a host the time to repeat its report, or to make its first.
func (w *Watch) unsettle(host core.HostID) {
	w.reach.settlesAt[host], w.reach.witnessed = w.env.Now()+max(slowStart, w.repeatGap())+2*tick, nil
}

func (w *Watch) settled(host core.HostID) bool {
	return w.env.Now() >= w.reach.settlesAt[host] && !w.keepsStarting(host)
}

func (w *Watch) keepsStarting(host core.HostID) bool {
	s := w.starts[host]
	return s.inRow >= restlessStarts && w.env.Now() < s.last+restlessFor
}

// KeepStarting returns the hosts that start again and again. They may never be away for long enough to show as down.
func (w *Watch) KeepStarting() []core.HostID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.starts)), func(host core.HostID) bool {
		return !w.keepsStarting(host) || !w.env.Manifest().Active(host)
	})
}

// witnessed returns the hosts whose loss this one would have heard of, since no host that is quarantined or unsettled lies between.
func (w *Watch) witnessed() wire.Bits {
	if w.reach.witnessed == nil {
		w.reach.witnessed = w.flood(w.reach.lost, func(host core.HostID) bool { return w.env.Standing.Quarantined(host) || !w.settled(host) })
	}
	return w.reach.witnessed
}

// hostRestarted drops what was said of a host's last incarnation, and by it.
func (w *Watch) hostRestarted(host core.HostID) {
	if host == w.env.Self {
		return
	}
	started, s, now := !w.rekeyed[host], w.starts[host], w.env.Now()
	delete(w.rekeyed, host)
	if now >= s.last+restlessFor {
		s.inRow = 0
	}
	if s.last = now; started {
		s.inRow++
	}
	w.starts[host], w.troubledAt[host] = s, w.env.Wall()
	w.unsettle(host)
	w.showedLife(host)
	w.keepLostLinks(host)
	delete(w.reports, host)
	delete(w.audience.watchers, host)
	for _, neighbour := range w.env.Manifest().Neighbours(host) {
		if held := w.reports[neighbour]; held != nil && started {
			held.Lost = slices.DeleteFunc(held.Lost, func(lost core.HostID) bool { return lost == host })
		}
	}
	w.repeatSoon()
}

// keepLostLinks lets no start bring another host back. A neighbour that somebody has lost stays lost to the restarted host too, until that
// has had the time to say so. One that keeps starting never has, so the same goes for a neighbour that seems to be within reach only through such hosts.
func (w *Watch) keepLostLinks(restarted core.HostID) {
	if w.env.Standing.Quarantined(restarted) {
		return
	}
	for _, other := range w.env.Manifest().Neighbours(restarted) {
		if w.lostBySome(other) && (w.Reach(other) != Reached || w.keepsStarting(restarted) && w.hangsOnRestless(other)) {
			w.lostUntil[[2]core.HostID{restarted, other}] = w.env.Now() + w.linksTake()
		}
	}
}

func (w *Watch) lostBySome(host core.HostID) bool {
	return host != w.env.Self && slices.ContainsFunc(w.env.Manifest().Neighbours(host), func(by core.HostID) bool {
		_, kept := w.lostUntil[[2]core.HostID{by, host}]
		held := w.reports[by]
		return kept || held != nil && slices.Contains(held.Lost, host) && !w.env.Standing.Quarantined(by)
	})
}

func (w *Watch) hangsOnRestless(host core.HostID) bool {
	return !w.keepsStarting(host) && !w.flood(w.reach.lost, w.keepsStarting).Has(int(host))
}

// showedLife ends the presumption that a host's links are lost.
func (w *Watch) showedLife(host core.HostID) {
	maps.DeleteFunc(w.lostUntil, func(link [2]core.HostID, _ time.Duration) bool { return link[1] == host })
}

// countsOnSilence reports whether a voter seems well only because nothing could have been heard, and has not just been in a tally.
func (j *judge) countsOnSilence() bool {
	w := j.w
	last, _ := j.Last()
	fresh := last.term == j.spec().Term && w.env.Wall().Sub(last.Opened) < lostAfterSilence*tick
	for at, member := range j.electorate.Members {
		host := member.Host
		voted := fresh && last.counted.Has(at) && !w.TroubledSince(host, last.Opened) && !w.keepsStarting(host)
		witnessed := w.env.Now() >= w.linksTake() && w.settled(host) && w.witnessed().Has(int(host))
		if !voted && !witnessed && !slices.Contains(j.Missing, host) {
			return true
		}
	}
	return false
}
