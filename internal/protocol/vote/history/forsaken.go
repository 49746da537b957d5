package history

import (
	"slices"
	"sort"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A term is also stranded once its hosts have handed all over and been retired. So a follower is told only of the forsaken
// slots: the stranded ones in which a tally may have been saved that nobody took over.

// Forsaken returns those of a span. Some may have outcomes.
func (l *Log) Forsaken(within Span) Spans {
	var slots Spans
	for _, left := range l.env.Manifest().LeftEnds(l.id) {
		slots = append(slots, Span{From: left.From, Below: left.Below})
	}
	for _, traced := range l.tracer.lost {
		if l.lostWithDisk(traced.Below - 1) {
			slots = append(slots, Span{From: l.LastUsed(traced.From+1) + 1, Below: traced.Below})
		}
	}
	if len(slots) > 0 { // A round that is open there has its voters, and may yet close.
		slots = slots.Minus(l.openSlots())
	}
	for from := within.From; from < within.Below; {
		end, ended := l.judge.End(l.id, l.judge.TermAt(l.id, from))
		if !ended || end <= from {
			break
		}
		slots, from = append(slots, l.forsakenIn(Span{From: from, Below: end})), end
	}
	return slots.With().Within(within)
}

// forsakenIn is for the last slots of one term. All that are stranded count if it was overridden, and else those whose ids may be lost.
func (l *Log) forsakenIn(span Span) Span {
	if next, err := l.term(l.judge.TermAt(l.id, span.Below)); err != nil || next.ForcedFrom == 0 {
		span.Below = min(span.Below, max(l.debt.keptFrom, l.heardUnkept))
	}
	if span.Empty() || !l.votersLost(span.Below-1) {
		return Span{}
	}
	span.From += uint64(sort.Search(int(span.Below-span.From), func(i int) bool { return l.votersLost(span.From + uint64(i)) }))
	return span
}

// HoldsAllLeft reports whether this host has been given all that the others can give of the terms which have ended.
func (l *Log) HoldsAllLeft() bool {
	return !l.owes() && l.debt.term == l.judge.TermAt(l.id, endOfTime)
}

func (l *Log) reportUnkept() uint64 {
	if l.debt.keptFrom <= 1 || !l.HoldsAllLeft() || len(l.Forsaken(Span{From: 1, Below: l.debt.keptFrom})) == 0 {
		return 0
	}
	return l.debt.keptFrom
}

// hearUnkept lets a host with no part know what the voters do. It believes over a third of them.
func (k *lookup) hearUnkept(news *Report) {
	if k.rounds != nil || news.unkeptBelow <= k.heardUnkept {
		return
	}
	for _, report := range k.reports {
		agrees := func(host core.HostID) bool {
			return k.reports[host] != nil && k.reports[host].unkeptBelow >= report.unkeptBelow
		}
		if report.unkeptBelow > k.heardUnkept && k.electorates[0].IncludesHonest(membersWhere(k.electorates[0], agrees)) {
			k.heardUnkept = report.unkeptBelow
		}
	}
}

// forsakes reports whether a slot is stranded, and the answers leave no hope of its outcome.
func (k *lookup) forsakes(i int) bool {
	result := &k.results[i]
	if result.Record != nil || (result.State != CatchingUp && result.State != Overdue) || !k.Stranded(result.Slot) || !k.heardQuorum() {
		return false
	}
	if result.Motion != nil { // Where a branch was left, it is the kept one's, and may yet close.
		return k.votersLost(result.Slot)
	}
	for _, a := range k.electorates {
		mustAnswer := k.depleted(a)
		if slices.ContainsFunc(a.HostIDs(), func(host core.HostID) bool {
			report := k.reports[host]
			return (report == nil && mustAnswer && k.inMesh(host)) || (report != nil && report.Used.Has(i))
		}) {
			return false
		}
	}
	return k.lost(result.Slot) || k.unusedBy(k.electorates[0], i)
}
