package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
)

// The API's JSON, as a program that knows nothing of our Go types reads it.
type (
	jsonResult struct {
		Slot, State, Winner, Evidence string
		Votes                         []int
	}
	jsonEvents struct {
		Motions []struct{ Authority, Slot, ID string }
		Results []jsonResult
		Cursor  string
	}
)

func TestTallyDrivenOverJSONOutlivesTheHostThatMadeIt(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, square, harness.Unhurried)
	mesh.Start(fourHosts...)
	credentials := map[string]string{}
	for _, name := range fourHosts {
		credentials[name] = mesh.Host(name).Credential(name + ".1")
	}
	a := mesh.Host("a")

	var start jsonEvents
	var opened struct{ Slot string }
	a.Call(credentials["a"], "AgentService/Poll", `{"results": true}`, &start)
	a.Call(credentials["a"], "AgentService/Propose", `{"authority": "main", "id": "shed-7", "body": "ZmVlZGVyIDc=", "options": ["shed", "hold"]}`, &opened)
	for _, vote := range [][2]string{{"d", "hold"}, {"a", "shed"}, {"b", "shed"}, {"c", "shed"}} {
		host, credential := mesh.Host(vote[0]), credentials[vote[0]]
		var events jsonEvents
		host.Call(credential, "AgentService/Poll", `{"motions": true, "waitMs": 30000}`, &events)
		if len(events.Motions) != 1 || events.Motions[0].ID != "shed-7" {
			t.Fatalf("host %s offered %+v", host.Name, events.Motions)
		}
		var reply struct{ Status, Reason string }
		host.Call(credential, "AgentService/Vote", fmt.Sprintf(`{"authority": "main", "slot": %s, "option": %q}`, events.Motions[0].Slot, vote[1]), &reply)
		if reply.Status != "VOTE_STATUS_COUNTED" {
			t.Fatalf("the vote on host %s: %+v", host.Name, reply)
		}
	}
	var outcome jsonEvents
	a.Call(credentials["a"], "AgentService/Poll", fmt.Sprintf(`{"results": true, "evidence": true, "cursor": %q, "waitMs": 30000}`, start.Cursor), &outcome)
	if r := outcome.Results; len(r) != 1 || r[0].State != "STATE_SAVED" || r[0].Winner != "shed" || r[0].Slot != opened.Slot || r[0].Votes[0] != 3 {
		t.Fatalf("the proposer got %+v", r)
	}

	a.Kill()
	round := fmt.Sprintf(`{"authority": "main", "slot": %q}`, opened.Slot)
	var again jsonResult
	hosttest.Eventually(t, "host d to know the outcome", func() bool {
		mesh.Host("d").Call(credentials["d"], "AgentService/GetResult", round, &again)
		return again.State == "STATE_SAVED"
	})
	if first := outcome.Results[0]; again.Winner != first.Winner || !reflect.DeepEqual(again.Votes, first.Votes) {
		t.Fatalf("host d has %+v, and the proposer got %+v", again, first)
	}

	status, exported := mesh.Host("d").HTTP(http.MethodPost, "/qmesh.v1.AgentService/Export", credentials["d"], `{"round": `+round+`}`)
	file := filepath.Join(t.TempDir(), "tally.json")
	if err := os.WriteFile(file, exported, 0o600); err != nil || status != http.StatusOK {
		t.Fatalf("export: status %d, %v: %s", status, err, exported)
	}
	harness.Qmesh(t, "verify", file, "--network", mesh.Network).Want(0, "Genuine", "slot "+opened.Slot, `motion "shed-7"`, `"feeder 7"`, `The winner is "shed"`, `3 voted "shed"`)
}
