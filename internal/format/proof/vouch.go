package proof

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A host that passes a proof on signs a vouch for it, and a wrong vouch is itself
// an offence. If a vouch said "this proof is true", each lie about a lie would
// wrap the last, and a liar could choose a depth too great to answer. So a vouch
// lists the one or two plain facts that its proof rests on, each with a verdict.
// Refuting it takes the vouch and one fact, whatever came before.

// PurposeVouch marks the statement that goes with a proof from one host to the next.
const PurposeVouch keys.Purpose = "vouch"

const (
	maxVouch  = 256
	maxClaims = 2
	// factSigned is the kind of the fact "this vouch's signature is valid". It is no offence.
	factSigned blame.ProofKind = 0
)

// ErrNotVouched marks a proof that came without a valid vouch for it.
var ErrNotVouched = errors.New("the vouch is not for this proof")

// claim is a verdict on a fact, given only the manifests up to asOf.
type claim struct {
	fact  keys.Hash
	asOf  uint64
	holds bool
}

func putClaim(w *wire.Writer, c claim) {
	w.Raw(c.fact[:])
	w.Uint(c.asOf)
	w.Bool(c.holds)
}

func readClaims(vouch *signing.Statement) ([]claim, error) {
	r := wire.NewReader(vouch.Body)
	claims := wire.List(r, maxClaims, func(r *wire.Reader) (c claim) {
		r.Fill(c.fact[:])
		c.asOf, c.holds = r.Uint(), r.Bool()
		if c.asOf == 0 || c.asOf > vouch.Manifest {
			r.Fail("a vouch under manifest %d speaks for manifest %d", vouch.Manifest, c.asOf)
		}
		return c
	})
	if len(claims) == 0 {
		r.Fail("a vouch for nothing")
	}
	return claims, r.Finish()
}

// weigh gives the verdict on a fact. Evidence that needs a manifest after asOf
// is false, so naming one that nobody has is no escape for a liar.
func weigh(chain *manifest.Chain, fact blame.Proof, asOf uint64) blame.Verdict {
	then, err := chain.AsOf(asOf)
	if err != nil {
		return blame.Failed(err)
	}
	var verdict blame.Verdict
	switch fact.Kind {
	case blame.ProofFalseVouch:
		verdict = blame.Refuted(errors.New("a false vouch is claimed by its parts"))
	case factSigned:
		verdict = checkSigned(then, fact.Evidence)
	default:
		verdict = checkOffence(then, fact)
	}
	if _, err := verdict.Result(); errors.Is(err, manifest.ErrUnknownManifest) {
		return blame.Refuted(fmt.Errorf("it needs a manifest after %d", asOf))
	}
	return verdict
}

func checkSigned(chain *manifest.Chain, evidence []byte) blame.Verdict {
	vouch, err := signing.DecodeStatement(evidence, PurposeVouch)
	if err != nil {
		return blame.Refuted(err)
	}
	if _, err := vouch.Verify(chain); err != nil {
		return blame.Failed(err)
	}
	return blame.Proved(blame.Finding{})
}

// contradicts reports whether a verdict shows the claim to be wrong.
func (c claim) contradicts(verdict blame.Verdict) bool {
	if c.holds {
		return verdict.Answer() == blame.Invalid
	}
	return verdict.Answer() == blame.Valid
}

// refutation is the evidence of a false vouch: one of its claims, and the fact that the claim is wrong about.
type refutation struct {
	vouch signing.Statement
	claim claim
	fact  blame.Proof
}

// Refute returns the proof that a vouch's claim with the given index is wrong about fact. It checks nothing.
func Refute(vouch *signing.Statement, index int, fact blame.Proof) blame.Proof {
	var w wire.Writer
	w.Bytes(vouch.Encode())
	w.Count(index)
	put(&w, fact)
	return blame.Proof{Kind: blame.ProofFalseVouch, Evidence: w}
}

func readRefutation(evidence []byte) (f refutation, err error) {
	r := wire.NewReader(evidence)
	vouch, index := r.Bytes(maxVouch), r.Below(maxClaims)
	f.fact = read(r, blame.MaxEvidence)
	if err := r.Finish(); err != nil {
		return f, err
	}
	f.vouch, err = signing.DecodeStatement(vouch, PurposeVouch)
	if err != nil {
		return f, err
	}
	claims, err := readClaims(&f.vouch)
	if err != nil {
		return f, err
	}
	if index >= len(claims) || claims[index].fact != keys.Sum(Encode(f.fact)) {
		return f, ErrNotVouched
	}
	f.claim = claims[index]
	return f, nil
}

