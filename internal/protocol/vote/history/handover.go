package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// AskUnstopped calls done once this host's referees in a term have promised that they have signed no stop at or before a's slot,
// and never will. No such stop is then certified, whatever this host has signed and forgotten. It asks until then, or until stop is called.
func (l *Log) AskUnstopped(a tally.Agreement, done func()) (stop func()) {
	var promised wire.Bits
	c := &canvass{History: l.History, query: l.query(kindUnstopped, a.Slot), gap: backgroundGap}
	c.onAnswer = func(host core.HostID, _ *wire.Reader) bool {
		member, _ := a.Member(host)
		if promised.Add(member); len(a.Members) > 1 && l.othersSuffice(a, promised) {
			c.stop()
			done()
		}
		return true
	}
	c.add(a.HostIDs())
	return c.stop
}

// HeardStarts reports whether this host's referees in a term have shown it, since it started, where terms begin, or all who are left have.
func (l *Log) HeardStarts(a tally.Agreement) bool {
	awaited := func(host core.HostID) bool {
		return host != l.env.Self && l.inMesh(host) && !l.showedStarts.Has(int(host))
	}
	return l.othersSuffice(a, among(a, l.showedStarts)) || !slices.ContainsFunc(a.HostIDs(), awaited)
}

// AskStarts asks a term's voters for that, until each has answered or a given time has passed. It asks none that it is asking already.
func (l *Log) AskStarts(a tally.Agreement, limit time.Duration) {
	if l.askingStarts == nil || l.askingStarts.stopped {
		c := &canvass{History: l.History, query: query{kind: kindStarts, authority: l.id}, gap: readGap, asked: slices.Clone(l.showedStarts)}
		c.onAnswer = func(host core.HostID, r *wire.Reader) bool {
			l.takeStarts(host, r.Rest(), func() {})
			return true
		}
		l.askingStarts = c
		l.env.After(hedgeAfter+2*l.Way().Lag(), func() { c.hedge(l.showedStarts) })
		l.env.After(limit+2*l.Way().Lag(), c.stop)
	}
	l.askingStarts.add(a.HostIDs())
}

// takeStarts is given the boundaries in an answer to one of this incarnation's requests.
func (l *Log) takeStarts(from core.HostID, evidence []byte, done func()) {
	l.judge.TakeBoundaries(l.id, from, evidence, func() {
		l.showedStarts.Add(int(from))
		done()
	})
}

func (l *Log) onUnstopped(r *wire.Reader, answer func([]byte)) {
	if slot := tally.ReadSlot(r); r.Finish() == nil && l.rounds != nil {
		l.rounds.PromiseNoStop(slot, func() { answer(nil) })
	}
}
