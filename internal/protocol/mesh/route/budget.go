package route

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A full link looks like a dead one, and so does a host that is out of time. If looking for paths cost much, it
// would feed its own cause. So all that it takes of the processor and of the links is paid for, in time.
const (
	// A new path costs pathPrice, and pricePerHost for each search of the graph. They then take a small share of a core in any mesh.
	pathPrice, pricePerHost = 25 * time.Millisecond, 10 * time.Microsecond
	// pricePerWork is about how many times the processor time that is.
	pricePerWork = 50
	// A host whose time for background work is spent works out one path in scarcePrice.
	scarcePrice = 250 * time.Millisecond
	// copyRate is the bytes a second that copies and trials may add, each with about packetOverhead.
	copyRate, packetOverhead = 16 << 10, 300
	// Those may run the budget into a debt of spareDebt. Past mostDebt a lost path is tried again.
	spareDebt, mostDebt = 2 * time.Second, 3 * time.Second
)

func (r *Router) affords(debt time.Duration) bool { return r.budget.Debt(r.env.Now()) < debt }

func (r *Router) spendOnPath(searches int) {
	price := pathPrice + time.Duration(searches*len(r.env.Manifest().Hosts))*pricePerHost
	r.env.SpendSpare(price / pricePerWork)
	if !r.env.HasSpare() {
		price = max(price, scarcePrice)
	}
	r.budget.Spend(r.env.Now(), price)
}

func (r *Router) spendOnPacket(size int) {
	r.budget.Spend(r.env.Now(), time.Duration(size+packetOverhead)*time.Second/copyRate)
}

// crowd is a fading count of the searches that have passed this host. Each host that slows its own as it grows holds the whole mesh to one budget.
type crowd struct {
	size    float64
	at      time.Duration
	counted pace.Allowances[core.HostID]
}

func (c *crowd) sizeAt(now time.Duration) float64 {
	return c.size * math.Exp(-(now-c.at).Seconds()/4)
}

// add counts one search of a host's in a second, so that a few cannot silence the rest.
func (c *crowd) add(origin core.HostID, now time.Duration) {
	if c.counted.Take(origin, now, time.Second, 2) {
		c.size, c.at = c.sizeAt(now)+1, now
	}
}
