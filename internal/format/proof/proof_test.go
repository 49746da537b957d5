package proof_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func newMesh(suite keys.Suite) *sim.Mesh {
	return sim.New(sim.Options{Body: sim.Layout("a-b b-c c-d"), Suite: suite})
}

func vouch(host *sim.Host, p core.Proof) *core.Statement {
	s := host.Node.Env.Sign(proof.PurposeVouch, proof.VouchBody(p, 1))
	return &s
}

func TestTrueProofNamesItsCulpritInPlainWords(t *testing.T) {
	mesh := newMesh(keys.Standard)
	b := mesh.Host("b")
	p, err := proof.Decode(proof.Encode(prooftest.Guilt(b)))
	if err != nil {
		t.Fatal(err)
	}
	finding, err := proof.Verify(mesh.Chain, p)
	if err != nil || finding.Key != b.Signer.Public() || finding.Host != b.ID {
		t.Fatalf("got %+v, %v", finding, err)
	}
	if text := proof.Explain(mesh.Chain, finding); !strings.HasPrefix(text, `Host "b"`) || !strings.Contains(text, "forked") {
		t.Errorf("explained as %q", text)
	}
}

func TestCannotJudgeIsNeverFalse(t *testing.T) {
	mesh := newMesh(nil)
	b := mesh.Host("b")
	future := prooftest.Header(b, b.ID, core.Incarnation{}, 1, "a")
	future.Manifest = 2
	other := *future
	other.Root[0]++
	for name, p := range map[string]core.Proof{
		"an unknown kind":  {Kind: 200, Evidence: []byte("new")},
		"a newer manifest": block.ForkProof(future, &other, other.Head(), nil),
	} {
		if _, err := proof.Verify(mesh.Chain, p); !errors.Is(err, manifest.ErrCannotJudge) || errors.Is(err, proof.ErrFalse) {
			t.Errorf("%s: %v", name, err)
		}
	}

	unknown := core.Proof{Kind: 200, Evidence: []byte("new")}
	if _, err := proof.Judge(mesh.Chain, vouch(b, unknown), unknown); !errors.Is(err, manifest.ErrCannotJudge) {
		t.Errorf("vouching for an unknown kind: %v", err)
	}
	// b says that it checked this under manifest 1, which it cannot have.
	escape := block.ForkProof(future, &other, other.Head(), nil)
	if verdict, err := proof.Judge(mesh.Chain, vouch(b, escape), escape); err != nil || verdict.Finding.Host != b.ID {
		t.Errorf("naming a manifest that nobody has was an escape: %+v, %v", verdict.Finding, err)
	}
}

func TestFramingAnHonestHostFails(t *testing.T) {
	mesh := newMesh(keys.Standard)
	honest, liar := mesh.Host("a"), mesh.Host("b")
	first, second := core.Incarnation{Number: 1, Nonce: 1}, core.Incarnation{Number: 1, Nonce: 2}
	block1 := prooftest.Header(honest, honest.ID, first, 1, "a")
	restarted := prooftest.Header(honest, honest.ID, second, 1, "b")
	next := prooftest.Header(honest, honest.ID, first, 2, "b")
	resigned := *block1
	resigned.Signature[63] ^= 0x10
	genuine := prooftest.Guilt(liar)
	unsigned := *vouch(liar, prooftest.Fork(liar, honest.ID, 0))
	unsigned.Host = honest.ID

	for name, p := range map[string]core.Proof{
		"blocks signed with another key":  prooftest.Fork(liar, honest.ID, 0),
		"blocks from before a restart":    block.ForkProof(block1, restarted, restarted.Head(), nil),
		"blocks at two heights":           block.ForkProof(block1, next, next.Head(), nil),
		"one block twice":                 block.ForkProof(block1, block1, block1.Head(), nil),
		"one block under two signatures":  block.ForkProof(block1, &resigned, keys.Hash{1}, nil),
		"its vouch for a true proof":      proof.Refute(vouch(honest, genuine), 0, genuine),
		"its vouch beside another proof":  proof.Refute(vouch(honest, genuine), 0, prooftest.Fork(liar, honest.ID, 0)),
		"its vouch beside a padded proof": proof.Refute(vouch(honest, genuine), 0, core.Proof{Kind: genuine.Kind, Evidence: append(genuine.Evidence, 0)}),
		"a vouch that it never signed":    proof.Refute(&unsigned, 0, prooftest.Fork(liar, honest.ID, 0)),
	} {
		if finding, err := proof.Verify(mesh.Chain, p); !errors.Is(err, proof.ErrFalse) {
			t.Errorf("%s: got %+v, %v", name, finding, err)
		}
		if verdict, err := proof.Judge(mesh.Chain, vouch(liar, p), p); err != nil || verdict.Finding.Host != liar.ID {
			t.Errorf("%s: vouching for it gave %+v, %v", name, verdict.Finding, err)
		}
	}
}

