//go:build open_bugs

package play

import "testing"

// The opener waits for the dead host's vote, and the relay turns just before it gives up.
func TestLeastHardwareThatThePlanAcceptsSavesACloseVoteThatIsAmbushed(t *testing.T) {
	s := newSized(t, `seed = 14
warmup = "4s"
duration = "6s"
event = [{at = "2s", do = "kill", hosts = ["26"]}, {at = "3132ms", do = "drop-relay", count = 1, pick = "central", only = "votes", share = 1.0}]
mesh = {topology = "grid30.csv", link_delay = "8ms"}
voting = {authorities = 3, agents_per_authority = 30, hosts_per_authority = 30, yes_share = [0.48, 0.54]}`)
	h, found := s.least()
	if !found {
		return
	}
	if r := finish(t, s.prepare(h)); len(r.Violations) > 0 {
		t.Errorf("violations %v", r.Violations)
	}
}
