package change_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// moveToTheOthers gives the authority to hosts 5 to 9, and retires the old voters' agents.
func moveToTheOthers(b *manifest.Body) {
	a := &b.Authorities[0]
	a.Voters, a.Openers, a.Proposers = []manifest.AgentID{5, 6, 7, 8, 9}, []manifest.HostID{5}, nil
	retireAgents(0, 1, 2, 3, 4)(b)
}

func TestLastHoldersAreNotRetiredByAnythingThatCanBeSigned(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	saved, holders := w.save(), drop(0, 1, 2, 3, 4)
	w.want("still has the agent", w.at.Clear(w.draft(moveToTheOthers, holders)))
	for _, h := range w.Hosts[5:9] {
		h.Crash()
	}
	w.publish(w.draft(moveToTheOthers))
	draft := w.draft(holders)
	w.want("last copies", w.at.Clear(draft))
	_, err := w.sign(draft)
	w.want("qmesh manifest clear", err)

	for _, h := range w.Hosts[5:9] {
		h.Start()
	}
	w.Run(time.Minute)
	w.want("", w.at.Clear(draft))
	w.publish(draft)
	if heir := w.Hosts[5].Node; heir.Env.Manifest().Active(0) || !heir.Rounds.History.Log(0).Decided(saved.Slot.Number) {
		t.Error("the old voters are still in the mesh, or a new one lacks their tally")
	}
}

func TestRetiredAuthoritysOnlyHoldersAreNotCleared(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	w.save()
	w.publish(w.draft(retireAuthority, retireAgents(0, 1, 2, 3, 4)))
	w.want("last copies", w.at.Clear(w.draft(drop(0, 1, 2, 3, 4))))
}

func TestSignedRetirementIsNeverRefusedAndHoldsUpNoRevocation(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, retireAgents(8))
	draft := w.draft(drop(8))
	w.want("", w.at.Clear(draft))
	w.Partition(w.at.ID)
	w.Run(time.Minute)
	w.publish(draft)
	w.publish(w.draft(revoke(3)))
}

func TestHostThatIsSilentIsRevokedAndNotCleared(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, retireAgents(8))
	w.Hosts[8].Crash()
	w.want("gives no answer", w.at.Clear(w.draft(drop(8))))
	w.publish(w.draft(revoke(8)))
}

// The receiver's host gets no manifest until the message has reached it, so it never waits unlinked for a check that needs it.
func TestHostIsClearedOnlyOnceItsMessagesHaveLeft(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	w.Hosts[7].Crash()
	w.Hosts[8].Do(func(n *node.Node) {
		batch := mailbox.Batch{Stream: mailbox.Stream{From: 8, To: 7, Session: 1}, First: 1, Expiry: time.Hour}
		batch.Payloads = tooltest.Must(mailbox.Pack([][]byte{[]byte("open")}))
		if _, _, err := n.Mailbox.Send(batch); err != nil {
			t.Fatal(err)
		}
	})
	w.publish(w.draft(retireAgents(8)))
	draft := w.draft(drop(8))
	w.want("holds messages for h7", w.at.Clear(draft))
	w.Hosts[7].Start()
	w.Run(10 * time.Second)
	w.want("", w.at.Clear(draft))
}

func TestHostThatIsCutOffGivesNoSilentHostANewMachine(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	longer := tooltest.Must(w.sign(w.draft(readmit(8))))
	w.Partition(w.at.ID)
	w.Run(time.Minute)
	w.want("reaches neither the old one", w.at.Publish(longer))
	w.Hosts[8].Crash()
	w.Heal()
	w.Run(time.Minute)
	w.want("", w.at.Publish(longer))
}

func TestRunningHoldersGetNoNewMachinesByAnythingThatCanBeSigned(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	w.save()
	draft := w.draft(readmit(0, 1, 2, 3, 4))
	_, err := w.sign(draft)
	w.want("qmesh manifest clear", err)
	w.want("last copies", w.at.Clear(draft))
}

// lateTally saves one between the draft of the authority's retirement and its publishing.
func (w *world) lateTally() *tally.Record {
	retirement := w.draft(retireAuthority)
	late := w.save()
	w.publish(retirement)
	w.Run(5 * period)
	return late
}

func judgedByAnExport(chain *manifest.Chain, record *tally.Record) error {
	excerpt := tooltest.Must(manifest.NewChain(sim.Cheap, tooltest.Must(tally.Evidence{Record: record}.Excerpt(chain))...))
	return (*tally.Boundaries)(nil).Judge(excerpt, record)
}

func TestLastTallyOfARetiredAuthorityVerifiesAfterItsKeysAreRotated(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	late := w.lateTally()
	draft := w.draft(w.rotate(0, 1, 2))
	_, err := w.sign(draft)
	w.want("would no longer verify", err)
	w.want("", w.at.Clear(draft))
	w.publish(draft)
	w.publish(w.draft(revoke(3, 4)))
	if err := judgedByAnExport(w.Chain, late); err != nil {
		t.Error(err)
	}
	forged := *late
	forged.Slot.Number++
	if err := judgedByAnExport(w.Chain, &forged); !errors.Is(err, tally.ErrNoBoundary) {
		t.Errorf("of the old keys' word on the next slot: %v", err)
	}
}

func TestRevocationWaitsForNoEndAndALaterOneMendsIt(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	late := w.lateTally()
	draft := w.draft(revoke(0, 1))
	if _, unended, err := change.CostOfRevocations(w.Chain, &draft.Body); err != nil || !slices.Equal(unended, []string{"main"}) {
		t.Errorf("the signers are warned of %v: %v", unended, err)
	}
	if w.publish(draft); judgedByAnExport(w.Chain, late) == nil {
		t.Fatal("the tally needs no end")
	}
	draft = w.draft()
	w.want("", w.at.Clear(draft))
	if w.publish(draft); judgedByAnExport(w.Chain, late) != nil {
		t.Error("it still cannot be judged")
	}
}

