package term

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// In the first release the old quorum's stop began a term. No host can convert those handovers alone: their present form is a
// certificate, which takes a quorum. So hosts pool them until the newest term has signed one, and then read them no more.

func (t *Terms) loadInherited() {
	t.env.ScanRows(handoverTable, t.id, t.certified.Last().Term+1, func(term uint64, value []byte) bool {
		if h, err := tally.Decode(value, tally.ReadHandover); err == nil {
			t.inherited[term] = h
		}
		return true
	})
	t.refresh()
}

// inherit keeps those of some verified handovers that are news, and forgets all that the certificate covers.
func (t *Terms) inherit(handovers []*tally.Handover) {
	maps.DeleteFunc(t.inherited, func(term uint64, _ *tally.Handover) bool { return term <= t.certified.Last().Term })
	for _, h := range handovers {
		if t.inherits(h) {
			t.inherited[h.Successor] = h
			t.env.Disk.Put(handoverTable, core.RowKey(t.id, h.Successor), tally.Encode(h))
		}
	}
	t.refresh()
}

// inheritedMore reports whether this host holds one that the sender of c lacks.
func (t *Terms) inheritedMore(c *quorum.Call) bool {
	return slices.ContainsFunc(t.handovers(), func(own *tally.Handover) bool {
		return own.Successor > c.Boundaries.Last().Term &&
			!slices.ContainsFunc(c.Handovers, func(h *tally.Handover) bool { return h.Successor == own.Successor && h.Slot.Number <= own.Slot.Number })
	})
}

func (t *Terms) refresh() {
	t.starts = t.certified
	newest := slices.Max(append(slices.Collect(maps.Keys(t.inherited)), 0))
	for _, forced := range t.overrides {
		if !quorum.AwaitsStart(forced) {
			newest = max(newest, forced.Slot.Term)
		}
	}
	if starts, err := t.certified.Extend(t.env.Chain, t.id, newest, t.handovers()); err == nil {
		t.starts = starts
	}
}

func (t *Terms) handovers() []*tally.Handover {
	all := slices.SortedFunc(maps.Values(t.inherited), func(x, y *tally.Handover) int { return cmp.Compare(x.Successor, y.Successor) })
	return all[max(0, len(all)-quorum.MaxHandovers):]
}

// inherits reports whether a handover of the first release is news, and undoes no outcome that this host holds.
func (t *Terms) inherits(h *tally.Handover) bool {
	known := t.inherited[h.Successor]
	if !h.FirstRelease || h.Successor <= t.certified.Last().Term {
		return false
	}
	if known != nil && (known.Slot.Number <= h.Slot.Number || t.book.History.Log(t.id).Archived(h.Slot.Number)) {
		return false
	}
	return !t.undoes(h)
}
