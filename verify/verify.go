// Package verify checks tallies and proofs offline. It trusts one thing, the network's identity,
// and takes nothing on the word of the host that supplied the evidence.
//
//	network, err := verify.Open(identity, bundle.Manifests...)
//	outcome, err := network.Outcome(result.Evidence)
//	if err := outcome.Allows("north", "shed", time.Now()); err == nil {
//		act(outcome.Body)
//	}
//
// Every error of a check wraps ErrInvalid or ErrCannotJudge.
package verify

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

var (
	// ErrInvalid marks evidence that is forged, altered or from another network.
	ErrInvalid = errors.New("does not verify")
	// ErrCannotJudge marks evidence that needs a newer manifest, or a newer build. It may well be true.
	ErrCannotJudge = manifest.ErrCannotJudge
)

// verdict sorts a failed check into one of the two kinds.
func verdict(what string, err error) error {
	if errors.Is(err, ErrCannotJudge) {
		return fmt.Errorf("%s: %w", what, err)
	}
	return fmt.Errorf("%s %w: %w", what, ErrInvalid, err)
}

// Network is a network's checked manifests. It is safe for concurrent use.
type Network struct {
	// OnOutcome, if set before the first check, sees each outcome as soon as it has verified, on any goroutine.
	OnOutcome func(*Outcome)

	chain *manifest.Chain
	// decoded holds a *sync.Once for each *manifest.Electorate that has been met.
	decoded sync.Map
	// trusted is the number of the newest manifest that the caller trusts by itself, or 0.
	trusted uint64
	// boundaries holds the verified *tally.Boundaries of each authority's newest term, once they have been met.
	boundaries sync.Map
	// learned holds the newest that Learn was given, of whatever term. They stand in where evidence carries none.
	learned sync.Map

	mu sync.Mutex
	// begun holds the newest term of each authority that is known to have begun, and remembered those for which the caller stores that.
	begun      map[manifest.AuthorityID]uint64
	remembered map[manifest.AuthorityID]bool
}

// Open checks that the manifests of a bundle belong to the network with a trusted
// identity: the 64 hex digits of its first manifest's hash.
func Open(identity string, manifests ...[]byte) (*Network, error) {
	var want keys.Hash
	if err := want.UnmarshalText([]byte(strings.TrimSpace(identity))); err != nil {
		return nil, fmt.Errorf("network identity %q: %w", identity, err)
	}
	chain, err := manifest.NewChain(keys.Standard, manifests...)
	if err != nil {
		return nil, verdict("the chain of manifests", err)
	}
	if got := chain.Latest().NetworkID(); got != want {
		return nil, verdict("the chain of manifests", fmt.Errorf("it is of network %v, not the trusted %v", got, want))
	}
	return newNetwork(chain, 0), nil
}

// OpenTrusting is Open for someone who holds trusted manifest files in place of the identity. The
// offered manifests must agree with them, which also defeats operator keys that were stolen after
// they had been replaced.
func OpenTrusting(trusted, offered [][]byte) (*Network, error) {
	if len(trusted) == 0 {
		return nil, errors.New("no trusted manifest")
	}
	var newest uint64
	for _, file := range trusted {
		number, err := manifest.NumberOf(file)
		if err != nil {
			return nil, fmt.Errorf("trusted manifest: %w", err)
		}
		newest = max(newest, number)
	}
	chain, err := manifest.NewChainTrusting(keys.Standard, trusted, offered)
	if err != nil {
		// The offered manifests are not to blame if the trusted ones are unusable by themselves.
		switch _, alone := manifest.NewChainTrusting(keys.Standard, trusted, nil); {
		case alone != nil && errors.Is(err, manifest.ErrNotWhole):
			return nil, fmt.Errorf("%w: a trusted manifest is kept as its difference from an earlier one, so give it from within a whole manifests folder", ErrCannotJudge)
		case alone != nil && !errors.Is(alone, ErrCannotJudge):
			return nil, fmt.Errorf("%w: the trusted manifest is unusable: %s", ErrCannotJudge, alone.Error())
		}
		return nil, verdict("the chain of manifests", err)
	}
	return newNetwork(chain, newest), nil
}

func newNetwork(chain *manifest.Chain, trusted uint64) *Network {
	return &Network{chain: chain, trusted: trusted, begun: map[manifest.AuthorityID]uint64{}, remembered: map[manifest.AuthorityID]bool{}}
}

// Identity returns the network's identity, in hex.
func (n *Network) Identity() string { return n.chain.Latest().NetworkID().String() }

// Manifest returns the number of the newest manifest held.
func (n *Network) Manifest() uint64 { return n.chain.Latest().Number }
