package verify_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// The first release saved this tally while every host's clock ran five years ahead.
func TestTallyIsNotInForceBeforeItsOpening(t *testing.T) {
	file := tooltest.Must(os.Open("testdata/future-tally.json"))
	defer func() { _ = file.Close() }()
	bundle := tooltest.Must(verify.ReadBundle(file))
	network := tooltest.Must(verify.Open("e423f02165ab4ad4ca98269d1ce2e0b55b7bca77a376e681591ece57f1e29839", bundle.GetManifests()...))
	o := tooltest.Must(network.Bundle(bundle)).Outcomes[0]
	for early, inForce := range map[time.Duration]bool{5 * 365 * 24 * time.Hour: false, 5001 * time.Millisecond: false, 5 * time.Second: true, 0: true} {
		now := o.Opened.Add(-early)
		err := o.Allows(o.Authority, o.Winner, now)
		if errors.Is(err, verify.ErrDoNotAct) == inForce || strings.Contains(o.Explain(now), "NOT IN FORCE") == inForce {
			t.Errorf("%v before its opening: %v\n%s", early, err, o.Explain(now))
		}
	}
}
