package survey

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// withVoters returns a first manifest in which only the hosts before some number vote.
func withVoters(links string, voters int) *manifest.Manifest {
	body := sim.Layout(links)
	body.Authorities[0].Voters = body.Authorities[0].Voters[:voters]
	return tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, body)).Chain.Latest()
}

func revoking(m *manifest.Manifest, name string) *manifest.Body {
	host, _ := m.HostByName(name)
	draft := m.Next(time.Now(), "")
	draft.Drop(host)
	draft.SetTerms(m)
	return &draft.Body
}

func TestRelayThatTwoVotersDependOnIsNeededWhateverItsState(t *testing.T) {
	m := withVoters("a-b a-c b-c d-f e-f b-f c-f", 6)
	relay, _ := m.HostByName("f")
	for name, c := range map[string]struct {
		Condition
		now int
	}{
		"running": {Condition{}, 0}, "confined": {Condition{Quarantined: []string{"f"}}, 0},
		"stopped": {Condition{Down: []string{"d", "e", "f"}, LinksDown: [][2]string{{"b", "f"}, {"c", "f"}}}, Down},
	} {
		impact := ImpactOf(m, c.Condition, relay, func(manifest.AuthorityID) bool { return true })
		if want := (Spares{"main", c.now, Down, Down}); !slices.Equal(impact.CutOff, []string{"d", "e"}) || impact.Authorities[0] != want {
			t.Errorf("%s: %+v", name, impact)
		}
		if stopped := StoppedBy(m, revoking(m, "f"), c.Condition); len(stopped) != 1 {
			t.Errorf("%s: its revocation stops %q", name, stopped)
		}
	}
}

func TestRevocationThatLeavesTheVotersInOfficeNoQuorumStopsTheVoting(t *testing.T) {
	const ring = "a-b b-c c-d d-e e-f f-g g-h h-a a-c a-e a-g"
	old, waiting := withVoters(ring, 5), withVoters(ring, 8)
	waiting.Authorities[0].Voters = slices.Delete(slices.Clone(waiting.Authorities[0].Voters), 3, 5)
	c := Condition{Down: []string{"e", "f", "g", "h"}}
	if stopped := StoppedBy(waiting, revoking(waiting, "d"), c); len(stopped) > 0 {
		t.Errorf("with no handover it stops %q", stopped)
	}
	c.Outgoing = map[string][]*manifest.Body{"main": {&old.Body}}
	if stopped := StoppedBy(waiting, revoking(waiting, "d"), c); len(stopped) != 1 {
		t.Errorf("it stops %q", stopped)
	}
}

func TestRevocationThatCostsNoElectorateItsQuorumStopsNothingWhileAHandoverWaits(t *testing.T) {
	const ring = "a-b b-c c-d d-e e-f f-g g-h h-a a-c a-e a-g"
	old, waiting := withVoters(ring, 5), withVoters(ring, 8)
	c := Condition{Down: []string{"f", "g", "h"}, Outgoing: map[string][]*manifest.Body{"main": {&old.Body}}}
	if stopped := StoppedBy(waiting, revoking(waiting, "h"), c); len(stopped) > 0 {
		t.Errorf("it stops %q", stopped)
	}
}

func TestRevokingAVoterStopsNothingWhereAgentsConnectOnlyToVote(t *testing.T) {
	m := withVoters("a-b b-c c-d d-e e-a a-c", 5)
	c := Condition{Silent: map[string][]string{"main": {"a", "b", "c", "d", "e"}}}
	if stopped := StoppedBy(m, revoking(m, "e"), c); len(stopped) > 0 {
		t.Errorf("it stops %q", stopped)
	}
}

func TestRevocationCountsOnNoAgentThatTheSameDraftAdds(t *testing.T) {
	m := withVoters("a-b b-c c-d d-a", 4)
	draft := revoking(m, "d")
	for host, name := range []string{"a2", "b2", "c2"} {
		draft.Authorities[0].Voters = append(draft.Authorities[0].Voters, manifest.AgentID(len(draft.Agents)))
		draft.Agents = append(draft.Agents, manifest.Agent{Name: name, Host: manifest.HostID(host)})
	}
	if stopped := StoppedBy(m, draft, Condition{}); len(stopped) != 1 {
		t.Errorf("with three of six agents it stops %q", stopped)
	}
}
