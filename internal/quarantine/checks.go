package quarantine

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/proof"
)

const (
	// maxWaiting and maxWaitingBytes bound one neighbour's unchecked offers. Past
	// them offers are dropped, and asked for again once the queue is empty.
	maxWaiting      = 128
	maxWaitingBytes = 256 << 10
	// wastePause is how long a neighbour waits after a check that convicted nobody
	// new. An honest one never causes such a check, so only liars are slowed.
	wastePause = 200 * time.Millisecond
)

// lane is one source of unchecked proofs. Lanes take turns, one check each.
type lane struct {
	waiting []func() job // Each returns nil if the check is no longer needed.
	bytes   int
	paused  bool
	dropped bool
	// missed is called when the lane has emptied after dropping offers.
	missed func()
}

// job is a check that runs beside the loop.
type job func() (proof.Verdict, error)

func (l *lane) full(size int) bool {
	if len(l.waiting) < maxWaiting && l.bytes+size <= maxWaitingBytes {
		return false
	}
	l.dropped = true
	return true
}

// report queues a proof that another core of this host has built.
func (x *exchange) report(p core.Proof) {
	if x.own.full(0) {
		return
	}
	p.Evidence = bytes.Clone(p.Evidence)
	x.enqueue(&x.own, func() job {
		chain := x.env.Chain
		return func() (proof.Verdict, error) { return proof.Establish(chain, p) }
	})
}

// offered queues a neighbour's proof, unless its culprit is known.
func (x *exchange) offered(from *peer, packet []byte) {
	if len(packet) <= len(tag{}) || x.keeper.byTag[tag(packet[1:])] != nil || from.full(len(packet)) {
		return
	}
	o, err := DecodeOffer(bytes.Clone(packet))
	if err != nil || o.Vouch.Host != from.host {
		return
	}
	size := len(packet)
	from.bytes += size
	x.enqueue(&from.lane, func() job {
		if from.bytes -= size; x.keeper.byTag[o.culprit] != nil {
			return nil
		}
		chain := x.env.Chain
		return func() (proof.Verdict, error) { return proof.Judge(chain, &o.Vouch, o.Proof) }
	})
}

func (x *exchange) enqueue(l *lane, prepare func() job) {
	l.waiting = append(l.waiting, prepare)
	x.takeTurn(l)
}

// takeTurn puts a lane that has work at the back of the line.
func (x *exchange) takeTurn(l *lane) {
	if len(l.waiting) == 0 && l.dropped && l.missed != nil {
		l.dropped = false
		l.missed()
	}
	if len(l.waiting) > 0 && !l.paused && x.checking != l && !slices.Contains(x.line, l) {
		x.line = append(x.line, l)
	}
	if x.checking == nil && len(x.line) > 0 {
		next := x.line[0]
		x.line = slices.Delete(x.line, 0, 1)
		x.check(next)
	}
}

func (x *exchange) check(l *lane) {
	var run job
	for run == nil && len(l.waiting) > 0 {
		run = l.waiting[0]()
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
	if run == nil {
		x.takeTurn(l)
		return
	}
	x.checking = l
	var verdict proof.Verdict
	var err error
	x.env.Work(core.Urgent, func() { verdict, err = run() }, func() {
		x.checked(l, verdict, err)
		x.checking = nil
		x.takeTurn(l)
	})
}

func (x *exchange) checked(l *lane, verdict proof.Verdict, err error) {
	if err == nil {
		if record := x.keeper.admit(verdict); record != nil {
			x.spread(record, l)
			return
		}
	}
	if l == &x.own {
		if err != nil {
			x.env.Log.Debug("a reported proof was not taken", "cause", err)
		}
		return
	}
	l.paused = true
	x.env.After(wastePause, func() {
		l.paused = false
		x.takeTurn(l)
	})
}
