package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// newWatchedRing has hosts that tell each other their clocks all the time, and the agent here on c.
func newWatchedRing() (mesh *sim.Mesh, a, c *sim.Host) { return newWatched("a-b b-c c-a") }

func newWatched(edges string) (mesh *sim.Mesh, a, c *sim.Host) {
	body := sim.Layout(edges)
	body.Issued, body.Agents = sim.Epoch, append(body.Agents[:here], manifest.Agent{Name: "here", Host: 2})
	mesh = sim.New(sim.Options{Body: body, Build: func(env *core.Env) *node.Node {
		n := node.New(env)
		env.Started.Watch(func() { n.Watch.Start() })
		return n
	}})
	mesh.Run(time.Second)
	return mesh, mesh.Host("a"), mesh.Host("c")
}

const to1970 = -40 * 365 * 24 * time.Hour

func TestBackupDoesNotOvertakeWhatANewDiskSentUnderASlowClock(t *testing.T) {
	for _, slow := range []time.Duration{to1970, -time.Hour} {
		mesh, a, c := newWatchedRing()
		mesh.Run(2 * time.Minute)
		restart(a, nil)
		c.Crash()
		mustPost(t, a, toHere(1), 1, "open")
		mesh.Run(5 * time.Second)
		backup := a.Disk.Copy()
		a.Crash()
		restart(mesh.Host("b"), sim.NewDisk())
		c.Disk, a.ClockError = sim.NewDisk(), slow
		c.Start()
		restart(a, sim.NewDisk())
		mesh.Run(3 * time.Second)
		r := read(mesh, c, here)
		mustPost(t, a, toHere(2), 1, "close")
		mesh.Run(3 * time.Second)
		a.ClockError = 0
		restart(a, backup)
		mesh.Run(10*time.Second + mailbox.ResendGrace)
		r.want(t, "close", "gap")
	}
}

func TestMessageTakenUnderAWrongClockOutlivesARestartUnderTheRightOne(t *testing.T) {
	mesh, a, c := newWatchedRing()
	for _, h := range mesh.Hosts {
		h.Crash()
	}
	a.ClockError = to1970
	a.Start()
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	a.ClockError = 0
	mesh.Host("b").Start()
	mesh.Run(15 * time.Second)
	restart(a, nil)
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(10 * time.Second)
	r.want(t, "open?")
}

// The receiver's host has the only copies, and is down for a minute while its machine runs on.
func TestNoWallClockHasASayWhenOnlyTheProcessRestarts(t *testing.T) {
	for _, errs := range [][2]time.Duration{{0, -time.Hour}, {-time.Hour, -time.Hour}, {24 * time.Hour, 24 * time.Hour}, {0, 24 * time.Hour}} {
		mesh, a, c := newWatchedRing()
		c.Boot = 1
		restart(c, nil)
		mesh.Run(3 * time.Second)
		if err := post(a, toHere(1), 1, "brief", 20*time.Second); err != nil {
			t.Fatal(err)
		}
		mustPost(t, a, toHere(1), 2, "lasting")
		mesh.Run(3 * time.Second)
		a.Crash()
		c.Crash()
		mesh.Run(time.Minute)
		c.ClockError, mesh.Host("b").ClockError = errs[0], errs[1]
		restart(a, sim.NewDisk())
		a.ClockError = errs[1]
		c.Start()
		r := read(mesh, c, here)
		mesh.Run(10 * time.Second)
		r.want(t, "gap", "lasting?")
	}
}

// rebootAmongSlowClocks has the only copy of a message with 17 s left wait for a machine that is off, while its neighbours' clocks fall behind.
func rebootAmongSlowClocks(t *testing.T, off, behind time.Duration) *reader {
	t.Helper()
	mesh, a, c := newWatchedRing()
	if err := post(a, toHere(1), 1, "open", 20*time.Second); err != nil {
		t.Fatal(err)
	}
	mesh.Run(3 * time.Second)
	c.Crash()
	restart(a, sim.NewDisk())
	mesh.Run(off)
	a.ClockError, mesh.Host("b").ClockError = -behind, -behind
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	return r
}

func TestNeighboursThatShowATimeBeforeARebootHaveNoSay(t *testing.T) {
	rebootAmongSlowClocks(t, time.Minute, time.Hour).want(t, "gap")
	rebootAmongSlowClocks(t, time.Second, time.Hour).want(t, "open?")
}

