package proof

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// kinds lists the offences that rest on the culprit's own statements. Each
// check lives beside the format that it reads.
var kinds = map[core.ProofKind]struct {
	name  string
	check core.ProofCheck
}{
	core.ProofConflictingBallots: {"conflicting-ballots", tally.CheckConflictingBallots},
	core.ProofConflictingMotions: {"conflicting-motions", tally.CheckConflictingMotions},
	core.ProofConflictingTallies: {"conflicting-tallies", tally.CheckConflictingTallies},
	core.ProofForgedVote:         {"forged-vote", tally.CheckForgedVote},
	core.ProofForgedRelay:        {"forged-relay", block.CheckForgedRelay},
	core.ProofForkedLog:          {"forked-log", block.CheckForkedLog},
	core.ProofBrokenLog:          {"broken-log", block.CheckBrokenLog},
	core.ProofFalsifiedLog:       {"falsified-log", block.CheckFalsifiedLog},
	core.ProofEarlyVote:          {"early-vote", incarnation.CheckEarlyVote},
}

// Name returns a kind's name as operators and the API see it.
func Name(kind core.ProofKind) string {
	if kind == core.ProofFalseVouch {
		return "false-vouch"
	}
	if known, ok := kinds[kind]; ok {
		return known.name
	}
	return fmt.Sprintf("unknown-%d", kind)
}
