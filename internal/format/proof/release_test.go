package proof_test

import (
	"errors"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Before an upgrade, b forges a ballot with a silent seat, and c vouches for that as a forged vote. Format
// version 2 cannot read the ballot, so a convicts c, and vouches for its proof. The intruder keeps that vouch.
func TestUpgradeTurnsNoVouchOfTheLastReleaseFalse(t *testing.T) {
	mesh := newMesh(nil)
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	ballot := &tally.Ballot{Slot: tally.Slot{Term: 1, Number: 1}, Sums: []tally.Sum{{Choice: tally.Silent, Seats: wire.Bits{1}}}}
	ballot.Sign(b.Node.Env.Sign)
	fact := core.Proof{Kind: blame.ProofForgedVote, Evidence: ballot.Statement.Encode()}
	stored := proof.Refute(vouch(c, fact), 0, fact)

	if finding, err := proof.Verify(mesh.Chain, stored); err != nil || finding.Host != c.ID {
		t.Errorf("the stored proof gives %+v, %v", finding, err)
	}
	if finding, err := proof.Verify(mesh.Chain, proof.Refute(vouch(a, stored), 1, fact)); !errors.Is(err, proof.ErrFalse) {
		t.Errorf("the honest vouch gives %+v, %v", finding, err)
	}
	if finding, err := proof.Verify(mesh.Chain, tally.Forgery(&ballot.Statement)); err != nil || finding.Host != b.ID {
		t.Errorf("today's proof of the forgery gives %+v, %v", finding, err)
	}
}
