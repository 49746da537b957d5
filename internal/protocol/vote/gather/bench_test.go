package gather_test

import (
	"fmt"
	"testing"
)

// BenchmarkOnset prints, period by period, how rounds fare once the thirty busiest relays of a large mesh turn.
// Times are simulated, with no limit on processors or bandwidth, so the flooded replies stand for the load.
func BenchmarkOnset(b *testing.B) {
	for _, attack := range attacks {
		b.Run(attack.name, func(b *testing.B) {
			p := newPoll(b, "grid800.csv", append(sized(6, 300, 1), "voting.placement=spread")...)
			p.run()
			p.corrupt(p.central(30), attack.conduct(p))
			var slowest, flooded []int64
			for range 14 {
				before := p.stats()
				took := p.run()
				slowest, flooded = append(slowest, took[len(took)-1].Milliseconds()), append(flooded, int64(p.stats().FloodedReplies-before.FloodedReplies))
			}
			fmt.Printf("%s\n  slowest, ms %5d\n  flooded     %5d\n", attack.name, slowest, flooded)
		})
	}
}