// The test above is its control.
func TestLastTallyOfARetiredAuthorityVerifiesJustAfterItsKeysAreRevoked(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "FR5", "the true tally")
	w := newWorld(t)
	late := w.lateTally()
	w.publish(w.draft(revoke(0, 1)))
	if err := judgedByAnExport(w.Chain, late); err != nil {
		t.Errorf("of the true tally: %v", err)
	}
}

func TestNoEndIsNamedThatMayLeaveATallyOut(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	early := sim.Epoch.Add(w.Now())
	w.lateTally()
	backdated := w.draft(w.rotate(0))
	backdated.Issued = early
	w.want("has had a round since", w.at.Clear(backdated))
	w.Hosts[3].Crash()
	w.Hosts[4].Crash()
	w.want("which round was its last", w.at.Clear(w.draft(w.rotate(0))))
}

// Closing a slot takes all three voters, so once one has gone, the others' locks on a tally are not enough.
func TestTallyOutlastsAPowerCutJustAfterOneOfThreeVotersIsCleared(t *testing.T) {
	tooltest.Slow(t)
	for _, outcomeIsLost := range []bool{false, true} {
		w := newWorld(t, voters(0, 1, 2))
		intruder.Tap(w.Hosts[0].Node.Env, func(p intruder.Parcel) bool {
			_, call := intruder.CallIn(p.Port, p.Payload)
			return (outcomeIsLost && call != nil && call.Kind == quorum.CallOutcome) || p.Send(p.Payload)
		})
		w.Run(period / 8)
		slot := tooltest.Must(w.Hosts[0].Propose(0, tally.Question{ID: "last", Options: []string{"yes", "no"}})).Motion.Slot.Number
		w.RunUntil(period, func() bool { return w.Hosts[0].Node.Rounds.History.Log(0).Decided(slot) })
		w.Chain = tooltest.Must(w.sign(w.draft(retireAuthority, retireAgents(0))))
		w.want("", w.at.Publish(w.Chain))
		if w.at.Clear(w.draft(drop(0))) != nil {
			w.want("", w.at.Clear(w.draft(drop(0))))
		}
		w.Hosts[0].Crash()
		for _, h := range w.Hosts[1:3] {
			h.Disk.Full = true // So that the crash takes all that is not synced.
			h.Crash()
			h.Disk.Full = false
			h.Start()
		}
		if w.Run(time.Minute); !w.Hosts[1].Node.Rounds.History.Log(0).Decided(slot) {
			t.Errorf("the tally has left with its opener; its outcome was lost on the way: %t", outcomeIsLost)
		}
	}
}

func TestTallyOfAWaitVerifiesAfterItsAuthorityIsRetired(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	for _, h := range w.Hosts[5:9] {
		h.Crash()
	}
	w.publish(w.draft(voters(5, 6, 7, 8)))
	waited := w.save()
	w.publish(w.draft(retireAuthority))
	draft := w.draft()
	w.want("", w.at.Clear(draft))
	w.publish(draft)
	if err := judgedByAnExport(w.Chain, waited); err != nil {
		t.Error(err)
	}
	waited.Slot.Number++
	if err := judgedByAnExport(w.Chain, waited); !errors.Is(err, tally.ErrNoBoundary) {
		t.Errorf("of the old term's word on the next slot: %v", err)
	}
}

func TestTermThatHasHandedOverGetsNoEnd(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	w.publish(w.draft(harmless))
	w.Run(5 * period)
	last := w.lateTally()
	draft := w.draft()
	w.want("", w.at.Clear(draft))
	if len(draft.Ends) != 1 || draft.Ends[0].Term != 2 || draft.Ends[0].Below != last.Slot.Number+1 {
		t.Errorf("after a tally in slot %d of term %d, the ends are %+v", last.Slot.Number, last.Slot.Term, draft.Ends)
	}
}

func TestHostThatMayHaveMissedAProofPublishesNoRotation(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	culprit := w.Hosts[8]
	w.Partition(culprit.ID, w.at.ID)
	w.Hosts[0].Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(culprit)) })
	w.Run(10 * period)
	rotation := tooltest.Must(w.sign(w.draft(w.rotate(culprit.ID))))
	w.want("too few others to know", w.at.Publish(rotation))
	w.at.Crash()
	w.at.Start()
	w.want("too few others to know", w.at.Publish(rotation))
	w.Heal()
	w.Run(10 * period)
	w.want("would end its quarantine", w.at.Publish(rotation))
}

func TestHostBehindACulpritPublishesNoRotationOfIt(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, func(b *manifest.Body) {
		b.Links = slices.DeleteFunc(b.Links, func(l manifest.Link) bool { return l.B > 6 && l.A < 6 })
	})
	culprit := w.Hosts[6]
	intruder.Tap(culprit.Node.Env, func(p intruder.Parcel) bool { return p.Port == core.PortProof || p.Send(p.Payload) })
	w.Hosts[0].Do(func(n *node.Node) { n.Quarantine.Report(prooftest.Guilt(culprit)) })
	if w.Run(period); w.at.Node.Quarantine.Quarantined(culprit.ID) {
		t.Fatal("the proof has got past the culprit")
	}
	w.want("would end its quarantine", w.at.Publish(tooltest.Must(w.sign(w.draft(w.rotate(culprit.ID))))))
}
