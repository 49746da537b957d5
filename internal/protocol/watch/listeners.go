package watch

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// While no round is held, no motion goes unanswered. So each voting agent must keep showing that it listens for them.

// goneAfter is how many ticks it may go with no sign of that, counted from its host's start at the earliest.
const goneAfter = 30

// Listens takes a sign that one of this host's agents would see a motion.
func (w *Watch) Listens(agent manifest.AgentID) {
	if w.long(w.listeners[agent]) {
		w.env.After(0, w.report)
	}
	w.listeners[agent] = w.ticks
}

// MayListen takes a sign that one of them follows motions, in a way that would look the same if it were frozen.
func (w *Watch) MayListen(agent manifest.AgentID) { w.connected[agent] = w.ticks }

func (w *Watch) long(since int) bool { return w.ticks-since > goneAfter }

// quietVoters returns the votes of this host's agents that do not listen, and of those for which it cannot tell.
func (w *Watch) quietVoters() (gone, unchecked []round.Voter) {
	m := w.env.Manifest()
	for id := range manifest.AuthorityID(len(m.Authorities)) {
		if m.Authorities[id].Retired || !w.rounds.Serves(id) || !m.VotesIn(w.env.Self, id) {
			continue
		}
		e := m.Electorate(id)
		self, _ := e.Member(w.env.Self)
		for _, agent := range e.Members[self].Agents {
			switch voter := (round.Voter{Authority: id, Agent: agent}); {
			case !w.long(w.listeners[agent]):
			case w.long(w.connected[agent]):
				gone = append(gone, voter)
			case w.unanswered[voter] < silentAfter:
				unchecked = append(unchecked, voter)
			}
		}
	}
	return gone, unchecked
}
