package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// To the host this looks like a reboot of 10 s, after which its own clock is 110 s ahead.
func TestNeighboursThatAreFarBehindAtARebootPutOffNoExpiry(t *testing.T) {
	tooltest.ExpectFailure(t, "KW6", "the agent got")
	rebootAmongSlowClocks(t, 2*time.Minute, 110*time.Second).want(t, "gap")
}

func TestQueuedMessageThatGoesWithItsDiskLeavesAGap(t *testing.T) {
	tooltest.ExpectFailure(t, "KW8", "the agent got")
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	postBrief(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	restart(a, sim.NewDisk())
	mesh.Heal()
	mesh.Run(time.Minute)
	r.want(t, "gap")
}

func TestGapFromAFormerHostThatIsCutOffComesAheadOfLaterMessages(t *testing.T) {
	tooltest.ExpectFailure(t, "FM3", "the agent got")
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	move(t, mesh, there, a)
	mesh.Partition(a.ID)
	mustPost(t, a, fromThere(1), 1, "open")
	move(t, mesh, there, b)
	mustPost(t, b, fromThere(2), 1, "close")
	r := read(mesh, c, here)
	mesh.Run(time.Minute)
	mesh.Heal()
	mesh.Run(2 * long)
	r.want(t, "gap", "close")
}

func TestCursorAloneTellsOfEveryConfirmedMessage(t *testing.T) {
	tooltest.ExpectFailure(t, "FM4", "the agent got")
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	want := alternate(t, mesh, 3000)
	a.Crash()
	k.pollFor(mesh, 10*time.Second)
	restart(k.host, sim.NewDisk())
	a.Start()
	k.pollFor(mesh, 10*time.Second)
	if got := consumedOf(mesh); len(got) != len(want) {
		t.Errorf("the agent got %d of %d messages, and %d are called consumed", len(k.texts), len(want), len(got))
	}
}

func TestLifeThatFastNeighboursRaisedMakesNoGapAfterALostDisk(t *testing.T) {
	tooltest.ExpectFailure(t, "QM1", "the agent got")
	mesh, a, c := newWatchedRing()
	b := mesh.Host("b")
	b.ClockError, c.ClockError = time.Hour, time.Hour
	restart(a, nil)
	mesh.Run(5 * time.Second)
	r := read(mesh, c, here)
	mustPost(t, a, toHere(1), 1, "first")
	mesh.Run(3 * time.Second)
	b.ClockError, c.ClockError = 0, 0
	restart(a, sim.NewDisk())
	mesh.Run(5 * time.Second)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(2), 1, "second")
	mesh.Run(time.Second)
	restart(a, nil)
	mesh.Heal()
	mesh.Run(15 * time.Second)
	r.want(t, "first", "second?")
}

// Both copies of the disk count on from the raised life, and reach the same one.
func TestTwoRestoresOfARaisedLifeKeepOrder(t *testing.T) {
	tooltest.ExpectFailure(t, "RM2", "the agent got")
	mesh, a, k := startAmongFastClocks()
	mustPost(t, a, toHere(1), 1, "hello")
	k.pollFor(mesh, 2*time.Second)
	first := a.Disk.Copy()
	mesh.Partition(a.ID)
	restart(a, nil)
	mustPost(t, a, toHere(2), 1, "open")
	mesh.Run(time.Second)
	second := a.Disk.Copy()
	restart(a, first)
	mesh.Heal()
	mustPost(t, a, toHere(3), 1, "close")
	k.pollFor(mesh, 5*time.Second)
	restart(a, second)
	k.pollFor(mesh, 10*time.Second)
	k.want(t, "hello", "close", "gap")
}

