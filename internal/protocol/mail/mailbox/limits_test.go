package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Each story must pass without its fault.
func TestKnownIssuesShowOnlyWithTheirFaults(t *testing.T) {
	tooltest.Slow(t)
	for _, each := range []struct {
		bug, symptom string
		story        func(t *testing.T, fault bool)
	}{
		{"FM3", `got \["close"\]`, moveFromASilentHost},
		{"FM4", "are called consumed", confirmBetweenManyGaps},
		{"K24", `got \["open\?"\]`, comeBackWithNoCursor},
		{"KW6", `got \["open\?"\]`, expireOverAReboot},
		{"KW8", `got \["close"\]`, loseTheOnlyDisk},
		{"PS3", `got \["hello" "gap"\]`, queueInALifeThatMeetsNobody},
		{"PS3", `got \["hello" "gap"\]`, queueBesideANeighbourThatMissedALife},
		{"PS3", `got \["hello" "gap"\]`, queueBesideANewNeighbour},
		{"PS3", `got \["hello" "gap"\]`, queueWithNoSessionOnANewDisk},
		{"QB11", `got \[\]`, dieBeforeStoring},
		{"SC4", "are called consumed", confirmWithJoinedGaps},
		{"TA2", `got \["gap"\]`, loseADiskBehindAMovedReceiver},
		{"TM1", "a gap followed", crashWithOldWrites},
		{"UA10", `got \["gap"\]`, returnAmongSlowClocks},
		{"WA2", `got \["close"\]`, loseBothDisks},
		{"WA2", "512 of 513", loseBothDisksWithManySessions},
		{"WR6", "still has", expireInADeposit},
		{"YM1", `got \["close" "open\?"\]`, holdAMessageOverLostDisks},
	} {
		t.Run("without_"+each.bug, func(t *testing.T) { each.story(t, false) })
		t.Run("with_"+each.bug, func(t *testing.T) {
			tooltest.ExpectFailure(t, each.bug, each.symptom)
			each.story(t, true)
		})
	}
}

func moveFromASilentHost(t *testing.T, silent bool) {
	mesh := newCrowd()
	a, b := mesh.Host("a"), mesh.Host("b")
	move(t, mesh, there, a)
	mesh.Partition(a.ID)
	postUntil(t, mesh, a, fromThere(1), "open", long, mailbox.Queued)
	if move(t, mesh, there, b); !silent {
		mesh.Heal()
	}
	mesh.Run(5 * time.Second)
	mustPost(t, b, fromThere(2), 1, "close")
	r := read(mesh, mesh.Host("c"), here)
	mesh.Run(time.Minute)
	r.want(t, "gap", "close")
}

func wantConsumed(t *testing.T, mesh *sim.Mesh, want []uint64) {
	t.Helper()
	if got := consumedOf(mesh); !slices.Equal(got, want) {
		t.Errorf("%d of %d confirmed messages are called consumed", len(got), len(want))
	}
}

func confirmBetweenManyGaps(t *testing.T, loseDisk bool) {
	mesh, want := confirmUnheard(t, loseDisk)
	wantConsumed(t, mesh, want)
}

func confirmWithJoinedGaps(t *testing.T, restarted bool) {
	mesh, want := confirmAsVersion3(t, restarted)
	wantConsumed(t, mesh, want)
}

// comeBack returns an agent's next reader, after one that was handed "open".
func comeBack(t *testing.T, confirmed bool) *reader {
	t.Helper()
	mesh := newCrowd()
	c := mesh.Host("c")
	postUntil(t, mesh, mesh.Host("a"), toHere(1), "open", long, mailbox.Acknowledged)
	if port := holdUnconfirmed(mesh, c); confirmed {
		c.Do(func(n *node.Node) { _ = n.Mailbox.Confirm(port.Cursor()) })
	}
	r := read(mesh, c, here)
	mesh.Run(time.Second)
	return r
}

func comeBackWithNoCursor(t *testing.T, lost bool) { comeBack(t, !lost).want(t) }

func dieBeforeStoring(t *testing.T, confirmed bool) { comeBack(t, confirmed).want(t, "open?") }

func expireOverAReboot(t *testing.T, wrongClocks bool) {
	var behind time.Duration
	if wrongClocks {
		behind = 110 * time.Second
	}
	rebootAmongSlowClocks(t, 2*time.Minute, behind).want(t, "gap")
}

