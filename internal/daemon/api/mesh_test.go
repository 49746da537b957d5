package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestMain(m *testing.M) { hosttest.Main(m) }

var fourHosts = []string{"a", "b", "c", "d"}

// squareBody is four hosts, of which any one may be lost. Slots are short.
func squareBody() manifest.Body {
	body := sim.Layout("a-b b-c c-d d-a a-c")
	body.Authorities[0].Period, body.Authorities[0].Deadline = 50*time.Millisecond, hosttest.Deadline
	return body
}

func startSquare(t *testing.T) *hosttest.Mesh {
	t.Helper()
	mesh := hosttest.Start(t, squareBody())
	mesh.AwaitReady(fourHosts...)
	return mesh
}

// checked ends the test on an error, as in checked(agent.Describe(ctx))(t).
func checked[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func proposal(id any) *client.Proposal {
	return &client.Proposal{Authority: "main", Id: fmt.Sprint(id), Options: []string{"shed", "hold"}}
}

// decide has agent a save so many tallies, and returns their slots. Agents a, b and c must be voting.
func decide(t testing.TB, mesh *hosttest.Mesh, name string, count int) (slots []uint64) {
	t.Helper()
	proposer := mesh.Agent("a")
	for i := range count {
		slots = append(slots, checked(proposer.Decide(hosttest.Context(t), proposal(fmt.Sprint(name, i))))(t).GetSlot())
	}
	return slots
}

func keepQuorumVoting(t testing.TB, mesh *hosttest.Mesh) {
	hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
}
