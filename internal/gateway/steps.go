package gateway

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

// stepQuestion stands for the question of a dispatcher's steps, which is in no file.
const stepQuestion = "step {}"

func roundOf(m *client.Motion) step.Round {
	return step.Round{
		Slot: m.GetSlot(), ID: m.GetId(), Opener: m.GetOpener(), Proposer: m.GetProposer(),
		Opened: m.GetOpened().AsTime(), Deadline: m.GetDeadline().AsTime(), Expires: m.GetExpires().AsTime(),
	}
}

// chooseOnStep returns the gateway's vote on a dispatcher's step, or why it abstains.
func (g *Gateway) chooseOnStep(m *client.Motion) (string, error) {
	if string(m.GetBody()) == step.RollCall {
		g.locked(func() { g.rollCalled = true })
		return step.Hold, nil
	}
	motion, err := step.Read(roundOf(m), m.GetBody(), m.GetOptions(), m.GetOrdered())
	if err != nil {
		return "", err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.followTables()
	f := g.feeders[m.GetAuthority()]
	if f == nil || f.table == nil || g.unread.Load() > 0 || f.unread.Load() {
		return "", fmt.Errorf("the feeder table and the earlier steps of %q have not been read", m.GetAuthority())
	}
	sag, unread := g.sag()
	if why := f.table.Vote(motion, &f.ledger, sag || unread != nil); why != nil {
		g.log.Warn("voting against a step", "slot", m.GetSlot(), "id", m.GetId(), "why", errors.Join(why, unread))
		return step.Hold, nil
	}
	f.ledger.Agree(motion)
	return step.Switch, nil
}

// enterSteps takes the saved steps that have come, once the gateway knows its own name. It needs the gateway's lock.
func (g *Gateway) enterSteps() {
	if g.state.Agent == "" {
		return
	}
	g.followTables()
	for _, s := range g.newSteps {
		f := g.feeders[s.outcome.Authority]
		f.ledger.Add(f.table, s.Motion)
	}
	for _, s := range g.newSteps {
		g.enterStep(s)
	}
	g.newSteps = nil
	g.enterNamed()
	g.voidOutlived()
	for _, o := range g.outputs {
		g.release(o)
	}
	g.noteKept()
}

// noteKept needs the gateway's lock.
func (g *Gateway) noteKept() {
	var keeps []string
	seen := map[string]bool{}
	for _, given := range slices.Backward(g.state.Orders) {
		if given.Step && !given.Void && !given.Crossed && !seen[given.Authority] {
			keeps, seen[given.Authority] = append(keeps, given.Keeps...), true
		}
	}
	for _, o := range g.outputs {
		o.Kept = slices.Contains(keeps, o.name)
	}
}

// voidOutlived is voidFarOrders by a dispatcher's word, which also serves after a restart. Such steps then come again, and a voter would hold all others until their date.
// That word may be false, and this clock slow. So it reaches only the steps and directives that it outranks, and no order by a question.
func (g *Gateway) voidOutlived() {
	outlived := map[*feeders][]uint64{}
	for _, f := range g.feeders {
		outlived[f] = append(f.ledger.Outlived(), f.Outlived...)
	}
	for _, far := range g.state.Orders {
		if f := g.feeders[far.Authority]; f != nil && (far.Void || slices.Contains(outlived[f], far.Slot)) && far.Opened.Sub(g.clock.Latest()) > tally.ClockAllowance {
			if far.Void = true; far.Step {
				f.ledger.DropFrom(far.Slot)
			}
		}
	}
}

// savedStep is a step that has won its round.
type savedStep struct {
	*step.Motion
	outcome *verify.Outcome
}

func (g *Gateway) enterStep(s savedStep) {
	f, given := g.feeders[s.outcome.Authority], orderOf(s.outcome, stepQuestion)
	given.ByHand, given.Step, given.Plan, given.Began = true, true, s.Order.Given, s.Began()
	given.After, given.Opposed = s.After, opposed(s.outcome, step.Hold)
	if _, known := g.placeOf(given); known {
		return
	}
	refusal := f.table.Check(s.Motion, &f.ledger)
	if refusal != nil && s.Slot > f.refusedSlot {
		f.refusedSlot, f.refusal = s.Slot, refusal
		g.log.Error("step is saved, and the feeder table forbids it", "authority", given.Authority, "slot", given.Slot, "id", given.ID, "why", refusal)
	}
	if refusal == nil {
		g.endCrossedSteps(given)
	}
	for _, o := range g.outputs {
		switch action := s.Action(o.feeder.at); {
		case o.feeder.of != f && slices.ContainsFunc(s.Keep, func(at int) bool { return g.isRowOf(o, f.table, at) }):
			given.Keeps = append(given.Keeps, o.name) // Or this step would pass for its release, should it come back.
		case o.feeder.of != f:
		case refusal != nil && (action == step.Trip || o.StepHold() != nil):
			o.noteStray(&unusable{Order: given.Order, why: "the feeder table forbids the step: " + refusal.Error()})
		case given.Crossed, action == step.Trip && s.Drill && !g.mesh.WatchOnly:
		case action == step.Trip:
			given.Trips = append(given.Trips, o.name)
		case action == step.Keep:
			given.Keeps = append(given.Keeps, o.name)
		}
	}
	if refusal == nil {
		g.add(given)
	}
}

// endCrossedSteps compares a new step with the known ones, and ends each that a step of an earlier slot outranks.
func (g *Gateway) endCrossedSteps(given *order) {
	for _, known := range g.state.Orders {
		earlier, later := known, given
		if given.Slot < known.Slot {
			earlier, later = given, known
		}
		if known.Step && !known.Void && known.Authority == given.Authority && !later.Crossed && earlier.Began.After(later.Began) {
			g.endCrossed(later)
		}
	}
}

func (g *Gateway) endCrossed(given *order) {
	g.log.Info("step is passed over, since its order had been replaced", "authority", given.Authority, "slot", given.Slot, "id", given.ID)
	given.Crossed, given.Over, given.Keeps = true, true, nil
	withdrawn := func(name string) bool {
		o := g.outputNamed(name)
		return o == nil || o.Withdraw(&given.Order)
	}
	given.Trips, given.Releases = slices.DeleteFunc(given.Trips, withdrawn), slices.DeleteFunc(given.Releases, withdrawn)
}

// release gives an output its part in the steps that do not name it. Only the first after one that did releases it, so no close
// comes later than the voters and the stages have allowed. If that one is missed, the dispatcher's host names the feeder again.
func (g *Gateway) release(o *output) {
	naming := map[string]*order{}
	for _, given := range g.state.Orders {
		switch authority := given.Authority; {
		case !given.Step || given.Void:
		case given.names(o):
			naming[authority] = given
		case given.Crossed:
		case naming[authority] != nil && given.knew(naming[authority]) && o.feeder.of == g.feeders[authority]:
			given.release(o)
			delete(naming, authority)
		default:
			// It may have seemed to release, while earlier steps were unread.
			if slices.Contains(given.Releases, o.name) && g.clocks().Left(&given.Order) > 0 && o.Withdraw(&given.Order) {
				given.Releases = slices.DeleteFunc(given.Releases, func(name string) bool { return name == o.name })
			}
			delete(naming, authority)
		}
	}
}

func (given *order) knew(earlier *order) bool {
	return step.Knew(given.After, given.Opened, earlier.Slot, earlier.Expires)
}

func (given *order) names(o *output) bool {
	return slices.Contains(given.Trips, o.name) || slices.Contains(given.Keeps, o.name)
}

func (given *order) release(o *output) {
	if !slices.Contains(given.Releases, o.name) {
		given.Releases = append(given.Releases, o.name)
		given.giveStep(o)
	}
}

// giveStep hands an output its part in a step, if it has one.
func (given *order) giveStep(o *output) {
	switch {
	case o.Level:
	case slices.Contains(given.Trips, o.name):
		o.Take(&switchgear.Task{Order: &given.Order, Kind: switchgear.Shed, To: switchgear.Open})
	case slices.Contains(given.Releases, o.name) && step.NotesIn(given.ID).Withdraws:
		o.Take(&switchgear.Task{Order: &given.Order, Kind: switchgear.Restore, Stage: switchgear.Barred, Trouble: "its step only took the trip back, so a later one closes it"})
	case slices.Contains(given.Releases, o.name):
		o.Take(&switchgear.Task{Order: &given.Order, Kind: switchgear.Restore})
	}
}
