package check

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// Round 3 opens at 4 s and fails. Its proposer says that a conviction spoiled it.
func TestSpoiledRoundPassesOnlyIfItsMotionIsSavedInTheNextSlot(t *testing.T) {
	fail := func(r *told) { r.tally.Verdict.State, r.tally.Ballots, r.took = history.Failed, nil, 2500*milli }
	repeat := func(r *told) { r.tally.Verdict.Motion.ID = "round-3" }
	for name, c := range map[string]struct {
		provedAt                 history.Time
		next                     func(*told)
		spoiled, excused, missed float64
	}{
		"it is":                     {4050 * milli, repeat, 1, 1, 0},
		"another motion is":         {4050 * milli, func(*told) {}, 1, 0, 1},
		"the repeat fails":          {4050 * milli, func(r *told) { repeat(r); fail(r) }, 1, 0, 2},
		"the repeat is late":        {4050 * milli, func(r *told) { repeat(r); r.took = 2100 * milli }, 1, 1, 1},
		"the proof was known":       {3900 * milli, repeat, 0, 0, 2},
		"the proof came afterwards": {6005 * milli, repeat, 0, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, smallMesh+event("1s", "equivocate-ballot", `hosts = ["26"]`))
			s.prove(s.host("26"), always(c.provedAt))
			s.doctor = func(r *told) { s.leaveOut(r, s.host("26")) }
			s.onRound(3, fail)
			s.onRound(4, c.next)
			result := s.judge(func(r *history.Record) {
				r.Proposals = []history.Proposal{{Round: plan.Round{Number: 4}, Slot: 1004, Host: s.home(), At: 6 * second, Repeats: true}}
			})
			s.want(result, []string{"L1"}[:min(1, int(c.missed))],
				figures{"rounds.spoiled": c.spoiled, "excuses.saved_in_next_slot": c.excused, "rounds.owed_missed": c.missed})
		})
	}
}

func (s *story) leaveOut(r *told, host int) {
	for _, agent := range r.voters {
		if s.plan.Agents[agent].Host == host {
			delete(r.tally.Ballots, agent)
		}
	}
}

// The last round's votes are cast at 18.01 s, and 21 hosts are a quorum.
func TestRogueOpenersTallyMustStandWithoutKnownCulprits(t *testing.T) {
	for name, c := range map[string]struct {
		provedAt history.Time
		yes      string
		ballots  int
		broken   []string
	}{
		"it does":               {second, "0.9", 22, nil},
		"its quorum does not":   {second, "0.9", 21, []string{"T1"}},
		"its verdict does not":  {second, "0.5", 30, []string{"T1"}},
		"there is no grace":     {18005 * milli, "0.9", 21, []string{"T1"}},
		"the proof is too late": {18050 * milli, "0.9", 21, nil},
	} {
		t.Run(name, func(t *testing.T) {
			rogue := event("0s", "censor-ballots", "count = 1\npick = \"authorities\"")
			s := newStory(t, smallMesh+rogue+event("500ms", "equivocate-ballot", `hosts = ["26"]`), "voting.yes_share=["+c.yes+","+c.yes+"]")
			s.prove(s.host("26"), always(c.provedAt))
			s.onRound(10, func(r *told) {
				for host := 0; len(r.tally.Ballots) > c.ballots; host++ {
					s.leaveOut(r, host)
				}
			})
			s.want(s.judge(), c.broken, nil)
		})
	}
}
