package tally

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// maxConflictBody is more than any motion, ballot or tally needs. It keeps proofs small.
const maxConflictBody = 4 << 10

var conflictKinds = map[keys.Purpose]blame.ProofKind{
	PurposeBallot: blame.ProofConflictingBallots,
	PurposeMotion: blame.ProofConflictingMotions,
	PurposeTally:  blame.ProofConflictingTallies,
}

// Conflict returns the proof that two ballots, motions or tallies make, if one
// incarnation signed both for one slot and they differ. It checks no signature.
func Conflict(a, b *signing.Statement) (blame.Proof, bool) {
	kind, once := conflictKinds[a.Purpose]
	slotA, okA := SlotOf(a)
	slotB, okB := SlotOf(b)
	if !once || a.Purpose != b.Purpose || !okA || !okB || slotA != slotB || !SameSigner(a, b) ||
		bytes.Equal(a.Body, b.Body) || max(len(a.Body), len(b.Body)) > maxConflictBody {
		return blame.Proof{}, false
	}
	var w wire.Writer
	a.Put(&w)
	b.Put(&w)
	return blame.Proof{Kind: kind, Evidence: w}, true
}

// CheckConflictingBallots checks a proof that one incarnation signed two ballots in one slot.
func CheckConflictingBallots(chain *manifest.Chain, evidence []byte) blame.Verdict {
	return checkConflict(chain, evidence, PurposeBallot, "ballots")
}

// CheckConflictingMotions checks a proof that one incarnation opened two rounds in one slot.
func CheckConflictingMotions(chain *manifest.Chain, evidence []byte) blame.Verdict {
	return checkConflict(chain, evidence, PurposeMotion, "motions")
}

// CheckConflictingTallies checks a proof that one incarnation signed two tallies, or a tally and a failure, in one slot.
func CheckConflictingTallies(chain *manifest.Chain, evidence []byte) blame.Verdict {
	return checkConflict(chain, evidence, PurposeTally, "tallies")
}

func checkConflict(chain *manifest.Chain, evidence []byte, purpose keys.Purpose, plural string) blame.Verdict {
	r := wire.NewReader(evidence)
	a, b := signing.ReadStatement(r, purpose), signing.ReadStatement(r, purpose)
	if err := r.Finish(); err != nil {
		return blame.Refuted(err)
	}
	if _, ok := Conflict(&a, &b); !ok {
		return blame.Refuted(invalid("these are not different %s of one incarnation in one slot", plural))
	}
	culprit, where, err := accused(chain, &a)
	if err != nil {
		return blame.Failed(err)
	}
	other, _, err := accused(chain, &b)
	if err != nil {
		return blame.Failed(err)
	}
	if other != culprit {
		return blame.Refuted(invalid("two keys signed the %s", plural))
	}
	return blame.Proved(blame.Finding{Host: a.Host, Key: culprit, Offence: fmt.Sprintf("signed two different %s %s", plural, where)})
}

// Binds reports whether a statement about the slot could convict its signer. One that names a manifest from
// before the slot's term could not, so hosts count no such ballot, and vote on no such motion or tally.
func (s Slot) Binds(statement *signing.Statement) bool { return s.Term <= statement.Manifest }

// accused verifies a statement, and says in words which slot it is about. The
// slot's term must be one that the signer knew, so no later manifest changes the verdict.
func accused(chain *manifest.Chain, s *signing.Statement) (culprit keys.Public, where string, err error) {
	culprit, err = s.Verify(chain)
	if err != nil {
		return culprit, "", fmt.Errorf("the %s: %w", s.Purpose, err)
	}
	slot, ok := SlotOf(s)
	if !ok || !slot.Binds(s) {
		return culprit, "", invalid("the %s names no slot of manifest %d", s.Purpose, s.Manifest)
	}
	a, err := calendar(chain, slot)
	if err != nil {
		return culprit, "", err
	}
	return culprit, fmt.Sprintf("for authority %q in slot %d", a.Name, slot.Number), nil
}

// SlotOfOffence returns the slot that a true proof is about, if it is of a kind that this package checks.
func SlotOfOffence(p blame.Proof) (Slot, bool) {
	if p.Kind > blame.ProofForgedVote && p.Kind != blame.ProofForgedSilentVote {
		return Slot{}, false
	}
	first := signing.ReadStatement(wire.NewReader(p.Evidence), "")
	return SlotOf(&first)
}

// Forgery returns the proof that a ballot or a signed share makes, if it is forged.
func Forgery(s *signing.Statement) blame.Proof {
	p := blame.Proof{Kind: blame.ProofForgedVote, Evidence: s.Encode()}
	if hasSilentSeat(p.Evidence) {
		p.Kind = blame.ProofForgedSilentVote
	}
	return p
}

func hasSilentSeat(statement []byte) bool {
	b, err := Decode(statement, ReadBallot)
	return err == nil && len(b.Sums) > 0 && b.Sums[0].Choice == Silent
}

// CheckForgedVote checks a proof that a host signed a ballot for seats that are
// not its own, or a ballot or signed share with a signature share that is wrong.
func CheckForgedVote(chain *manifest.Chain, evidence []byte) blame.Verdict {
	if hasSilentSeat(evidence) { // Hosts of format version 2 could not read such a ballot, and may have vouched that the proof is false.
		return blame.Refuted(invalid("a ballot with a silent seat needs a proof of another kind"))
	}
	return CheckForgedSilentVote(chain, evidence)
}

// CheckForgedSilentVote is CheckForgedVote, and takes ballots with silent seats too.
func CheckForgedSilentVote(chain *manifest.Chain, evidence []byte) blame.Verdict {
	s, err := signing.DecodeStatement(evidence, "")
	if err != nil {
		return blame.Refuted(err)
	}
	culprit, where, err := accused(chain, &s)
	if err != nil {
		return blame.Failed(err)
	}
	slot, _ := SlotOf(&s)
	a, err := Of(chain, slot)
	if err != nil {
		return blame.Failed(err)
	}
	offence, err := a.forged(s.Purpose, evidence)
	if err != nil {
		return blame.Refuted(err)
	}
	return blame.Proved(blame.Finding{Host: s.Host, Key: culprit, Offence: fmt.Sprintf("signed %s, %s", offence, where)})
}

func (a Agreement) forged(purpose keys.Purpose, statement []byte) (offence string, err error) {
	if purpose == PurposeSignedShare {
		signedShare, err := Decode(statement, ReadSignedShare)
		if err != nil {
			return "", err
		}
		var signer wire.Bits // It stays empty for a host without a vote, which makes the claim false.
		if member, ok := a.Member(signedShare.Statement.Host); ok {
			signer.Add(member)
		}
		if !a.Manifest.Suite.Check(a.Claim(Certificate{signer, signedShare.Share}, signedShare.Digest)) {
			return "a vote on a certificate with a signature share that is not its own", nil
		}
		return "", invalid("the signed share is genuine")
	}
	ballot, err := Decode(statement, ReadBallot)
	switch {
	case err != nil:
		return "", err
	case !a.OwnSeats(ballot):
		return "a ballot that does not hold exactly its own agents' votes", nil
	case !a.Manifest.Suite.Check(a.SumClaims(ballot.Motion, ballot.Placed())...):
		return "a ballot with a signature share that its agents' keys did not make", nil
	case slices.ContainsFunc(ballot.Sums, func(s Sum) bool { return s.Share.Zero() }): // No honest host enrols such keys, and stored proofs rest on this.
		return "a ballot whose own seats' keys cancel", nil
	}
	return "", invalid("the ballot is genuine")
}
