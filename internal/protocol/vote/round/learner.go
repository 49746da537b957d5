package round

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// maxOffers bounds the records of one authority that wait to be checked. More are dropped, and fetched again.
	maxOffers = 64
	// maxOffersEach bounds those that one host has sent unasked, and shunFor is how long it is ignored after a false one.
	maxOffersEach = 8
	shunFor       = time.Minute
	// Records wait at most one part in holdShare of a period for the rounds that opened with them.
	holdShare = 20
)

// source is a host that a record or a reply is said to come from. A sender that did not sign is kept
// apart from one that did, so that nobody can get a host shunned by using its name.
type source struct {
	host   core.HostID
	signed bool
}

type standing struct {
	waiting      int
	shunnedUntil time.Duration
}

// learner checks the records that reach this host. Those pairings are most of what a
// round costs a voter, and no tally waits for them. So they give way, briefly, to this host's
// other rounds that are not saved yet. They are then done in one batch, which is cheaper too.
type learner struct {
	offers   []offer
	sources  map[source]standing
	checking bool
	// hold is set while offers wait.
	hold core.Timer
}

type offer struct {
	to     *authority
	id     keys.Hash
	record *tally.Record
	// signed says that the opener's signatures in the record were checked during the round.
	signed bool
	done   func(wasFalse bool)
}

// offerFrom is offer for a record that nobody asked for. A false one costs pairings, and is free to make.
func (a *authority) offerFrom(from source, record *tally.Record) {
	sources := a.learner.sources
	state := sources[from]
	if state.waiting >= maxOffersEach*a.opensFor(from.host) || a.env.Now() < state.shunnedUntil {
		return
	}
	state.waiting++
	sources[from] = state
	a.offer(record, func(wasFalse bool) {
		state := sources[from]
		if state.waiting--; wasFalse {
			state.shunnedUntil = a.env.Now() + shunFor
		}
		if sources[from] = state; state == (standing{}) {
			delete(sources, from)
		}
	})
}

// opensFor returns how many of this host's authorities another host may open for, and at least 1.
func (s *Service) opensFor(host core.HostID) int {
	count := 0
	for _, a := range s.authorities {
		if slices.Contains(a.spec().Openers, host) {
			count++
		}
	}
	return max(count, 1)
}

// offer checks a record that this host may lack, and keeps it. Then it calls done.
func (a *authority) offer(record *tally.Record, done func(wasFalse bool)) {
	number, id := record.Slot.Number, keys.Sum(record.Encode())
	if record.Slot.Authority != a.id || !a.history.Wants(number) || a.offers[id] || len(a.offers) >= maxOffers {
		done(false)
		return
	}
	a.offers[id] = true
	l, sl := &a.learner, a.slots[number]
	l.offers = append(l.offers, offer{a, id, record, sl != nil && sl.knows(&record.Value), done})
	if sl == nil || sl.View > 0 {
		a.learn()
		return
	}
	sl.voting.told = true
	wait := min(pace(sl.Agreement), sl.Period) / holdShare
	switch {
	case !a.roundsInFlight(sl.voting.opened, wait):
		a.learn()
	case l.hold == nil:
		l.hold = a.env.After(wait, a.learn)
	}
}

func (l *learner) release() {
	if l.hold != nil {
		l.hold.Stop()
		l.hold = nil
	}
}

// roundsInFlight reports whether this host has heard nothing of the end of a round that opened at about the given time.
func (s *Service) roundsInFlight(opened, about time.Duration) bool {
	for _, a := range s.authorities {
		for _, sl := range a.slots {
			if v := &sl.voting; v.followed != nil && v.sealed && !v.told && (v.opened-opened).Abs() < about/2 {
				return true
			}
		}
	}
	return false
}

func (s *Service) learn() {
	l := &s.learner
	if l.release(); l.checking || len(l.offers) == 0 {
		return
	}
	offers, chain := l.offers, s.env.Chain
	l.offers, l.checking = nil, true
	records, signed := make([]*tally.Record, len(offers)), make([]bool, len(offers))
	for i, o := range offers {
		records[i], signed[i] = o.record, o.signed
	}
	var verdicts []error
	s.env.Work(core.Background, func() { verdicts = tally.VerifyKnownRecords(chain, records, signed) }, func() {
		for i, o := range offers {
			if delete(o.to.offers, o.id); verdicts[i] == nil {
				o.to.decide(o.record)
			}
			o.done(verdicts[i] != nil && !errors.Is(verdicts[i], manifest.ErrCannotJudge))
		}
		if l.checking = false; l.hold == nil {
			s.learn()
		}
	})
}
