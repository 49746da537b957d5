package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// scatter has a host read more slots that lie far apart than a set of pledges has room for.
func (w *world) scatter(host int) {
	for i := range uint64(600) {
		w.read(host, (i+1)*1_000_000)
	}
}

func TestScatteredReadsCostNoVoteAfterAClockJump(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(5, 4))
	w.scatter(4)
	w.Run(3 * period)
	w.want(history.Empty, w.slot()-3, 4)
	w.setClocks(4 * time.Hour)
	w.Run(10 * period)
	w.want(history.Empty, w.slot()-3, 4)
	w.setClocks(0)
	for _, wait := range []time.Duration{time.Minute, 10 * time.Minute} {
		w.Run(wait)
		w.save()
	}
}

func TestVoterWhoseClockAloneIsAheadPledgesNoSlotThatIsStillToCome(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	const ahead = 2 * time.Minute
	w.Hosts[1].ClockError, w.Hosts[4].ClockError = ahead, ahead
	w.Run(20 * period)
	lived := w.slot() + uint64(ahead/period) - 5
	w.read(4, lived)
	if w.Hosts[1].Node.Rounds.History.Log(0).Pledged(lived) {
		t.Error("it pledged a slot that no other voter has reached")
	}
}

func TestClocksThatStayAheadForDaysLockNoVoterOut(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	w.save()
	w.setClocks(5 * 365 * 24 * time.Hour)
	w.save()
	w.setClocks(5*365*24*time.Hour + 2*history.DefaultKeep)
	w.Run(10 * time.Minute)
	w.setClocks(0)
	w.save()
}

func TestVoterWithANewDiskHelpsToCallOldSlotsEmptyAtOnce(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(4, 4))
	unused := w.save() + 3
	w.Run(30 * time.Minute)
	w.restart(0, nil)
	w.Run(5 * period)
	w.replaceDisk(1, sim.NewDisk())
	w.want(history.Empty, unused, 2)
}

func TestLoopOfReadsUsesNoCallOfTheRounds(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	calls, reads := w.Hosts[0].Node.Gather.Stats().Calls, 0
	var loop func()
	loop = func() {
		reads++
		_ = w.Hosts[0].Node.Rounds.Read(0, uint64(reads), func(history.Result) { loop() })
	}
	w.Hosts[0].Do(func(*node.Node) { loop() })
	w.Run(5 * period)
	if made := w.Hosts[0].Node.Gather.Stats().Calls - calls; made > 0 || reads < 100 || reads > 500 {
		t.Errorf("%d reads in 10 s made %d calls", reads, made)
	}
	w.save()
}

func TestEachAskerHasItsOwnShare(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(7, 4))
	slot, served := w.save(), 0
	var pester func()
	pester = func() {
		for _, host := range []int{4, 5} {
			w.Hosts[host].Do(func(n *node.Node) {
				for voter := range core.HostID(4) {
					n.Rounds.History.Log(0).Pester(voter, func() { served++ })
				}
			})
		}
		w.After(10*time.Millisecond, pester)
	}
	pester()
	w.Run(5 * period)
	if perPair := served / 8; perPair < 100 || perPair > 500 {
		t.Errorf("each voter served each of two greedy hosts %d pages in 10 s", perPair)
	}
	began := w.Now()
	w.want(history.Saved, slot, 6)
	if took := w.Now() - began; took > period/4 {
		t.Errorf("another host's read took %v", took)
	}
}

func TestReplayedRequestsSpendNothingOfTheirSignersShare(t *testing.T) {
	w := newWorld(t, layout(6, 4))
	slot := w.save()
	var requests []core.Packet
	answers := 0
	w.tap = func(to core.HostID, p core.Packet) bool {
		if p.Origin == 4 && len(requests) < 4 {
			requests = append(requests, p)
		} else if to == 4 {
			answers++
		}
		return true
	}
	w.want(history.Saved, slot, 4)
	w.Run(period)
	answers = 0
	for range 200 {
		for _, p := range requests {
			to := p.Path[len(p.Path)-1]
			p.Path = core.Path{4, 5, to}
			w.Hosts[to].Do(func(n *node.Node) { n.Env.Ports[core.PortHistory](p) })
		}
	}
	w.Run(period / 20)
	if answers > 0 {
		t.Errorf("replays got %d answers", answers)
	}
	began := w.Now()
	w.want(history.Saved, slot, 4)
	if took := w.Now() - began; took > period/4 {
		t.Errorf("the victim's read took %v", took)
	}
}

// traffic returns the bytes about history that reach a host while f runs.
func (w *world) traffic(host core.HostID, f func()) (bytes int) {
	w.tap = func(to core.HostID, p core.Packet) bool {
		if to == host {
			bytes += len(p.Payload)
		}
		return true
	}
	f()
	w.tap = nil
	return bytes
}

