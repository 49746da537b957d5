package mailbox

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// A host keeps more orphans than a lost outbox can have had sessions, of one pair and in all. So no step for one run or record visits them all.
const maxOrphans, maxPairOrphans = 1 << 17, 1 << 14

// orphanage is the orphans that a host keeps.
type orphanage struct {
	streams map[Stream]*orphan
	pairs   map[pair]*siblings
	list    []*siblings // the same, in an order that does not vary
}

// siblings are the orphans of one pair. Both lists may still have some that are gone.
type siblings struct {
	pair
	count int
	all   []*orphan
	// untold has those that the channel toldOn may not have carried.
	untold []*orphan
	toldOn spell
}

func (g *orphanage) hasRoomFor(o *orphan) bool {
	of := g.pairs[o.pair()]
	return len(g.streams) < maxOrphans && (of == nil || of.count < maxPairOrphans)
}

func (g *orphanage) add(o *orphan) {
	of := g.pairs[o.pair()]
	if of == nil {
		of = &siblings{pair: o.pair()}
		g.pairs[of.pair], g.list = of, append(g.list, of)
	}
	if len(of.all) > 2*of.count {
		of.tidy()
	}
	g.streams[o.Stream], of.count, of.all, of.untold = o, of.count+1, append(of.all, o), append(of.untold, o)
}

func (of *siblings) tidy() {
	gone := func(o *orphan) bool { return o.gone }
	of.all, of.untold = slices.DeleteFunc(of.all, gone), slices.DeleteFunc(of.untold, gone)
}

func (m *Mailbox) dropOrphan(o *orphan) {
	o.gone = true
	m.out.orphans.pairs[o.pair()].count--
	delete(m.out.orphans.streams, o.Stream)
	m.env.Disk.Delete(rows.Orphans, o.row())
}

// sweepOrphans drops those that are over.
func (m *Mailbox) sweepOrphans() {
	g := &m.out.orphans
	g.list = slices.DeleteFunc(g.list, func(of *siblings) bool {
		for _, o := range of.all {
			if !o.gone && m.isOver(o) {
				m.dropOrphan(o)
			}
		}
		if of.tidy(); of.count == 0 {
			delete(g.pairs, of.pair)
		}
		return of.count == 0
	})
}
