package core

import "time"

// Background work shares one part of the processor: a twentieth while rounds are left out, a quarter while work queues, and else one core.
// Audits and looking for paths have small bounds of their own, and only spend. Copying history waits, and so has the rest.
const (
	shortPrice, overloadedPrice = 20, 4
	// mostSpareDebt is the longest that such work waits, so that it goes on whatever the others have spent.
	mostSpareDebt = 8 * time.Second
)

// SpendSpare charges background work that takes about so much processor time.
func (e *Env) SpendSpare(cost time.Duration) {
	if e.ShortOfCPU() {
		cost *= shortPrice
	} else if e.Overload() > 0 {
		cost *= overloadedPrice
	}
	e.spare.Spend(e.Now(), min(cost, mostSpareDebt-e.UntilSpare()))
}

// UntilSpare returns how long more background work should wait.
func (e *Env) UntilSpare() time.Duration { return e.spare.Debt(e.Now()) }
