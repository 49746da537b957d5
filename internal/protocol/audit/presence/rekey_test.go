package presence_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestHostWhoseKeySignedTheLastNumberHaltsUntilItHasANewKey(t *testing.T) {
	for _, number := range []uint64{math.MaxUint64, math.MaxUint64 - 1} {
		mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-x b-c")})
		mesh.Run(time.Second)
		a, b, x := mesh.Host("a"), mesh.Host("b"), mesh.Host("x")
		thief := x.Node.Env.Author()
		thief.Incarnation = core.Incarnation{Number: number, Nonce: math.MaxUint64}
		s := thief.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(sim.Epoch, core.Incarnation{}, x.Signer.SealKey()))
		a.Do(func(n *node.Node) {
			n.Env.Net.Send(core.Path{a.ID, b.ID}, core.PortPresence, core.ClassProof, presence.EncodeNews(s.Encode()))
		})
		mesh.Run(5 * time.Second)
		if number < math.MaxUint64 { // It has moved up to the last number, and has none for its next start.
			x.Crash()
			x.Start()
			mesh.Run(5 * time.Second)
		}
		if !errors.Is(x.Halted, presence.ErrLastIncarnation) {
			t.Fatalf("after number %d: halted with %v", number, x.Halted)
		}

		forgotten := false
		a.Node.Env.HostRestarted.Watch(func(host core.HostID) { forgotten = forgotten || host == x.ID })
		mesh.Rekey(x, a, false)
		x.Start()
		mesh.Run(5 * time.Second)
		if newest, _ := a.Node.Presence.Newest(x.ID); newest != x.Node.Env.Incarnation || newest.Number > math.MaxInt64 || !forgotten {
			t.Errorf("after number %d and a new key: a knows %v of %v, and its cores were told: %v", number, newest, x.Node.Env.Incarnation, forgotten)
		}
	}
}

func TestAlarmOfEachKeyOutlastsARestart(t *testing.T) {
	mesh := start()
	a, b := mesh.Host("a"), mesh.Host("b")
	for range 2 {
		older := b.Node.Env.Incarnation
		b.Crash()
		b.Start()
		mesh.Run(time.Second)
		at := sim.Epoch.Add(mesh.Now() + 4*time.Second)
		a.Do(func(n *node.Node) { n.Presence.Compare(ballot(b, older, at), ballot(b, b.Node.Env.Incarnation, at)) })
		mesh.Rekey(b, a, false)
		b.Start()
		mesh.Run(10 * time.Second)
	}
	a.Crash()
	a.Start()
	mesh.Run(time.Second)
	if held := len(a.Node.Presence.Twins()); held != 2 {
		t.Errorf("it holds %d of 2 alarms", held)
	}
}

func TestAlarmReturnsToAHostThatHasLostItsDisk(t *testing.T) { wantAlarmBack(t, false) }

func TestAlarmOfAReplacedKeyReturnsToAHostThatHasLostItsDisk(t *testing.T) {
	wantAlarmBack(t, true)
}

func wantAlarmBack(t *testing.T, rotated bool) {
	mesh := start()
	a, b := mesh.Host("a"), mesh.Host("b")
	older := b.Node.Env.Incarnation
	b.Crash()
	b.Start()
	mesh.Run(time.Second)
	at := sim.Epoch.Add(mesh.Now() + 4*time.Second)
	a.Do(func(n *node.Node) { n.Presence.Compare(ballot(b, older, at), ballot(b, b.Node.Env.Incarnation, at)) })
	if mesh.Run(5 * time.Second); rotated {
		mesh.Rekey(b, a, false)
		b.Start()
	}
	mesh.Run(10 * time.Second)
	a.Crash()
	a.Disk = sim.NewDisk()
	for range 2 {
		a.Start()
		mesh.Run(time.Minute)
		twins := a.Node.Presence.Twins()
		if len(twins) != 1 || len(a.Node.Feed.Alarms()) != 1 {
			t.Fatal("the alarm is gone")
		}
		if twins[0].Bygone != rotated {
			t.Errorf("it is bygone: %v", twins[0].Bygone)
		}
		a.Crash()
		mesh.Partition(a.ID)
	}
}
