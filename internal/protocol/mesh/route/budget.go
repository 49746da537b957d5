package route

import "time"

// A full link looks like a dead one, and so does a host that is out of time. If looking for paths cost much, it
// would feed its own cause. So all that it takes of the processor and of the links comes from one budget, in time.
const (
	// A new path costs pathPrice, and pricePerHost for each search of the graph. They then take a small share of a core in any mesh.
	pathPrice, pricePerHost = 25 * time.Millisecond, 10 * time.Microsecond
	// copyRate is the bytes a second that copies and trials may add, each with about packetOverhead.
	copyRate, packetOverhead = 16 << 10, 300
	// Those, and the best choices, may run the budget into a debt of spareDebt. Past mostDebt a lost path is tried again.
	spareDebt, mostDebt = 2 * time.Second, 3 * time.Second
)

func (r *Router) affords(debt time.Duration) bool { return r.budget.Debt(r.env.Now()) < debt }

// spend pays for searches of the graph, and for a packet unless size is 0.
func (r *Router) spend(searches, size int) {
	price := time.Duration(searches*len(r.env.Manifest().Hosts)) * pricePerHost
	if searches > 0 {
		price += pathPrice
	}
	if size > 0 {
		price += time.Duration(size+packetOverhead) * time.Second / copyRate
	}
	r.budget.Spend(r.env.Now(), price)
}
