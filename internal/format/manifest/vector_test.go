package manifest_test

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestTheManualsVectorStillHolds(t *testing.T) {
	body := sim.Layout("a-b")
	body.FirstLayout = true
	network, err := setup.Build(keys.Standard, keys.Seed{}, body)
	if err != nil {
		t.Fatal(err)
	}
	m := network.Chain.Latest()
	statement := core.Statement{Purpose: "example", Incarnation: core.Incarnation{Number: 1, Nonce: 2}, Body: []byte("hello")}
	statement.Sign(m, keys.Standard.NewSigner(network.Secrets[0].Signing))
	page, err := os.ReadFile("../../../spec/basics.md")
	if err != nil {
		t.Fatal(err)
	}
	published, err := os.ReadFile("../../../spec/vectors/two-hosts.hex")
	if want := hex.EncodeToString(m.File()); err != nil || strings.Join(strings.Fields(string(published)), "") != want {
		t.Errorf("two-hosts.hex is not %s (%v)", want, err)
	}
	for _, want := range []string{m.NetworkID().String(), hex.EncodeToString(statement.Encode())} {
		if !strings.Contains(string(page), want) {
			t.Errorf("the page lacks %s", want)
		}
	}
}

func TestFromTheSecondFormatOnADigestCoversTheManifestsHash(t *testing.T) {
	network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, sim.Layout("a-b")))
	draft := network.Chain.Latest().Next(sim.Epoch, "")
	draft.Sign(keys.Standard.NewSigner(network.Operator.Signing))
	chain, hash := tooltest.Must(network.Chain.Extend(draft.Encode())), draft.Hash()
	want := keys.Hash(sha256.Sum256([]byte("\x05qmesh" + string(hash[:]) + "\x04\x07examplehello")))
	if chain.Latest().Digest("example", []byte("hello")) != want || chain.DigestAt(2, "example", []byte("hello")) != want {
		t.Error("the digest is not the manual's")
	}
}