func TestNeighboursThatAreALittleBehindAtARestartPutOffNoExpiry(t *testing.T) {
	mesh, a, c := newWatchedRing()
	if err := post(a, toHere(1), 1, "open", 10*time.Second); err != nil {
		t.Fatal(err)
	}
	mesh.Run(3 * time.Second)
	c.Crash()
	restart(a, sim.NewDisk())
	mesh.Run(9 * time.Second)
	a.ClockError, mesh.Host("b").ClockError = -20*time.Second, -20*time.Second
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	r.want(t, "gap")
}

// Its first bound on the sender's clock is loose by the time between the two starts.
func TestFirstShortMessageOfAChannelIsNotGivenUp(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	a.Crash()
	restart(c, nil)
	mesh.Run(700 * time.Millisecond)
	a.Start()
	mesh.Run(3 * time.Second)
	r := read(mesh, c, here)
	if err := post(a, toHere(1), 1, "open", 400*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	mesh.Run(time.Second)
	r.want(t, "open")
}

// The paused host reads the question late, so its echo understates the asker's clock by the whole pause.
func TestAnswerAfterAPauseIsNotGivenUp(t *testing.T) {
	mesh := newCrowd()
	b, c := mesh.Host("b"), mesh.Host("c")
	b.Pause()
	mustPost(t, c, mailbox.Stream{From: here, To: there, Session: 1}, 1, "question")
	mesh.Run(100 * time.Millisecond)
	r := read(mesh, c, here)
	c.Pause() // So that it repeats nothing.
	mesh.Run(4 * time.Second)
	b.Resume()
	mesh.Run(100 * time.Millisecond)
	c.Resume()
	postBrief(t, b, fromThere(1), 1, "answer")
	mesh.Run(2 * time.Second)
	r.want(t, "answer")
}

// While the message comes, each host is slow to hear the other. Nothing travels afterwards to show that this has passed.
func TestMessageThatCameDuringAnOverloadLivesOutItsTime(t *testing.T) {
	mesh := newCrowd()
	b, c := mesh.Host("b"), mesh.Host("c")
	link := mesh.Link(b.ID, c.ID)
	usual := link.Delay
	link.Delay = 2 * time.Second
	restart(c, nil)
	mesh.Run(30 * time.Second)
	if err := post(b, fromThere(1), 1, "open", time.Minute); err != nil {
		t.Fatal(err)
	}
	mustPost(t, b, fromThere(1), 2, "close")
	mesh.Run(40 * time.Second)
	link.Delay = usual
	mesh.Run(18500 * time.Millisecond)
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	if !slices.Equal(r.texts, []string{"open", "close"}) {
		t.Errorf("the agent got %q", r.story)
	}
}

// The receiver's host has one neighbour, and cannot tell whose clock has jumped. The sender's could, but is out of reach.
func TestDisputedClockAtTheReceiversRebootEndsNoMessageThatItsSenderHolds(t *testing.T) {
	for _, wrong := range []string{"b", "c"} {
		mesh := newCrowd()
		a, c := mesh.Host("a"), mesh.Host("c")
		postBrief(t, a, toHere(1), 1, "expires")
		mustPost(t, a, toHere(1), 2, "lasts")
		mesh.Run(500 * time.Millisecond)
		c.Crash()
		mesh.Partition(a.ID)
		mesh.Run(5 * time.Second)
		mesh.Host(wrong).ClockError = 24 * time.Hour
		c.Start()
		mesh.Run(15 * time.Second)
		r := read(mesh, c, here)
		mesh.Heal()
		mesh.Run(15 * time.Second)
		r.want(t, "gap", "lasts?")
	}
}

// The backup is from a start at which the host took its own clock for slow. No other disk knows of the life that it gave itself.
func TestBackupFromAStartAmongFastClocksOvertakesNothing(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		greets, restarts, arrives, forgets bool
		want                               []string
	}{
		"plain":                           {want: []string{"close", "gap"}},
		"it restarts before the backup":   {restarts: true, want: []string{"close", "gap"}},
		"the receiver has seen that life": {greets: true, restarts: true, want: []string{"hello", "close", "gap"}},
		"only the cursor knows of close":  {forgets: true, want: []string{"close", "gap"}},
		"the backup is the receiver's":    {arrives: true, want: []string{"close", "gap"}},
	} {
		t.Run(name, func(t *testing.T) {
			mesh, a, k := startAmongFastClocks()
			if c.greets {
				mustPost(t, a, toHere(3), 1, "hello")
				k.pollFor(mesh, 2*time.Second)
			}
			if !c.arrives {
				mesh.Partition(a.ID)
			}
			if c.restarts {
				mustPost(t, a, mailbox.Stream{To: 1, Session: 1}, 1, "so that the life is written")
				mesh.Run(time.Second)
				restart(a, nil)
			}
			mustPost(t, a, toHere(1), 1, "open")
			mesh.Run(3 * time.Second)
			restored := a
			if c.arrives {
				restored = k.host
			}
			backup := restored.Disk.Copy()
			restart(a, sim.NewDisk())
			if c.arrives {
				restart(k.host, sim.NewDisk())
			}
			mesh.Heal()
			mesh.Run(5 * time.Second)
			mustPost(t, a, toHere(2), 1, "close")
			k.pollFor(mesh, 3*time.Second)
			if c.forgets {
				restart(k.host, sim.NewDisk())
			}
			restart(restored, backup)
			mesh.Run(5 * time.Second)
			if c.forgets {
				restart(k.host, nil)
			}
			k.pollFor(mesh, 20*time.Second)
			k.want(t, c.want...)
		})
	}
}

