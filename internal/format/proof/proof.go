// Package proof judges evidence of an offence from its own bytes and the
// manifests. Hosts and the offline verifier call the same Verify.
package proof

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// ErrFalse is wrapped by the error of a proof that shows no offence.
var ErrFalse = blame.ErrFalse

// maxEncoded leaves room for the one vouch that a false proof is wrapped in.
const maxEncoded = blame.MaxEvidence + maxVouch + 16

// Verify returns what a proof shows. Its error wraps either ErrFalse or
// manifest.ErrCannotJudge, which blames nobody.
func Verify(chain *manifest.Chain, p blame.Proof) (blame.Finding, error) {
	check := checkOffence
	if p.Kind == blame.ProofFalseVouch {
		check = checkFalseVouch
	}
	finding, err := check(chain, p).Result()
	if err != nil {
		err = fmt.Errorf("%s: %w", Name(p.Kind), err)
	}
	return finding, err
}

// checkOffence judges every kind but a false vouch.
func checkOffence(chain *manifest.Chain, p blame.Proof) blame.Verdict {
	kind, ok := kinds[p.Kind]
	if !ok {
		return blame.Failed(fmt.Errorf("%w: proof of kind %d", manifest.ErrUnknownVersion, p.Kind))
	}
	if len(p.Evidence) > blame.MaxEvidence {
		return blame.Refuted(fmt.Errorf("%d bytes of evidence, and the limit is %d", len(p.Evidence), blame.MaxEvidence))
	}
	return kind.check(chain, p.Evidence)
}

// NeedsPairing reports whether judging a proof may take milliseconds, or an old manifest's file. All others take a few Ed25519 checks.
func NeedsPairing(p blame.Proof) bool {
	if p.Kind == blame.ProofFalseVouch {
		f, _ := readRefutation(p.Evidence) // A malformed one is soon judged.
		p = f.fact
	}
	return p.Kind == blame.ProofForgedVote || p.Kind == blame.ProofForgedSilentVote
}

// Explain puts a finding of Verify into plain words.
func Explain(chain *manifest.Chain, finding blame.Finding) string {
	return fmt.Sprintf("Host %q (key %.16s) %s.", chain.Latest().Hosts[finding.Host].Name, finding.Key, finding.Offence)
}

// Encode returns a proof's bytes.
func Encode(p blame.Proof) []byte {
	w := make(wire.Writer, 0, len(p.Evidence)+4)
	put(&w, p)
	return w
}

// Decode reads what Encode wrote. It judges nothing, and the result aliases data.
func Decode(data []byte) (blame.Proof, error) {
	r := wire.NewReader(data)
	p := read(r, maxEncoded)
	return p, r.Finish()
}

func put(w *wire.Writer, p blame.Proof) {
	w.Byte(byte(p.Kind))
	w.Bytes(p.Evidence)
}

func read(r *wire.Reader, most int) blame.Proof {
	return blame.Proof{Kind: blame.ProofKind(r.Byte()), Evidence: r.Bytes(most)}
}
