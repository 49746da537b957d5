package escrow_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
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
	if sureAloneAfterAnImage(t, 1) {
		t.Error("the replaced credential works again")
	}
}

func TestHostThatRestartsWhileCutOffServesItsAgents(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b"), Stopped: true})
	a := mesh.Host("a")
	a.Boot = 1
	for _, record := range [][]byte{nothing, replaced, replaced} {
		a.Start()
		a.Do(func(n *node.Node) {
			n.Escrow.Found([]byte("stamp"))
			n.Escrow.Share(record)
			n.Escrow.Share(replaced)
		})
		if !a.Node.Escrow.Sure() {
			t.Fatal("it refuses its agents")
		}
		mesh.Run(5 * time.Second)
		a.Crash()
	}
	mesh.Run(2 * core.VouchedFor)
	a.Start()
	a.Do(func(n *node.Node) {
		n.Watch.Start()
		n.Escrow.Found([]byte("stamp"))
		n.Escrow.Share(replaced)
	})
	if !mesh.RunUntil(5*time.Second, a.Node.Escrow.Sure) {
		t.Error("after a long stop, it refuses its agents")
	}
}

func TestMachineThatBootsWhileCutOffServesItsAgents(t *testing.T) {
	tooltest.ExpectFailure(t, "BC4", "refuses its agents")
	if !sureAloneAfterAnImage(t, 2) { // An image is byte for byte the disk of a host on which nothing was replaced.
		t.Error("it refuses its agents")
	}
}

// restore puts back a's folder after a replacement that b has missed and c knows of. Its fields are what shows that.
type restore struct{ lostData, changedFile, keptVoucher bool }

func (r restore) play(trouble func(mesh *sim.Mesh, a, b, c *sim.Host), learned *bool) *sim.Mesh {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b a-c b-c"), Build: func(env *core.Env) *node.Node {
		n := node.New(env)
		env.Started.Watch(n.Watch.Start)
		return n
	}})
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	a.Crash()
	a.Boot = 1
	a.Start()
	memory := a.Node.Env.Memory
	a.Do(func(n *node.Node) {
		n.Escrow.Found([]byte("stamp"))
		n.Escrow.Share(nothing)
	})
	mesh.Run(5 * time.Second)
	image := a.Disk.Copy()
	b.Crash()
	a.Do(func(n *node.Node) { n.Escrow.Share(replaced) })
	mesh.Run(5 * time.Second)
	a.Crash()
	b.Start()
	if !r.keptVoucher {
		memory.Write(nil) // As in a new container.
	}
	trouble(mesh, a, b, c)
	mesh.Run(10 * time.Second)
	if a.Disk = image; r.lostData {
		a.Disk = sim.NewDisk()
	}
	stamp := "stamp"
	if r.changedFile {
		stamp = "restored"
	}
	a.Start()
	a.Do(func(n *node.Node) {
		n.Escrow.Found([]byte(stamp))
		n.Escrow.Returned.Watch(func(copied []byte) { *learned = bytes.Equal(copied, replaced) })
		n.Escrow.Share(nothing)
	})
	return mesh
}

// restoreBeside plays a restore that nothing shows. It returns how long a then waits, and whether it has learned of the replacement by then.
func restoreBeside(t *testing.T, trouble func(mesh *sim.Mesh, a, b, c *sim.Host)) (waited time.Duration, learned bool) {
	mesh := restore{}.play(trouble, &learned)
	a, began := mesh.Host("a"), mesh.Now()
	if !mesh.RunUntil(11*time.Second, a.Node.Escrow.Sure) {
		t.Fatal("one neighbour keeps it from serving its agents")
	}
	return mesh.Now() - began, learned
}

func TestRestoredHostAwaitsEachNeighbourThatCanBeHeard(t *testing.T) {
	slow := func(mesh *sim.Mesh, a, b, c *sim.Host) {
		mesh.Link(a.ID, c.ID).Delay, mesh.Link(b.ID, c.ID).Delay = 2*time.Second, 2*time.Second
	}
	for name, trouble := range map[string]func(mesh *sim.Mesh, a, b, c *sim.Host){
		"its links are slow":           slow,
		"its link to the host is down": func(mesh *sim.Mesh, a, _, c *sim.Host) { mesh.Silence(a.ID, c.ID, true) },
		"the first to answer has no store": func(mesh *sim.Mesh, a, b, c *sim.Host) {
			slow(mesh, a, b, c)
			a.Boot++
			b.StartWithoutStore()
		},
	} {
		if _, learned := restoreBeside(t, trouble); !learned {
			t.Errorf("%s: the replaced credential works again", name)
		}
	}
}

func TestNoNeighbourHoldsUpARestoredHostForLong(t *testing.T) {
	restoreBeside(t, func(_ *sim.Mesh, _, _, c *sim.Host) { c.Node.Env.Ports[core.PortCredentials] = func(core.Packet) {} })
	if waited, _ := restoreBeside(t, func(_ *sim.Mesh, _, _, c *sim.Host) { c.Crash() }); waited > 2500*time.Millisecond {
		t.Errorf("it waits %v for a dead one", waited)
	}
}

func TestRestoredHostRevivesNoCredentialWhileAllWhoKnowAreDown(t *testing.T) {
	tooltest.ExpectFailure(t, "KS4", "works again")
	if _, learned := restoreBeside(t, func(_ *sim.Mesh, _, _, c *sim.Host) { c.Crash() }); !learned {
		t.Error("the replaced credential works again")
	}
}

func TestHostThatKnowsOfItsRestoreAwaitsEveryNeighbour(t *testing.T) {
	for name, r := range map[string]restore{
		"its data is lost":         {lostData: true},
		"its key file has changed": {changedFile: true},
		"its voucher is ahead":     {keptVoucher: true},
	} {
		var learned bool
		mesh := r.play(func(_ *sim.Mesh, _, _, c *sim.Host) { c.Crash() }, &learned)
		sure := mesh.Host("a").Node.Escrow.Sure
		if mesh.RunUntil(time.Minute, sure) {
			t.Errorf("%s: the replaced credential works again", name)
		}
		if mesh.Host("c").Start(); !mesh.RunUntil(5*time.Second, sure) || !learned {
			t.Errorf("%s: with all neighbours back, it is sure: %v, and has learned: %v", name, sure(), learned)
		}
	}
}
