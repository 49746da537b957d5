package link

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// One connection may replace the other under a frame, and lose it. The sender must then hear of the new link, since that is when the cores send again.
func TestEndsThatDialAtOnceSettleOnOneLinkAndAreToldOfEachLoss(t *testing.T) {
	tooltest.Slow(t)
	fakeclock.Test(t, func(t *testing.T) {
		for range 30 {
			m := newMesh(t, "a-b b-c")
			b, c := m.start(t, 1, m.Secrets[1].Signing, m.Chain), m.start(t, 2, m.Secrets[2].Signing, m.Chain)
			c.await(t, "from b")

			seed := keys.Seed{7}
			longer := m.withNewKeyForA(t, seed)
			m.start(t, 0, seed, longer).await(t, "from b")
			b.await(t, "from a")
			b.links.Post(func() {
				send := func() { b.links.Write(2, []byte("later"), false) }
				b.links.env.LinkUp.Watch(func(core.HostID) { send() })
				send()
			})
			c.await(t, "later")
			if c.Chain().Latest().Hash != longer.Latest().Hash {
				t.Fatal("a frame overtook the manifest")
			}
		}
	})
}
