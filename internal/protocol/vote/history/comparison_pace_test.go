package history_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNewTermOfALargeElectorateComparesAtLeisureWhileItVotes(t *testing.T) {
	tooltest.Heavy(t)
	const voters, watched = 36, 4 * time.Second
	w := newWorld(t, layout(voters, voters))
	slot := w.save()
	w.Run(time.Minute / 2)
	packets := 0
	w.tap = func(core.HostID, core.Packet) bool { packets++; return true }
	w.install(func(b *manifest.Body) { b.Authorities[0].Voters = b.Authorities[0].Voters[:voters-1] })
	w.Run(watched)
	if each := packets / voters; each > 2*20 {
		t.Errorf("in %v each host had %d requests and answers", watched, each)
	}
	w.save()
	w.wantWhole(slot, 0, 1, voters-2)
}

func TestSecondTermInARowIsComparedAtLeisureToo(t *testing.T) {
	tooltest.Heavy(t)
	const voters = 36
	w := newWorld(t, layout(voters, voters))
	w.save()
	w.Run(time.Minute / 2)
	w.install(func(b *manifest.Body) { b.Authorities[0].Voters = b.Authorities[0].Voters[:voters-1] })
	w.Run(2 * period)
	requests := 0
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if history.AsksForPage(p) {
			requests++
		}
		return true
	}
	w.install(func(b *manifest.Body) { b.Authorities[0].Voters = b.Authorities[0].Voters[:voters-2] })
	w.Run(2 * period)
	if each := requests / voters; each > 24 {
		t.Errorf("in two periods each host asked for %d pages", each)
	}
	w.save()
}

func TestVoterWithANewDiskDoesNotWaitForEachPeerInTurn(t *testing.T) {
	tooltest.Slow(t)
	const voters, delay = 24, 100 * time.Millisecond
	w := newWorld(t, layout(voters, voters))
	for range 8 {
		w.save()
	}
	for peer := range core.HostID(voters - 1) {
		w.Link(peer, voters-1).Delay = delay
	}
	w.restart(voters-1, sim.NewDisk())
	if !w.RunUntil(10*2*delay, func() bool { return w.Hosts[voters-1].Node.Rounds.History.Log(0).Recall("any", w.spec().Term).Kept }) {
		t.Error("it cannot vote after ten round trips")
	}
}

func TestOverloadedVoterOfSeveralAuthoritiesCatchesUpInSeconds(t *testing.T) {
	tooltest.Slow(t)
	const voters, authorities = 32, 6
	body := layout(voters, voters)
	for len(body.Authorities) < authorities {
		next := body.Authorities[0]
		next.Name = fmt.Sprint("other", len(body.Authorities))
		body.Authorities = append(body.Authorities, next)
	}
	w := newWorld(t, body)
	w.nextSlot()
	for id := range manifest.AuthorityID(authorities) {
		if _, err := w.Hosts[0].Propose(id, question("saved")); err != nil {
			t.Fatal(err)
		}
	}
	w.Run(period)
	h := w.Hosts[voters-1]
	h.Overload = pace.MaxOverload
	w.restart(voters-1, nil)
	began := w.Now()
	for id := range manifest.AuthorityID(authorities) {
		w.RunUntil(time.Minute, func() bool { return !h.Node.Rounds.History.Log(id).CatchingUp() })
	}
	if took := w.Now() - began; took > 15*time.Second {
		t.Errorf("it took %v", took)
	}
}

// The host's arithmetic is slow, so the pages that its peers send would fill its worker for many seconds.
func TestVoterThatCopiesItsHistoryLearnsNewTalliesAndAnswersReadsMeanwhile(t *testing.T) {
	tooltest.Heavy(t)
	const voters, authorities = 16, 6
	body := layout(voters, voters)
	for len(body.Authorities) < authorities {
		next := body.Authorities[0]
		next.Name = fmt.Sprint("other", len(body.Authorities))
		body.Authorities = append(body.Authorities, next)
	}
	w := newWorld(t, body)
	oldest := w.save()
	for n := range 40 {
		w.nextSlot()
		for id := range manifest.AuthorityID(authorities) {
			if _, err := w.Hosts[0].Propose(id, question(fmt.Sprint(n))); err != nil {
				t.Fatal(err)
			}
		}
	}
	w.Run(period)
	h := w.Hosts[voters-1]
	h.Crash()
	h.Disk, h.WorkTime = sim.NewDisk(), 400*time.Millisecond
	h.Start()
	w.Run(2 * period)
	began := w.Now()
	if result := w.read(voters-1, oldest); result.State != history.Saved || w.Now()-began > period {
		t.Errorf("after %v an old slot reads %v", w.Now()-began, result.State)
	}
	slot := w.save()
	w.Run(period / 2)
	if state := w.held(voters-1, slot).State; state != history.Saved || !w.catchingUp(voters-1) {
		t.Errorf("at its deadline a new round is %v. The host is catching up: %t", state, w.catchingUp(voters-1))
	}
}

// pagesBeside returns the bytes with which the voters of a new network compare their histories, once their first requests are over.
func pagesBeside(t *testing.T, rounds bool) (bytes int) {
	const voters = 50
	body := tree(voters)
	body.Authorities[0].Period, body.Authorities[0].Deadline = period/4, period
	w := newWorld(t, body)
	for host := core.HostID(1); host < voters; host++ {
		w.Link(host/10, host).Delay = 40 * time.Millisecond
	}
	w.tap = func(_ core.HostID, p core.Packet) bool {
		bytes += len(p.Payload)
		return true
	}
	for range 40 {
		if rounds {
			w.open()
		} else {
			w.nextSlot()
		}
	}
	return bytes
}

func TestPeersOfALargeComparisonLeaveOutTheRoundsThatBeganSince(t *testing.T) {
	tooltest.Slow(t)
	if idle, voting := pagesBeside(t, false), pagesBeside(t, true); idle == 0 || voting > idle*5/4 {
		t.Errorf("comparing took %d bytes beside rounds, and %d without", voting, idle)
	}
}

func TestLargeComparisonAsksBetweenRounds(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, tree(50))
	w.save()
	requests := 0
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if history.AsksForPage(p) {
			if phase := w.Now() % period; phase < period/4 || phase > period*3/4 {
				t.Fatalf("host %d asks %v into a slot", p.Origin, phase)
			}
			requests++
		}
		return true
	}
	for range 8 {
		w.save()
	}
	if copying := w.Hosts[49].Node.Rounds.History.Copying(); requests == 0 || len(copying) > 0 {
		t.Errorf("after %d requests it is still copying %v", requests, copying)
	}
}

func TestFollowersThatReturnAfterABlackoutAskFewVotersAtATime(t *testing.T) {
	tooltest.Slow(t)
	const voters = 50
	w := newWorld(t, tree(voters))
	slot := w.save()
	w.Run(time.Minute)
	for host := range voters {
		w.restart(host, nil)
	}
	w.Run(period)
	surveys, heard := 0, 0
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if history.AsksForReport(p) {
			surveys++
		}
		return true
	}
	for _, h := range w.Hosts {
		h.Overload = pace.MaxOverload
		h.Do(func(n *node.Node) {
			err := n.Rounds.History.Log(0).AskAwaited(slot, -time.Minute, func(quorum bool) {
				if quorum {
					heard++
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
	if w.Run(period); surveys > 12*voters {
		t.Errorf("each host asked %d voters in one period", surveys/voters)
	}
	if w.Run(time.Minute); heard < voters {
		t.Errorf("only %d hosts have heard a quorum", heard)
	}
}