func TestFalsePreviousCostsOnlyEmptyPages(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	for range 50 {
		w.save()
	}
	bytes := w.traffic(1, func() {
		w.Hosts[1].Do(func(n *node.Node) {
			n.Rounds.History.Log(0).Expect(&tally.Motion{Slot: tally.Slot{Number: w.slot()}, Previous: 1})
		})
		w.Run(period)
	})
	if bytes == 0 || bytes > 1000 {
		t.Errorf("the hint brought %d bytes", bytes)
	}
}

func TestRoutineCheckRefillsWhatTheDiskHasLost(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	var slots []uint64
	for range 20 {
		slots = append(slots, w.save())
	}
	w.Hosts[1].Disk.Delete("outcomes", rowKey(slots[2]))
	w.Run(2 * time.Minute)
	w.wantHolders(slots[2], 0, 1, 2, 3)
}

func TestNewDiskHasTheIDsAndIsWholeOnlyOnItsRefereesWord(t *testing.T) {
	tooltest.Heavy(t)
	w := newWorld(t, layout(30, 30))
	w.save()
	var answering core.HostID
	w.tap = func(to core.HostID, p core.Packet) bool { return p.Origin != 29 || to < answering }
	w.restart(29, sim.NewDisk())
	for _, step := range []struct {
		answering    core.HostID
		votes, whole bool
	}{{9, false, false}, {19, false, false}, {20, true, true}} {
		answering = step.answering
		w.Run(40 * time.Second)
		if log := w.Hosts[29].Node.Rounds.History.Log(0); log.Recall("any", 1).Kept != step.votes || log.CatchingUp() == step.whole {
			t.Errorf("with %d of 29 answering, it votes: %t, and is catching up: %t", answering, log.Recall("any", 1).Kept, log.CatchingUp())
		}
	}
}

func TestStoredRoundIsSmallAndReadsBackWhole(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	told := map[uint64][]byte{}
	w.Hosts[1].Node.Rounds.Results.Watch(func(r history.Result) {
		if r.Record != nil {
			told[r.Slot] = r.Record.Encode()
		}
	})
	w.save()
	q := question("amount")
	q.Ordered, q.ValidFor = true, time.Minute+1
	if _, err := w.try(0, q); err != nil {
		t.Fatal(err)
	}
	w.Run(period)
	rows, bytes := w.stored(1, "outcomes")
	w.Partition(0, 1)
	w.open()
	w.Run(2 * period)
	w.Heal()
	w.Run(10 * period)
	for slot, record := range told {
		if !slices.Equal(w.held(1, slot).Record.Encode(), record) {
			t.Errorf("slot %d reads back changed", slot)
		}
	}
	if len(told) != 3 || bytes/rows > 380 {
		t.Errorf("%d outcomes; %d bytes a saved round", len(told), bytes/rows)
	}
}

func TestUsageGivesTheBytesOfADay(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	for range 40 {
		w.save()
	}
	_, bytes := w.stored(1, "outcomes", "outcome-blocks", "motion-ids")
	least := float64(bytes) / 40 * 43_200
	usage := w.Hosts[1].Node.Rounds.History.Usage()
	if usage.BytesPerDay < least || usage.BytesPerDay > 1.6*least || usage.DaysLeft(uint64(10*usage.BytesPerDay)+1)-10 > 0.01 {
		t.Errorf("got %+v, where the rows alone come to %.0f", usage, least)
	}
}

func TestOverdueSlotThatTheOthersHavePledgedIsDropped(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.Partition(0)
	slot := w.open()
	w.Run(5 * period)
	w.want(history.Empty, slot, 1)
	// The opener's notices and pages reach nobody, so only its reads can end the slot.
	for _, h := range w.Hosts {
		h.Node.Env.Ports[core.PortRound], h.Node.Env.Ports[core.PortGather] = func(core.Packet) {}, func(core.Packet) {}
	}
	w.tap = func(to core.HostID, p core.Packet) bool { return to == 0 || p.Payload[0] == 0 }
	w.Heal()
	w.Run(3 * time.Minute)
	w.want(history.Empty, slot, 0)
}

func TestReadsOfALargeElectorateKeepToAFixedRate(t *testing.T) {
	tooltest.Heavy(t)
	w := newWorld(t, layout(41, 40))
	w.Run(5 * period)
	requests, reads := 0, 0
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if p.Origin == 40 {
			requests++
		}
		return true
	}
	var loop func()
	loop = func() {
		reads++
		_ = w.Hosts[40].Node.Rounds.Read(0, uint64(reads), func(history.Result) { loop() })
	}
	w.Hosts[40].Do(func(*node.Node) {
		for range 100 {
			loop()
		}
	})
	w.Run(period)
	if requests < 1000 || requests > 2400 {
		t.Errorf("%d requests in 2 s", requests)
	}
}

