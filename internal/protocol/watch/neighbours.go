package watch

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Silence is counted in ticks, and not in time, so a host that was itself paused blames nobody for it.
const (
	// A neighbour is lost after so many ticks without a frame, or without a connection.
	lostAfterSilence, lostAfterUnconnected = 7, 2

	// Voters ignore a motion from further ahead than half its deadline, within these limits.
	minTolerance, maxTolerance = 250 * time.Millisecond, 2 * time.Second
	// maxLead keeps sums of leads from overflowing.
	maxLead = 100 * 365 * 24 * time.Hour
)

// The flags of a heartbeat are part of the wire format.
const beatConfirmed, beatMisses = 1, 2

// neighbour is what this host has lately heard over one link.
type neighbour struct {
	silent, unconnected int
	met                 bool
	// greeted says that a heartbeat has been sent over this connection, and barren that no frame has come over it.
	greeted, barren bool
	// lead is this host's clock when the last heartbeat came, less the time in it. theirLead is the same at the other end.
	// A delay only adds to each, so one that is negative proves that its host's clock is behind by at least that much.
	lead, theirLead time.Duration
	heard           bool
	// confirmed says that another of its neighbours agrees with its clock.
	confirmed bool
	// misses says that this host's heartbeat was overdue there.
	misses bool
	// It was last sent a heartbeat at beatAt. Its own last came at heardAt, unless the connection began then.
	beatAt, heardAt time.Duration
}

// behind returns by how much, at the least, this host's clock is behind the neighbour's. It is negative if it is ahead.
func (n *neighbour) behind() time.Duration { return max(-n.lead, 0) - max(-n.theirLead, 0) }

func (w *Watch) neighbour(host core.HostID) *neighbour { return core.Entry(w.neighbours, host) }

// linkUp trusts a new connection, unless the last brought nothing: a link whose connections all end at once is down.
func (w *Watch) linkUp(host core.HostID) {
	n, unconnected := w.neighbour(host), 0
	if n.barren {
		unconnected = n.unconnected + 1
	}
	*n = neighbour{met: true, barren: true, unconnected: unconnected, heardAt: w.env.Now()}
	w.repeatSoon()
}

// heardFrom takes any frame as a sign of life, since a full link may hold heartbeats back.
func (w *Watch) heardFrom(host core.HostID) {
	n := w.neighbour(host)
	if n.silent = 0; n.barren && w.relay.Up(host) {
		n.barren, n.unconnected = false, 0
	}
}

// beats reports whether heartbeats cross a link. Nothing but proofs passes to or from a quarantined host.
func (w *Watch) beats(host core.HostID) bool {
	return w.relay.Up(host) && !w.env.Standing.Quarantined(host) && !w.env.Standing.Quarantined(w.env.Self)
}

// countSilence also sends the heartbeats that cannot wait for the shared instant: a connection's first, and those that settle whose clock is wrong.
func (w *Watch) countSilence() {
	skewed := w.skewed()
	w.borneOut = w.borneOut || (len(w.agreeing(0)) > 0 && w.ClockError() == 0)
	for _, host := range w.env.Manifest().Neighbours(w.env.Self) {
		n := w.neighbour(host)
		if !w.relay.Up(host) {
			n.unconnected++
		} else if !w.beats(host) { // No frame need come.
			n.barren, n.unconnected = false, 0
		}
		if !w.beats(host) {
			n.silent, n.heard = 0, false
			continue
		}
		n.silent++
		if !n.greeted || len(skewed) > 0 {
			w.beat(host)
		}
	}
}

func (w *Watch) beat(host core.HostID) {
	n, agreeing := w.neighbour(host), w.agreeing(0)
	packet := wire.Writer{kindHeartbeat}
	packet.Int(w.env.Wall().UnixMilli())
	packet.Int(n.lead.Milliseconds())
	var flags byte
	if len(agreeing) > 1 || (len(agreeing) == 1 && agreeing[0] != n) {
		flags |= beatConfirmed
	}
	if w.beatOverdue(host) {
		flags |= beatMisses
	}
	packet.Byte(flags)
	n.beatAt = w.env.Now()
	n.greeted = w.env.Net.Send(core.Path{w.env.Self, host}, core.PortWatch, core.ClassAudit, packet)
}

