package check

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// refuseRounds has the acting host turn away the rounds for which when is true, as more than the mesh can afford or for another reason.
func (s *story) refuseRounds(overloaded bool, when func(*told) bool) {
	s.doctor = func(r *told) {
		if !when(r) {
			return
		}
		r.voters, r.learners = nil, nil
		s.recorder.Update(func(record *history.Record) {
			record.Proposals = append(record.Proposals, history.Proposal{
				Round: r.Round, Slot: r.tally.Slot.Number, Host: r.tally.Verdict.Motion.Opener, At: r.opens, Error: "no", Overloaded: overloaded,
			})
		})
	}
}

// fullUntil has the system show the hosts to fill the machine's two cores for a time, and to be idle afterwards.
func (s *story) fullUntil(end history.Time) func(*history.Record) {
	return func(r *history.Record) {
		used := 2 * end / history.Time(len(s.plan.Hosts))
		for host := range s.plan.Hosts {
			r.Usage = append(r.Usage, history.Usage{Host: host}, history.Usage{Host: host, At: end, CPU: used}, history.Usage{Host: host, At: 30 * second, CPU: used})
		}
	}
}

func TestRefusalWithCoresToSpareIsNotExcused(t *testing.T) {
	s := newStory(t, smallMesh, "overload=lasting")
	s.refuseRounds(true, func(r *told) bool { return r.Number%2 == 1 })
	r := s.judge(s.fullUntil(6 * second))
	s.want(r, []string{"L1"}, figures{"rounds.refused": 5, "excuses.refused_in_overload": 3, "rounds.owed_missed": 2})
}

func TestOnlyAnOpenRefusalUnderLastingOverloadIsExcused(t *testing.T) {
	for _, c := range []struct {
		overload string
		openly   bool
		broken   []string
		want     figures
	}{
		{"lasting", true, nil, figures{"rounds.refused": 5, "rounds.owed": 5, "excuses.refused_in_overload": 5, "rounds.saved_per_period": 0.5}},
		{"lasting", false, []string{"L1"}, figures{"rounds.refused": 0, "rounds.owed_missed": 5}},
		{"passing", true, []string{"L1"}, figures{"rounds.refused": 5, "rounds.owed_missed": 5}},
		{"none", true, []string{"L1"}, figures{"rounds.refused": 5, "rounds.owed_missed": 5, "excuses.refused_in_overload": 0}},
	} {
		s := newStory(t, smallMesh, "overload="+c.overload)
		s.refuseRounds(c.openly, func(r *told) bool { return r.Number%2 == 1 })
		s.want(s.judge(s.fullUntil(20*second)), c.broken, c.want)
	}
}

func TestRefusalsAreExcusedForTwoPeriodsAfterAStall(t *testing.T) {
	for _, c := range []struct {
		paused  string
		periods int
		broken  []string
		want    figures
	}{
		{"30", 2, nil, figures{"excuses.refused_after_stall": 2, "rounds.periods_to_resume": 2}},
		{"30", 3, []string{"L1"}, figures{"rounds.owed_missed": 1, "rounds.periods_to_resume": 3}},
		{"3", 2, []string{"L1"}, figures{"rounds.owed_missed": 2}},
	} {
		// Periods are long, so that the hosts are healthy again by the first opening after the stall, at 20 s.
		s := newStory(t, smallMesh+event("11s", "pause", "for = \"3s\"\ncount = "+c.paused), "voting.period=10s", "duration=100s")
		s.refuseRounds(true, func(r *told) bool {
			return r.opens >= 20*second && r.opens < 20*second+10*second*history.Time(c.periods)
		})
		s.want(s.judge(), c.broken, c.want)
	}
}

func TestOverloadMayStarveNoAuthority(t *testing.T) {
	s := newStory(t, smallMesh, "overload=lasting", "voting.authorities=2")
	s.refuseRounds(true, func(r *told) bool { return r.Authority == 1 })
	s.want(s.judge(s.fullUntil(20*second)), []string{"L1"}, figures{"rounds.starved": 1, "rounds.owed_missed": 0})

	s = newStory(t, smallMesh, "overload=lasting", "voting.authorities=2")
	s.refuseRounds(true, func(r *told) bool { return r.Number%2 == r.Authority })
	s.want(s.judge(s.fullUntil(20*second)), nil, figures{"rounds.starved": 0})
}

func TestAnExcuseOverItsCeilingMissesAGoal(t *testing.T) {
	for goal, status := range map[string]int{"": StatusGoalMissed, "[expect]\nexcuses.refused_in_overload = \"<= 11\"": StatusOK} {
		s := newStory(t, smallMesh+goal, "overload=lasting")
		s.refuseRounds(true, func(*told) bool { return true })
		if r := s.judge(s.fullUntil(20 * second)); r.Status() != status {
			t.Errorf("with %q: status %d, goals %+v and %+v", goal, r.Status(), r.Goals, r.Violations)
		}
	}
	for _, e := range excuses {
		if !slices.Contains(scenario.Figures, "excuses."+e.name) || e.ceiling >= 1 {
			t.Errorf("%s has no figure, or no ceiling", e.name)
		}
	}
}

func TestARunOnAFullMachineIsInvalidUnlessOverloadIsItsSubject(t *testing.T) {
	for _, c := range []struct {
		overload         string
		cpu              history.Time // of the two cores' 40 s
		dilation, status int
	}{{"none", 30 * second, 1, StatusOK}, {"none", 36 * second, 1, StatusInvalid}, {"passing", 36 * second, 1, StatusOK}, {"none", 36 * second, 2, StatusOK}} {
		r := newStory(t, smallMesh, "overload="+c.overload).judge(func(r *history.Record) {
			r.Machines[0].Dilation = c.dilation
			r.Usage = []history.Usage{{}, {At: 20 * second, CPU: c.cpu}}
		})
		if r.Status() != c.status {
			t.Errorf("%+v: status %d, %q", c, r.Status(), r.Invalid)
		}
	}
}

func TestAFullMachineExplainsLatenessAndNoWrongAnswer(t *testing.T) {
	for status, change := range map[int]func(*told){
		StatusInvalid:   func(r *told) { r.took = 3 * second },
		StatusViolation: func(r *told) { keepFirst(r, 20) },
	} {
		s := newStory(t, smallMesh)
		s.onRound(3, change)
		r := s.judge(s.fullUntil(20 * second))
		if r.Status() != status || len(r.Violations) == 0 {
			t.Errorf("want status %d, got %d with %+v", status, r.Status(), r.Violations)
		}
	}
}

func TestAStandbyThatIsRefusedForOverloadIsNoExcuseOfItsOwn(t *testing.T) {
	for overload, broken := range map[string][]string{"lasting": nil, "none": {"L1"}} {
		s := newStory(t, smallMesh, "overload="+overload)
		s.doctor = func(r *told) {
			if r.Number%2 == 0 {
				return
			}
			r.voters, r.learners = nil, nil
			s.recorder.Update(func(record *history.Record) {
				for _, host := range s.plan.Authorities[0].Hosts {
					record.Proposals = append(record.Proposals, history.Proposal{
						Round: r.Round, Slot: r.tally.Slot.Number, Host: host, At: r.opens - second, Error: "no", Overloaded: true,
					})
				}
			})
		}
		s.want(s.judge(s.fullUntil(20*second)), broken, figures{"rounds.refused": 5, "excuses.others_turn": 0})
	}
}