func TestFalseMarkGetsItsSenderIgnored(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	slot, served := w.save(), 0
	mark := w.markBy(history.Synced, slot)
	mark.Slot.Number += 1000
	w.Hosts[4].Do(func(n *node.Node) { n.Rounds.History.Log(0).ShowMark(mark) })
	w.Run(period)
	w.Hosts[4].Do(func(n *node.Node) { n.Rounds.History.Log(0).Pester(1, func() { served++ }) })
	w.save()
	if served > 0 {
		t.Error("the forger was served")
	}
}

// After a blackout the voters come back without an earlier release's notes of the last round, and the opener stays away.
func TestEmptyStaysEmptyUnderScatteredReads(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, layout(7, 7))
	w.scatter(6)
	w.save()
	var synced []*sim.Disk
	for _, h := range w.Hosts {
		disk := h.Disk.Copy()
		disk.Put("round-marks", []byte("lease\x00\x00\x00\x00"), disk.Get("round-marks", []byte("voting-lease\x00\x00\x00\x00")))
		disk.Delete("round-marks", []byte("custody")) // So it has not been converted.
		synced = append(synced, disk)
	}
	slot := w.save()
	for _, h := range w.Hosts {
		h.Crash()
	}
	for host := 1; host < len(w.Hosts); host++ {
		w.restart(host, synced[host])
	}
	w.Run(10 * period)
	w.read(6, slot-20)
	w.read(6, slot+5)
	w.want(history.CatchingUp, slot, 2)
}

func TestLiarsThatAnswerFirstHideNoRecordFromAReader(t *testing.T) {
	tooltest.Heavy(t)
	const voters, liars = 55, 18
	w := newWorld(t, layout(voters+1, voters))
	w.Run(2 * period)
	slot := w.save()
	w.Run(2 * period)
	asked := map[core.HostID]bool{}
	w.tap = func(to core.HostID, p core.Packet) bool {
		if p.Origin != voters || to >= liars {
			return true
		}
		first := !asked[to]
		asked[to] = true
		return first
	}
	for honest := core.HostID(liars); honest < voters; honest++ {
		w.Link(honest, voters).Delay = 50 * time.Millisecond
	}
	w.want(history.Saved, slot, voters)
}

func TestHostFetchesAMissedOutcomeThatNoCloserBrings(t *testing.T) {
	w := newWorld(t, layout(5, 5))
	slot := w.saveWithoutLast()
	env := w.Hosts[4].Node.Env
	env.Ports[core.PortRound], env.Ports[core.PortGather] = func(core.Packet) {}, func(core.Packet) {}
	for _, h := range w.Hosts[:4] {
		h.Node.Env.Ports[core.PortGather] = func(core.Packet) {}
	}
	w.Heal()
	w.Run(30 * time.Second)
	w.wantHolders(slot, 0, 1, 2, 3, 4)
}

// Host 3 misses a round, and the next opener has not heard of it either.
func TestHostFindsARoundThatNoLaterMotionNamesBeforeItCallsItSettled(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	first := w.save()
	w.Partition(3)
	missed := w.save()
	w.Run(3 * period)
	w.Heal()
	w.Hosts[0].Disk.Delete("outcomes", rowKey(missed))
	next := w.save()
	if previous := w.held(3, next).Motion.Previous; previous != first || w.held(3, missed).State != 0 {
		t.Fatalf("the motion names slot %d, or host 3 heard of the round", previous)
	}
	// Its routine checks find nothing either, until the page has passed.
	w.tap = func(to core.HostID, _ core.Packet) bool { return to != 3 }
	w.Run((history.MaxSpan + 4) * period)
	w.tap = nil
	settled := func() bool {
		return w.Hosts[3].Node.Rounds.History.Log(0).Settled(history.Span{From: first + 1, Below: next})
	}
	if !w.RunUntil(period, settled) || w.held(3, missed).State != history.Saved {
		t.Errorf("the slots are settled: %t; it holds slot %d as %v", settled(), missed, w.held(3, missed).State)
	}
}

// The standby opens a round on each side of one that the others save. Closers fail its rounds, and no later motion comes.
func TestOpenerThatWasCutOffSoonLearnsTheTalliesThatItMissed(t *testing.T) {
	body := layout(4, 4)
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 3}, nil
	w := newWorld(t, body)
	openAlone := func(id string) {
		if _, err := w.try(3, question(id)); err != nil {
			t.Fatal(err)
		}
	}
	w.Partition(3)
	openAlone("before")
	missed := w.save()
	openAlone("after")
	w.Run(period)
	w.Heal()
	if !w.RunUntil(5*period, func() bool { return w.held(3, missed).State == history.Saved }) {
		t.Error("it has not learned the tally")
	}
}

