package round_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func changeRules(b *manifest.Body) { b.Authorities[0].WinPermille++ }

// at returns the rogue with another slot as its subject.
func (r *rogue) at(term, number uint64) *rogue {
	return &rogue{r.world, sure(tally.Of(r.env.Chain, tally.Slot{Term: term, Number: number})), r.env}
}

// readiness returns as much as the voters will sign of what a stop at the rogue's slot needs.
func (r *rogue) readiness() *tally.Readiness {
	ready, next, all := &tally.Readiness{Number: r.Slot.Number}, r.at(r.Slot.Term+1, r.Slot.Number), span(0, core.HostID(len(r.world.Hosts)))
	ready.Old, _ = r.AddSignedShares(r.signedShares(&quorum.Call{Kind: quorum.CallMayStop}, all...))
	ready.Next, _ = next.AddSignedShares(next.signedShares(&quorum.Call{Kind: quorum.CallMayStart}, all...))
	return ready
}

// stop asks some hosts to stop the rogue's term at its slot.
func (r *rogue) stop(hosts ...core.HostID) []*tally.Handover {
	stopped, _ := r.AddSignedShares(r.signedShares(&quorum.Call{Kind: quorum.CallStop, Ready: r.readiness()}, hosts...))
	return []*tally.Handover{{Slot: r.Slot, Successor: r.Slot.Term + 1, Stopped: stopped}}
}

// The rogue has the voters sign the latest start that they will, in every slot, and never shows a certificate.
func TestVoterThatKeepsAskingForALaterStartHoldsUpNoTerm(t *testing.T) {
	for _, deadline := range []time.Duration{period, 2 * period} {
		t.Run(fmt.Sprint(deadline), func(t *testing.T) {
			body := sim.Layout(complete(4))
			a := &body.Authorities[0]
			a.Deadline, a.Openers, a.Proposers = deadline, []manifest.HostID{1}, nil
			w := worldOf(t, sim.Options{Body: body})
			r := w.rogue()
			w.Run(period / 4)
			w.Hosts[1].Pause() // The rogue gets its first start in ahead of the opener's.
			w.publish(2, changeRules)
			w.Run(20 * time.Millisecond)
			for slot := range 12 {
				last := w.slot() + uint64(deadline/period) + 1
				r.at(2, last).ask(&quorum.Call{Kind: quorum.CallStart, Handovers: r.at(1, last).stop(span(0, 4)...)}, span(1, 4)...)
				if slot == 0 {
					w.Hosts[1].Resume()
				}
				w.nextSlot()
			}
			opened, err := w.try(1, question("m"))
			if err != nil {
				t.Fatal(err)
			}
			w.want(round.Saved, opened.Motion.Slot.Number, period)
		})
	}
}

// A second start takes a liar, a lost disk and a voter that missed the first. It is made here with their three keys.
func TestSecondStartUndoesNoTallyAtTheNextHandover(t *testing.T) {
	w := newWorld(t, 4)
	w.publish(0, changeRules)
	w.wantTerm(2)
	saved := w.slot()
	second := &tally.Boundaries{Starts: []tally.Boundary{{Term: 2, Start: saved + 1}}}
	term := sure(tally.Of(w.Hosts[0].Chain, second.Slot()))
	second.Signed = w.thief().certify(term, term.BoundariesDigest(second))

	r := w.rogue()
	next := w.slot() + 1
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Slot.Number == next+1 } // No honest driver gets through.
	w.Run(period / 20)
	w.publish(1, changeRules)
	w.Run(20 * time.Millisecond)
	start := &quorum.Call{Kind: quorum.CallStart, Boundaries: second, Handovers: r.at(2, next+1).stop(span(0, 4)...)}
	if shares := r.at(3, next+1).signedShares(start, span(1, 4)...); len(shares) > 0 {
		t.Errorf("%d voters signed that term 2 began after a tally of its own", len(shares))
	}
	start.Boundaries = sure(tally.Decode(w.Hosts[1].Node.Rounds.Terms.Boundaries()[0], tally.ReadBoundaries))
	if shares := r.at(3, next+1).signedShares(start, span(1, 4)...); len(shares) != 3 {
		t.Errorf("%d voters signed the true boundaries", len(shares))
	}
}

