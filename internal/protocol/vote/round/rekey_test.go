package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func (w *world) wantTerm(term uint64) {
	w.t.Helper()
	w.Run(3 * period)
	if result := w.want(round.Saved, w.propose(0), period, 0); result.Record.Slot.Term != term {
		w.t.Errorf("term %d still saves", result.Record.Slot.Term)
	}
}

func TestRotationCostsTheOldQuorumNothing(t *testing.T) {
	t.Run("one of four is gone", func(t *testing.T) {
		w := newWorld(t, 4)
		w.Hosts[3].Crash()
		w.rekey(0, true, 1)
		w.wantTerm(2)
	})
	t.Run("three of seven rotate while the openers are down", func(t *testing.T) {
		body := sim.Layout(complete(7))
		body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0}, nil
		w := worldOf(t, sim.Options{Body: body})
		w.Hosts[0].Crash()
		for host := range 3 {
			w.rekey(6, true, host+1)
		}
		w.Run(time.Minute)
		w.restart(0, nil)
		w.wantTerm(4)
	})
}

func TestRotatedKeyIsDeletedOnlyAfterItsTermHasEnded(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "RS1", stillWaits)
	keepRotatedKey(t, func(w *world) { w.Hosts[2].Crash() }, func(w *world) { w.restart(2, nil) })
}

func TestRotatedKeyIsDeletedOnlyAfterAPartitionHasLetItsTermEnd(t *testing.T) {
	tooltest.Slow(t)
	keepRotatedKey(t, func(w *world) { w.Partition(2) }, func(w *world) {
		w.Heal()
		w.Run(2 * period)
	})
}

func keepRotatedKey(t *testing.T, away, back func(*world)) {
	w := newWorld(t, 4)
	away(w)
	w.Hosts[3].Crash()
	w.rekey(0, true, 1)
	later := func(by time.Duration) {
		w.Hosts[1].ClockError = by
		w.Run(61 * time.Minute)
		w.Hosts[1].ClockError = 0
	}
	later(48 * time.Hour)
	if len(w.Hosts[1].OldSigners) == 0 {
		t.Fatal("the key is gone, and the old term has not stopped")
	}
	back(w)
	w.wantTerm(2)
	later(48 * time.Hour)
	if len(w.Hosts[1].OldSigners) == 0 {
		t.Fatal("a step of the clock has deleted the key")
	}
	w.setClocks(48 * time.Hour)
	w.publish(0, func(b *manifest.Body) { b.Issued = b.Issued.Add(48 * time.Hour) }) // It vouches that the time has passed.
	later(48 * time.Hour)
	if len(w.Hosts[1].OldSigners) > 0 {
		t.Error("the key is still there, two days after its term")
	}
}

func TestVoterThatLeavesKeepsItsRotatedKeyWhileTheHandoverWaits(t *testing.T) {
	tooltest.Heavy(t)
	w := twoElectorates(t)
	for _, host := range w.Hosts[4:] {
		host.Crash()
	}
	w.publish(0, func(b *manifest.Body) {
		toSecondElectorate(&b.Authorities[0])
		b.Authorities[0].Openers = []manifest.HostID{4}
	})
	w.rekey(0, true, 1, 2)
	w.Run(61 * time.Minute)
	for host := 4; host < 8; host++ {
		w.restart(host, nil)
	}
	w.Run(20 * period)
	if term := w.savesIn(4); term != 2 {
		t.Errorf("a round is saved in term %d, want 2", term)
	}
}

// Host 2 has the only lock that an honest host remembers. Host 0 denies its own, as a liar would.
func TestRecoveryWaitsForAVoterThatIsRevokedOrReplaced(t *testing.T) {
	tooltest.Slow(t)
	for name, lose := range map[string]func(*world){
		"revoked": func(w *world) { w.publish(3, func(b *manifest.Body) { b.Drop(2) }) },
		"replaced under a new name": func(w *world) {
			w.Hosts[2].Crash()
			w.publish(3, func(b *manifest.Body) {
				b.Drop(2)
				b.Hosts = append(b.Hosts, setup.Enrol("spare", "sim:0", sim.Cheap.NewSigner(keys.Seed{9}), 1))
				b.Links = append(b.Links, manifest.Link{A: 3, B: 4})
				b.Agents = append(b.Agents, manifest.Agent{Name: "spare", Host: 4})
				b.Authorities[0].Voters = append(b.Authorities[0].Voters, 4)
			})
		},
		"replaced under its own name": func(w *world) { w.rekey(3, false, 2) },
		"with a new key alone": func(w *world) {
			w.rekey(3, true, 2)
			w.Hosts[2].OldSigners = nil
			w.restart(2, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			backup := w.Hosts[1].Disk.Copy()
			w.tap = func(host core.HostID, call *quorum.Call) bool {
				return call.Kind != quorum.CallOutcome && (host != 3 || call.Kind == quorum.CallMotion)
			}
			slot := w.propose(0)
			w.want(round.Saved, slot, period/2, 0)
			w.Run(period / 20)
			w.restart(0, sim.NewDisk())
			w.restart(1, backup)
			lose(w)
			w.tap = nil
			w.Run(10 * period) // The world fails the test at a second outcome.
		})
	}
}

