package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/core"
	"github.com/quarantine-mesh/qmesh/internal/keys"
	"github.com/quarantine-mesh/qmesh/internal/tally"
)

// maxOffers bounds the records of one authority that wait to be checked. More are dropped, and fetched again.
const maxOffers = 64

// learner checks the records that reach this host. Those pairings are most of what a
// round costs a voter, and no tally waits for them. So they give way, briefly, to this host's
// other rounds that are not saved yet, and are then done in one batch, which is cheaper too.
type learner struct {
	offers   []offer
	checking bool
	// hold is set while offers wait for other rounds.
	hold core.Timer
}

type offer struct {
	to     *authority
	id     keys.Hash
	record *tally.Record
	done   func()
}

// offer checks a record that this host may lack, and keeps it. Then it calls done, if that is not nil.
func (a *authority) offer(record *tally.Record, done func()) {
	number, id := record.Slot.Number, keys.Sum(record.Encode())
	if done == nil {
		done = func() {}
	}
	if record.Slot.Authority != a.id || number < a.pruned || a.offers[id] || len(a.offers) >= maxOffers || a.decided(number) {
		done()
		return
	}
	a.offers[id] = true
	l := &a.learner
	l.offers = append(l.offers, offer{a, id, record, done})
	var patience time.Duration
	if sl := a.slots[number]; sl != nil && sl.view == 0 {
		sl.voting.told = true
		patience = min(pace(sl.Agreement)/10, sl.Period/4, record.Motion.Opened.Add(sl.Deadline).Sub(a.env.Wall())/4)
	}
	switch {
	case patience <= 0 || !a.roundsInFlight():
		a.learn()
	case l.hold == nil:
		l.hold = a.env.After(patience, a.learn)
	}
}

// roundsInFlight reports whether this host has lately voted in a round of whose end it has heard nothing.
func (s *Service) roundsInFlight() bool {
	for _, a := range s.authorities {
		for _, sl := range a.slots {
			if v := &sl.voting; v.followed != nil && v.sealed && !v.told && s.env.Now()-v.opened < pace(sl.Agreement)/4 {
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
	records := make([]*tally.Record, len(offers))
	for i, o := range offers {
		records[i] = o.record
	}
	var verdicts []error
	s.env.Work(core.Background, func() { verdicts = tally.VerifyRecords(chain, records) }, func() {
		for i, o := range offers {
			if delete(o.to.offers, o.id); verdicts[i] == nil {
				o.to.decide(o.record)
			}
			o.done()
		}
		if l.checking = false; l.hold == nil {
			s.learn()
		}
	})
}