func checkFalseVouch(chain *manifest.Chain, p blame.Proof) blame.Verdict {
	f, err := readRefutation(p.Evidence)
	if err != nil {
		return blame.Refuted(err)
	}
	key, err := f.vouch.Verify(chain)
	if err != nil {
		return blame.Failed(err)
	}
	verdict := weigh(chain, f.fact, f.claim.asOf)
	switch {
	case verdict.Answer() == blame.CannotJudge:
		return verdict
	case f.claim.contradicts(verdict):
		return blame.Proved(f.finding(key))
	}
	return blame.Refuted(errors.New("the vouch is right"))
}

func (f *refutation) finding(key keys.Public) blame.Finding {
	offence := fmt.Sprintf("vouched for a false proof (%s)", Name(f.fact.Kind))
	if f.fact.Kind == factSigned && f.claim.holds {
		offence = "accused a host of a false vouch that the host never signed"
	} else if !f.claim.holds {
		offence = "accused a host of a false vouch, when what that host vouched for is true"
	}
	return blame.Finding{Host: f.vouch.Host, Key: key, Offence: offence}
}

// grounds returns the facts that a proof rests on, and the verdicts that make it true.
func grounds(p blame.Proof, asOf uint64) ([]blame.Proof, []claim) {
	if p.Kind == blame.ProofFalseVouch {
		if f, err := readRefutation(p.Evidence); err == nil {
			signed := blame.Proof{Kind: factSigned, Evidence: f.vouch.Encode()}
			return []blame.Proof{signed, f.fact},
				[]claim{{keys.Sum(Encode(signed)), asOf, true}, {f.claim.fact, f.claim.asOf, !f.claim.holds}}
		}
	}
	return []blame.Proof{p}, []claim{{keys.Sum(Encode(p)), asOf, true}}
}

// VouchBody returns what a host signs, with PurposeVouch, to say that it found
// a proof true with the manifests up to asOf.
func VouchBody(p blame.Proof, asOf uint64) []byte {
	_, claims := grounds(p, asOf)
	var w wire.Writer
	wire.PutList(&w, claims, putClaim)
	return w
}

// Conviction is a true proof, what it shows, and the manifest as of which it was found true.
type Conviction struct {
	Proof   blame.Proof
	Finding blame.Finding
	AsOf    uint64
}

// Judge checks a proof that came with a vouch. If the proof is false, the result
// is a new proof, against the host that vouched. An error convicts nobody.
func Judge(chain *manifest.Chain, vouch *signing.Statement, p blame.Proof) (Conviction, error) {
	stated, err := readClaims(vouch)
	if err != nil {
		return Conviction{}, err
	}
	asOf := stated[0].asOf
	facts, claims := grounds(p, asOf)
	if !slices.Equal(stated, claims) || len(facts[0].Evidence) > blame.MaxEvidence || p.Kind == factSigned {
		return Conviction{}, ErrNotVouched
	}
	// The signature comes first, so that nobody can cause a dear check without answering for it.
	// A key that has been replaced answers for nothing.
	if err := vouch.VerifyCurrent(chain); err != nil {
		return Conviction{}, err
	}
	var finding blame.Finding
	for i, c := range claims {
		verdict := weigh(chain, facts[i], c.asOf)
		if c.contradicts(verdict) {
			return Establish(chain, Refute(vouch, i, facts[i]))
		}
		finding, err = verdict.Result()
		if verdict.Answer() == blame.CannotJudge {
			return Conviction{}, err
		}
	}
	if p.Kind == blame.ProofFalseVouch {
		f, _ := readRefutation(p.Evidence) // It has grounds that hold, so it is well formed and its signer known.
		signed, _ := f.vouch.Signed(chain)
		finding = f.finding(signed.Key)
	}
	return Conviction{Proof: own(p), Finding: finding, AsOf: asOf}, nil
}

// Establish is Verify for a proof that this host will vouch for.
func Establish(chain *manifest.Chain, p blame.Proof) (Conviction, error) {
	finding, err := Verify(chain, p)
	return Conviction{Proof: own(p), Finding: finding, AsOf: chain.Horizon()}, err
}

// own copies a proof, so that keeping it does not keep the frame that it came in.
func own(p blame.Proof) blame.Proof {
	return blame.Proof{Kind: p.Kind, Evidence: bytes.Clone(p.Evidence)}
}
