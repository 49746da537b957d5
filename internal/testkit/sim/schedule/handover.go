package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

func (q *question) handsOver() bool {
	return slices.Contains([]quorum.CallKind{quorum.CallMayStop, quorum.CallMayStart, quorum.CallMayVote, quorum.CallStop, quorum.CallStart}, q.kind)
}

// handoverDigest returns what a call of a handover asks voters to sign.
func (b *book) handoverDigest(chain *manifest.Chain, c *quorum.Call) (keys.Hash, bool) {
	successor := tally.NextTerm(chain, c.Slot.Authority, c.Slot.Term)
	switch c.Kind {
	case quorum.CallMayStop:
		return b.ReadyDigest(chain, successor), true
	case quorum.CallMayStart, quorum.CallMayVote:
		return b.ReadyDigest(chain, c.Slot.Term), true
	case quorum.CallStop:
		return b.StopDigest(chain, successor), true
	}
	starts, err := c.Starts(chain)
	if err != nil {
		return keys.Hash{}, false
	}
	return b.BoundariesDigest(starts), true
}

// checkReadiness sees that a host stops its term only after a quorum of the next has said that it is there.
func (l *ledger) checkReadiness(host core.HostID, b *book, q *question) {
	successor := tally.NextTerm(l.w.chain, b.Slot.Authority, b.Slot.Term)
	if q.kind != quorum.CallStop {
		return
	}
	// A driver's call to itself is not overheard, nor is its answer, and it may be the next term's only voter. That term then needs a book too.
	l.book(tally.Slot{Authority: b.Slot.Authority, Term: successor, Number: b.Slot.Number})
	if !slices.ContainsFunc(l.books, func(next *book) bool {
		ready := next.byDigest[next.ReadyDigest(l.w.chain, successor)]
		signed := func(h core.HostID) bool {
			return l.w.faulty(h) || q.callers.Has(int(h)) || ready != nil && ready.signedBy(h)
		}
		return next.Slot.Authority == b.Slot.Authority && next.Slot.Term == successor && next.share(signed).quorum()
	}) {
		l.w.broke("pledge", "host %d stopped term %d, although no quorum of the next was ready", host, b.Slot.Term)
	}
}

// readiness returns the best that the cabal can show for a stop before the next term's first slot, which may be too little.
func (s workshop) readiness(first tally.Slot) *tally.Readiness {
	best := func(b *book) tally.Certificate {
		q := b.byDigest[b.ReadyDigest(s.w.chain, first.Term)]
		if q == nil {
			return tally.Certificate{}
		}
		signed, _ := workshop{s.cabal, b, true}.certify(q)
		return signed
	}
	return &tally.Readiness{Number: first.Number, Old: best(s.book), Next: best(s.w.ledger.book(first))}
}

// handovers lists the steps by which the slot's term could end there, or begin there.
func (s workshop) handovers(env *core.Env) (calls []*quorum.Call) {
	base := s.w.ledger.boundaries[tally.Slot{Authority: s.Slot.Authority, Term: s.Slot.Term}]
	if successor := tally.NextTerm(env.Chain, s.Slot.Authority, s.Slot.Term); successor != 0 {
		first := tally.Slot{Authority: s.Slot.Authority, Term: successor, Number: s.Slot.Number}
		calls = append(calls, &quorum.Call{Kind: quorum.CallMayStop}, &quorum.Call{Kind: quorum.CallMayStart, Slot: first},
			&quorum.Call{Kind: quorum.CallStop, Boundaries: base, Ready: s.readiness(first)})
		if q := s.byDigest[s.StopDigest(s.w.chain, successor)]; q != nil {
			if stopped, ok := s.certify(q); ok {
				handover := &tally.Handover{Slot: s.Slot, Successor: successor, Stopped: stopped}
				calls = append(calls, &quorum.Call{Kind: quorum.CallStart, Slot: first, Boundaries: base, Handovers: []*tally.Handover{handover}})
			}
		}
	}
	for _, q := range s.questions {
		if q.kind != quorum.CallStart {
			continue
		}
		starts, _ := q.call.Starts(s.w.chain) // It was asked, so it fits.
		if signed, ok := s.certify(q); ok {
			starts.Signed = signed
			calls = append(calls, &quorum.Call{Kind: quorum.CallTerms, Boundaries: starts})
		}
	}
	return calls
}
