package history

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxBeyond is how far past the slots of a challenge a voter looks into open rounds. A later one counts as a possible tally.
const maxBeyond = tally.MaxChallenged

// Challenge puts an agent's challenge to the voters. If it returns nil, it calls done once, later, with their signed answers:
// when more could change nothing, or when it has a quorum's and patience has passed, or else after lookupWait.
func (h *History) Challenge(c tally.Challenge, patience time.Duration, done func(testimonies [][]byte)) error {
	if int(c.Authority) >= len(h.env.Manifest().Authorities) || !c.Valid() {
		return fmt.Errorf("%w: a challenge names an authority, and 1 to %d of its slots", tally.ErrInvalid, tally.MaxChallenged)
	}
	if h.lookups >= maxLookups {
		return ErrTooManyLookups
	}
	l := h.Log(c.Authority)
	voters := l.presentVoters()
	survey, hearing := &canvass{History: h, query: l.query(kindChallenge, c), gap: readGap}, tally.NewHearing(c, 0)
	var testimonies [][]byte
	var heard wire.Bits
	finish := func() {
		if !survey.stopped {
			survey.stop()
			h.lookups--
			done(testimonies)
		}
	}
	patient, due := true, false
	look := func() {
		if due = false; !survey.stopped && hearing.Quorum() != nil {
			_, final := hearing.Quorum().Unpruned()
			if c.AsksTime() {
				_, final = hearing.Quorum().Time()
			}
			if final || !patient {
				finish()
			}
		}
	}
	survey.onAnswer = func(host core.HostID, r *wire.Reader) bool {
		signed := r.Rest()
		if heard.Has(int(host)) || hearing.Take(h.env.Chain, signed) != nil {
			return heard.Has(int(host))
		}
		heard.Add(int(host))
		if testimonies = append(testimonies, signed); !due {
			due = true
			h.env.After(time.Duration(len(testimonies))*lookPause, look)
		}
		return true
	}
	h.lookups++
	wait, ways := l.pace(len(voters)), l.ways()
	longest := lookupWait + 2*ways.longest.Lag()
	h.env.After(wait, func() { survey.add(voters) })
	h.env.After(wait+hedgeAfter+2*ways.usual.Lag(), func() { survey.hedge(heard) })
	h.env.After(wait+longest, finish)
	h.env.After(min(patience, longest), func() {
		patient = false
		look()
	})
	return nil
}

// presentVoters returns those of the newest term that has begun, and of any that waits, since it may have begun unseen.
func (l *Log) presentVoters() (hosts []core.HostID) {
	for term := l.judge.TermAt(l.id, endOfTime); term != 0; term = l.successor(term) {
		if a, err := l.term(term); err == nil {
			hosts = append(hosts, a.HostIDs()...)
		}
	}
	return hosts
}

// onChallenge answers with a statement of its own, which an agent can check without the exchange around it. It promises nothing, so it needs no sync.
func (l *Log) onChallenge(r *wire.Reader, answer func([]byte)) {
	if c := tally.ReadChallenge(r); r.Finish() == nil {
		signed := l.env.Sign(tally.PurposeTestimony, tally.Encode(l.testify(c)))
		answer(signed.Encode())
	}
}

func (l *Log) testify(c tally.Challenge) tally.Testimony {
	t := tally.Testimony{Challenge: c, Term: l.judge.TermAt(l.id, endOfTime)}
	if c.AsksTime() {
		t.Date = l.env.Wall()
		return t
	}
	// The agent's clock may be slow, so the answer reaches to this host's present at least.
	named, present := c.From+uint64(c.Count), l.present()
	span := Span{From: c.From, Below: max(named, present+1)}
	possible := func(slot uint64) { t.Possible.Add(int(min(slot, named) - c.From)) }

	for _, slot := range l.decided(span, c.Count+1) {
		possible(slot)
	}
	for slot := range l.openSlots().Numbers(span) {
		if slot >= named+maxBeyond { // A backlog is not worth reading for one bit.
			possible(slot)
			break
		}
		// Only a term's own voters keep its locks.
		if round := l.rounds.Share(slot); round == nil || round.Slot.Term != t.Term || (round.Lock != nil && round.Saved()) {
			possible(slot)
		}
	}
	replaced := l.successor(t.Term) != 0
	speaksFor := func(number uint64) bool {
		if replaced { // From its stop on, the next term may be saving tallies.
			if slot, waits := l.waitingTerm(number); waits && (l.rounds == nil || !l.rounds.GoesOn(slot)) {
				return false
			}
		}
		return l.knows(number)
	}
	for slot := c.From; slot < named; slot++ {
		if !speaksFor(slot) {
			possible(slot)
		}
	}
	if named <= present && (!speaksFor(named) || !speaksFor(present)) {
		possible(named)
	}
	// Whether an archived slot held a round is forgotten with its outcome.
	for _, run := range l.ArchivedIn(span) {
		for slot := min(run.From, named); slot < min(run.Below, named+1); slot++ {
			if offset := int(slot - c.From); !t.Possible.Has(offset) {
				t.Possible.Add(offset)
				t.Pruned.Add(offset)
			}
		}
	}
	return t
}