// The rotated voter has the only lock that an honest host remembers, and is away for a while.
func TestRecoveryStillWaitsForAVoterThatHasOnlyRotated(t *testing.T) {
	w := newWorld(t, 4)
	backup := w.Hosts[1].Disk.Copy()
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host != 3 && call.Kind != quorum.CallOutcome }
	slot := w.propose(0)
	w.want(round.Saved, slot, period/2, 0)
	w.Run(period / 20)
	w.rekey(3, true, 2)
	w.Hosts[2].Crash()
	w.restart(0, sim.NewDisk())
	w.restart(1, backup)
	w.tap = nil
	w.Run(10 * period)
	w.restart(2, nil)
	w.want(round.Saved, slot, 5*time.Second)
}

func TestFalseHandoversHoldUpNoTerm(t *testing.T) {
	tooltest.Heavy(t)
	body := sim.Layout(complete(8))
	body.Authorities[0].Voters = body.Authorities[0].Voters[:7]
	sums := 0
	w := worldOf(t, sim.Options{Body: body, Suite: countingSuite{sim.Cheap, &sums}})
	w.guilty[7] = true
	lie := &quorum.Call{Kind: quorum.CallTerms, Slot: tally.Slot{Term: 1}, Boundaries: &tally.Boundaries{Starts: []tally.Boundary{{Term: 2, Start: 1}}}}
	lie.Boundaries.Signed.Members = []byte{0x7f}
	var send func()
	send = func() {
		w.tell(7, lie, span(0, 7)...)
		w.After(10*time.Millisecond, send)
	}
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].WinPermille++ })
	send()
	for range 5 {
		if result := w.want(round.Saved, w.propose(0), period/4, 0); result.Late {
			t.Fatal("a round was late")
		}
	}
	w.wantTerm(2)
	if sums > 400 {
		t.Errorf("six rounds and 25,000 false handovers cost %d sums", sums)
	}
}

func TestOustedOpenerFailsFewEmptySlots(t *testing.T) {
	tooltest.Heavy(t)
	w, grow := pilot(t)
	w.rekey(4, true, 0)
	w.publish(4, grow)
	w.Run(3 * period)
	for past := range uint64(200) {
		forged := w.thief().record(w.slot() - 10 - past)
		forged.Tally = nil
		w.tell(1, &quorum.Call{Kind: quorum.CallOverdue, Slot: forged.Slot, Value: &forged.Value}, 2)
		w.Run(50 * time.Millisecond)
	}
	w.Run(5 * period)
	if written := len(w.Hosts[2].Node.Rounds.Latest(0, 200)); written > 65 {
		t.Errorf("one voter with a stolen key gave %d slots a history", written)
	}
}

func TestManifestThatIsDatedAheadGivesReplacedKeysNoSay(t *testing.T) {
	w := worldOf(t, sim.Options{Body: sim.Layout(complete(4)), Suite: keys.Standard})
	last := w.Chain.Latest()
	draft := last.Next(sim.Epoch.AddDate(1, 0, 0), "")
	draft.Authorities[0].WinPermille++
	draft.SetTerms(last)
	draft.Sign(last.Suite.NewSigner(w.Operator.Signing))
	chain := sure(w.Chain.Extend(draft.Encode()))
	w.Hosts[0].Install(chain)
	w.wantTerm(2)

	w.nextSlot()
	forged := w.thief().record(w.slot())
	w.tell(0, quorum.OutcomeCall(forged), 3)
	w.Run(period / 4)
	if state := w.known(3, forged.Slot.Number).State; state != 0 {
		t.Errorf("a host says that the slot is %v", state)
	}
	outcome, err := sure(verify.Open(last.NetworkID().String(), chain.Files()...)).Outcome(forged.Encode())
	if err == nil && outcome.Allows("main", "yes", sim.Epoch.Add(w.Now())) == nil {
		t.Error("a verifier allows the action")
	}
}

// A daemon runs on for a moment after a manifest has ended its key, where the simulator would halt at once.
func TestOpenerWhoseKeyHasJustEndedSignsNothingThatCannotBeVerified(t *testing.T) {
	w := newWorld(t, 4)
	w.Partition(0)
	slot := w.propose(0)
	h, next := w.Hosts[0], w.Chain.Latest().Suite.NewSigner(keys.Seed{9})
	chain := w.publish(1, func(b *manifest.Body) { b.Hosts[0] = setup.Enrol(h.Name, b.Hosts[0].Address, next, 1) })
	w.Run(period / 4)
	h.Node.Env.Chain = chain
	w.nextSlot()
	w.Run(period / 4)
	second := sure(w.try(0, question("shed"))).Motion.Slot.Number
	h.Do(func(n *node.Node) { n.Env.Disk.Sync(func(error) {}) })
	w.Run(period / 4)
	h.Crash()
	h.OldSigners, h.Signer, h.Chain = []keys.Signer{h.Signer}, next, chain
	h.Start()
	w.Heal()
	w.want(round.Failed, slot, 30*period, 0)
	w.want(round.Failed, second, 30*period, 0)
}

func TestTermOfFourVotesOnThoughAKeyIsRotatedBesideADeadVoterAndARestartedOne(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Hosts[3].Crash()
	w.restart(0, nil)
	w.Run(5 * period)
	w.dated = true
	w.wantTerm(1)
	w.rekey(0, true, 1)
	w.Run(100 * period)
	if w.savesIn(0) == 0 {
		t.Error("three of four voters are up, and save no round")
	}
}