func TestStolenKeysCedeNoSlotFromBeforeTheNextTermsDate(t *testing.T) {
	tooltest.Slow(t)
	w, grow := pilot(t)
	old := w.slot()
	w.Run(period)
	w.publish(4, grow)
	w.Run(3 * period)
	for number := old - 20; number <= old; number++ {
		a := sure(tally.Of(w.Chain, tally.Slot{Term: 1, Number: number}))
		lock := &tally.Lock{Value: tally.Value{Slot: a.Slot, Ceded: true}, View: 1}
		ceded := &tally.Handover{Slot: a.Slot, Successor: 2, Only: lock, Stopped: w.thief().certify(a, a.ClosingDigest(w.Hosts[5].Chain, lock))}
		w.tell(0, &quorum.Call{Kind: quorum.CallTerms, Slot: a.Slot, Cession: ceded}, 5)
		w.Run(50 * time.Millisecond)
	}
	w.Hosts[5].Disk.Scan("ceded", nil, func(key, _ []byte) bool {
		t.Errorf("the host keeps cession %x", key)
		return false
	})
}

// countingDisk counts a host's searches of its store.
type countingDisk struct {
	core.Disk
	scans *int
}

func (d countingDisk) Scan(table core.Table, from []byte, visit func(key, value []byte) bool) {
	*d.scans++
	d.Disk.Scan(table, from, visit)
}

func TestHandoversThatAreNoNewsCostTheirSenderToo(t *testing.T) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.guilty[3] = true
	lie := &quorum.Call{Kind: quorum.CallTerms, Slot: tally.Slot{Term: 1}}
	for range 128 {
		lie.Handovers = append(lie.Handovers, &tally.Handover{Slot: lie.Slot, Successor: 9, FirstRelease: true})
	}
	scans, victim := 0, w.Hosts[1].Node.Env
	victim.Disk = countingDisk{victim.Disk, &scans}
	for range 200 {
		w.tell(3, lie, 1)
		w.Run(10 * time.Millisecond)
	}
	if scans > 5000 {
		t.Errorf("two seconds of handovers cost %d searches of the store", scans)
	}
}

// No proof can be made of a statement about a term that its signer claims not to know, so none may count.
func TestStatementsUnderAManifestFromBeforeTheirTermCountForNothing(t *testing.T) {
	backdated := func(env *core.Env, first *manifest.Manifest) tally.Sign {
		return func(purpose keys.Purpose, body []byte) core.Statement {
			s := env.Sign(purpose, body)
			s.Sign(first, env.Signer)
			return s
		}
	}
	w := newWorld(t, 4)
	w.publish(0, changeRules)
	w.wantTerm(2)
	r := w.rogue().at(2, w.slot())
	m := r.motion("open")
	m.Sign(backdated(r.env, w.Chain.Latest()))
	if slices.ContainsFunc(r.ballots(m, 1, 2, 3), func(b *tally.Ballot) bool { return b != nil }) {
		t.Error("a ballot was given on a motion that no second one could convict")
	}

	r = w.rogue().at(2, w.slot())
	m = r.motion("close")
	value := r.tally(m, r.ballots(m, 1, 2, 3))
	value.Tally.Sign(backdated(r.env, w.Chain.Latest()))
	if shares := r.endorsements(value, 1, 2, 3); len(shares) > 0 {
		t.Errorf("%d endorsements of a tally that no second one could convict", len(shares))
	}
	w.Run(2 * period)

	w.guilty[3] = true
	voter := w.Hosts[3].Node
	send := voter.Gather.Reply
	voter.Gather.Reply = func(in *gather.Incoming, payload []byte) {
		if b, err := tally.Decode(payload, tally.ReadBallot); err == nil {
			b.Sign(backdated(voter.Env, w.Chain.Latest()))
			payload = tally.Encode(b)
		}
		send(in, payload)
	}
	w.choose = func(agent manifest.AgentID) int { return int(agent % 2) } // The opener waits for every ballot.
	if w.want(round.Saved, w.propose(0), period, 0).Count.Members.Has(3) {
		t.Error("a ballot was counted that no forgery could convict")
	}
}

