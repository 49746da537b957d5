package proof_test

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestFormatsMatchTheManual(t *testing.T) {
	page, err := os.ReadFile("../../../spec/proofs.md")
	if err != nil {
		t.Fatal(err)
	}
	lie := core.Proof{Kind: blame.ProofForkedLog, Evidence: []byte("lie")}
	vouch := core.Statement{Purpose: proof.PurposeVouch, Manifest: 1, Host: 2, Incarnation: core.Incarnation{Number: 3, Nonce: 4}, Body: proof.VouchBody(lie, 1)}
	for name, vector := range map[string][]byte{
		"vouch body":        vouch.Body,
		"false vouch":       proof.Encode(proof.Refute(&vouch, 0, lie)),
		"announcement body": incarnation.AnnouncementBody(sim.Epoch, vouch.Incarnation, keys.SealKey{}),
	} {
		if want := hex.EncodeToString(vector); !strings.Contains(strings.Join(strings.Fields(string(page)), ""), want) {
			t.Errorf("the page lacks the %s: %s", name, want)
		}
	}
}
