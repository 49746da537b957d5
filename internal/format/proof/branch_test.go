package proof_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestWhatAnHonestHostSignsOnOneBranchConvictsItOnNoOther(t *testing.T) {
	network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, sim.Layout("a-b b-c c-d")))
	branch := func(change func(*manifest.Draft)) *manifest.Chain {
		draft := network.Chain.Latest().Next(sim.Epoch, "")
		change(draft)
		draft.SetTerms(network.Chain.Latest())
		draft.Sign(keys.Standard.NewSigner(network.Operator.Signing))
		return tooltest.Must(network.Chain.Extend(draft.Encode()))
	}
	newKey := keys.Standard.NewSigner(keys.Seed{7})
	left := branch(func(d *manifest.Draft) { d.Hosts[3] = setup.Enrol("d", d.Hosts[3].Address, newKey, 1) })
	right := branch(func(d *manifest.Draft) { d.Authorities[0].Voters = d.Authorities[0].Voters[1:] })
	honest := signing.Author{Host: 1, Signer: keys.Standard.NewSigner(network.Secrets[1].Signing), Manifest: left.Latest()}

	// Its seat has another number on the right.
	ballot := tooltest.Must(tally.Of(left, tally.Slot{Term: 2, Number: 1})).NewBallot(honest.Signer, 1, &tally.Motion{}, []int{0})
	ballot.Sign(honest.Sign)
	if finding, err := proof.Verify(right, tally.Forgery(&ballot.Statement)); err == nil {
		t.Errorf("its ballot shows that it %s", finding.Offence)
	}

	// The culprit has another key on the right.
	guilt := prooftest.Guilt(&sim.Host{ID: 3, Chain: left, Signer: newKey})
	tooltest.Must(proof.Verify(left, guilt))
	vouch := honest.Sign(proof.PurposeVouch, proof.VouchBody(guilt, 2))
	if conviction, err := proof.Judge(right, &vouch, guilt); err == nil {
		t.Errorf("its vouch shows that it %s", conviction.Finding.Offence)
	}
}
