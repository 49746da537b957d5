package check

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// thinMesh has links with room for 500 messages a second.
func thinMesh(t *testing.T, links, events string) *story {
	t.Helper()
	mesh := filepath.Join(t.TempDir(), "mesh.csv")
	if err := os.WriteFile(mesh, []byte("from,to\n"+links), 0o600); err != nil {
		t.Fatal(err)
	}
	s := newStory(t, "mesh.link_rate = \"1Mbit\"\nvoting.authorities = 0\ntraffic = {size = [25, 25], expiry = \"8s\"}\n"+events, "mesh.topology="+mesh)
	s.befall()
	return s
}

// withRoom returns, for each of the flows, whether it had room beside the others.
func (s *story) withRoom(flows ...plan.Flow) (had []bool) {
	s.plan.Flows = flows
	j := &judge{plan: s.plan, truth: newTruth(s.plan, s.recorder.Finish(0)), rooms: map[roomKey]*room{}}
	for i := range flows {
		had = append(had, j.hadRoom(Version2, i, 12*second))
	}
	return had
}

// Two flows overload a-b, and their short detour is c-d. The flow that is there has room, but could go round by g, h and i.
func TestRoomThatTakesTwoMovesIsFound(t *testing.T) {
	s := thinMesh(t, "a,b\na,c\nc,d\nd,b\nc,e\ne,f\nf,d\nc,g\ng,h\nh,i\ni,d\n", "")
	flow := func(from, to string, rate float64) plan.Flow {
		return plan.Flow{From: s.host(from), To: s.host(to), Rate: rate}
	}
	got := s.withRoom(flow("a", "b", 400), flow("a", "b", 400), flow("c", "d", 400), flow("e", "f", 400), flow("g", "h", 100), flow("h", "i", 101))
	if slices.Contains(got, false) {
		t.Errorf("room: %v", got)
	}
}

func TestFlowOfAKilledHostTakesNoRoom(t *testing.T) {
	s := thinMesh(t, "a,b\nx,a\n", event("1s", "kill", `hosts = ["x"]`))
	if got := s.withRoom(plan.Flow{From: s.host("a"), To: s.host("b"), Rate: 300}, plan.Flow{From: s.host("x"), To: s.host("b"), Rate: 300}); !got[0] {
		t.Error("a dead host's flow took the room")
	}
}

// Two links leave a, so it can send 1,000 a second in all, however that is divided. Flows near the limit are left out.
func TestRoomAtACutIsEachFlowsFairShareInAnyOrder(t *testing.T) {
	s, random := thinMesh(t, "a,b\na,c\nc,d\nd,b\n", ""), rand.New(rand.NewPCG(1, 1))
	verdicts := map[bool]int{}
	for range 50 {
		flows := make([]plan.Flow, 3+random.IntN(6))
		for i := range flows {
			flows[i] = plan.Flow{From: s.host("a"), To: s.host("b"), Rate: float64(50 + random.IntN(400))}
		}
		for i, got := range s.withRoom(flows...) {
			total := 0.0
			for _, other := range flows {
				total += min(other.Rate, flows[i].Rate)
			}
			verdicts[got]++
			if got && total > 1030 || !got && total < 970 {
				t.Fatalf("flow %d of %v had room: %v", i, flows, got)
			}
		}
	}
	if verdicts[true] < 50 || verdicts[false] < 50 {
		t.Errorf("verdicts: %v", verdicts)
	}
}

// The link holds 500 messages a second, so a flow has room if it sends at most its fair share of 120.
func TestFlowsAskedAboutTogetherGetTheAnswersThatEachWouldAlone(t *testing.T) {
	s := thinMesh(t, "a,b\n", "")
	s.plan.Flows = nil
	for _, rate := range []float64{1, 10, 30, 100, 140, 200, 450} {
		s.plan.Flows = append(s.plan.Flows, plan.Flow{From: s.host("a"), To: s.host("b"), Rate: rate})
	}
	j := &judge{plan: s.plan, truth: newTruth(s.plan, s.recorder.Finish(0))}
	key, _ := j.roomOf(Version2, 0, 12*second)
	together := j.newRoom(Version2, key.view, key.second).answer([]int{0, 1, 2, 3, 4, 5, 6}, nil)
	for flow, alone := range s.withRoom(s.plan.Flows...) {
		if want := flow < 4; alone != want || together[flow] != want {
			t.Errorf("flow %d has room alone: %t, and together: %t", flow, alone, together[flow])
		}
	}
}
