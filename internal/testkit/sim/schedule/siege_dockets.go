package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// These sieges are of dockets. The far voters' short way to the opener is by x0 and x1, and their honest one is long.
const docketMesh = "a-b a-c b-c a-x0 x0-x1 x0-b x1-h x1-i x1-j h-i i-j j-h h-k k-i j-g g-f f-g2 f-e e-d d-c d-f "

// falseDockets has a forger that is alone, or two that cover for each other.
func (s *siege) falseDockets() {
	s.begin(docketMesh, "a", 2*time.Second)
	forgers := s.colluders
	if s.random.IntN(2) == 0 {
		forgers = []int{pick(s.random, forgers...)}
	}
	s.colluders = forgers
	s.attack(scenario.InjectRelay, scenario.OnlyDockets, forgers...)
	if s.random.IntN(2) == 0 { // Without a round, no caller checks anything.
		s.demandRound()
	}
	if !s.RunUntil(5*time.Second, func() bool {
		return !slices.ContainsFunc(forgers, func(host int) bool { return !s.Host("a").Node.Quarantine.Quarantined(s.Hosts[host].ID) })
	}) {
		s.w.broke("Q1", "in the siege, %d hosts have signed false dockets and left no proof", len(forgers))
	}
	s.demandRound()
}

// abusedDockets has droppers that keep the replies flooding, and do all that they can to the dockets short of forgery.
func (s *siege) abusedDockets() {
	s.begin(docketMesh, "a", 2*time.Second)
	s.attack(scenario.DropRelay, scenario.OnlyCalls, s.colluders...)
	s.attack(scenario.Replay, scenario.OnlyDockets, s.colluders...)
	for range 4 {
		s.demandRound()
	}
	s.w.report.Counts["sieges: replies flooded past abused dockets"] += int(s.Host("h").Node.Gather.Stats().FloodedReplies)
}
