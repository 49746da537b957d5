package core

import "time"

// Background work shares one part of the processor: a twentieth while rounds are left out, a quarter while work queues, and else one core.
// Audits and looking for paths come first, and may run it into debt. Copying history waits until that is paid, and so has the rest.
const (
	shortPrice, overloadedPrice = 20, 4
	// Beyond spareOverdraft, audits and looking for paths do the least that keeps them going.
	spareOverdraft = 2 * time.Second
	// mostSpareDebt is the longest that copying waits, so that it goes on whatever the others have spent.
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

// UntilSpare returns how long copying should wait.
func (e *Env) UntilSpare() time.Duration { return e.spare.Debt(e.Now()) }

// HasSpare reports whether audits and looking for paths may do more than their least.
func (e *Env) HasSpare() bool { return e.UntilSpare() < spareOverdraft }
