package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// EndsElsewhere reports whether only other hosts can tell which round was an authority's last: it is retired, and has no quorum left to vouch for later slots.
// Even a voter that has caught up may have been cut off during the last round.
func (l *Log) EndsElsewhere() bool { return l.spec().Retired && l.Stranded(l.present()) }

// LastRound asks all that keep an authority's history for the newest slot with a round, which is 0 if none has any.
// It calls done once, later, with false unless each has answered.
func (h *History) LastRound(id manifest.AuthorityID, done func(slot uint64, known bool)) {
	l := h.Log(id)
	newest, err := l.Newest()
	if err != nil {
		h.env.After(0, func() { done(0, false) })
		return
	}
	c, last := &canvass{History: h, query: query{kind: kindHoldings, authority: id}, gap: readGap}, uint64(0)
	var answered wire.Bits
	finish := func(known bool) {
		if !c.stopped {
			c.stop()
			done(last, known)
		}
	}
	c.onAnswer = func(host core.HostID, r *wire.Reader) bool {
		said := readHoldings(r)
		if r.Finish() != nil {
			return false
		}
		last = max(last, min(said.lastUsed, l.present()))
		if answered.Add(int(host)); answered.Count() == c.asked.Count() {
			finish(true)
		}
		return true
	}
	// This host asks itself too, so there is always one answer.
	c.add(slices.Concat(slices.DeleteFunc(newest.HostIDs(), func(host core.HostID) bool { return !h.inMesh(host) }), h.helpers(newest), []core.HostID{h.env.Self}))
	h.env.After(c.waitForAll(), func() { finish(false) })
}
