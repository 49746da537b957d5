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

// pageIDs is how many slots one answer lists.
const pageIDs = 128

// usedID is the motion id of a slot's saved round. It is empty for one that failed.
type usedID struct {
	slot uint64
	id   string
}

// onIDs lists the first ids of a span.
func (l *Log) onIDs(r *wire.Reader, answer func([]byte)) {
	span := Span{r.Uint(), r.Uint()}
	if r.Finish() != nil {
		return
	}
	slots := slices.Concat(l.numbers(prunedIDTable, span, pageIDs), l.decided(span, pageIDs))
	slices.Sort(slots)
	slots = slices.Compact(slots)
	var w wire.Writer
	wire.PutList(&w, slots[:min(len(slots), pageIDs)], func(w *wire.Writer, slot uint64) {
		id := string(l.env.Disk.Get(prunedIDTable, l.key(slot)))
		if record := l.Record(slot); record != nil && record.Saved() {
			id = record.Motion.ID
		}
		w.Uint(slot)
		w.Text(id)
	})
	answer(w)
}

// copyIDs fetches the ids of the rounds, from a slot on, that were pruned before this host could copy them and are too young to be
// forgotten. There are none unless rounds are kept for less than a day. No record is left to prove an id, so it takes over a third's word.
func (l *Log) copyIDs(from uint64) {
	if stored, ok := l.state(rowIDGap); ok {
		from = min(from, stored)
	}
	l.copyIDsFrom(from)
}

func (l *Log) copyIDsFrom(from uint64) {
	l.ids.stop()
	span := Span{max(from, l.rememberedFrom()), l.archivedBelow()}
	a, err := l.Newest()
	if l.rounds == nil || err != nil || span.From >= span.Below {
		l.env.Disk.Delete(stateTable, l.key(rowIDGap))
		l.ids = nil
		return
	}
	l.setState(rowIDGap, span.From)
	page := &idPage{Log: l, span: span, electorates: []tally.Agreement{a}, reached: span.Below, vouchers: map[usedID]wire.Bits{}}
	if terms := l.terms(); len(terms) > 1 { // A new electorate may share no host with the last.
		if last, err := l.term(terms[len(terms)-2]); err == nil {
			page.electorates = append(page.electorates, last)
		}
	}
	var w wire.Writer
	w.Uint(span.From)
	w.Uint(span.Below)
	page.canvass = &canvass{History: l.History, query: query{kindIDs, l.id, w}, gap: backgroundGap, onAnswer: page.onAnswer}
	l.ids = page.canvass
	for _, a := range page.electorates {
		page.canvass.add(a.HostIDs())
	}
}

// idPage gathers all voters' lists of the first ids of a span.
type idPage struct {
	*Log
	span        Span
	electorates []tally.Agreement
	canvass     *canvass
	// reached is the slot below which every list is whole.
	reached uint64
	// answered and vouchers hold hosts.
	answered wire.Bits
	vouchers map[usedID]wire.Bits
	waiting  bool
}

func (p *idPage) onAnswer(host core.HostID, r *wire.Reader) bool {
	next := p.span.From
	list := wire.List(r, pageIDs, func(r *wire.Reader) usedID {
		used := usedID{r.Uint(), r.Text(tally.MaxMotionID)}
		if used.slot < next || used.slot >= p.span.Below {
			r.Fail("slot %d is out of order", used.slot)
		}
		next = used.slot + 1
		return used
	})
	if r.Finish() != nil {
		return false
	}
	if len(list) == pageIDs {
		p.reached = min(p.reached, next)
	}
	for _, used := range list {
		hosts := p.vouchers[used]
		hosts.Add(int(host))
		p.vouchers[used] = hosts
	}
	p.answered.Add(int(host))
	switch newest := p.electorates[0]; {
	case p.answered.Count() == p.canvass.asked.Count():
		p.finish()
	case !p.waiting && newest.IsQuorum(among(newest, p.answered)):
		// Liars may answer first, so the rest get their time.
		p.waiting, p.canvass.lenient = true, true
		p.env.After(answerWait+time.Duration(max(0, p.canvass.asked.Count()-askAtOnce))*backgroundGap, p.finish)
	}
	return true
}

func among(a tally.Agreement, hosts wire.Bits) wire.Bits {
	return membersWhere(a, func(host core.HostID) bool { return hosts.Has(int(host)) })
}

func (p *idPage) finish() {
	if p.canvass.stopped {
		return
	}
	for _, used := range slices.SortedFunc(maps.Keys(p.vouchers), func(a, b usedID) int { return cmp.Or(cmp.Compare(a.slot, b.slot), cmp.Compare(a.id, b.id)) }) {
		vouched := slices.ContainsFunc(p.electorates, func(a tally.Agreement) bool {
			members := among(a, p.vouchers[used])
			return includesHonest(a, members) || (len(members) > 0 && p.othersSuffice(a, members))
		})
		if first, taken := p.RoundOf(used.id); vouched && used.id != "" && (!taken || first.Slot != used.slot) {
			p.env.Disk.Put(prunedIDTable, p.key(used.slot), []byte(used.id))
			p.env.PutNumber(idTable, p.idKey(used.id), used.slot)
		}
	}
	p.copyIDsFrom(p.reached)
}
