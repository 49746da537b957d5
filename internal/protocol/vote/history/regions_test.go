package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// unaware knows of no start of the hosts beyond the crowd, as one behind a slow link may not.
type unaware struct{ core.Presence }

func (p unaware) Announced(host core.HostID) core.Incarnation {
	if host >= crowd {
		return core.Incarnation{}
	}
	return p.Presence.Announced(host)
}

func TestStartsOfHostsInNoCommonElectorateSpoilNoBulletin(t *testing.T) {
	tooltest.Slow(t)
	body := tree(crowd + 8)
	body.Authorities[0].Voters = body.Authorities[0].Voters[:crowd]
	w, requests := newWorld(t, body), 0
	w.save()
	w.Run(10 * period)
	w.prepare = func(n *node.Node) {
		if n.Env.Self%2 == 0 {
			n.Env.Presence = unaware{n.Env.Presence}
		}
	}
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if history.AsksForPage(p) {
			requests++
		}
		return true
	}
	w.restartCrowd(nil)
	noneCopies := func() bool {
		return !slices.ContainsFunc(w.Hosts[:crowd], func(h *sim.Host) bool { return w.catchingUp(int(h.ID)) })
	}
	if !w.RunUntil(time.Minute, noneCopies) || requests/crowd > 6 {
		t.Errorf("all have compared: %t; each asked for %d pages", noneCopies(), requests/crowd)
	}
}

type rosterCounter struct {
	keys.Suite
	rosters *int
}

func (s rosterCounter) NewRoster(seats []keys.SeatKey) keys.Roster {
	*s.rosters++
	return s.Suite.NewRoster(seats)
}

func TestHostKeepsNoKeysOfElectoratesThatItHasNothingToDoWith(t *testing.T) {
	body, rosters := layout(6, 3), 0
	for _, name := range []string{"second", "third"} {
		body.Authorities = append(body.Authorities, manifest.Authority{Name: name, Openers: []core.HostID{3}, Proposers: []manifest.AgentID{3}, Voters: []manifest.AgentID{3, 4, 5}})
	}
	mesh := sim.New(sim.Options{Body: body, Suite: rosterCounter{sim.Cheap, &rosters}, Stopped: true})
	mesh.Hosts[0].Start()
	if mesh.Run(5 * period); rosters != 1 {
		t.Errorf("it has prepared %d electorates' keys", rosters)
	}
}