func (w *Watch) takeHeartbeat(from core.HostID, r *wire.Reader) {
	sent, theirLead, flags := r.Int(), r.Int(), r.Below(2*beatMisses)
	if r.Finish() != nil {
		return
	}
	w.env.HearClock(from, time.UnixMilli(sent))
	n := w.neighbour(from)
	*n = neighbour{
		met: true, greeted: n.greeted, beatAt: n.beatAt, heardAt: w.env.Now(), heard: true, confirmed: flags&beatConfirmed != 0, misses: flags&beatMisses != 0,
		lead:      min(max(w.env.Wall().Sub(time.UnixMilli(sent)), -maxLead), maxLead),
		theirLead: time.Duration(min(max(theirLead, -maxLead.Milliseconds()), maxLead.Milliseconds())) * time.Millisecond,
	}
}

// lost reports whether a link has been dead for long enough to tell others.
func (w *Watch) lost(host core.HostID) bool {
	n := w.neighbour(host)
	return n.silent >= w.silenceLimit(host) || (n.unconnected >= lostAfterUnconnected && (n.met || w.PastStartup()))
}

// Hears reports whether a neighbour is connected, and has not fallen silent.
func (w *Watch) Hears(host core.HostID) bool { return w.relay.Up(host) && !w.lost(host) }

// tolerance is how far clocks may differ before some authority's rounds suffer.
func (w *Watch) tolerance() time.Duration {
	least := maxTolerance
	for i := range w.env.Manifest().Authorities {
		if a := &w.env.Manifest().Authorities[i]; !a.Retired {
			least = min(least, a.Deadline/2)
		}
	}
	return max(least, minTolerance)
}

// compared returns the neighbours whose clocks are known.
func (w *Watch) compared() (hosts []core.HostID) {
	for _, host := range w.env.Manifest().Neighbours(w.env.Self) {
		if w.neighbour(host).heard && w.Hears(host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// agreeing returns the neighbours whose clocks are so far ahead of this host's, within the tolerance.
func (w *Watch) agreeing(behind time.Duration) (agreeing []*neighbour) {
	tolerance := w.tolerance()
	for _, host := range w.compared() {
		if n := w.neighbours[host]; (n.behind() - behind).Abs() <= tolerance {
			agreeing = append(agreeing, n)
		}
	}
	return agreeing
}

// support counts the neighbours that back a time, and one more if a host beyond them does.
func support(agreeing []*neighbour) int {
	for _, n := range agreeing {
		if n.confirmed {
			return len(agreeing) + 1
		}
	}
	return len(agreeing)
}

// ClockError returns how far this host's clock is behind a time that more hosts back than back its own, or 0.
// It is negative for a clock that is ahead. One lying neighbour cannot outvote a host that has another.
func (w *Watch) ClockError() (behind time.Duration) {
	most := 1 + support(w.agreeing(0))
	for _, host := range w.skewed() {
		other := w.neighbours[host].behind()
		if backers := support(w.agreeing(other)); backers > most {
			most, behind = backers, other
		}
	}
	return behind
}

// SlowFromStart returns how far this host's clock is behind, if it has been so ever since the start, as after a boot with no clock source.
// A clock that was once borne out is not overruled, or a few fast neighbours could end true orders.
func (w *Watch) SlowFromStart() time.Duration {
	if w.borneOut {
		return 0
	}
	return max(w.ClockError(), 0)
}

// skewed returns the neighbours whose clocks differ from this host's.
func (w *Watch) skewed() (hosts []core.HostID) {
	tolerance := w.tolerance()
	for _, host := range w.compared() {
		if w.neighbours[host].behind().Abs() > tolerance {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
