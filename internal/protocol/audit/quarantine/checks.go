package quarantine

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// maxWaiting and maxWaitingBytes bound one source's unchecked proofs. Past
	// them offers are dropped, and asked for again once the queue is empty.
	maxWaiting      = 128
	maxWaitingBytes = 256 << 10
	// wastePause is how long a neighbour waits after an offer that could not be judged, which was soon seen.
	wastePause = 200 * time.Millisecond
	// liePause is how long a host waits after a whole check, which may have rebuilt a manifest, that
	// convicted nobody new. It is for an offer that named the wrong culprit, and for a report without a vouch.
	liePause = 10 * time.Second
	// maxInline is how many checks run on the loop before other events get their turn.
	maxInline = 16
)

// lane is one source of unchecked proofs. Lanes take turns, one check each.
type lane struct {
	// vouched is false for reports, which have no vouch and name no culprit.
	vouched bool
	waiting []Offer
	bytes   int
	// busy says that the lane is paused, or that a check of its runs beside the loop.
	busy    bool
	dropped bool
	// missed is called when the lane has emptied after dropping offers.
	missed func()
}

func (l *lane) hasRoom(size int) bool {
	room := len(l.waiting) < maxWaiting && l.bytes+size <= maxWaitingBytes
	l.dropped = l.dropped || !room
	return room
}

// Report implements core.Standing. It queues a proof that another core of this host has built.
func (k *Keeper) Report(p core.Proof) {
	if x := &k.exchange; x.own.hasRoom(len(p.Evidence)) {
		p.Evidence = bytes.Clone(p.Evidence)
		x.enqueue(&x.own, Offer{Proof: p})
		x.askForBatch() // The report may have come after this batch's checks.
	}
}

// ReportFrom implements core.Standing. It queues a proof that a host anywhere in the mesh has sent without a vouch.
func (k *Keeper) ReportFrom(host core.HostID, p core.Proof) {
	x := &k.exchange
	if l := core.Entry(x.reporters, host); len(l.waiting) == 0 && !l.busy {
		p.Evidence = bytes.Clone(p.Evidence)
		x.enqueue(l, Offer{Proof: p})
		x.askForBatch()
	}
}

// offered queues a neighbour's proof, unless its culprit is known.
func (x *exchange) offered(from core.HostID, packet []byte) {
	if x.neighbours[from] == nil {
		x.neighbours[from] = &lane{vouched: true, missed: func() { x.gossip.Compare(from) }}
	}
	l := x.neighbours[from]
	if len(packet) <= len(keys.Public{}) || x.keeper.byKey[keys.Public(packet[1:])] != nil || !l.hasRoom(len(packet)) {
		return
	}
	if o, err := DecodeOffer(bytes.Clone(packet)); err == nil && o.Vouch.Host == from {
		x.enqueue(l, o)
	}
}

func (x *exchange) enqueue(l *lane, o Offer) {
	l.waiting, l.bytes = append(l.waiting, o), l.bytes+o.size()
	x.joinLine(l)
}

// joinLine puts a lane that has work at the back of the line.
func (x *exchange) joinLine(l *lane) {
	if len(l.waiting) == 0 && l.dropped && l.missed != nil {
		l.dropped = false
		l.missed()
	}
	if len(l.waiting) > 0 && !l.busy && !slices.Contains(x.line, l) {
		x.line = append(x.line, l)
	}
}

// checkWaiting runs after each batch of events, so a proof leaves in the flush that
// follows its arrival. Only pairings go beside the loop, one a lane: on a busy host
// the trip there and back takes longer than the other checks do.
func (x *exchange) checkWaiting() {
	for checks := 0; len(x.line) > 0; {
		if checks == maxInline {
			x.askForBatch()
			return
		}
		l := x.line[0]
		o := l.waiting[0]
		x.line, l.waiting, l.bytes = slices.Delete(x.line, 0, 1), slices.Delete(l.waiting, 0, 1), l.bytes-o.size()
		if !l.vouched || x.keeper.byKey[o.culprit] == nil {
			checks++
			x.check(l, o)
		}
		x.joinLine(l)
	}
}

// askForBatch makes sure that checkWaiting runs again, even if nothing else happens.
func (x *exchange) askForBatch() { x.env.After(0, func() {}) }

func (x *exchange) check(l *lane, o Offer) {
	judge := func(chain *manifest.Chain) (proof.Conviction, error) {
		if !l.vouched {
			return proof.Establish(chain, o.Proof)
		}
		return proof.Judge(chain, &o.Vouch, o.Proof)
	}
	chain := x.env.Chain
	if !proof.NeedsPairing(o.Proof) {
		verdict, err := judge(chain)
		x.checked(l, &o, verdict, err)
		return
	}
	var verdict proof.Conviction
	var err error
	l.busy = true
	x.env.Work(core.Urgent, func() { verdict, err = judge(chain) }, func() {
		l.busy = false
		x.checked(l, &o, verdict, err)
		x.joinLine(l)
	})
}

func (x *exchange) checked(l *lane, o *Offer, verdict proof.Conviction, err error) {
	if err == nil {
		if record := x.keeper.admit(verdict); record != nil {
			x.spread(record, o)
			return
		}
		if verdict.Finding.Key == o.culprit {
			return // Another proof against the same culprit overtook this one.
		}
	}
	if l == &x.own {
		if err != nil {
			x.env.Log.Debug("a reported proof was not taken", "cause", err)
		}
		return
	}
	pause := liePause
	if l.vouched && err != nil {
		pause = wastePause
	}
	l.busy = true
	x.env.After(pause, func() {
		l.busy = false
		x.joinLine(l)
	})
}
