package quorum

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxProven is how many true sums are remembered, and then as many again. A forgotten one is checked once more.
const maxProven = 512

// gatherChecks is short beside a closer's step on full processors.
const gatherChecks = 150 * time.Millisecond

// tellWithin is how long the verdicts of a batch give way to other work.
const tellWithin = 100 * time.Millisecond

// Claimer does the cheap part of a check, and returns the sums that need pairings. It runs beside the loop.
type Claimer func(*manifest.Chain) ([]keys.Claim, error)

// checker verifies all certificates that reach this host, in the background, where they hold up no round. Those
// that wait share one batch, and a sum that a lock has shown is not checked again in the next lock or the record.
type checker struct {
	waiting []check
	running bool
	// hold is set while checks are put off, until heldUntil.
	hold      core.Timer
	heldUntil time.Duration
	// Only the running batch touches proven and older.
	proven, older map[keys.Hash]bool
}

type check struct {
	// from pays if it is false.
	from     core.HostID
	claimers []Claimer
	done     func(error)
}

// ViewChangeClaims lists the sums of a view-change certificate.
func ViewChangeClaims(a tally.Agreement, certificate *tally.ViewChange) Claimer {
	return func(*manifest.Chain) ([]keys.Claim, error) { return certificate.Claims(a) }
}

// ValueClaims checks the opener's signatures, unless they are known, and lists the sums of a lock or a record.
func ValueClaims(v *tally.Value, known bool, list func(tally.Agreement) ([]keys.Claim, error)) Claimer {
	return func(chain *manifest.Chain) ([]keys.Claim, error) {
		a, err := tally.Of(chain, v.Slot)
		if err == nil && !known {
			err = v.VerifySigned(chain)
		}
		if err != nil {
			return nil, err
		}
		return list(a)
	}
}

// Whole makes a claimer of a check that is too rare to be worth a batch.
func Whole(verify func(*manifest.Chain) error) Claimer {
	return func(chain *manifest.Chain) ([]keys.Claim, error) { return nil, verify(chain) }
}

// Queue adds a check that its sender pays for only if it fails. It waits for CheckNow or CheckWithin.
func (d *Desk) Queue(from core.HostID, claimers []Claimer, done func(error)) {
	d.checker.waiting = append(d.checker.waiting, check{from, claimers, done})
}

// CheckWithin puts the queued checks off for a while, unless they are due sooner.
func (d *Desk) CheckWithin(wait time.Duration) {
	c, due := &d.checker, d.env.Now()+wait
	if c.hold != nil {
		if c.heldUntil <= due {
			return
		}
		c.hold.Stop()
	}
	c.hold, c.heldUntil = d.env.After(wait, d.CheckNow), due
}

// CheckSoon is CheckNow, unless this host is short of processor time. It then lets a batch gather, which costs a third as much.
func (d *Desk) CheckSoon() {
	if d.env.ShortOfCPU() {
		d.CheckWithin(gatherChecks)
	} else {
		d.CheckNow()
	}
}

// CheckNow ends any wait, and checks all that has come.
func (d *Desk) CheckNow() {
	if c := &d.checker; c.hold != nil {
		c.hold.Stop()
		c.hold = nil
	}
	d.runChecks()
}

// runChecks begins a batch, unless one is running. That one is followed at once by the next.
func (d *Desk) runChecks() {
	c := &d.checker
	if c.running || len(c.waiting) == 0 {
		return
	}
	batch, chain := c.waiting, d.env.Chain
	c.waiting, c.running = nil, true
	var verdicts []error
	d.env.Work(core.Background, func() { verdicts = c.verify(chain, batch) }, func() { d.tell(batch, verdicts) })
}

// tell gives one verdict at a time, since keeping a record takes long enough to hold up a vote. A full loop
// takes up so little of such work that outcomes would come faster, so after tellWithin it gives all that are left.
func (d *Desk) tell(batch []check, verdicts []error) {
	var overdue core.Timer
	give := func(count int) {
		for ; count > 0 && len(batch) > 0; count-- {
			d.blame(batch[0].from, verdicts[0])
			batch[0].done(verdicts[0])
			if batch, verdicts = batch[1:], verdicts[1:]; len(batch) > 0 {
				continue
			}
			overdue.Stop()
			if d.checker.running = false; d.checker.hold == nil {
				d.runChecks()
			}
		}
	}
	var next func()
	next = func() {
		if give(1); len(batch) > 0 {
			d.env.Later(next)
		}
	}
	overdue = d.env.After(tellWithin, func() { give(len(batch)) })
	d.env.Later(next)
}

func (c *checker) verify(chain *manifest.Chain, batch []check) []error {
	verdicts, claims := make([]error, len(batch)), make([][]keys.Claim, len(batch))
	for i, check := range batch {
		claims[i], verdicts[i] = check.claims(chain)
	}
	if len(batch) > 1 && c.prove(chain, slices.Concat(claims...)) {
		return verdicts
	}
	for i := range batch {
		if !c.prove(chain, claims[i]) {
			verdicts[i] = tally.ErrFalseSum
		}
	}
	return verdicts
}

func (c check) claims(chain *manifest.Chain) (all []keys.Claim, err error) {
	for _, claimer := range c.claimers {
		claims, err := claimer(chain)
		if err != nil {
			return nil, err
		}
		all = append(all, claims...)
	}
	return all, nil
}

// prove reports whether all claims are true. A digest names its slot and its purpose, and so the keys that it is checked against.
func (c *checker) prove(chain *manifest.Chain, claims []keys.Claim) bool {
	var unknown []keys.Claim
	ids := map[keys.Hash]bool{}
	for _, claim := range claims {
		id := keys.Sum(slices.Concat(claim.Digest[:], claim.Sum[:], claim.Seats))
		if !c.proven[id] && !c.older[id] && !ids[id] {
			unknown, ids[id] = append(unknown, claim), true
		}
	}
	if len(unknown) > 0 && !chain.Latest().Suite.Check(unknown...) {
		return false
	}
	if c.proven == nil || len(c.proven) >= maxProven {
		c.older, c.proven = c.proven, map[keys.Hash]bool{}
	}
	maps.Copy(c.proven, ids)
	return true
}