// Version 3's library joins all but 8 gaps.
func TestGapsThatAnAgentJoinsDoubtNothingAfterARestartEither(t *testing.T) {
	tooltest.ExpectFailure(t, "SC4", "confirmed messages are called consumed")
	mesh := newCrowd()
	want, c := alternate(t, mesh, 20), mesh.Host("c")
	restart(c, nil)
	port := holdUnconfirmed(mesh, c)
	mesh.Run(5 * time.Second)
	given := port.Cursor()[0]
	given.Mark = given.Keep(8)
	c.Do(func(n *node.Node) { _ = n.Mailbox.Confirm([]mailbox.Position{given}) })
	if got := consumedOf(mesh); len(got) != len(want) {
		t.Errorf("%d of %d confirmed messages are called consumed", len(got), len(want))
	}
}

// Only the answers are slow, so the receiver's host knows the sender's clock to within 2.2 s.
func TestNoGapComesEarlyThoughAnswersAreSlow(t *testing.T) {
	tooltest.ExpectFailure(t, "SC5", "a gap came")
	mesh := newCrowd()
	b, c := mesh.Host("b"), mesh.Host("c")
	env := b.Node.Env
	for port, receive := range env.Ports {
		if receive != nil {
			env.Ports[port] = func(p core.Packet) { env.After(2200*time.Millisecond, func() { receive(p) }) }
		}
	}
	restart(c, nil)
	mesh.Run(6 * time.Second)
	var deadlines []time.Duration
	c.Do(func(n *node.Node) {
		var port *mailbox.Port
		port = n.Mailbox.Attach(here, func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				for _, deadline := range deadlines[d.First-1:][:d.Gap] {
					if early := deadline - mesh.Now(); early > time.Second {
						t.Errorf("a gap came %v before the expiry", early)
					}
				}
			}
			n.Env.After(0, func() { _ = n.Mailbox.Confirm(port.Cursor()) })
			return true
		}, func(error) {})
		port.Receive()
	})
	for n := range uint64(60) {
		expiry := time.Duration([]int{2, 4, 30, 3, 1}[n%5]) * time.Second
		deadlines = append(deadlines, mesh.Now()+expiry)
		if err := post(b, fromThere(1), n+1, "open", expiry); err != nil {
			t.Fatal(err)
		}
		mesh.Run(300 * time.Millisecond)
	}
	mesh.Run(8 * time.Second)
}

func TestLostRowAheadOfASoundOneComesIfItIsSentAgain(t *testing.T) {
	tooltest.ExpectFailure(t, "TA3", "the agent got")
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "open")
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Run(time.Second)
	loseRow(a, "mail-out", 0)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Heal()
	mesh.Run(15 * time.Second)
	r.want(t, "open", "close?")
}

func TestGapThatAMovedReceiverLeftBehindComesAheadOfLaterMessages(t *testing.T) {
	tooltest.ExpectFailure(t, "TA2", "the agent got")
	mesh, a, _, c := moveToAHostThatIsDown(t)
	restart(a, sim.NewDisk())
	c.Start()
	r := read(mesh, c, there)
	mustPost(t, a, mailbox.Stream{To: there, Session: 2}, 1, "close")
	mesh.Run(time.Minute)
	r.want(t, "gap", "close")
}

func TestAcknowledgedMessageOfAHostThatIsOnlyRetiredComes(t *testing.T) {
	tooltest.ExpectFailure(t, "TA8", "the agent got")
	mesh := newCrowd()
	a := mesh.Host("a")
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	amend(t, mesh, func(draft *manifest.Draft) { draft.Drop(a.ID) })
	r := read(mesh, mesh.Host("c"), here)
	mesh.Run(5 * time.Second)
	r.want(t, "open")
}

func TestMovedReceiverGetsAGapThoughItsSenderIsBackOnABackup(t *testing.T) {
	tooltest.ExpectFailure(t, "TA9", "the agent got")
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	read(mesh, b, there)
	mustPost(t, a, toThere, 1, "first")
	mesh.Run(2 * time.Second)
	backup := a.Disk.Copy()
	restart(b, nil)
	mustPost(t, a, toThere, 2, "open")
	mesh.Run(5 * time.Second)
	c.Crash()
	move(t, mesh, there, c)
	restart(a, backup)
	c.Start()
	r := read(mesh, c, there)
	mesh.Run(time.Minute)
	r.want(t, "gap")
}

