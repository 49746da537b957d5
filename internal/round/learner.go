package round

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/keys"
	"github.com/quarantine-mesh/qmesh/internal/manifest"
	"github.com/quarantine-mesh/qmesh/internal/tally"
)

const (
	// maxOffers bounds the records of one authority that wait to be checked. More are dropped, and fetched again.
	maxOffers = 64
	// maxOffersEach bounds those that one host has sent unasked, and shunFor is how long it is ignored after a false one.
	maxOffersEach = 8
	shunFor       = time.Minute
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
// other rounds that are not saved yet, and are then done in one batch, which is cheaper too.
type learner struct {
	offers   []offer
	sources  map[source]standing
	checking bool
	// hold is set while offers wait for other rounds, which they do until due at most.
	hold core.Timer
	due  time.Duration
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
	if record.Slot.Authority != a.id || number < a.pruned || a.offers[id] || len(a.offers) >= maxOffers || a.decided(number) {
		done(false)
		return
	}
	a.offers[id] = true
	l, sl := &a.learner, a.slots[number]
	l.offers = append(l.offers, offer{a, id, record, sl != nil && sl.knows(&record.Value), done})
	// Each record shows that rounds are still ending, and so renews the wait, within a share of the time that each has left.
	var patience, most time.Duration
	if sl != nil && sl.view == 0 {
		sl.voting.told = true
		patience, most = pace(sl.Agreement)/10, min(pace(sl.Agreement), sl.Period, record.Motion.Opened.Add(sl.Deadline).Sub(a.env.Wall()))/3
	}
	now := a.env.Now()
	if len(l.offers) == 1 || now+most < l.due {
		l.due = now + most
	}
	if patience = min(patience, l.due-now); patience <= 0 || !a.roundsInFlight() {
		a.learn()
		return
	}
	if l.hold != nil {
		l.hold.Stop()
	}
	l.hold = a.env.After(patience, a.learn)
}

// roundsInFlight reports whether this host has lately voted in a round of whose end it has heard nothing.
func (s *Service) roundsInFlight() bool {
	for _, a := range s.authorities {
		for _, sl := range a.slots {
			if v := &sl.voting; v.followed != nil && v.sealed && !v.told && s.env.Now()-v.opened < pace(sl.Agreement)/2 {
				return true
			}
		}
	}
	return false
}

func (s *Service) learn() {
	l := &s.learner
	if l.hold != nil {
		l.hold.Stop()
		l.hold = nil
	}
	if l.checking || len(l.offers) == 0 {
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
