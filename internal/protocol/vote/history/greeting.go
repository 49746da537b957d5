package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// A host greets sampleSize voters of each of its authorities, and as many more whenever all those have had their time, until so many have
	// answered, and over two thirds of those greeted. In a large electorate, to greet them all would cost its square after a blackout.
	sampleSize = 12
	// clockMargin is how far behind this host's a peer's clock may be, and still bear it out.
	clockMargin = 5 * time.Second
	// votersSkew is how far apart the clocks of hosts that vote together can be.
	votersSkew = time.Second
	// maxUptimeMs is the most of a greeter's uptime that counts. To count less only shows it more.
	maxUptimeMs = 600_000
)

// A greeting shows which marks a host holds. Its answer has the newer ones, what the peer knows of the time, and which authorities had saved anything before the greeter started.
// A host greets its fellow voters when it starts, and when its clock jumps. So does an archiver, whose receipts rest on the time that has passed.
type greeting struct {
	canvass *canvass
	due     bool
	answers map[core.HostID]welcome
	// sampled holds the authorities of which enough voters have answered.
	sampled wire.Bits
}

// welcome is the answer to a greeting.
type welcome struct {
	passed Spans
	// used holds the authorities of which the peer knows a mark, or a tally from before this host started.
	used wire.Bits
	// behind is set if the peer's clock is behind this host's.
	behind bool
}

func (h *History) greetingQuery() query {
	var w wire.Writer
	w.Uint(uint64(h.env.Now().Milliseconds()))
	w.Count(len(h.env.Manifest().Authorities))
	for id := range h.env.Manifest().Authorities {
		for _, mark := range h.Log(manifest.AuthorityID(id)).marks.best {
			mark.rank().Put(&w)
		}
	}
	return query{kind: kindGreeting, body: w}
}

func (h *History) onGreeting(r *wire.Reader, answer respond) {
	started := h.env.Wall().Add(-time.Duration(min(r.Uint(), maxUptimeMs)) * time.Millisecond)
	theirs := wire.List(r, manifest.MaxAuthorities, func(r *wire.Reader) [numStages]rank { return [...]rank{readRank(r), readRank(r)} })
	if r.Finish() != nil {
		return
	}
	var newer []*Mark
	for id, ranks := range theirs[:min(len(theirs), len(h.env.Manifest().Authorities))] {
		for stage, mark := range h.Log(manifest.AuthorityID(id)).marks.best {
			if mark.rank().above(ranks[stage]) {
				newer = append(newer, mark)
			}
		}
	}
	var w wire.Writer
	w.Bool(len(newer) > maxMarks)
	w.Int(h.env.Wall().UnixMilli())
	h.clock.passed().Put(&w)
	var used wire.Bits
	for id := range h.env.Manifest().Authorities {
		if l := h.Log(manifest.AuthorityID(id)); !l.unusedIn(Span{From: 0, Below: l.spec().SlotAt(started.Add(votersSkew)) + 1}) {
			used.Add(id)
		}
	}
	w.Bytes(used)
	answer(newer[:min(len(newer), maxMarks)], w)
}

// unsampled returns the authorities that this host follows or archives, and of which too few voters have answered.
func (h *History) unsampled() (logs []*Log) {
	for id := range h.env.Manifest().Authorities {
		l := h.Log(manifest.AuthorityID(id))
		if (l.rounds != nil || (h.archives() && !l.spec().Retired)) && !h.greeting.sampled.Has(id) {
			logs = append(logs, l)
		}
	}
	return logs
}

// greetVoters begins anew to greet the voters of all the authorities that this host follows or archives.
func (h *History) greetVoters() {
	g := &h.greeting
	if g.due {
		return
	}
	g.due = true
	h.env.After(0, func() {
		g.canvass.stop()
		c := &canvass{History: h, query: h.greetingQuery(), renew: h.greetingQuery, gap: backgroundGap, onAnswer: h.onWelcome}
		g.canvass, g.answers, g.due = c, map[core.HostID]welcome{}, false
		g.sampled = nil
		h.widen(c, h.env.Rand.Perm(len(h.env.Manifest().Hosts)), sampleSize)
	})
}