// Liars vouch for anything, and turn any vouch against its signer with any fact
// seen so far. The honest host vouches for whatever Judge gives it.
func TestLiesAboutLiesStaySmallAndConvictOnlyLiars(t *testing.T) {
	mesh := newMesh(nil)
	honest, liars := mesh.Hosts[0], mesh.Hosts[1:]
	random := rand.New(rand.NewPCG(1, 1))
	type vouched struct {
		vouch *core.Statement
		proof core.Proof
	}
	seeds := []core.Proof{prooftest.Guilt(liars[0]), prooftest.Fork(liars[0], honest.ID, 0)}
	seen := []vouched{{vouch(honest, seeds[0]), seeds[0]}, {vouch(liars[1], seeds[1]), seeds[1]}}
	for range 3000 {
		last := seen[len(seen)-1-random.IntN(min(len(seen), 6))]
		facts := append([]core.Proof{last.proof, {Evidence: last.vouch.Encode()}, {Evidence: seen[random.IntN(len(seen))].vouch.Encode()}}, seeds...)
		p := proof.Refute(last.vouch, random.IntN(2), facts[random.IntN(len(facts))])
		if len(p.Evidence) > blame.MaxEvidence/2 {
			continue
		}
		lie := vouch(liars[random.IntN(len(liars))], p)
		verdict, err := proof.Judge(mesh.Chain, lie, p)
		if err != nil {
			t.Fatalf("a vouched proof got no verdict: %v", err)
		}
		finding, err := proof.Verify(mesh.Chain, verdict.Proof)
		if err != nil || finding != verdict.Finding || finding.Host == honest.ID {
			t.Fatalf("Judge gave %+v, and Verify %+v, %v", verdict.Finding, finding, err)
		}
		if len(verdict.Proof.Evidence) > len(p.Evidence)+300 {
			t.Fatalf("a lie of %d bytes took %d to refute", len(p.Evidence), len(verdict.Proof.Evidence))
		}
		passedOn := vouch(honest, verdict.Proof)
		if again, err := proof.Judge(mesh.Chain, passedOn, verdict.Proof); err != nil || again.Finding != finding {
			t.Fatalf("the next host judged %+v, %v", again.Finding, err)
		}
		seen = append(seen, vouched{lie, p}, vouched{passedOn, verdict.Proof})
	}
}

func TestLargestLieCanBeRefutedAndSoCanTheLieAboutThat(t *testing.T) {
	mesh := newMesh(nil)
	honest, liar := mesh.Host("a"), mesh.Host("b")
	lie := core.Proof{Kind: blame.ProofForkedLog, Evidence: make([]byte, blame.MaxEvidence)}
	first, err := proof.Judge(mesh.Chain, vouch(liar, lie), lie)
	if err != nil {
		t.Fatal(err)
	}
	answer := proof.Refute(vouch(honest, first.Proof), 1, lie)
	second, err := proof.Judge(mesh.Chain, vouch(liar, answer), answer)
	if err != nil || second.Finding.Host != liar.ID {
		t.Fatalf("got %+v, %v", second.Finding, err)
	}
	if _, err := proof.Decode(proof.Encode(second.Proof)); err != nil {
		t.Errorf("the refutation is too large to send: %v", err)
	}
}

// FuzzVerify holds one honest key back: no bytes may convict it, or panic.
func FuzzVerify(f *testing.F) {
	mesh := newMesh(keys.Standard)
	honest, liar := mesh.Host("a"), mesh.Host("b")
	guilt, lie := prooftest.Guilt(liar), prooftest.Fork(liar, honest.ID, 0)
	for _, p := range []core.Proof{guilt, lie, proof.Refute(vouch(liar, lie), 0, lie), proof.Refute(vouch(honest, guilt), 0, guilt)} {
		f.Add(proof.Encode(p))
	}
	for kind := range blame.ProofEarlyVote + 1 {
		f.Add(proof.Encode(core.Proof{Kind: kind, Evidence: append(vouch(honest, guilt).Encode(), vouch(honest, lie).Encode()...)}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := proof.Decode(data)
		if err != nil {
			return
		}
		finding, err := proof.Verify(mesh.Chain, p)
		if err == nil && finding.Host == honest.ID {
			t.Fatal(proof.Explain(mesh.Chain, finding))
		}
		if err != nil && errors.Is(err, proof.ErrFalse) == errors.Is(err, manifest.ErrCannotJudge) {
			t.Fatalf("neither false nor beyond judging, or both: %v", err)
		}
		if verdict, judged := proof.Judge(mesh.Chain, vouch(liar, p), p); err == nil && (judged != nil || verdict.Finding != finding) {
			t.Fatalf("Verify gave %+v, and Judge %+v, %v", finding, verdict.Finding, judged)
		}
	})
}
