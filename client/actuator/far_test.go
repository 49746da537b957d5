package actuator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Each answer takes 2.5 s. The line to e is declared to need most of that.
func TestSlowWordOfTheVotersCountsOnlyForAnAgentThatTheManifestPutsFarAway(t *testing.T) {
	h := loadHistory(t)
	draft := h.first.Latest().Next(h.first.Latest().Issued, "")
	draft.Settings.Version = max(draft.Settings.Version, manifest.LinesVersion)
	draft.Declare(manifest.Between(3, 4), manifest.Line{Delay: 1100 * time.Millisecond, HasDelay: true})
	draft.SetTerms(h.first.Latest())
	draft.Sign(keys.Standard.NewSigner(h.operator.Signing))
	chain := tooltest.Must(h.first.Extend(draft.Encode()))
	for _, c := range [][3]string{{"e", "e"}, {"a", "e"}, {"e", "a"}, {"e", ""}, {"e", "", "e"}} {
		first, agent, namedLater := c[0], c[1], c[2]
		synctest.Test(t, func(t *testing.T) {
			s := newTicking(t, h)
			s.host, s.manifests, s.listed, s.takes = first, chain.Files(), []*client.Result{h.older}, 2500*time.Millisecond
			s.relay = func(c *qmeshv1.Challenge) (*qmeshv1.Testimonies, error) {
				time.Sleep(s.takes)
				return testify(chain, h.voters, c, h.older), nil
			}
			s.agent = agent
			r := s.start()
			time.Sleep(20 * time.Second)
			if namedLater != "" {
				agent = namedLater
				r.NameAgent(agent)
			}
			s.with(func() { s.host = "e" })
			time.Sleep(2 * time.Second)
			if err := r.Confirm(t.Context(), h.older.GetMotion().GetOpened().AsTime()); (err == nil) != (first == "e" && agent == "e") {
				t.Errorf("for agent %q, on a host that first called itself %s, the answer is %v", agent, first, err)
			}
		})
	}
}
