package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// copyIDs fetches the ids of the rounds, from a slot on, that were pruned before this host could copy them and are too young to be
// forgotten. There are none unless rounds are kept for less than a day. No record is left to prove an id, so it takes over a third's word.
// An only voter has no peers, and takes any helper's.
func (l *Log) copyIDs(from uint64) {
	if stored, ok := l.state(rowIDGap); ok {
		from = min(from, stored)
	}
	l.copyIDsFrom(from, 0)
}

func (l *Log) copyIDsFrom(from uint64, doublings int) {
	l.ids.stop()
	span := Span{From: max(from, l.RememberedFrom()), Below: l.archivedBelow()}
	if l.rounds == nil || span.From >= span.Below {
		l.env.Disk.Delete(stateTable, l.key(rowIDGap))
		l.ids = nil
		l.debt.comparison.judgeSoon()
		return
	}
	l.setState(rowIDGap, span.From)
	page := &idPage{hearing: l.newHearing(span.From), span: span, reached: span.Below, vouchers: map[usedID]wire.Bits{}, doublings: doublings, began: l.env.Now()}
	for term, ok := l.nextHolding(nil, span.From); ok; term, ok = l.nextHolding(page.held, span.From) {
		page.held = append(page.held, term)
	}
	page.canvass = &canvass{History: l.History, query: page.request(), renew: page.request, gap: backgroundGap, onAnswer: page.onAnswer}
	l.ids = page.canvass
	for _, term := range page.held {
		page.canvass.add(slices.DeleteFunc(slices.Concat(term.HostIDs(), l.helpers(term.Agreement)), func(host core.HostID) bool { return !l.inMesh(host) }))
	}
	l.env.After(answerWait+time.Duration(max(0, page.canvass.asked.Count()-askAtOnce))*backgroundGap, func() {
		page.patient = true
		page.conclude()
	})
}

// idPage gathers all voters' lists of the first ids of a span.
type idPage struct {
	hearing
	span    Span
	canvass *canvass
	// reached is the slot below which every list is whole.
	reached uint64
	// answered and vouchers hold hosts.
	answered wire.Bits
	vouchers map[usedID]wire.Bits
	lists    idLists
	// doublings is its size. firstTook is how long after it began half of those who were asked at once had answered.
	doublings        int
	began, firstTook time.Duration
}

func (p *idPage) request() query {
	var w wire.Writer
	w.Uint(p.span.From)
	w.Uint(p.span.Below)
	w.Count(p.doublings)
	w.Raw(p.lists.commonest[:])
	return query{kindIDs, p.id, w}
}

func (p *idPage) onAnswer(host core.HostID, r *wire.Reader) bool {
	standing := readStanding(r)
	list, ok := p.lists.read(r, p.span)
	if !ok {
		return false
	}
	p.peer(host).asked.Spend(p.env.Now(), time.Duration(list.extraRequests())*requestGap)
	if list.fills(p.doublings) {
		p.reached = min(p.reached, list.ids[len(list.ids)-1].slot+1)
	}
	for _, used := range list.ids {
		hosts := p.vouchers[used]
		hosts.Add(int(host))
		p.vouchers[used] = hosts
	}
	if 2*p.answered.Count() < min(p.canvass.asked.Count(), askAtOnce) {
		p.firstTook = p.env.Now() - p.began
	}
	p.answered.Add(int(host))
	if host != p.env.Self {
		p.words[host] = &standing
	}
	p.conclude()
	return p.final(host, standing)
}

// conclude ends the page once the answers are enough. Liars may answer first, so the rest get their time.
// Those that have let that time pass before get none while no id is in doubt, or the dead would hold up each page.
func (p *idPage) conclude() {
	awaited, absent := 0, 0
	for host := range p.canvass.asked.All() {
		if !p.answered.Has(host) && p.peer(core.HostID(host)).silent {
			absent++
		} else if !p.answered.Has(host) {
			awaited++
		}
	}
	if (p.patient || (awaited == 0 && (absent == 0 || !p.inDoubt()))) && p.enough() {
		p.finish()
	}
}

func (p *idPage) inDoubt() bool {
	for used := range p.vouchers {
		if used.id != "" && used.slot < p.reached && !p.vouched(used) {
			return true
		}
	}
	return false
}

func (p *idPage) vouched(used usedID) bool {
	hosts := p.vouchers[used]
	return p.archiversVouch(hosts) || slices.ContainsFunc(p.held, func(term holding) bool {
		members := among(term.Agreement, hosts)
		kept := len(term.Members) == 1 && slices.ContainsFunc(p.helpers(term.Agreement), func(host core.HostID) bool { return hosts.Has(int(host)) })
		return kept || term.IncludesHonest(members) || (len(members) > 0 && p.othersSuffice(term.Agreement, members))
	})
}

func among(a tally.Agreement, hosts wire.Bits) wire.Bits {
	return membersWhere(a, func(host core.HostID) bool { return hosts.Has(int(host)) })
}

func (p *idPage) finish() {
	if p.canvass.stopped {
		return
	}
	for _, used := range slices.SortedFunc(maps.Keys(p.vouchers), func(a, b usedID) int { return cmp.Or(cmp.Compare(a.slot, b.slot), cmp.Compare(a.id, b.id)) }) {
		switch first, taken := p.RoundOf(used.id); {
		case used.id == "" || (taken && first.Slot == used.slot):
		case p.vouched(used):
			p.keepPrunedID(used)
		case used.slot < p.reached:
			p.doubtID(used)
		}
	}
	if c := p.debt.comparison; c != nil {
		c.prunedLoss = max(c.prunedLoss, p.lostBelow())
	}
	p.copyIDsFrom(p.reached, p.nextDoublings())
}

// lostBelow returns the slot below which some who gave the ids know of a loss that the others do not make up for, or 0.
func (p *idPage) lostBelow() uint64 {
	var known uint64
	for host, s := range p.words {
		if s != nil && s.intactIn != 0 && core.HostID(host) != p.env.Self {
			known = max(known, s.keptFrom)
		}
	}
	if from := p.losslessFrom(min(known, p.span.Below)); from > max(p.span.From, 1) {
		return from
	}
	return 0
}

// nextDoublings sizes the next page by how soon the first answers came. Those are the long ones.
func (p *idPage) nextDoublings() int {
	switch {
	case p.firstTook > slowTrip/2 || p.env.ShortOfCPU():
		return max(p.doublings-1, 0)
	case p.firstTook < slowTrip/4:
		return min(p.doublings+1, maxIDDoublings)
	}
	return p.doublings
}

func (l *Log) keepPrunedID(used usedID) {
	l.env.Disk.Put(prunedIDTable, l.key(used.slot), []byte(used.id))
	l.env.PutNumber(idTable, l.idKey(used.id), used.slot)
}

// archiversVouch reports whether hosts include two archivers, on whose word the round was pruned.
func (h *History) archiversVouch(hosts wire.Bits) bool {
	return len(slices.DeleteFunc(h.otherArchivers(), func(host core.HostID) bool { return !hosts.Has(int(host)) })) >= MinArchivers
}
