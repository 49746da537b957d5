package play

import (
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Each control differs only in the speed of the processors.
func TestSlowHostsSaveWhatFastOnesDo(t *testing.T) {
	tooltest.Heavy(t)
	for _, c := range []struct {
		bug      string
		slowdown int
		scenario string
	}{
		{"K25", 33, "duration = '16s'\noverload = 'lasting'"},
		{"KH9", 40, "duration = '16s'\noverload = 'lasting'\nhosts.sync_time = '200ms'"},
		{"FR2", 30, "duration = '20s'\noverload = 'passing'\nevent = [{at = '2s', do = 'pause', count = 30, for = '3s'}]"},
		{"KL5", 20, "duration = '16s'\nevent = [{at = '2s', do = 'drop-relay', count = 2, pick = 'central'}]"},
	} {
		for _, slowdown := range []int{3, c.slowdown} {
			t.Run(fmt.Sprint(c.bug, "-", slowdown), func(t *testing.T) {
				if t.Parallel(); slowdown == c.slowdown {
					tooltest.ExpectFailure(t, c.bug, "owed rounds were missed")
				}
				f := figuresOf(t, fmt.Sprintf("hosts.cpu_slowdown = %d\n%s", slowdown, c.scenario))
				if missed := f["rounds.owed_missed"] + f["rounds.warmup_missed"]; missed > 0 {
					t.Errorf("%v owed rounds were missed, and %.1f of 8 saved a period", missed, f["rounds.saved_per_period"])
				}
			})
		}
	}
}

// FR2 once showed at this speed.
func TestHostsTwentyFourTimesSlowerMissNoRoundAfterAStall(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	f := figuresOf(t, "hosts.cpu_slowdown = 24\nduration = '20s'\noverload = 'passing'\nevent = [{at = '2s', do = 'pause', count = 30, for = '3s'}]")
	if missed := f["rounds.owed_missed"] + f["rounds.warmup_missed"]; missed > 0 {
		t.Errorf("%v owed rounds were missed", missed)
	}
}

// Each control has the same slow hosts, and no attack.
func TestAttackCostsSlowHostsNoRoundThatTheySaveWithoutIt(t *testing.T) {
	tooltest.Heavy(t)
	for _, c := range []struct {
		bug      string
		slowdown int
		attack   string
	}{
		{"KL9", 22, "event = [{at = '0s', do = 'drop-relay', count = 2, pick = 'central'}]"},
		{"KN14", 18, "event = [{at = '0s', do = 'exhaust', count = 1}]"},
	} {
		for name, attack := range map[string]string{c.bug: c.attack, c.bug + "-control": ""} {
			t.Run(name, func(t *testing.T) {
				if t.Parallel(); attack != "" {
					tooltest.ExpectFailure(t, c.bug, "owed rounds were missed")
				}
				f := figuresOf(t, fmt.Sprintf("hosts.cpu_slowdown = %d\nduration = '4s'\n%s", c.slowdown, attack))
				if missed := f["rounds.owed_missed"]; missed > 0 {
					t.Errorf("%v owed rounds were missed, of %v", missed, f["rounds.owed"])
				}
			})
		}
	}
}
