package gather_test

import (
	"fmt"
	"testing"
)

// BenchmarkOnset prints how the main job's first rounds fare once the thirty busiest relays turn. Times are
// simulated, with no limit on processors or bandwidth, so the flooded replies stand for the load.
func BenchmarkOnset(b *testing.B) {
	for _, attack := range attacks {
		b.Run(attack.name, func(b *testing.B) {
			p := newPoll(b, "grid800.csv", append(sized(40, 300, 1), "voting.placement=spread")...)
			p.run()
			p.corrupt(p.central(30), attack.conduct(p))
			for range 4 {
				before := p.stats()
				took, after := p.run(), p.stats()
				fmt.Printf("%s: %d winnable, p50 %d ms, slowest %d ms, %d lists, %d flooded replies\n", attack.name, len(took),
					took[len(took)/2].Milliseconds(), took[len(took)-1].Milliseconds(), after.Retries-before.Retries, after.FloodedReplies-before.FloodedReplies)
			}
		})
	}
}
