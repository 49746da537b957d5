package watch

import (
	"encoding/binary"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// While no round is held, no motion goes unanswered. So an agent that has once listened for motions must go on showing that it does.

const (
	// listenerTable has a row for each, so that a restart of the host hides none that has stopped.
	listenerTable core.Table = "listeners"
	// goneAfter is how many ticks it may go with no sign of that.
	goneAfter = 30
)

// Listens takes a sign that one of this host's agents would see a motion.
func (w *Watch) Listens(agent manifest.AgentID) {
	last, known := w.listeners[agent]
	if !known {
		w.env.Disk.Put(listenerTable, binary.BigEndian.AppendUint32(nil, uint32(agent)), []byte{1})
		w.env.Disk.Sync(func(error) {})
	} else if w.ticks-last > goneAfter {
		w.env.After(0, w.report)
	}
	w.listeners[agent] = w.ticks
}

func (w *Watch) loadListeners() {
	w.env.Disk.Scan(listenerTable, nil, func(key, _ []byte) bool {
		if len(key) == 4 {
			w.listeners[manifest.AgentID(binary.BigEndian.Uint32(key))] = 0
		}
		return true
	})
}

// goneVoters returns the votes of this host's agents that have stopped listening, in any order.
func (w *Watch) goneVoters() (voters []round.Voter) {
	m := w.env.Manifest()
	for agent, last := range w.listeners {
		if w.ticks-last <= goneAfter {
			continue
		}
		for id := range m.Authorities {
			a := &m.Authorities[id]
			if _, votes := slices.BinarySearch(a.Voters, agent); votes && !a.Retired && m.Agents[agent].Host == w.env.Self {
				voters = append(voters, round.Voter{Authority: manifest.AuthorityID(id), Agent: agent})
			}
		}
	}
	return voters
}
