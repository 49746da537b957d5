// Package proof judges evidence of an offence from its own bytes and the
// manifests. Hosts and the offline verifier call the same Verify.
package proof

import (
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// ErrFalse is wrapped by the verdict on a proof that shows no offence.
var ErrFalse = errors.New("false proof")

// maxEncoded leaves room for the one vouch that a false proof is wrapped in.
const maxEncoded = core.MaxEvidence + maxVouch + 16

// Verify returns what a proof shows. Its error wraps either ErrFalse or
// manifest.ErrCannotJudge, which means that we are behind and blames nobody.
func Verify(chain *manifest.Chain, p core.Proof) (core.Finding, error) {
	check := checkOffence
	if p.Kind == core.ProofFalseVouch {
		check = checkFalseVouch
	}
	finding, err := check(chain, p)
	if err != nil && !errors.Is(err, manifest.ErrCannotJudge) {
		return core.Finding{}, fmt.Errorf("%w (%s): %w", ErrFalse, Name(p.Kind), err)
	}
	return finding, err
}

// checkOffence judges every kind but a false vouch.
func checkOffence(chain *manifest.Chain, p core.Proof) (core.Finding, error) {
	kind, ok := kinds[p.Kind]
	if !ok {
		return core.Finding{}, fmt.Errorf("%w: proof of kind %d", manifest.ErrUnknownVersion, p.Kind)
	}
	if len(p.Evidence) > core.MaxEvidence {
		return core.Finding{}, fmt.Errorf("%d bytes of evidence, and the limit is %d", len(p.Evidence), core.MaxEvidence)
	}
	return kind.check(chain, p.Evidence)
}

// NeedsPairing reports whether judging a proof may take milliseconds. All others take a few Ed25519 checks.
func NeedsPairing(p core.Proof) bool {
	if p.Kind == core.ProofFalseVouch {
		f, _ := readRefutation(p.Evidence) // A malformed one is soon judged.
		p = f.fact
	}
	return p.Kind == core.ProofForgedVote
}

// Explain puts a finding of Verify into plain words.
func Explain(chain *manifest.Chain, finding core.Finding) string {
	return fmt.Sprintf("Host %q (key %.16s) %s.", chain.Latest().Hosts[finding.Host].Name, finding.Key, finding.Offence)
}

// Encode returns a proof's bytes.
func Encode(p core.Proof) []byte {
	w := make(wire.Writer, 0, len(p.Evidence)+4)
	put(&w, p)
	return w
}

// Decode reads what Encode wrote. It judges nothing, and the result aliases data.
func Decode(data []byte) (core.Proof, error) {
	r := wire.NewReader(data)
	p := read(r, maxEncoded)
	return p, r.Finish()
}

func put(w *wire.Writer, p core.Proof) {
	w.Byte(byte(p.Kind))
	w.Bytes(p.Evidence)
}

func read(r *wire.Reader, most int) core.Proof {
	return core.Proof{Kind: core.ProofKind(r.Byte()), Evidence: r.Bytes(most)}
}
