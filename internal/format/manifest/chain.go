package manifest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

var (
	// ErrCannotJudge is wrapped by errors which mean that we are behind: catch up, and blame nobody.
	ErrCannotJudge = errors.New("cannot judge")
	// ErrUnknownManifest marks a reference to a manifest newer than those held.
	ErrUnknownManifest = fmt.Errorf("%w: unknown manifest", ErrCannotJudge)
	// ErrUnknownVersion marks a format that this build does not speak.
	ErrUnknownVersion = fmt.Errorf("%w: unknown format version", ErrCannotJudge)
	// ErrTooFewSignatures marks a manifest that more operators must sign.
	ErrTooFewSignatures = errors.New("too few operator signatures")
)

// Chain is a network's manifests from the first to the newest known.
// It never changes, and is safe for concurrent use.
type Chain struct {
	manifests []*Manifest
}

// NewChain checks the files of a network's manifests, given in order from the first.
// The caller must still compare the NetworkID with one that it trusts.
func NewChain(suite keys.Suite, files ...[]byte) (*Chain, error) {
	if len(files) == 0 {
		return nil, errors.New("no manifest")
	}
	chain := &Chain{}
	for _, file := range files {
		m, err := chain.check(suite, file)
		if err != nil {
			return nil, err
		}
		chain.manifests = append(chain.manifests, m)
	}
	return chain, nil
}

// Extend checks the next manifest's file and returns the longer chain.
func (c *Chain) Extend(file []byte) (*Chain, error) {
	m, err := c.check(c.Latest().Suite, file)
	if err != nil {
		return nil, err
	}
	return &Chain{append(slices.Clip(c.manifests), m)}, nil
}

// Latest returns the newest manifest.
func (c *Chain) Latest() *Manifest { return c.manifests[len(c.manifests)-1] }

// At returns the manifest with the given number. Only a number past the newest gives ErrUnknownManifest.
func (c *Chain) At(number uint64) (*Manifest, error) {
	if number == 0 {
		return nil, errors.New("there is no manifest 0")
	}
	if number > uint64(len(c.manifests)) {
		return nil, fmt.Errorf("%w %d", ErrUnknownManifest, number)
	}
	return c.manifests[number-1], nil
}

// Holds reports whether this very manifest is in the chain.
func (c *Chain) Holds(b *Body) bool {
	held, err := c.At(b.Number)
	return err == nil && held.Hash == b.Hash()
}

// Unsigned returns the part of the file that is the same whoever has signed it.
func (m *Manifest) Unsigned() []byte { return m.file[:m.unsigned] }

// Files returns every manifest's file, in order.
func (c *Chain) Files() (files [][]byte) {
	for _, m := range c.manifests {
		files = append(files, m.file)
	}
	return files
}

func (c *Chain) check(suite keys.Suite, file []byte) (*Manifest, error) {
	draft, err := Decode(file)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Body: draft.Body, Hash: draft.Hash(), Suite: suite, file: file, unsigned: draft.unsigned, network: draft.Network}
	if len(c.manifests) == 0 {
		m.network = m.Hash
	}
	if err := c.admits(m, draft.Signatures); err != nil {
		return nil, fmt.Errorf("manifest %d: %w", m.Number, err)
	}
	m.index()
	return m, nil
}

func (c *Chain) admits(m *Manifest, signatures []Approval) error {
	if m.Number >= 1 && m.Number <= uint64(len(c.manifests)) {
		return errors.New("a manifest with that number is held already")
	}
	if m.Number != uint64(len(c.manifests))+1 {
		return fmt.Errorf("manifest %d must come next", len(c.manifests)+1)
	}
	if m.Number == 1 && (m.Network != keys.Hash{} || m.Previous != keys.Hash{}) {
		return errors.New("a first manifest follows nothing")
	}
	if m.Settings.Version < 1 || m.Settings.Version > Version {
		return fmt.Errorf("%w %d: this build speaks up to %d", ErrUnknownVersion, m.Settings.Version, Version)
	}
	if err := m.Validate(); err != nil {
		return err
	}
	if len(c.manifests) > 0 {
		last := c.Latest()
		if err := m.follows(last); err != nil {
			return err
		}
		if err := m.approvedBy(&last.Body, signatures); err != nil {
			return err
		}
	}
	// New operators sign too, so that nobody hands the network to keys that no one holds.
	return m.approvedBy(&m.Body, signatures)
}

func (m *Manifest) approvedBy(holders *Body, signatures []Approval) error {
	valid := 0
	for _, operator := range holders.Operators {
		if slices.ContainsFunc(signatures, func(a Approval) bool {
			return a.Operator == operator && m.Suite.Verify(operator, m.Hash, a.Signature)
		}) {
			valid++
		}
	}
	if valid < holders.Threshold {
		return fmt.Errorf("%w: %d of the %d that manifest %d asks for", ErrTooFewSignatures, valid, holders.Threshold, holders.Number)
	}
	return nil
}

// UpTo returns the chain as it was when the given manifest was the newest.
func (c *Chain) UpTo(number uint64) (*Chain, error) {
	if _, err := c.At(number); err != nil {
		return nil, err
	}
	return &Chain{c.manifests[:number:number]}, nil
}
