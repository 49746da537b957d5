package intake_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/intake"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (o *ordering) dated(id string) string { return tally.Dated(id, o.inSlot(0, queued(0, "")).Slot) }

func (o *ordering) leaveUnsaved(count int, name func(string) string) {
	o.Hosts[0].Do(func(n *node.Node) {
		for i := range count {
			n.Proposals.Reserve(queued(0, name(fmt.Sprint(i))))
		}
	})
}

func undated(id string) string { return id }

func TestPassedProposalIsRefusedHoweverManyOthersAreUnsaved(t *testing.T) {
	tooltest.Slow(t)
	for _, withDates := range []bool{false, true} {
		o, name := newOrdering(t), undated
		if withDates {
			name = o.dated
		}
		ids := []string{name("restore"), name("restore more")}
		o.give(o.inSlot(0, queued(0, ids[0])), o.inSlot(0, queued(0, ids[1])), queued(0, "shed"))
		o.Run(5 * time.Second)
		o.leaveUnsaved(intake.MaxPlaces+10, name)
		o.wantPassed(o.ask(ids[0], false))
		o.restartOn(o.Hosts[0].Disk)
		o.Run(10 * time.Second)
		o.wantPassed(o.ask(ids[1], false))
		if err := o.ask(name("next"), false); err != nil {
			t.Errorf("a new id is told %v", err)
		}
	}
}

func TestAgentWithTooManyUnsavedIDsMustDateThem(t *testing.T) {
	tooltest.Slow(t)
	o := newOrdering(t)
	o.leaveUnsaved(intake.MaxPlaces+intake.MaxTraces, undated)
	if err := o.ask("one more", false); !errors.Is(err, intake.ErrUndated) {
		t.Errorf("an id with no date is told %v", err)
	}
	if err := o.ask(o.dated("shed"), false); err != nil {
		t.Errorf("a dated id is told %v", err)
	}
	o.wantPassed(o.ask("0", false))
}

func TestIDsThatWereLeftUnderAFastClockBarNoNewOnes(t *testing.T) {
	tooltest.Slow(t)
	o := newOrdering(t)
	restore := o.dated("restore")
	o.give(o.inSlot(0, queued(0, restore)), queued(0, "shed"))
	o.Run(5 * time.Second)
	o.Hosts[0].ClockError = time.Hour
	o.leaveUnsaved(intake.MaxPlaces+10, o.dated)
	o.Hosts[0].ClockError = 0
	for range 2 {
		if err := o.ask(o.dated("next"), false); err != nil {
			t.Errorf("a new id is told %v", err)
		}
		o.wantPassed(o.ask(restore, false))
		o.restartOn(o.Hosts[0].Disk)
		o.Run(10 * time.Second)
	}
}
