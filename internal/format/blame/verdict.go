package blame

import (
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
)

// ErrFalse is wrapped by the error of an Invalid verdict.
var ErrFalse = errors.New("false proof")

// Answer is one of the three things that a check can say.
type Answer uint8

const (
	// CannotJudge says something of the judge alone: it is behind, or cannot read a file of its own.
	CannotJudge Answer = iota
	// Invalid says that every judge will find the evidence false. Only this can accuse whoever vouched for it.
	Invalid
	// Valid says that every judge will find the offence.
	Valid
)

// Verdict is what a check says of evidence. The zero value cannot judge.
type Verdict struct {
	answer  Answer
	finding Finding
	why     error
}

// Proved is the verdict on evidence that shows an offence.
func Proved(finding Finding) Verdict { return Verdict{answer: Valid, finding: finding} }

// Refuted is the verdict on evidence whose own bytes are at fault.
// An error from anything that was given the manifests is for Failed.
func Refuted(why error) Verdict { return Verdict{answer: Invalid, why: why} }

// Failed is the verdict of a check that an error has stopped. It is Invalid only if the
// error says so itself, so one that nobody foresaw accuses nobody.
func Failed(why error) Verdict {
	if !errors.Is(why, manifest.ErrCannotJudge) && (errors.Is(why, manifest.ErrInvalid) || errors.Is(why, signing.ErrBadSignature)) {
		return Refuted(why)
	}
	return Verdict{why: why}
}

// Answer says which of the three it is.
func (v Verdict) Answer() Answer { return v.answer }

// Result returns the finding, or an error that wraps either ErrFalse or manifest.ErrCannotJudge.
func (v Verdict) Result() (Finding, error) {
	switch {
	case v.answer == Valid:
		return v.finding, nil
	case v.answer == Invalid:
		return Finding{}, fmt.Errorf("%w: %w", ErrFalse, v.why)
	case errors.Is(v.why, manifest.ErrCannotJudge):
		return Finding{}, v.why
	}
	return Finding{}, errors.Join(manifest.ErrCannotJudge, v.why)
}
