package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// move has one colluder make one of the calls that are open to it, as opener or as closer, to some of the voters.
func (c *cabal) move() {
	w := c.w
	w.Hosts[pick(w.Rand, w.colluders...)].Do(func(n *node.Node) {
		b := c.target(n.Env)
		if b == nil {
			return
		}
		s := workshop{c, b, w.oneIn(12)}
		calls := s.asOpener(n.Env)
		if len(calls) == 0 || w.oneIn(4) {
			calls = append(calls, s.asCloser(n.Env)...)
		}
		if len(calls) == 0 {
			return
		}
		// Later calls in the list have got further, and are drawn more often.
		call := calls[max(w.Rand.IntN(len(calls)), w.Rand.IntN(len(calls)))]
		s.send(n, call, pick(w.Rand, 2, 3, 1000))
	})
}

func (s workshop) send(n *node.Node, call *quorum.Call, leftOutOneIn int) {
	w := s.w
	if call.Slot.Term == 0 {
		call.Slot, call.Cession = s.Slot, s.cession
	}
	var audience []core.HostID
	for _, h := range w.originals() {
		if !w.colludes(h.ID) && !w.oneIn(leftOutOneIn) {
			audience = append(audience, h.ID)
		}
	}
	w.count("calls by the cabal")
	// It needs no reply and no retry: it reads the ledger.
	n.Gather.NewSeries(s.Slot.Authority, n.Env.Now()).Call(gather.Request{Payload: call.Encode(), Listeners: audience})
}

// straddle has a colluding opener, just given a manifest, open the present slot, hand it over, and open it again in the new term.
func (c *cabal) straddle(a authority, oldTerm uint64) {
	w, number, newTerm := c.w, a.slotNow(), a.spec().Term
	at := slices.IndexFunc(a.spec().Openers, w.colludes)
	if at < 0 || newTerm == oldTerm {
		return
	}
	rogue := w.Hosts[a.spec().Openers[at]]
	rogue.Install(w.chain)
	for i, step := range []struct {
		term uint64
		kind quorum.CallKind
	}{
		{oldTerm, quorum.CallMotion}, {oldTerm, quorum.CallMayStop}, {oldTerm, quorum.CallMayStart}, {oldTerm, quorum.CallStop},
		{oldTerm, quorum.CallStart}, {newTerm, quorum.CallTerms}, {newTerm, quorum.CallMotion},
	} {
		w.After(time.Duration(i)*25*time.Millisecond, func() {
			rogue.Do(func(n *node.Node) {
				s := workshop{c, w.ledger.book(tally.Slot{Authority: a.id, Term: step.term, Number: number}), false}
				for _, call := range s.asOpener(n.Env) {
					if call.Kind == step.kind && w.stormy {
						s.send(n, call, 1000)
					}
				}
			})
		})
	}
}

// target chooses a slot: one of the last that anyone called about, or the present one, or the next before its time.
func (c *cabal) target(env *core.Env) *book {
	w, books := c.w, c.w.ledger.books
	if len(books) > 0 && !w.oneIn(4) {
		return books[len(books)-1-min(w.Rand.IntN(min(len(books), 4)), w.Rand.IntN(3))]
	}
	a := w.anyAuthority()
	number := a.spec().SlotAt(sim.Epoch.Add(w.Now() + pick(w.Rand, 0, a.spec().Deadline/2)))
	return w.ledger.book(tally.Slot{Authority: a.id, Term: pick(w.Rand, env.Chain.Terms(a.id)...), Number: number})
}

