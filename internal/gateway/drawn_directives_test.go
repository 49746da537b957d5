package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/verify"
)

func (s *story) saveDirective(d step.Directive) {
	o := s.directiveOf(d)
	s.tell("saved ", o.ID, ": ", string(o.Body))
	s.bench.save(o)
	s.deliver()
}

// direct draws a directive. The story's voters check nothing, so the gateways alone must keep to them.
func (s *story) direct() {
	s.carryWords()
	switch drawn := s.random.IntN(18); {
	case drawn < 2:
		s.saveDirective(step.Directive{Do: step.StandDown})
	case drawn < 7 && s.lastOf(s.saved, step.StandDown, step.Resume).Do == step.StandDown:
		s.saveDirective(step.Directive{Do: step.Resume, Through: uint64(len(s.saved))})
	case drawn < 8:
		s.save(s.random.IntN(2))
		s.deliver()
	case drawn < 9:
		s.saveDirective(step.Directive{Do: step.Spare, Feeders: []int{ours}})
	case drawn < 10:
		s.saveDirective(step.Directive{Do: step.Close, Feeders: []int{ours}})
	case drawn < 11:
		s.byHand(0)
		s.saveDirective(step.Directive{Do: step.Open, Feeders: []int{ours}})
	case drawn == 17:
		s.saveDirective(step.Directive{Do: step.Open, Feeders: []int{ours}})
	case drawn < 14 && s.openedByName(s.saved):
		s.saveDirective(step.Directive{Do: step.Close, Feeders: []int{ours}})
	case s.lastOf(s.saved, step.Spare, step.Include).Do == step.Spare:
		s.saveDirective(step.Directive{Do: step.Include, Feeders: []int{ours}})
	}
}

// carryWords does as a dispatcher's host would, and wants each word to have been true.
func (s *story) carryWords() {
	for _, at := range s.sites {
		if words := at.closedWords(); len(words) > 0 && s.openedByName(s.saved) {
			s.with(func() {
				if s.values["position"] == 1 && s.shutAt.Before(s.saved[words[0].Slot-1].Opened) && s.openAt.Before(s.saved[words[0].Slot-1].Opened) {
					s.wrong("a gateway says that the breaker is closed, and it has been open all along")
				}
			})
			s.saveDirective(step.Directive{Do: step.Closed, Words: words})
		}
	}
}

func verbOf(o *verify.Outcome) step.Verb {
	if d, is := o.Directive(); is {
		return d.Do
	}
	return ""
}

// openedByName reports whether the last of some directives to open still stands.
func (s *story) openedByName(saved []*verify.Outcome) bool {
	open := s.lastOf(saved, step.Open)
	return open.Slot > 0 && !slices.ContainsFunc(s.saved, func(o *verify.Outcome) bool {
		d, is := o.Directive()
		return is && d.Do == step.Closed && d.Words[0].Slot >= open.Slot
	})
}

// lastOf returns the newest directive with one of some verbs, or an empty one.
func (*story) lastOf(saved []*verify.Outcome, verbs ...step.Verb) *step.Directive {
	for _, o := range slices.Backward(saved) {
		if d, is := o.Directive(); is && slices.Contains(verbs, d.Do) {
			return d
		}
	}
	return new(step.Directive)
}

// directiveRules judges a command by the directives that are over a second old. It needs the bench's lock.
func (s *story) directiveRules(at *site, known []*verify.Outcome, o *verify.Outcome, trip bool) map[string]bool {
	began := o.Opened
	m, isStep := o.Step()
	if isStep {
		began = m.Began()
	}
	if automatic(o.ID) && !trip && s.byMesh {
		began = s.openAt
	}
	stopped := !trip || isStep && m.Since != 0
	if stopped && s.lastOf(s.saved, step.Resume).Slot > 0 {
		s.counts["switched after a resume"]++
	}
	informed := !at.cutOff && time.Since(s.cutAt[at]) > 3*second
	if verbOf(o) != "" {
		s.counts[string(verbOf(o))+" by name"]++
	}
	return map[string]bool{
		"though it is opened by name":                 !trip && !s.exempt && s.openedByName(known) && (verbOf(o) != step.Close || o.Slot < s.lastOf(known, step.Open).Slot),
		"though it is spared":                         trip && (isStep || verbOf(o) == step.Open) && informed && s.lastOf(known, step.Spare).Slot > s.lastOf(s.saved, step.Include).Slot,
		"in a stand-down":                             stopped && s.lastOf(known, step.StandDown).Slot > s.lastOf(s.saved, step.Resume).Slot,
		"for an order or a shed from before a resume": stopped && began.Before(s.lastOf(known, step.Resume).Opened),
	}
}

func (s *story) endDirectives() {
	s.saveDirective(step.Directive{Do: step.Include, Feeders: []int{ours}})
	s.saveDirective(step.Directive{Do: step.Resume, Through: uint64(len(s.saved))})
	time.Sleep(second)
}

func TestBreakerKeepsToTheDirectivesThroughSagsTakeoversLockoutsAndWrongClocks(t *testing.T) {
	playStories(t, []drawnFile{{dualUse, "feeder", true, false}}, []string{"switch of chief", "switched after a resume", "open by name", "close by name"}, func(s *story) {
		s.directs = true
		s.rotation()
	})
}
