package watch_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOutsiderThatStartsAmongFastRelaysKeepsItsTrueTimeThoughMostVotersOfOtherAuthoritiesAreDown(t *testing.T) {
	tooltest.ExpectFailure(t, "PF7", "its gateways take every order for")
	body := sim.Layout("a-b a-c b-d c-d a-e a-f")
	body.Authorities[0].Voters = []manifest.AgentID{0}
	other := body.Authorities[0]
	other.Name, other.Voters, other.Openers, other.Proposers = "other", []manifest.AgentID{4, 5}, []manifest.HostID{4}, nil
	body.Authorities = append(body.Authorities, other)
	w := newWorld(t, body)
	w.Hosts[4].Crash()
	w.Hosts[5].Crash()
	w.Hosts[1].ClockError, w.Hosts[2].ClockError = time.Hour, time.Hour
	w.Hosts[3].Crash()
	w.Hosts[3].Start()
	w.Run(time.Minute)
	w.rounds(2)
	if behind := w.watches[3].SlowFromStart(); behind != 0 {
		t.Errorf("its gateways take every order for %v older than it is", behind)
	}
}