// startAmongFastClocks restarts a while its neighbours are an hour ahead, and then puts them right.
func startAmongFastClocks() (mesh *sim.Mesh, a *sim.Host, k *keeper) {
	mesh, a, c := newWatchedRing()
	b := mesh.Host("b")
	b.ClockError, c.ClockError = time.Hour, time.Hour
	restart(a, nil)
	mesh.Run(5 * time.Second)
	b.ClockError, c.ClockError = 0, 0
	mesh.Run(5 * time.Second)
	return mesh, a, &keeper{host: c}
}

// Each start raises the life, or goes on from one that was raised.
func TestRaisedLivesOfOneDiskMakeNoGap(t *testing.T) {
	tooltest.Slow(t)
	for _, own := range []time.Duration{0, -10 * time.Second, to1970} {
		mesh, a, k := startAmongFastClocks()
		if own != 0 {
			mesh, a, k.host = newWatchedRing()
			mesh.Run(time.Minute)
		}
		var want []string
		for n := range uint64(4) {
			mustPost(t, a, toHere(2*n+1), 1, "at once")
			k.pollFor(mesh, 2*time.Second)
			mesh.Partition(a.ID)
			mustPost(t, a, toHere(2*n+2), 1, "queued")
			mesh.Run(time.Second)
			a.ClockError = own
			restart(a, nil)
			mesh.Heal()
			k.pollFor(mesh, 10*time.Second)
			want = append(want, "at once", "queued?")
		}
		k.want(t, want...)
	}
}

// A machine with no clock battery has no time of its own to set against its neighbours'.
func TestHostThatAlwaysStartsIn1970MakesNoGapAfterALostDisk(t *testing.T) {
	mesh, a, c := newWatchedRing()
	k := &keeper{host: c}
	a.ClockError = to1970
	restart(a, nil)
	mesh.Run(5 * time.Second)
	mustPost(t, a, toHere(1), 1, "first")
	k.pollFor(mesh, 2*time.Second)
	restart(a, sim.NewDisk())
	mesh.Run(5 * time.Second)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(2), 1, "second")
	mesh.Run(time.Second)
	restart(a, nil)
	mesh.Heal()
	k.pollFor(mesh, 15*time.Second)
	k.want(t, "first", "second?")
}

// The cursor has a life that fast clocks raised, and neither host remembers it.
func TestCursorOvertakesNothingThatARunningHostHasJustSent(t *testing.T) {
	mesh, a, k := startAmongFastClocks()
	mustPost(t, a, toHere(1), 1, "first")
	k.pollFor(mesh, 2*time.Second)
	restart(a, sim.NewDisk())
	restart(k.host, sim.NewDisk())
	mustPost(t, a, toHere(2), 1, "second")
	mesh.Run(3 * time.Second)
	k.pollFor(mesh, 5*time.Second)
	k.want(t, "first", "second")
}

