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
	"cmp"
	"errors"
	"fmt"
	"slices"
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
	chain *manifest.Chain
	// decoded holds a *sync.Once for each *manifest.Electorate that has been met.
	decoded sync.Map
}

// Open checks that manifests, given in order from the first, belong to the network with a trusted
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
	return &Network{chain: chain}, nil
}

// OpenTrusting is Open for someone who holds trusted manifest files in place of the identity. The
// offered manifests must agree with them, which also defeats operator keys that were stolen after
// they had been replaced.
func OpenTrusting(trusted, offered [][]byte) (*Network, error) {
	if len(trusted) == 0 {
		return nil, errors.New("no trusted manifest")
	}
	drafts := make([]*manifest.Draft, len(trusted))
	for i, file := range trusted {
		var err error
		if drafts[i], err = manifest.Decode(file); err != nil {
			return nil, fmt.Errorf("trusted manifest: %w", err)
		}
	}
	slices.SortFunc(drafts, func(a, b *manifest.Draft) int { return cmp.Compare(a.Number, b.Number) })
	identity := drafts[0].Network
	if drafts[0].Number == 1 {
		identity = drafts[0].Hash()
	}
	n, err := Open(identity.String(), offered...)
	for i := 0; err == nil && i < len(drafts); i++ {
		err = n.agree(drafts[i])
	}
	if err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Network) agree(trusted *manifest.Draft) error {
	last := n.chain.Latest().Number
	switch {
	case trusted.Number <= last:
		m, err := n.chain.At(trusted.Number)
		if err != nil || m.Hash != trusted.Hash() {
			return verdict("the chain of manifests", fmt.Errorf("its manifest %d is not the trusted one", trusted.Number))
		}
	case trusted.Number == last+1:
		longer, err := n.chain.Extend(trusted.Encode())
		if err != nil {
			return verdict("the chain of manifests", err)
		}
		n.chain = longer
	case last > 1:
		return fmt.Errorf("%w: the manifests offered end at %d, so give those between that and the trusted %d", ErrCannotJudge, last, trusted.Number)
	}
	return nil
}

// Identity returns the network's identity, in hex.
func (n *Network) Identity() string { return n.chain.Latest().NetworkID().String() }

// Manifest returns the number of the newest manifest held.
func (n *Network) Manifest() uint64 { return n.chain.Latest().Number }