// widen greets the first few voters of each authority that has not given enough answers. All
// authorities draw in the same secret order, so that they share most of their samples.
func (h *History) widen(c *canvass, order []int, few int) {
	if c.stopped {
		return
	}
	more := false
	for _, l := range h.unsampled() {
		a, err := l.Newest()
		if err != nil {
			continue
		}
		var voters []core.HostID
		for i := 0; i < len(order) && len(voters) <= few; i++ {
			host := core.HostID(order[i])
			if _, votes := a.Member(host); votes && host != h.env.Self {
				voters = append(voters, host)
			}
		}
		c.add(voters[:min(few, len(voters))])
		more = more || few < len(voters)
		l.welcomed(a)
	}
	var again func()
	again = func() {
		if c.untried > 0 && !c.stopped { // To greet faster than the answers come would keep the sample from ever being whole.
			h.env.After(hedgeAfter/4, again)
		} else {
			h.widen(c, order, few+sampleSize)
		}
	}
	if more {
		h.env.After(answerWait, again)
	}
}

func (h *History) onWelcome(host core.HostID, r *wire.Reader) bool {
	more, wall, passed, used := r.Bool(), time.UnixMilli(r.Int()), interval.ReadSet(r), r.Bits(manifest.MaxAuthorities)
	g := &h.greeting
	if r.Finish() != nil || more || len(passed) > maxRuns {
		return false
	}
	behind := wall.Before(h.env.Wall().Add(-clockMargin))
	g.answers[host] = welcome{passed, used, behind}
	for _, l := range h.unsampled() {
		if a, err := l.Newest(); err == nil {
			l.welcomed(a)
		}
	}
	g.canvass.lenient = !h.any(func(l *Log) bool { return !l.informed })
	if len(h.unsampled()) == 0 {
		g.canvass.stop()
	}
	return true
}

// welcomed draws what follows from the answers of an authority's voters, once they are enough.
func (l *Log) welcomed(a tally.Agreement) {
	var answers []welcome
	answered := membersWhere(a, func(host core.HostID) bool {
		answer, ok := l.greeting.answers[host]
		if ok {
			answers = append(answers, answer)
		}
		return ok
	})
	// Relays choose which answers get through, so a sample counts only if most of it has answered.
	asked := among(a, l.greeting.canvass.asked)
	// Where a quorum needs this host, it makes do with the rest of that quorum, and goes on greeting the absent.
	sampled := len(answers) >= sampleSize && 3*len(answers) > 2*asked.Count()
	silent := slices.ContainsFunc(a.HostIDs(), func(host core.HostID) bool {
		_, ok := l.greeting.answers[host]
		return !ok && host != l.env.Self && l.inMesh(host)
	})
	if sampled || !silent || l.othersSuffice(a, answered) {
		l.greeting.sampled.Add(int(l.id))
	} else if self, votes := a.Member(l.env.Self); !votes || !a.IsQuorum(withMember(answered, self)) {
		return
	}
	if l.rounds != nil {
		if sampled && !slices.ContainsFunc(answers, func(w welcome) bool { return w.used.Has(int(l.id)) }) {
			l.beginUnused()
		}
		l.informed = true
	} else if len(answers) == 0 {
		return
	}
	most := len(answers)/2 + 1
	if len(answers) == 0 || len(slices.DeleteFunc(slices.Clone(answers), func(w welcome) bool { return w.behind })) >= most {
		l.clock.confirm()
	}
	for _, answer := range answers {
		for _, run := range answer.passed {
			l.clock.adopt(Span{From: run.From, Below: reachOfMost(answers, run.From, most)})
		}
	}
}

func withMember(members wire.Bits, member int) wire.Bits {
	members = slices.Clone(members)
	members.Add(member)
	return members
}

// reachOfMost returns how far so many of the answers say that the time from a given one on has passed.
func reachOfMost(answers []welcome, from uint64, most int) uint64 {
	reaches := make([]uint64, len(answers))
	for i, answer := range answers {
		if runs := answer.passed.Within(Span{From: from, Below: endOfTime}); len(runs) > 0 && runs[0].From == from {
			reaches[i] = runs[0].Below
		}
	}
	slices.Sort(reaches)
	return reaches[len(reaches)-most]
}
