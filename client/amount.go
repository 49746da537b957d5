package client

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"strconv"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// stepDigits is how many significant digits a step's name keeps, which hides the errors of binary fractions.
const stepDigits = 12

// Steps returns the options of an amount that runs from first to last, such as "0", "5" ... "100".
// Use them in a Proposal that has Ordered set.
func Steps(first, last, step float64) ([]string, error) {
	gaps := (last - first) / step
	whole := math.Round(gaps)
	switch {
	case step <= 0 || whole < 1 || math.IsNaN(whole):
		return nil, fmt.Errorf("an amount rises by a positive step, which from %v to %v by %v does not", first, last, step)
	case whole >= manifest.MaxSteps:
		return nil, fmt.Errorf("from %v to %v by %v is over %d steps", first, last, step, manifest.MaxSteps)
	case math.Abs(gaps-whole) > 1e-9:
		return nil, fmt.Errorf("steps of %v from %v do not end at %v", step, first, last)
	}
	scale := math.Pow10(stepDigits - int(math.Ceil(math.Log10(max(math.Abs(first), math.Abs(last))))))
	names := make([]string, int(whole)+1)
	for i := range names {
		value := math.Round((first+float64(i)*step)*scale) / scale
		names[i] = strconv.FormatFloat(value+0, 'f', -1, 64) // Adding 0 turns -0 into 0.
	}
	return names, nil
}

// Nearest returns the step of an ordered motion that lies nearest to an amount; of two, the lower.
// It refuses a motion whose steps are not rising numbers, or that leave no way to ask for so little.
func Nearest(m *Motion, amount float64) (option string, err error) {
	if !m.GetOrdered() {
		return "", noAmount(m)
	}
	if math.IsNaN(amount) || math.IsInf(amount, 0) {
		return "", fmt.Errorf("%v is no amount", amount)
	}
	last := math.Inf(-1)
	for _, name := range m.GetOptions() {
		value, err := strconv.ParseFloat(name, 64)
		if err != nil || value <= last || math.IsNaN(value) || math.IsInf(value, 0) {
			return "", fmt.Errorf("the steps of motion %q are not rising numbers: it has %q", m.GetId(), name)
		}
		if option == "" && value > max(amount, 0) {
			return "", fmt.Errorf("the lowest step of motion %q is %s, which is more than %v", m.GetId(), name, amount)
		}
		if option == "" || amount > midway(last, value) {
			option = name
		}
		last = value
	}
	return option, nil
}

// midway returns the middle of two steps as decimals have it: 0.65 for 0.6 and 0.7, where binary fractions give a little less.
func midway(a, b float64) float64 {
	decimal := func(x float64) *big.Rat {
		exact, _ := new(big.Rat).SetString(strconv.FormatFloat(x, 'g', -1, 64)) // It is finite.
		return exact
	}
	sum := new(big.Rat).Add(decimal(a), decimal(b))
	middle, _ := sum.Quo(sum, big.NewRat(2, 1)).Float64() // The nearest will do.
	return middle
}

// VoteAmount votes for the step nearest to an amount. After an error from Nearest it has not voted, so abstain.
func (a *Agent) VoteAmount(ctx context.Context, m *Motion, amount float64) (*VoteReply, error) {
	option, err := Nearest(m, amount)
	if err != nil {
		return nil, err
	}
	return a.VoteStep(ctx, m, option)
}

// VoteStep votes for a step by its name. That backs every step that the motion lists before it,
// so first see that its options are the ones that you expect, in their order.
func (a *Agent) VoteStep(ctx context.Context, m *Motion, step string) (*VoteReply, error) {
	if !m.GetOrdered() {
		return nil, noAmount(m)
	}
	return a.vote(ctx, &qmeshv1.VoteRequest{Authority: m.GetAuthority(), Slot: m.GetSlot(), Digest: m.GetDigest(), Option: step, AsAmount: true})
}

func noAmount(m *Motion) error {
	return fmt.Errorf("%w: motion %q asks for no amount", ErrWrongKind, m.GetId())
}
