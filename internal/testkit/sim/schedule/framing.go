package schedule

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// randomFramings is how many pairs of a host's statements are passed off as a proof of a random kind.
const randomFramings = 8

// frameEveryone tries to convict each honest host with what it really signed about
// rounds, over all its restarts, keys and manifests. The attacker may have kept all of it.
func (w *world) frameEveryone() {
	try := func(p core.Proof) {
		w.count("framings tried")
		if finding, err := proof.Verify(w.chain, p); err == nil {
			w.broke("Q1", "honest host %d can be convicted: it %s", finding.Host, finding.Offence)
		}
	}
	for _, h := range w.originals() {
		bySlot := w.ledger.statements[h.ID]
		starts := slices.DeleteFunc(slices.Clone(w.cabal.announcements), func(s core.Statement) bool { return s.Host != h.ID })
		all := slices.Clone(starts)
		for _, number := range slices.Sorted(maps.Keys(bySlot)) {
			for at, s := range bySlot[number] {
				for _, earlier := range bySlot[number][:at] {
					w.frameAsTwin(&earlier, &s)
					if s.Purpose == earlier.Purpose && s.Purpose != tally.PurposeSignedShare {
						for kind := blame.ProofConflictingBallots; kind <= blame.ProofConflictingTallies; kind++ {
							try(core.Proof{Kind: kind, Evidence: append(earlier.Encode(), s.Encode()...)})
						}
					}
				}
				try(tally.Forgery(&s))
				if s.Purpose == tally.PurposeBallot {
					for _, start := range starts {
						try(incarnation.EarlyVote(&start, &s))
					}
				}
			}
			all = append(all, bySlot[number]...)
		}
		for range min(len(all), randomFramings) {
			a, b := pick(w.Rand, all...), pick(w.Rand, all...)
			try(core.Proof{Kind: 1 + blame.ProofKind(w.Rand.IntN(int(blame.ProofEarlyVote))), Evidence: append(a.Encode(), b.Encode()...)})
		}
	}
}

// frameAsTwin passes two statements off as each kind of alarm that hosts would spread.
func (w *world) frameAsTwin(a, b *core.Statement) {
	if a.Incarnation.Compare(b.Incarnation) > 0 {
		a, b = b, a
	}
	if !w.ledger.bound(a.Host) || a.Incarnation == b.Incarnation {
		return
	}
	for kind := range incarnation.TwinSameSlot + 1 {
		if _, err := incarnation.VerifyTwin(w.chain, incarnation.TwinEvidence(kind, a, b)); err == nil && kind.Conclusive() {
			w.broke("pledge", "a twin alarm can be raised about host %d, which was never cloned, from two %s statements", a.Host, a.Purpose)
		}
	}
}
