package inventory

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

func TestEveryNumberOfStepsThatADraftTakesCanBeOpened(t *testing.T) {
	for voters, most := range map[int]int{300: 256, 3000: 96, 4096: 16} {
		mesh, north := &topology.Topology{Names: []string{"1"}}, &Authority{Name: "north"}
		for i := range voters {
			north.Voters = append(north.Voters, Agent{fmt.Sprint("a", i), "1"})
		}
		for _, north.MaxSteps = range []int{0, 16, 96, 97, 101, 128, 256} {
			var body manifest.Body
			err := (&Inventory{Agents: north.Voters, Authorities: []*Authority{north}}).Lay(&body, mesh)
			if north.MaxSteps > most {
				if err == nil || !strings.Contains(err.Error(), fmt.Sprint("at most ", most, " steps")) {
					t.Errorf("%d voters and %d steps: %v", voters, north.MaxSteps, err)
				}
				continue
			} else if err != nil {
				t.Fatal(err)
			}
			q := tally.Question{ID: "how much", Ordered: true, Payload: make([]byte, 256)}
			for step := range body.Authorities[0].MaxSteps {
				q.Options = append(q.Options, strconv.Itoa(step))
			}
			if err := q.Fits(&body.Authorities[0]); err != nil {
				t.Errorf("%d voters and %d steps: %v", voters, north.MaxSteps, err)
			}
		}
	}
}
