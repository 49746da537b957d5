package proof

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// kinds lists the offences that rest on the culprit's own statements. Each
// check lives beside the format that it reads.
var kinds = map[blame.ProofKind]struct {
	name  string
	check blame.ProofCheck
}{
	blame.ProofConflictingBallots: {"conflicting-ballots", tally.CheckConflictingBallots},
	blame.ProofConflictingMotions: {"conflicting-motions", tally.CheckConflictingMotions},
	blame.ProofConflictingTallies: {"conflicting-tallies", tally.CheckConflictingTallies},
	blame.ProofForgedVote:         {"forged-vote", tally.CheckForgedVote},
	blame.ProofForgedSilentVote:   {"forged-vote", tally.CheckForgedSilentVote},
	blame.ProofForgedRelay:        {"forged-relay", block.CheckForgedRelay},
	blame.ProofForkedLog:          {"forked-log", block.CheckForkedLog},
	blame.ProofBrokenLog:          {"broken-log", block.CheckBrokenLog},
	blame.ProofFalsifiedLog:       {"falsified-log", block.CheckFalsifiedLog},
	blame.ProofForgedBundle:       {"forged-bundle", block.CheckForgedBundle},
	blame.ProofForgedParcel:       {"forged-bundle", block.CheckForgedParcel},
	blame.ProofFalseDocket:        {"forged-bundle", block.CheckFalseDocket},
	blame.ProofFalseParcel:        {"forged-bundle", block.CheckFalseParcel},
	blame.ProofEarlyVote:          {"early-vote", incarnation.CheckEarlyVote},
}

// Name returns a kind's name as operators and the API see it.
func Name(kind blame.ProofKind) string {
	if kind == blame.ProofFalseVouch {
		return "false-vouch"
	}
	if known, ok := kinds[kind]; ok {
		return known.name
	}
	return fmt.Sprintf("unknown-%d", kind)
}
