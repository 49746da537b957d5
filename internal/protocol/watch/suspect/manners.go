package suspect

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
)

// A neighbour misbehaves in a second in which it passes one of these. Each is well above what an honest one may send.
const (
	mostRefused, mostJunk, mostProofs = 2, 50, 50
	mostOtherFloods                   = 25
	// An opener has more for each slot of its authorities.
	mostRoundFloods, roundFloodsPerSlot = 60, 16
	// It is named once it has misbehaved for badSeconds more than it has not. A link that was stalled brings a burst, and no stream.
	badSeconds = 5
)

// manners is how a neighbour has behaved of late.
type manners struct {
	last relay.Conduct
	bad  int
}

func (l *Lookout) watchNeighbours(elapsed time.Duration) {
	m := l.env.Manifest()
	over := func(count uint64, most float64) int {
		if float64(count) > most*elapsed.Seconds() {
			return int(min(count, maxCount/8))
		}
		return 0
	}
	for _, host := range m.Neighbours(l.env.Self) {
		n, now := core.Entry(l.neighbours, host), l.relay.Conduct(host)
		junk := over(now.Refused-n.last.Refused, mostRefused) + over(now.Replayed+now.Stray-n.last.Replayed-n.last.Stray, mostJunk) + over(now.Proofs-n.last.Proofs, mostProofs)
		floods := over(now.OtherFloods-n.last.OtherFloods, mostOtherFloods)
		if sent := now.RoundFloods - n.last.RoundFloods; over(sent, mostRoundFloods) > 0 {
			floods += over(sent, mostRoundFloods+l.relay.SlotsOf(host)*roundFloodsPerSlot)
		}
		unread := now.Throttled || n.last.Throttled
		n.last = now
		if junk+floods == 0 {
			if !unread {
				n.bad = max(0, n.bad-1)
			}
			continue
		}
		n.bad = min(n.bad+1, 2*badSeconds)
		for _, f := range []finding{{harm: Junk, count: junk}, {harm: Floods, count: floods}} {
			if f.host, f.weight = host, testedWeight; f.count > 0 && n.bad >= badSeconds {
				l.note(f)
			}
		}
	}
}
