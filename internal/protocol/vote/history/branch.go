package history

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/convert"
)

// Parting is an authority's history on a stopped host that gives up its manifests after a common one, and the terms that they began.
type Parting struct {
	// Saved lists the slots whose tallies rest on those terms.
	Saved []uint64

	log    *Log
	common uint64
	// void adds the failures to Saved, and ids holds the tallies' motion ids.
	void []uint64
	ids  map[uint64]string
}

// RestsOn reports whether a round needs a manifest after a given one to be judged.
func RestsOn(v *tally.Value, common uint64) bool {
	return max(v.Slot.Term, v.Motion.Slot.Term, v.Motion.Statement.Manifest) > common
}

// NewParting looks at the outcomes from a slot on, and changes nothing. env needs only its disk, its log and the chain that is left.
func NewParting(env *core.Env, id manifest.AuthorityID, common, from uint64) *Parting {
	p := &Parting{log: &Log{History: &History{env: env}, id: id}, common: common, ids: map[uint64]string{}}
	for slots := p.log.decided(Span{From: from, Below: endOfTime}, batch); len(slots) > 0; slots = p.log.decided(Span{From: slots[len(slots)-1] + 1, Below: endOfTime}, batch) {
		for _, slot := range slots {
			if record := p.log.Record(slot); record != nil && RestsOn(&record.Value, common) {
				if p.void = append(p.void, slot); record.Saved() {
					p.Saved, p.ids[slot] = append(p.Saved, slot), record.Motion.ID
				}
			}
		}
	}
	return p
}

// Remember keeps the ids of Saved, and by slot those that an archive has shown. It comes before Leave or Erase.
func (p *Parting) Remember(archived map[uint64]string) {
	maps.Copy(p.ids, archived)
	for _, slot := range slices.Sorted(maps.Keys(p.ids)) {
		p.log.rememberLeft(p.ids[slot], slot)
	}
}

// Leave deletes the outcomes that rest on those terms. The host compares all else with its peers again.
func (p *Parting) Leave() {
	l := p.log
	convert.Rows(l.env)
	for slot, id := range p.ids { // As a pruned round's, an id reaches the peers that copy from below a mark.
		l.env.Disk.Put(prunedIDTable, l.key(slot), []byte(id))
		l.env.PutNumber(idTable, l.idKey(id), slot)
	}
	l.remove(p.void)
	p.leaveMarks()
	c, _ := tally.Decode(l.env.Disk.Get(stateTable, l.key(rowCustody)), readCustody)
	if max(c.wholeIn, c.idsIn, c.madeUpIn) > p.common {
		l.env.Disk.Delete(stateTable, l.key(rowCustody))
		l.env.Disk.Delete(stateTable, l.key(rowNewIn))
	}
	l.env.Disk.Delete(stateTable, l.key(rowArchived))
}

// leaveMarks keeps what those terms' marks say, as an earlier release's pruning is kept. Peers would take the certificates for false.
func (p *Parting) leaveMarks() {
	p.log.loadMarks()
	m := &p.log.marks
	reach := p.marksReach()
	m.shown = min(m.shown, reach)
	for _, mark := range []*rank{&m.taken, &m.hearsay} {
		if mark.term > p.common {
			m.dropped, *mark = max(m.dropped, min(mark.below, reach)), rank{}
		}
	}
	for stage, mark := range m.best {
		if mark.rank().term > p.common {
			m.best[stage] = nil
		}
	}
	m.deletable = min(m.deletable, m.taken.below)
	p.log.storeMarks()
}

// marksReach returns how far those marks hold for the kept branch. Beside a forced term the old one may have gone on,
// and only its own hosts have seen what it saved until then.
func (p *Parting) marksReach() uint64 {
	tookPart := false
	for _, term := range p.log.terms() {
		switch a, err := p.log.term(term); {
		case err != nil:
		case term <= p.common:
			tookPart = tookPart || p.log.takesPart(a)
		case a.ForcedFrom != 0 && tookPart:
			return a.ForcedFrom
		case a.ForcedFrom != 0:
			return 0
		}
	}
	return endOfTime
}

// Erase deletes all else of an authority that only the left branch has founded. The kept one may give its identifier to another.
func (p *Parting) Erase() {
	for _, table := range []core.Table{outcomeTable, blockTable, idTable, prunedIDTable, stateTable, traceTable} {
		p.log.env.DeleteRows(table, p.log.id, func(uint64, []byte) bool { return true })
	}
}