func TestOldTermVotesOnWhileTheNextHasNoQuorum(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	w.Partition(5, 6, 7)
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(10 * period)
	w.want(round.Saved, w.propose(0), period, 0)
	w.Heal()
	w.Run(10 * period)
	if term := w.want(round.Saved, w.propose(0), period, 0).Record.Slot.Term; term != 2 {
		t.Errorf("term %d still saves", term)
	}
}

func TestOverrideEndsTheWaitForATermThatLostItsQuorumAfterTheStop(t *testing.T) {
	tooltest.Slow(t)
	w := twoElectorates(t)
	first := w.Chain.Latest().Authorities[0].Voters
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		if call.Kind == quorum.CallStop {
			w.Partition(5, 6, 7)
		}
		return true
	}
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(2 * period)
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].Voters = first })
	w.Run(10 * period)
	if _, err := w.try(0, question("m")); err == nil {
		t.Fatal("a round opened, although the voters that are cut off may have begun their term")
	}
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].ForcedFrom = w.slot() + 2 })
	w.dated = true
	w.wantTerm(4)
}

func TestOldManifestsAreRebuiltAtTheCostOfWhoeverNamesThem(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 4)
	for range 120 {
		w.publish(0, changeRules)
		w.Run(period)
	}
	w.wantTerm(121)
	w.guilty[3] = true
	victim := w.Hosts[1]
	victim.Crash()
	victim.Chain = sure(manifest.Shelf(victim.Chain.Kept).Open(sim.Cheap, 121))
	victim.Start()
	w.Run(2 * period)
	inMemory := func() (count int) {
		for number := range uint64(121) {
			if !victim.Chain.MustRebuild(number + 1) {
				count++
			}
		}
		return count
	}
	before := inMemory()
	for term := range uint64(120) {
		w.tell(3, &quorum.Call{Kind: quorum.CallStart, Slot: tally.Slot{Term: term + 1}}, 1)
		w.Run(10 * time.Millisecond)
	}
	if rebuilt := inMemory() - before; before > 10 || rebuilt > 50 {
		t.Errorf("the start rebuilt %d manifests, and a second of calls %d", before, rebuilt)
	}
	w.wantVotes(1)
}

// The old keys are stolen as the new term begins, and a voter that signed its start is back at once with an empty disk.
func TestVoterThatHasLostItsDiskSignsNoStartThatWasOnOfferBefore(t *testing.T) {
	w := newWorld(t, 4)
	r := w.rogue()
	late := w.slot() + 2
	w.tap = func(_ core.HostID, call *quorum.Call) bool {
		return call.Slot.Number != late-1 || call.Handovers != nil
	} // No honest driver gets a stop.
	w.publish(1, changeRules)
	w.Run(20 * time.Millisecond)
	start := &quorum.Call{Kind: quorum.CallStart, Handovers: r.at(1, late).stop(span(0, 4)...)}
	if len(r.at(2, late).signedShares(start, 1)) != 1 {
		t.Fatal("the voter did not sign the true start")
	}
	w.restart(1, sim.NewDisk())
	w.RunUntil(period, w.Hosts[1].Node.Env.CatchUp.Complete)
	for number := late - 2; number <= late; number++ {
		old := r.at(1, number)
		start.Handovers = []*tally.Handover{{Slot: old.Slot, Successor: 2, Stopped: w.thief().certify(old.Agreement, old.StopDigest(w.Hosts[1].Chain, 2))}}
		if len(r.at(2, number).signedShares(start, 1)) > 0 {
			t.Errorf("it signed a start %d slots before the last that was on offer", late-number)
		}
	}
}

