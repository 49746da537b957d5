package history

import (
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// AskUnstopped calls done once a quorum of a term's other voters have promised that they have signed no stop at or before a's slot,
// and never will. No such stop is then certified, whatever this host has signed and forgotten. It asks until then, or until stop is called.
func (l *Log) AskUnstopped(a tally.Agreement, done func()) (stop func()) {
	var promised wire.Bits
	c := &canvass{History: l.History, query: l.query(kindUnstopped, a.Slot), gap: backgroundGap}
	c.onAnswer = func(host core.HostID, _ *wire.Reader) bool {
		if member, _ := a.Member(host); host != l.env.Self {
			promised.Add(member)
		}
		if a.IsQuorum(promised) {
			c.stop()
			done()
		}
		return true
	}
	c.add(a.HostIDs())
	return c.stop
}

func (l *Log) onUnstopped(r *wire.Reader, answer func([]byte)) {
	if slot := tally.ReadSlot(r); r.Finish() == nil && l.rounds != nil {
		l.rounds.PromiseNoStop(slot, func() { answer(nil) })
	}
}