// The host's clock was right when it started, and it heard no neighbour before all of them stepped back.
func TestClocksThatStepBackJustAfterARebootReviveNoMessage(t *testing.T) {
	mesh, a, c := newWatchedRing()
	if err := post(a, toHere(1), 1, "open", 10*time.Second); err != nil {
		t.Fatal(err)
	}
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Run(3 * time.Second)
	c.Crash()
	restart(a, sim.NewDisk())
	mesh.Run(9 * time.Second)
	mesh.Partition(c.ID)
	c.Start()
	mesh.Run(time.Second / 2)
	for _, h := range mesh.Hosts {
		h.ClockError = -6 * time.Second
	}
	mesh.Heal()
	r := read(mesh, c, here)
	mesh.Run(5 * time.Second)
	r.want(t, "gap", "close?")
}

// The clock is slow, but shows a time after the manifest's date, so only the neighbours' can give it away.
func TestPlausibleSlowClockOnANewDiskLetsNoBackupOvertake(t *testing.T) {
	mesh, a, c := newWatchedRing()
	k := &keeper{host: c}
	mesh.Run(time.Minute)
	mesh.Partition(a.ID)
	restart(a, nil)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	backup := a.Disk.Copy()
	a.ClockError = -30 * time.Second
	restart(a, sim.NewDisk())
	mesh.Heal()
	mesh.Run(5 * time.Second)
	mustPost(t, a, toHere(2), 1, "close")
	k.pollFor(mesh, 5*time.Second)
	a.ClockError = 0
	restart(a, backup)
	k.pollFor(mesh, 10*time.Second+mailbox.ResendGrace)
	k.want(t, "close", "gap")
}

func TestLifeThatFastNeighboursRaisedMakesNoGapAfterALostDisk(t *testing.T) {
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

// Both copies of the disk would count on to the same number.
func TestTwoRestoresOfARaisedLifeKeepOrder(t *testing.T) {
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
	k.pollFor(mesh, 10*time.Second+mailbox.ResendGrace)
	k.want(t, "hello", "close", "gap")
}

// To the receiver's host the clocks read the same in both.
func TestSendersHostSettlesADisputeOfClocksAndIsNotNeededForIt(t *testing.T) {
	for want, expired := range map[string]bool{"gap": true, "open?": false} {
		mesh, a, c := newWatchedRing()
		postUntil(t, mesh, a, toHere(1), "open", 20*time.Second, mailbox.Acknowledged)
		c.Crash()
		if mesh.Run(10 * time.Second); expired {
			mesh.Run(110 * time.Second)
			a.ClockError, mesh.Host("b").ClockError = -110*time.Second, -110*time.Second
		} else {
			c.ClockError = 110 * time.Second
			restart(a, sim.NewDisk())
		}
		c.Start()
		r := read(mesh, c, here)
		mesh.Run(5 * time.Second)
		r.want(t, want)
	}
}

// wrongClocks are those at a receiver's reboot.
type wrongClocks struct {
	own, others, unread time.Duration
	cutOff              string
}

// The message has 17 s left. Its sender's host has run all along, and is heard only when the wrong clocks have had their say.
func (each wrongClocks) wantTheMessage(t *testing.T) {
	mesh, a, c := newWatched("a-b b-c c-d d-b")
	postUntil(t, mesh, a, toHere(1), "open", 20*time.Second, mailbox.Acknowledged)
	c.Crash()
	mesh.Run(3 * time.Second)
	c.ClockError, mesh.Host("b").ClockError, mesh.Host("d").ClockError = each.own, each.others, each.others
	mesh.Partition(mesh.Host(each.cutOff).ID)
	c.Start()
	mesh.Run(5 * time.Second)
	mesh.Heal()
	mesh.Run(each.unread)
	r := read(mesh, c, here)
	mesh.Run(10 * time.Second)
	r.wantTexts(t, "open")
}

func TestNoDisputedClockAtTheReceiversRebootEndsAMessageEarly(t *testing.T) {
	tooltest.Slow(t)
	for name, each := range map[string]wrongClocks{
		"its own is a little fast":       {own: 30 * time.Second, cutOff: "a"},
		"or takes only some of the time": {own: 8 * time.Second, cutOff: "a", unread: 6 * time.Second},
		"the others are fast":            {others: time.Hour, cutOff: "a"},
	} {
		t.Run(name, each.wantTheMessage)
	}
}

func TestFastClockOfAReceiverThatHearsNoOtherEndsNoMessageEarly(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KW6", `got \["gap"\]`)
	wrongClocks{own: time.Hour, cutOff: "c"}.wantTheMessage(t)
}