func TestSecondRestartAfterALostRowKeepsItsReceiptTrue(t *testing.T) {
	tooltest.ExpectFailure(t, "TA11", "these are called consumed:")
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	want := alternate(t, mesh, 20)
	loseRow(a, "mail-out", 1)
	restart(a, a.Disk.Copy())
	k.pollFor(mesh, 15*time.Second)
	mustPost(t, a, toHere(1), want[1], "again")
	if got := consumedOf(mesh); len(got) != len(want) {
		t.Errorf("these are called consumed: %v", got)
	}
}

func TestSenderWhoseDiskFailedForMinutesMakesNoGapOfAConsumedMessage(t *testing.T) {
	tooltest.ExpectFailure(t, "TM1", "the agent got")
	confirmOverAFailingDisk(t, "a")
}

func TestGapForWhatADamagedInboxHasDroppedComesAheadOfLaterMessages(t *testing.T) {
	tooltest.ExpectFailure(t, "UA2", "the agent got")
	mesh, a, k := waitInTwoSessions(t)
	restart(a, sim.NewDisk())
	loseRow(k.host, "mail-in", 1)
	mustPost(t, a, toHere(3), 1, "later")
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "gap", "gap", "later")
}

func TestSoundMessageOfAMovedSenderOutlivesDamageToItsPair(t *testing.T) {
	tooltest.ExpectFailure(t, "UA2", "the agent got")
	mesh := newCrowd()
	b, k := mesh.Host("b"), &keeper{host: mesh.Host("c")}
	mustPost(t, b, fromThere(1), 1, "open")
	mustPost(t, b, fromThere(2), 1, "close")
	mesh.Run(2 * time.Second)
	move(t, mesh, there, mesh.Host("a"))
	loseRow(k.host, "mail-in", 1)
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "open?", "gap")
}

func TestLostRowAheadOfAnExpiredOneComesIfItIsSentAgain(t *testing.T) {
	tooltest.ExpectFailure(t, "TA3", "the agent got")
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "open")
	postBrief(t, a, toHere(1), 2, "expires")
	mesh.Run(5 * time.Second)
	loseRow(a, "mail-out", 0)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Heal()
	mesh.Run(15 * time.Second)
	r.want(t, "open", "gap")
}

func TestGapOfALostRowComesAheadOfARepeatThoughSessionsTookTurns(t *testing.T) {
	tooltest.ExpectFailure(t, "UA3", "the agent got")
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "m1")
	mustPost(t, a, toHere(2), 1, "m2")
	mustPost(t, a, toHere(1), 2, "m3")
	mesh.Run(time.Second)
	deleteRow(a, "mail-out", 0)
	deleteRow(a, "mail-out", 0)
	loseRow(a, "mail-out", 0)
	mesh.Heal()
	mustPost(t, a, toHere(1), 1, "m1")
	mustPost(t, a, toHere(1), 2, "m3")
	mesh.Run(30 * time.Second)
	r.want(t, "m1", "gap", "m3")
}

func TestOldHostWhoseClockMissedItsDowntimeMakesNoGapOfAConsumedMessage(t *testing.T) {
	tooltest.ExpectFailure(t, "UA10", "the agent got")
	mesh, b, r := consumeWhileTheOldHostIsDown(t)
	b.ClockError = -time.Hour
	b.Start()
	mesh.Run(40 * time.Second)
	r.want(t)
}

func TestRepeatAfterALostDiskIsNotAcknowledgedOverAGap(t *testing.T) {
	tooltest.ExpectFailure(t, "VA2", "the sender was told")
	repeatOverAGap(t, func(a *sim.Host) { restart(a, sim.NewDisk()) })
}

func TestAcknowledgedMessageThatGoesWithBothDisksLeavesAGap(t *testing.T) {
	tooltest.ExpectFailure(t, "WA2", "the agent got")
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(5 * time.Second)
	a.Crash()
	restart(c, sim.NewDisk())
	restart(a, sim.NewDisk())
	r := read(mesh, c, here)
	mesh.Run(2 * long)
	r.want(t, "gap")
}
