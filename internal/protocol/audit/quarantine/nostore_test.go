package quarantine_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestHostsWithNoStoreDoNotSayThatThereIsNoProof(t *testing.T) {
	mesh := start("a-b a-c b-c c-x")
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	accuse(c, mesh.Host("x"))
	mesh.Run(5 * time.Second)
	for _, h := range mesh.Hosts {
		h.Crash()
	}
	b.StartWithoutStore()
	c.StartWithoutStore()
	a.Disk = sim.NewDisk()
	a.Start()
	if mesh.RunUntil(10*time.Second, a.Node.Quarantine.Informed) {
		t.Fatal("it takes itself for informed, and holds no proof")
	}
	b.RegainStore()
	c.RegainStore()
	if !mesh.RunUntil(10*time.Second, a.Node.Quarantine.Informed) || len(a.Node.Quarantine.Records()) != 1 {
		t.Error("it has not learned of the culprit")
	}
}