func TestHostWithANewKeyIsNotIgnoredForWhatTheOldOneSigned(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	mark, served := w.markBy(history.Synced, w.save()), false
	mark.Slot.Number--
	h := w.Hosts[4]
	h.Do(func(n *node.Node) { n.Rounds.History.Log(0).ShowMark(mark) })
	w.Run(period)
	h.Crash()
	h.Signer = sim.Cheap.NewSigner(keys.Seed{4})
	w.amend(func(b *manifest.Body) { b.Hosts[4] = setup.Enrol(h.Name, "sim:0", h.Signer, len(b.Hosts[4].Seats)) })
	h.Chain = w.Hosts[0].Chain
	h.Start()
	w.Run(period)
	h.Do(func(n *node.Node) { n.Rounds.History.Log(0).Pester(1, func() { served = true }) })
	if !w.RunUntil(period, func() bool { return served }) {
		t.Error("it is not served")
	}
}

// A pruned slot needs a quorum's reports, and the reader's shortest paths to four of the seven voters cross a relay that hangs.
func TestReadGoesRoundASilentRelayBeforeItsRequestsTimeOut(t *testing.T) {
	const voters, reader, relay = 7, 7, 8

	body := sim.Layout("h0-h1 h1-h2 h2-h3 h3-h4 h4-h5 h5-h6 h0-h7 h7-h8 h8-h3 h8-h4 h8-h5 h8-h6")
	body.Issued, body.Authorities[0].Voters = sim.Epoch, body.Authorities[0].Voters[:voters]
	w := newWorld(t, body)
	slot := w.save()
	w.Run(4 * period)
	w.prune(slot+1, 0, 1, 2, 3, 4, 5, 6)
	w.Run(period)
	w.Hosts[relay].Pause()
	began := w.Now()
	w.want(history.Archived, slot, reader)
	if took := w.Now() - began; took > time.Second {
		t.Errorf("the read took %v", took)
	}
}

func TestOneQuickAnswerMakesNoReaderRepeatItsRequestsToTheSlow(t *testing.T) {
	const voters, reader = 7, 7
	w := newWorld(t, layout(voters+1, voters))
	slot := w.save()
	w.Run(4 * period)
	w.prune(slot+1, 0, 1, 2, 3, 4, 5, 6)
	for slow := core.HostID(1); slow < voters; slow++ {
		w.Link(slow, reader).Delay = 400 * time.Millisecond
	}
	w.Run(period)
	requests := 0
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if p.Origin == reader {
			requests++
		}
		return true
	}
	w.want(history.Archived, slot, reader)
	w.Run(period)
	if requests != voters {
		t.Errorf("the reader sent %d requests to %d voters", requests, voters)
	}
}

func TestManyReadsTogetherRepeatOnlyOneRequestEarly(t *testing.T) {
	const voters, reader, reads = 4, 4, 10
	w := newWorld(t, layout(voters+1, voters))
	slot := w.save()
	w.Run(4 * period)
	w.prune(slot+1, 0, 1, 2, 3)
	w.Run(period)
	requests := 0
	w.tap = func(to core.HostID, p core.Packet) bool {
		if p.Origin == reader && to == 0 {
			requests++
		}
		return p.Origin != reader || to > 1
	}
	w.Hosts[reader].Do(func(n *node.Node) {
		for range reads {
			if err := n.Rounds.Read(0, slot, func(history.Result) {}); err != nil {
				t.Fatal(err)
			}
		}
	})
	w.Run(time.Second)
	if requests != reads+1 {
		t.Errorf("%d reads sent a silent voter %d requests", reads, requests)
	}
}

// Each answer comes twice, so every voter seems to be slow. Each one's first request for a page is lost.
func TestReadAsksAgainForALostPageBeforeItGivesUp(t *testing.T) {
	w := newWorld(t, layout(5, 4))
	slot, requests := w.save(), map[core.HostID]int{}
	w.Run(5 * period)
	w.tap = func(to core.HostID, p core.Packet) bool {
		if to == 4 {
			tap := w.tap
			w.tap = nil
			w.Hosts[4].Node.Env.Ports[core.PortHistory](p)
			w.tap = tap
		}
		if p.Origin == 4 {
			requests[to]++
		}
		return p.Origin != 4 || requests[to] != 2
	}
	w.want(history.Saved, slot, 4)
}

func TestDeadArchiverHoldsUpNoReadForFiveSeconds(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, withArchivers())
	old := w.save()
	w.Run(5 * period)
	w.save()
	w.age()
	w.Hosts[5].Crash()
	began := w.Now()
	if w.want(history.Archived, old+1, 1); w.Now()-began > 5*time.Second {
		t.Errorf("the read took %v", w.Now()-began)
	}
}