// asOpener lists the calls of the opener's view, and of a handover.
func (s workshop) asOpener(env *core.Env) (calls []*quorum.Call) {
	w := s.w
	if !slices.Contains(s.Openers, env.Self) || s.Slot.Term > env.Manifest().Number {
		return nil
	}
	calls = s.handovers(env)
	if env.Wall().After(s.End().Add(s.Deadline)) {
		return calls
	}
	own := slices.DeleteFunc(slices.Clone(s.values), func(v *tally.Value) bool {
		return v.Motion.Slot != s.Slot || v.Motion.Opener() != env.Self || v.Motion.Statement.Incarnation != env.Incarnation
	})
	if len(own) == 0 || s.reckless && w.oneIn(12) {
		m := &tally.Motion{Slot: s.Slot, Question: w.question(), Opened: s.Start().Add(pick(w.Rand, 0, w.upTo(s.Period-1))), VoteWithin: s.Deadline / 2}
		s.rig(m)
		m.Sign(env.Sign)
		return append(calls, &quorum.Call{Kind: quorum.CallMotion, Value: &tally.Value{Slot: s.Slot, Motion: m}})
	}
	m := pick(w.Rand, own...).Motion
	calls = append(calls, &quorum.Call{Kind: quorum.CallMotion, Value: &tally.Value{Slot: s.Slot, Motion: m}})
	if !slices.ContainsFunc(own, func(v *tally.Value) bool { return v.Tally != nil }) || s.reckless && w.oneIn(2) {
		if v := s.tally(env, m); v != nil {
			own = append(own, v)
		}
	}
	for _, v := range own {
		if v.Saved() {
			calls = append(calls, &quorum.Call{Kind: quorum.CallEndorse, Value: v})
		}
	}
	for _, lock := range s.locks() {
		if lock.View == 0 && lock.Motion.Opener() == env.Self {
			calls = append(calls, (&quorum.Call{Kind: quorum.CallCommit}).Carry(lock))
		}
	}
	return calls
}

// asCloser lists the calls of later views, and the outcomes that the cabal could reveal.
func (s workshop) asCloser(env *core.Env) (calls []*quorum.Call) {
	w := s.w
	member, _ := s.Member(env.Self)
	if !s.votes(s.book, env.Self) || len(s.values) == 0 {
		return nil
	}
	failure := &tally.Value{Slot: s.Slot, Motion: pick(w.Rand, s.values...).Motion, Ceded: tally.NextTerm(w.chain, s.Slot.Authority, s.Slot.Term) != 0 && w.oneIn(2)}
	locks, viewChanges := s.locks(), s.lowestViewChanges()
	for _, shown := range s.viewChanges {
		if len(viewChanges) == 0 || w.oneIn(4) {
			viewChanges = append(viewChanges, viewChange{ViewChange: shown})
		}
	}
	calls = append(calls, s.polls(failure, viewChanges, locks)...)
	for _, c := range viewChanges {
		// Now and then it tries what the view-change certificate forbids, or passes answers off as view changes.
		if len(c.nonces) > 0 && !w.oneIn(10) {
			continue
		}
		if c.Highest() == 0 || w.oneIn(10) {
			calls = append(calls, &quorum.Call{Kind: quorum.CallEndorse, Value: failure, View: c.View, ViewChange: c.ViewChange})
		}
		for _, lock := range locks {
			if lock.View == c.View {
				calls = append(calls, (&quorum.Call{Kind: quorum.CallCommit, View: c.View, ViewChange: c.ViewChange}).Carry(lock))
			} else if lock.View < c.View && (lock.Rank() >= c.Highest() || w.oneIn(10)) {
				calls = append(calls, (&quorum.Call{Kind: quorum.CallEndorse, View: c.View, ViewChange: c.ViewChange}).Carry(lock))
			}
		}
	}
	for _, call := range calls {
		call.Turn = round.NextTurn(s.Agreement, member, env.Wall())
	}
	for _, q := range s.questions {
		if q.kind == quorum.CallCommit && w.oneIn(8) {
			if committed, ok := s.certify(q); ok {
				calls = append(calls, quorum.OutcomeCall(&tally.Record{Lock: *q.call.Lock(), Committed: committed}))
			}
		}
	}
	return calls
}

// polls lists the view changes and the steps of recovery that the viewChanges allow, for nonces old and new.
func (s workshop) polls(cause *tally.Value, viewChanges []viewChange, locks []*tally.Lock) (calls []*quorum.Call) {
	for _, first := range append([]viewChange{{}}, viewChanges...) {
		poll := quorum.Call{Kind: quorum.CallPoll, Value: cause, View: 1, ViewChange: first.ViewChange}
		if first.ViewChange != nil {
			poll.View = first.View + 1
		}
		asking := poll
		asking.Nonces = first.nonces
		if len(first.nonces) == 0 && s.w.oneIn(2) {
			asking.Nonces = s.nonces
		}
		calls = append(calls, &asking)
		for _, second := range viewChanges {
			if len(first.nonces) == 0 || second.Asked != first.Asked || second.View != poll.View {
				continue
			}
			handing := asking
			handing.Answers = second.ViewChange
			if at := slices.IndexFunc(locks, func(l *tally.Lock) bool { return l.Rank() == second.Highest() }); at >= 0 {
				handing.Carry(locks[at])
			}
			calls = append(calls, &handing)
		}
	}
	return calls
}
