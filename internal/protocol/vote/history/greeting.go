package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// absenteeWait is how long after its start a host waits for absent voters, who may hold a lock that it has forgotten.
	absenteeWait = time.Hour
	// clockMargin is how far behind this host's a peer's clock may be, and still bear it out.
	clockMargin = 5 * time.Second
)

// A greeting shows which marks a host holds. Its answer has the newer ones, and what the peer knows of the time.
// Neighbours greet each other to spread marks. A host greets its fellow voters when it starts, and when its clock jumps.
type greeting struct {
	canvass *canvass
	due     bool
	answers map[core.HostID]welcome
	// spreading holds the neighbours that are being greeted. An entry is true if that must be done once more.
	spreading map[core.HostID]bool
}

// welcome is the answer to a greeting.
type welcome struct {
	passed Spans
	// behind is set if the peer's clock is behind this host's.
	behind bool
}

func (h *History) greetingQuery() query {
	var w wire.Writer
	w.Count(len(h.env.Manifest().Authorities))
	for id := range h.env.Manifest().Authorities {
		for _, mark := range h.Log(manifest.AuthorityID(id)).marks.best {
			mark.rank().Put(&w)
		}
	}
	return query{kind: kindGreeting, body: w}
}

func (h *History) onGreeting(asker core.HostID, r *wire.Reader, answer respond) {
	theirs := wire.List(r, manifest.MaxAuthorities, func(r *wire.Reader) [numStages]rank { return [...]rank{readRank(r), readRank(r)} })
	if r.Finish() != nil {
		return
	}
	var newer []*Mark
	lacking := false
	for id, ranks := range theirs[:min(len(theirs), len(h.env.Manifest().Authorities))] {
		best := h.Log(manifest.AuthorityID(id)).marks.best
		for stage, mark := range best {
			if mark.rank().above(ranks[stage]) {
				newer = append(newer, mark)
			}
		}
		lacking = lacking || ranks[Synced].above(best[Synced].rank())
	}
	if lacking && slices.Contains(h.neighbours(), asker) {
		h.greetNeighbour(asker)
	}
	var w wire.Writer
	w.Bool(len(newer) > maxMarks)
	w.Int(h.env.Wall().UnixMilli())
	h.clock.passed().Put(&w)
	answer(newer[:min(len(newer), maxMarks)], w)
}

func (h *History) neighbours() []core.HostID { return h.env.Manifest().Neighbours(h.env.Self) }

// greetNeighbour has this host and a neighbour learn each other's marks.
func (h *History) greetNeighbour(neighbour core.HostID) {
	g := &h.greeting
	if g.spreading == nil {
		g.spreading = map[core.HostID]bool{}
	}
	_, busy := g.spreading[neighbour]
	g.spreading[neighbour] = busy
	if busy {
		return
	}
	// The pause gathers the marks that come together, and bounds what a neighbour gets by showing marks that it does not hold.
	h.env.After(firstRetry, func() {
		g.spreading[neighbour] = false
		h.ask(asking{h.greetingQuery(), neighbour, func() bool { return true }, false, func(r *wire.Reader) {
			again := g.spreading[neighbour]
			delete(g.spreading, neighbour)
			if again || (r != nil && r.Bool()) {
				h.env.After(time.Second, func() { h.greetNeighbour(neighbour) })
			}
		}})
	})
}

// greetVoters begins anew to greet the voters of all the authorities that this host follows.
func (h *History) greetVoters() {
	g := &h.greeting
	if g.due {
		return
	}
	g.due = true
	h.env.After(0, func() {
		g.canvass.stop()
		c := &canvass{History: h, query: h.greetingQuery(), gap: backgroundGap, onAnswer: h.onWelcome}
		g.canvass, g.answers, g.due = c, map[core.HostID]welcome{}, false
		var voters []core.HostID
		h.each(func(l *Log) {
			if a, err := l.newest(); err == nil {
				voters = append(voters, hostsOf(a)...)
			}
		})
		c.add(voters)
		h.env.After(absenteeWait, func() {
			if g.canvass == c && c.lenient {
				c.stop()
			}
		})
	})
}

func (h *History) onWelcome(host core.HostID, r *wire.Reader) bool {
	more, wall, passed := r.Bool(), time.UnixMilli(r.Int()), readSpans(r)
	g := &h.greeting
	if r.Finish() != nil || more || len(passed) > maxRuns {
		g.canvass.query = h.greetingQuery()
		return false
	}
	behind := wall.Before(h.env.Wall().Add(-clockMargin))
	g.answers[host] = welcome{passed, behind}
	h.each(func(l *Log) {
		if a, err := l.newest(); err == nil {
			l.welcomed(a, host)
		}
	})
	g.canvass.lenient = !h.any(func(l *Log) bool { return !l.informed })
	return true
}

// welcomed draws what follows from the answers of an authority's voters, after one more.
func (l *Log) welcomed(a tally.Agreement, host core.HostID) {
	answers := l.greeting.answers
	if _, votes := a.Member(host); !votes {
		return
	}
	answered := membersWhere(a, func(host core.HostID) bool {
		_, ok := answers[host]
		return ok
	})
	l.informed = l.informed || l.othersSuffice(a, answered)
	if !a.IsQuorum(answered) {
		return
	}
	if a.IsQuorum(membersWhere(a, func(host core.HostID) bool {
		answer, ok := answers[host]
		return ok && !answer.behind
	})) {
		l.clock.confirm()
	}
	for _, span := range answers[host].passed {
		l.adoptPassed(a, span.From)
	}
	if answered.Count() == len(a.Members) && l.pledges.allHeardAt == 0 {
		l.pledges.allHeardAt = l.env.Now()
	}
}

// adoptPassed believes that the time from a given one on has passed, for as far as some honest voter says so.
func (l *Log) adoptPassed(a tally.Agreement, from uint64) {
	reach := func(host core.HostID) uint64 {
		for _, span := range l.greeting.answers[host].passed {
			if span.From <= from && from < span.Below {
				return span.Below
			}
		}
		return 0
	}
	l.clock.adopt(Span{from, vouchedFor(a, reach)})
}
