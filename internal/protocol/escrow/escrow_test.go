package escrow_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/escrow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var (
	nothing  = make([]byte, escrow.Header)
	replaced = append(make([]byte, escrow.Header), "replaced"...)
)

func TestReplacementWaitsForALinkedNeighboursDiskAndABlankStoreForItsWord(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b")})
	mesh.Run(2 * time.Second)
	a, b := mesh.Host("a"), mesh.Host("b")
	var synced *sim.Disk
	a.Do(func(n *node.Node) {
		n.Escrow.Share(replaced)
		n.Escrow.AwaitCopy(func() { synced = b.Disk.Copy() })
	})
	if mesh.Run(time.Second); synced == nil || !a.Node.Escrow.Sure() {
		t.Fatal("the neighbour has not answered")
	}
	a.Crash()
	b.Crash()
	a.Disk, b.Disk = sim.NewDisk(), synced
	var returned []byte
	for range 2 {
		a.Crash()
		a.Start()
		a.Do(func(n *node.Node) {
			n.Escrow.Returned.Watch(func(copied []byte) { returned = copied })
			n.Escrow.Share(nothing)
		})
		if mesh.RunUntil(time.Minute, a.Node.Escrow.Sure) {
			t.Fatal("with a blank store and no neighbour, it is sure that nothing was replaced")
		}
	}
	b.Start()
	if !mesh.RunUntil(5*time.Second, a.Node.Escrow.Sure) || !bytes.Equal(returned, replaced) {
		t.Errorf("when the wait ended, the neighbour had handed back %q", returned)
	}
	mesh.Run(5 * time.Second)
	a.Crash()
	b.Crash()
	if a.Start(); !a.Node.Escrow.Sure() {
		t.Error("an ordinary start waits for a neighbour")
	}
}

func TestRestoredFolderHearsTheNeighbourThatAnswersSecond(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c")})
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	a.Do(func(n *node.Node) { n.Escrow.Found([]byte("first")) })
	mesh.Run(5 * time.Second)
	backup := a.Disk.Copy()
	b.Crash()
	a.Do(func(n *node.Node) { n.Escrow.Share(replaced) })
	mesh.Run(5 * time.Second)
	a.Crash()
	b.Start()
	mesh.Link(a.ID, c.ID).Delay = 100 * time.Millisecond
	a.Disk = backup
	a.Start()
	var returned []byte
	a.Do(func(n *node.Node) {
		n.Escrow.Found([]byte("restored"))
		n.Escrow.Returned.Watch(func(copied []byte) { returned = copied })
		n.Escrow.Share(nothing)
	})
	if !mesh.RunUntil(5*time.Second, a.Node.Escrow.Sure) || !bytes.Equal(returned, replaced) {
		t.Errorf("when the wait ended, the neighbours had handed back %q", returned)
	}
}

func TestNeighbourWithNoStoreDoesNotSayThatNothingWasReplaced(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b")})
	a, b := mesh.Host("a"), mesh.Host("b")
	a.Do(func(n *node.Node) { n.Escrow.Share(replaced) })
	mesh.Run(5 * time.Second)
	a.Crash()
	b.StartWithoutStore()
	a.Disk = sim.NewDisk()
	a.Start()
	var returned []byte
	a.Do(func(n *node.Node) {
		n.Escrow.Returned.Watch(func(copied []byte) { returned = copied })
		n.Escrow.Share(nothing)
	})
	if mesh.RunUntil(10*time.Second, a.Node.Escrow.Sure) {
		t.Fatal("it is sure that nothing was replaced")
	}
	b.RegainStore()
	if !mesh.RunUntil(5*time.Second, a.Node.Escrow.Sure) || !bytes.Equal(returned, replaced) {
		t.Errorf("when the wait ended, the neighbour had handed back %q", returned)
	}
}

// sureAloneAfterAnImage puts back a disk from before a replacement, with the key file's stamp as it was, and starts the machine in some run.
func sureAloneAfterAnImage(t *testing.T, boot uint64) (sure bool) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b"), Stopped: true})
	a, b := mesh.Host("a"), mesh.Host("b")
	start := func(boot uint64) {
		a.Crash()
		a.Boot = boot
		a.Start()
		a.Do(func(n *node.Node) {
			n.Escrow.Found([]byte("stamp"))
			n.Escrow.Share(nothing)
		})
		mesh.Run(5 * time.Second)
	}
	b.Start()
	start(1)
	image := a.Disk.Copy()
	a.Do(func(n *node.Node) { n.Escrow.Share(replaced) })
	mesh.Run(5 * time.Second)
	a.Crash()
	b.Crash()
	a.Disk = image
	for range 2 {
		start(boot)
		sure = sure || a.Node.Escrow.Sure()
	}
	if b.Start(); !mesh.RunUntil(5*time.Second, a.Node.Escrow.Sure) {
		t.Error("its neighbour's answer does not end the wait")
	}
	return sure
}

func TestMachineThatHasBootedTakesNoCredentialUntilANeighbourHasAnswered(t *testing.T) {
	if sureAloneAfterAnImage(t, 2) {
		t.Error("the replaced credential works again")
	}
}

func TestFolderThatIsMovedBackWithNoBootRevivesNoCredential(t *testing.T) {
	tooltest.ExpectFailure(t, "KS4", "works again")
	if sureAloneAfterAnImage(t, 1) {
		t.Error("the replaced credential works again")
	}
}

func TestHostThatRestartsWhileCutOffServesItsAgents(t *testing.T) { wantServedAlone(t, 1) }

func TestMachineThatBootsWhileCutOffServesItsAgents(t *testing.T) {
	tooltest.ExpectFailure(t, "BC4", "refuses its agents")
	wantServedAlone(t, 2)
}

// wantServedAlone starts from an image, since that is byte for byte the disk of a host on which nothing was replaced.
func wantServedAlone(t *testing.T, boot uint64) {
	if !sureAloneAfterAnImage(t, boot) {
		t.Error("it refuses its agents")
	}
}