// Their signatures are true, so their sender is never caught in a lie.
func TestRecordsOfAnEndedTermCostTheirSenderAndHoldUpNoCloser(t *testing.T) {
	tooltest.Slow(t)
	w, grow := pilot(t)
	w.publish(4, grow)
	w.Run(3 * period)
	w.swallow(quorum.CallEndorse)
	slot := w.propose(4)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.View > 0 || call.Kind != quorum.CallEndorse }
	w.Run(period / 4)
	forged := w.thief().record(slot)
	forged.Tally = nil
	term := sure(tally.Of(w.Chain, forged.Slot))
	for _, h := range w.Hosts {
		h.WorkTime = 100 * time.Millisecond
	}
	var send func()
	send = func() {
		forged.View++
		forged.Endorsed = w.thief().certify(term, term.EndorseDigest(forged.View, forged.Hash()))
		forged.Committed = w.thief().certify(term, term.CommitDigest(&forged.Lock))
		w.Hosts[0].Do(func(n *node.Node) {
			for _, host := range span(1, 13) {
				n.Env.Net.Send(core.Path{0, host}, core.PortRound, core.ClassRound, quorum.Notice(n.Env, quorum.OutcomeCall(forged)))
			}
		})
		w.After(11*time.Millisecond, send)
	}
	w.guilty[0] = true
	w.Hosts[0].Node.Gather.Handle(func(*gather.Incoming) {})
	w.Hosts[0].WorkTime = time.Hour // It closes nothing itself.
	send()
	w.want(round.Failed, slot, 5*period)
}

// Two starts are certified for term 2, which is replaced before the voters have compared them. A round lies between the two.
func TestSlotBetweenTwoStartsClosesAlthoughTheVotersDisagreeOnItsTerm(t *testing.T) {
	w := newWorld(t, 4)
	r := w.rogue()
	between := w.slot() + 2
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Slot.Number == between } // No honest driver gets through.
	w.publish(1, changeRules)
	w.Run(20 * time.Millisecond)
	r.at(2, between).ask(&quorum.Call{Kind: quorum.CallStart, Handovers: r.at(1, between).stop(span(0, 4)...)}, span(1, 4)...)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallStop }
	w.publish(1, changeRules)
	w.Run(20 * time.Millisecond)
	for host, start := range []uint64{between, between + 1, between + 1} {
		b := &tally.Boundaries{Starts: []tally.Boundary{{Term: 2, Start: start}}}
		term := sure(tally.Of(w.Hosts[0].Chain, b.Slot()))
		b.Signed = w.thief().certify(term, term.BoundariesDigest(b))
		w.tell(0, &quorum.Call{Kind: quorum.CallTerms, Slot: b.Slot(), Boundaries: b}, core.HostID(1+host))
	}
	w.nextSlot()
	w.nextSlot()
	r = r.at(1, between)
	r.ballots(r.motion("m"), span(1, 4)...)
	w.Hosts[0].Crash()
	w.want(round.Failed, between, 5*period)
}

// Host 3 has restarted, and cannot know that the term is still in office. A lock that it has since been given shows nothing.
func TestCopiedLockLendsStolenKeysNoSay(t *testing.T) {
	w := twoElectorates(t)
	w.Partition(5, 6, 7) // So no host learns where the term ends.
	w.publish(0, func(b *manifest.Body) { toSecondElectorate(&b.Authorities[0]) })
	w.Run(4 * period)
	forged := w.thief().record(w.slot() - 2)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.View == 0 }
	var row wire.Writer
	forged.Value.Put(&row)
	row.Raw([]byte{0, 1, 0, 1}) // Not given up, view 1, no evidence, and a lock.
	forged.Lock.Put(&row)
	for host := range 3 {
		w.Hosts[host].Node.Rounds.PlantPending(forged.Slot.Number, row)
	}
	w.restart(3, nil)
	w.RunUntil(time.Minute, func() bool { return w.known(3, forged.Slot.Number).State != 0 })
	w.tell(0, quorum.OutcomeCall(forged), 3)
	w.Run(period / 4)
	if r := w.known(3, forged.Slot.Number); r.Record != nil || r.State != round.CatchingUp || !strings.Contains(r.Reason, "cannot judge") {
		t.Errorf("the host holds the forged round as %v: %s", r.State, r.Reason)
	}
}
