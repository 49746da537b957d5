package verify_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestATrustedDifferenceWithoutItsBaseJudgesNothing(t *testing.T) {
	body := sim.Layout("a-b")
	for i := range 1500 {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("one of many agents, number ", i)})
	}
	network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, body))
	excerpt := tooltest.Must(network.Chain.Excerpt(0, 1))
	draft := network.Chain.Latest().Next(sim.Epoch, "")
	unsigned := draft.Encode()
	draft.Sign(keys.Standard.NewSigner(network.Operator.Signing))
	files := tooltest.Must(network.Chain.Extend(draft.Encode())).Files()
	if len(files[1]) >= len(draft.Encode()) {
		t.Fatal("the second manifest is not kept as a difference")
	}
	for name, trusted := range map[string][]byte{"a lone difference": files[1], "an unsigned draft": unsigned} {
		if _, err := verify.OpenTrusting([][]byte{trusted}, excerpt); !errors.Is(err, verify.ErrCannotJudge) {
			t.Errorf("trusting %s gives %v", name, err)
		}
	}
}
