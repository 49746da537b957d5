package intake_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// give adds proposals in one event, behind another agent's, which takes the present slot. Their answers come into the result.
func (o *ordering) give(proposals ...*intake.Proposal) []error {
	answers := make([]error, len(proposals))
	o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(queued(1, "another's at "+o.Now().String())) })
	o.Run(300 * time.Millisecond)
	o.Hosts[0].Do(func(n *node.Node) {
		for i, p := range proposals {
			answers[i], p.Done = errNoAnswer, func(_ round.Opened, err error) { answers[i] = err }
			n.Proposals.Add(p)
		}
	})
	o.Run(50 * time.Millisecond)
	return answers
}

// wantSaved checks which of some ids are saved, and in which order.
func (o *ordering) wantSaved(want []string, others ...string) {
	o.t.Helper()
	o.Run(15 * time.Second)
	var saved []string
	for _, r := range o.Hosts[3].Node.Rounds.Known(0, 1, 100) {
		if r.State == round.Saved && slices.Contains(slices.Concat(want, others), r.Motion.ID) {
			saved = append(saved, r.Motion.ID)
		}
	}
	if !slices.Equal(saved, want) {
		o.t.Errorf("saved: %q; want %q", saved, want)
	}
}

func (o *ordering) wantPassed(answers ...error) {
	o.t.Helper()
	for i, err := range answers {
		if !errors.Is(err, intake.ErrPassed) {
			o.t.Errorf("try %d is told %v", i, err)
		}
	}
}

func (o *ordering) inSlot(ahead uint64, p *intake.Proposal) *intake.Proposal {
	p.Slot = o.Chain.Latest().Authorities[0].SlotAt(o.Hosts[0].Node.Env.Wall()) + ahead
	return p
}

func TestWaitingProposalsKeepTheirOrderThroughACrash(t *testing.T) {
	o := newOrdering(t)
	o.give(queued(0, "1"), queued(0, "2"), queued(0, "3"))
	o.Hosts[0].Crash()
	o.Hosts[0].Start()
	o.give(queued(0, "3"), queued(0, "1"), queued(0, "2"))
	o.wantSaved([]string{"1", "2", "3"})
}

func TestAllTriesOfAPassedProposalAreRefused(t *testing.T) {
	o := newOrdering(t)
	o.fail("restore", false)
	_ = o.ask("shed", false)
	answers := o.give(queued(0, "restore"), queued(0, "restore"))
	o.wantSaved([]string{"shed"}, "restore")
	o.wantPassed(answers...)
}

func TestWaitingProposalIsRefusedOnceAnUrgentOneHasGoneFirst(t *testing.T) {
	o, shed := newOrdering(t), queued(0, "shed")
	shed.Urgent = true
	answers := o.give(queued(2, "a third agent's"), queued(0, "restore"), shed, queued(0, "next"))
	o.wantSaved([]string{"shed", "a third agent's", "next"}, "restore")
	o.wantPassed(answers[1])
}

func TestNamedSlotChangesNoOrder(t *testing.T) {
	for _, ahead := range []uint64{0, 3} {
		o := newOrdering(t)
		o.give(o.inSlot(ahead, queued(0, "restore")), queued(0, "shed"))
		o.Run(10 * time.Second)
		o.wantPassed(o.ask("restore", false))
		o.wantSaved([]string{"shed"}, "restore")
	}
}

func TestProposalsThatWaitForNamedSlotsAreSavedInTheOrderOfThose(t *testing.T) {
	o := newOrdering(t)
	o.give(o.inSlot(3, queued(0, "third")), o.inSlot(2, queued(0, "second")), o.inSlot(1, queued(0, "first")))
	o.wantSaved([]string{"first", "second", "third"})
}

func TestProposalThatFoundTheQueueFullFollowsNoLaterOne(t *testing.T) {
	o := newOrdering(t)
	var tries []*intake.Proposal
	for range 64 {
		tries = append(tries, queued(0, "first"))
	}
	if answers := o.give(append(tries, queued(0, "restore"))...); !errors.Is(answers[64], intake.ErrFull) {
		t.Fatal(answers[64])
	}
	o.Run(5 * time.Second)
	_ = o.ask("shed", false)
	o.wantPassed(o.ask("restore", false))
}

// doubted is a caller that may have gone.
type doubted struct{}

func (doubted) Allowed() error  { return nil }
func (doubted) Gone() bool      { return false }
func (doubted) Overtaken() bool { return true }

func TestFarCallerKeepsItsPlaceWhileItProposesAgain(t *testing.T) {
	o, first := newOrdering(t), queued(0, "first")
	first.Caller, first.RoundTrip = doubted{}, 600*time.Millisecond
	first.Done = func(round.Opened, error) {
		o.After(800*time.Millisecond, func() { o.Hosts[0].Do(func(n *node.Node) { n.Proposals.Add(queued(0, "first")) }) })
	}
	o.Hosts[0].Do(func(n *node.Node) {
		n.Proposals.Add(first)
		n.Proposals.Add(queued(0, "second"))
	})
	o.wantSaved([]string{"first", "second"})
}

func TestNamedSlotMovesNoProposalBehindOneThatNamesNone(t *testing.T) {
	tooltest.Slow(t)
	for _, ahead := range []uint64{0, 2} { // The present slot is taken, so the third proposal is refused for that one.
		o := newOrdering(t)
		answers := o.give(o.inSlot(3, queued(0, "restore")), queued(0, "shed"), o.inSlot(ahead, queued(0, "third")))
		o.wantSaved([]string{"shed"}, "restore")
		o.wantPassed(answers[0])
	}
}
