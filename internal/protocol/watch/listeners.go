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
	if w.gone(agent) {
		w.env.After(0, w.report)
	}
	w.listeners[agent] = w.ticks
}

func (w *Watch) gone(agent manifest.AgentID) bool { return w.ticks-w.listeners[agent] > goneAfter }

// goneVoters returns the votes of this host's agents that do not listen.
func (w *Watch) goneVoters() (voters []round.Voter) {
	m := w.env.Manifest()
	for id := range manifest.AuthorityID(len(m.Authorities)) {
		if m.Authorities[id].Retired || !w.rounds.Serves(id) || !m.VotesIn(w.env.Self, id) {
			continue
		}
		e := m.Electorate(id)
		self, _ := e.Member(w.env.Self)
		for _, agent := range e.Members[self].Agents {
			if w.gone(agent) {
				voters = append(voters, round.Voter{Authority: id, Agent: agent})
			}
		}
	}
	return voters
}
