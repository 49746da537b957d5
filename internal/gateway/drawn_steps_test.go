package gateway

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/verify"
)

// noAction is that of a tally which is no step, one that every table forbids, or one whose id has crossedMark.
const noAction step.Action = -1

// crossedMark tells the judge, and no gateway, that a step's order had been replaced.
const crossedMark = "/crossed"

func actionOf(o *verify.Outcome) step.Action {
	m, is := o.Step()
	if !is || o.Proposer != "chief" || m.Action(hospital) == step.Trip || strings.HasSuffix(o.ID, crossedMark) {
		return noAction
	}
	return m.Action(ours)
}

func (s *story) saveStep(proposer string, open, keep []int) {
	o := s.stepOf(int64(len(s.saved)/8), open, keep)
	o.Proposer = proposer
	s.tell("saved ", o.ID, " of ", proposer, ": ", string(o.Body))
	s.bench.save(o)
	s.deliver()
}

// saveLater goes on with the last order, if there is one.
func (s *story) saveLater(open, keep []int) {
	for _, last := range slices.Backward(s.saved) {
		if actionOf(last) != noAction {
			o := s.stepAfter(last, open, keep)
			s.tell("saved ", o.ID, ": ", string(o.Body))
			s.bench.save(o)
			s.deliver()
			return
		}
	}
}

// saveCrossing has another dispatcher's host carry on the last order in the slot after a new one. The new one's tally may reach nobody unasked.
func (s *story) saveCrossing(open, keep []int) {
	old := s.stepOf(0, nil, nil)
	newer := s.stepOf(int64(len(s.saved)), open, keep)
	s.bench.save(newer)
	crossed := s.stepAfter(old, []int{s.random.IntN(2)}, nil)
	crossed.ID += crossedMark
	s.bench.save(crossed)
	s.tell("saved ", newer.ID, ": ", string(newer.Body), " and ", crossed.ID, ": ", string(crossed.Body))
	for _, to := range s.sites {
		if s.random.IntN(2) == 0 {
			wasCutOff := to.cutOff
			s.with(func() { to.cutOff, s.heard[to] = true, append(s.heard[to], time.Now()) })
			to.g.enter([]*verify.Outcome{crossed})
			time.Sleep(time.Duration(s.random.IntN(2000)) * time.Millisecond)
			s.with(func() { to.cutOff, s.cutAt[to] = wasCutOff, time.Now() })
		}
	}
	s.deliver()
}

func (s *story) setSag(low bool) {
	s.with(func() {
		s.note("the frequency is low: ", low)
		if s.values["frequency"] = 50 - flag(low); !low {
			s.sagSince = time.Time{}
		} else if s.sagSince.IsZero() {
			s.sagSince = time.Now()
		}
	})
}

// disturb draws a few faults, sags, crews and orders.
func (s *story) disturb() {
	for range s.random.IntN(4) {
		switch drawn := s.random.IntN(100); {
		case drawn < 1 && !s.crosses: // A new order that the table then forbids would replace none.
			s.tell("the feeder is made exempt")
			s.sign(func(f *manifest.Feeder) { f.Ordered, f.UnderFrequency = false, false })
			s.with(func() { s.exempt = true })
		case drawn < 8:
			s.saveStep("chief", []int{ours, hospital}, nil)
		case drawn < 15:
			s.saveStep("other", []int{s.random.IntN(2)}, nil)
		case drawn < 35:
			s.setSag(drawn < 22)
		default:
			s.draw()
		}
	}
}

// turn is one turn of the feeder in a rotation.
func (s *story) turn() {
	if s.random.IntN(3) == 0 {
		s.saveAs("dispatcher", 2)
	}
	for _, parts := range [][2][]int{{{ours}, nil}, {{theirs}, {ours}}, {nil, {theirs}}, {nil, {theirs}}} {
		if s.disturb(); s.directs {
			s.direct()
		}
		switch {
		case s.crosses && s.random.IntN(3) == 0:
			s.saveCrossing(parts[0], parts[1])
		case s.directs && s.random.IntN(2) == 0:
			s.saveLater(parts[0], parts[1])
		default:
			s.saveStep("chief", parts[0], parts[1])
		}
		time.Sleep(time.Duration(150+s.random.IntN(5000)) * time.Millisecond)
	}
}

