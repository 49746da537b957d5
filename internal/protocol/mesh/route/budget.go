package route

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A full link looks like a dead one. If the packets that look for another path outweighed the traffic that they stand
// in for, they would keep the link full, and so make more of themselves. So tries, copies and probes share one budget.
const (
	// leastRepairRate, in bytes a second, is added to the rate at which the host sends while its paths work.
	leastRepairRate = 4 << 10
	// usualFor is how long that rate is remembered.
	usualFor = 8 * time.Second
	// Copies and probes may run the budget into a debt of spareDebt. Past mostDebt, tries wait too.
	spareDebt, mostDebt = 4 * time.Second, 5 * time.Second
	// packetOverhead is about what a packet's route, entry and share of an inclusion proof add on a link.
	packetOverhead = 100
)

// budget holds a host's search for paths to the rate of its own traffic.
type budget struct {
	// usual is the bytes sent on working paths, each fading over usualFor, as of usualAt.
	usual   float64
	usualAt time.Duration
	spent   pace.Allowance
}

func (b *budget) usualBytes(now time.Duration) float64 {
	return b.usual * math.Exp(-float64(now-b.usualAt)/float64(usualFor))
}

// earn notes a packet on a working path.
func (b *budget) earn(size int, now time.Duration) {
	b.usual, b.usualAt = b.usualBytes(now)+float64(size+packetOverhead), now
}

func (b *budget) price(packets, size int, now time.Duration) time.Duration {
	rate := leastRepairRate + b.usualBytes(now)/usualFor.Seconds()
	return time.Duration(float64(packets*(size+packetOverhead)) / rate * float64(time.Second))
}

func (b *budget) spend(packets, size int, now time.Duration) {
	b.spent.Spend(now, b.price(packets, size, now))
}

// spares reports whether there is room for copies or probes.
func (b *budget) spares(packets, size int, now time.Duration) bool {
	return b.spent.Debt(now)+b.price(packets, size, now) <= spareDebt
}

// TryWait implements core.Routes.
func (r *Router) TryWait() time.Duration { return max(0, r.budget.spent.Debt(r.env.Now())-mostDebt) }