// wantOpenOrItsGap sends "close" once some hosts have lost their disks.
func wantOpenOrItsGap(t *testing.T, mesh *sim.Mesh, lost map[string]bool) {
	t.Helper()
	for _, name := range []string{"a", "c"} {
		if lost[name] {
			restart(mesh.Host(name), sim.NewDisk())
		}
	}
	mesh.Heal()
	mesh.Run(5 * time.Second)
	mustPost(t, mesh.Host("a"), toHere(2), 1, "close")
	k := &keeper{host: mesh.Host("c")}
	if k.pollFor(mesh, 20*time.Second); len(k.story) != 2 {
		t.Errorf("the agent got %q", k.story)
	}
}

func loseTheOnlyDisk(t *testing.T, lost bool) {
	mesh := newCrowd()
	mesh.Partition(mesh.Host("a").ID)
	postUntil(t, mesh, mesh.Host("a"), toHere(1), "open", long, mailbox.Queued)
	wantOpenOrItsGap(t, mesh, map[string]bool{"a": lost})
}

func loseBothDisks(t *testing.T, both bool) {
	mesh := newCrowd()
	postUntil(t, mesh, mesh.Host("a"), toHere(1), "open", long, mailbox.Acknowledged)
	wantOpenOrItsGap(t, mesh, map[string]bool{"a": true, "c": both})
}

func loseBothDisksWithManySessions(t *testing.T, tooMany bool) {
	sessions := map[bool]int{false: 512, true: 513}[tooMany]
	if gaps := gapsAfterTwoLosses(t, uint64(sessions), 15*time.Second); gaps != sessions {
		t.Errorf("%d of %d sessions left a gap", gaps, sessions)
	}
}

func queueBesideANewNeighbour(t *testing.T, isNew bool) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 4*time.Second)
	k.host.Crash()
	if restart(a, sim.NewDisk()); isNew {
		restart(mesh.Host("b"), sim.NewDisk())
	}
	postUntil(t, mesh, a, toHere(2), "open", long, mailbox.Queued)
	restart(a, nil)
	k.host.Start()
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open")
}

func queueWithNoSessionOnANewDisk(t *testing.T, restarts bool) {
	mesh := newTriangle()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	b.Crash()
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 4*time.Second)
	k.host.Crash()
	restart(a, sim.NewDisk())
	b.Start()
	mustPost(t, a, toHere(0), 0, "open")
	if mesh.Run(4 * time.Second); restarts {
		restart(a, nil)
	}
	k.host.Start()
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open")
}

func queueInALifeThatMeetsNobody(t *testing.T, alone bool) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	backup := a.Disk.Copy()
	mustPost(t, a, toHere(1), 1, "hello")
	if k.pollFor(mesh, 4*time.Second); alone {
		mesh.Partition(a.ID)
	}
	restart(a, backup)
	mesh.Run(time.Second)
	postUntil(t, mesh, a, toHere(2), "open", long, mailbox.Queued)
	restart(a, nil)
	mesh.Heal()
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open")
}

func queueBesideANeighbourThatMissedALife(t *testing.T, missed bool) {
	mesh := newTriangle()
	a, b, k := mesh.Host("a"), mesh.Host("b"), &keeper{host: mesh.Host("c")}
	image := a.Disk.Copy()
	if missed {
		b.Crash()
	}
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 4*time.Second)
	k.host.Crash()
	restart(a, image)
	restart(b, nil)
	mesh.Run(3 * time.Second)
	postUntil(t, mesh, a, toHere(2), "open", long, mailbox.Queued)
	restart(a, nil)
	k.host.Start()
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open")
}

func loseADiskBehindAMovedReceiver(t *testing.T, beforeTheMove bool) {
	mesh := newTriangle()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("b")}
	if postUntil(t, mesh, a, toHere(1), "open", long, mailbox.Acknowledged); beforeTheMove {
		restart(a, sim.NewDisk())
	}
	k.host.Crash()
	if move(t, mesh, here, k.host); !beforeTheMove {
		restart(a, sim.NewDisk())
	}
	k.host.Start()
	k.pollFor(mesh, 40*time.Second)
	k.wantTexts(t, "open")
}

func crashWithOldWrites(t *testing.T, atSender bool) {
	if k := confirmOverAFailingDisk(t, map[bool]string{true: "a", false: "c"}[atSender]); slices.Contains(k.story, "gap") {
		t.Errorf("a gap followed consumed messages: %q", k.story)
	}
}

func returnAmongSlowClocks(t *testing.T, slow bool) {
	bringTheOldHostBack(t, map[bool][]string{true: {"a", "b", "c"}}[slow]...).want(t)
}