// rotationRules judges a command by the steps and the feeder table. It needs the bench's lock.
func (s *story) rotationRules(at *site, place int, trip bool) map[string]bool {
	o, isStep := s.saved[place], step.Is(s.saved[place].Body)
	rules := map[string]bool{
		"for a step that is forbidden or outranked": isStep && actionOf(o) == noAction,
		"though the feeder is exempt":               trip && s.exempt,
	}
	known := slices.DeleteFunc(slices.Clone(s.saved), func(n *verify.Outcome) bool { return n != o && time.Since(n.Opened) <= justNow })
	maps.Copy(rules, s.directiveRules(at, known, o, trip))
	var hold *verify.Outcome
	for _, n := range known {
		if action := actionOf(n); action == step.Trip {
			hold = n
		} else if action == step.Release || (n.Proposer == "dispatcher" && n.Winner == "close") || verbOf(n) == step.Close {
			hold = nil
		}
	}
	switch {
	case trip:
		informed := !at.cutOff && time.Since(s.cutAt[at]) > 3*second
		rules["after a step has released it"] = isStep && informed && hold == nil
	case isStep:
		shedInForce := func(n *verify.Outcome) bool { return automatic(n.ID) && sheds(n) && time.Now().Before(n.Expires) }
		seesSag := !s.sagSince.IsZero() && time.Since(s.sagSince) > 200*time.Millisecond
		rules["for a step that keeps it open"] = actionOf(o) != step.Release
		earlier := slices.DeleteFunc(slices.Clone(s.saved[:place]), func(n *verify.Outcome) bool {
			m, _ := n.Step()
			mayHaveTripped := strings.HasSuffix(n.ID, crossedMark) && m.Action(ours) == step.Trip
			return actionOf(n) == noAction && !mayHaveTripped
		})
		rules["for a step that merely leaves it out"] = len(earlier) == 0 || actionOf(earlier[len(earlier)-1]) == step.Release
		rules["for a step, during a sag"] = seesSag || slices.ContainsFunc(known, shedInForce)
	case !s.exempt: // A gateway that hears of a step only then sets no hold.
		newest := known[len(known)-1] == s.saved[len(s.saved)-1] && len(known) == len(s.saved)
		rules["for a restore, though a step holds it"] = o.Winner == "restore" && newest && hold != nil && s.shutAt.Before(hold.Opened)
	}
	return rules
}

// endRotation ends all faults and all sheds. The feeder must then be closed or page, and a new turn must take.
func (s *story) endRotation() {
	s.setSag(false)
	if s.endFaults(); s.directs {
		s.endDirectives()
	}
	s.saveAs("dispatcher", 1)
	s.saveStep("chief", nil, nil)
	time.Sleep(2 * step.ValidFor)
	wantOpen := func(open bool, complaint string) {
		s.with(func() {
			if (s.values["position"] == 1) != open {
				s.wrong(complaint)
			}
		})
	}
	if s.byMesh && !s.paged() && !s.openedByName(s.saved) {
		wantOpen(false, "the feeder is forgotten")
	}
	if s.byHand(0); s.directs {
		time.Sleep(15 * second)
		s.carryWords()
	}
	s.saveStep("chief", []int{ours}, nil)
	time.Sleep(3 * second)
	wantOpen(!s.exempt, "with all faults ended, a step did not switch as the table says")
	s.saveStep("chief", nil, nil)
	time.Sleep(3 * second)
	wantOpen(false, "with all faults ended, a release did not take")
}

func (s *story) rotation() {
	for range 6 {
		s.turn()
	}
	s.endRotation()
}

func TestRotationClosesOnlyWhatAShedOpenedAndShedsNoExemptFeeder(t *testing.T) {
	playStories(t, []drawnFile{{dualUse, "feeder", true, false}}, []string{"switch of chief"}, (*story).rotation)
}

func TestRotationOfTwoHostsWhoseStepsCrossObeysOnlyTheLaterOrder(t *testing.T) {
	playStories(t, []drawnFile{{dualUse, "feeder", true, false}}, []string{"switch of chief"}, func(s *story) {
		s.crosses = true
		s.rotation()
	})
}
