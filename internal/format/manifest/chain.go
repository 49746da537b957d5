package manifest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

var (
	// ErrInvalid is wrapped by errors which mean that a thing is false, whoever judges it.
	ErrInvalid = errors.New("invalid")
	// ErrCannotJudge is wrapped by errors which mean that we are behind, or cannot read a manifest: blame nobody.
	ErrCannotJudge = errors.New("cannot judge")
	// ErrUnknownManifest marks a reference to a manifest newer than those held.
	ErrUnknownManifest = fmt.Errorf("%w: unknown manifest", ErrCannotJudge)
	// ErrUnknownVersion marks a format that this build does not speak.
	ErrUnknownVersion = fmt.Errorf("%w: unknown format version", ErrCannotJudge)
	// ErrTooFewSignatures marks a manifest that more operators must sign.
	ErrTooFewSignatures = errors.New("too few operator signatures")
	// ErrHeld marks a manifest that the chain has already.
	ErrHeld = errors.New("it is held already")
	// ErrOtherBranch marks a manifest whose number the chain has, with another hash.
	ErrOtherBranch = errors.New("another manifest with that number is held already")
)

// Chain is a network's manifests from the first to the newest known. Only the newest is sure to be in
// memory: the others are rebuilt when they are asked for. It never changes, and is safe for concurrent use.
type Chain struct {
	latest *Manifest
	// horizon is the newest manifest that questions may name.
	horizon uint64
	shelf   Shelf
	// opened is the shelf that the chain began with, and added holds the manifests that came later.
	opened Shelf
	added  [][]byte
	sheets map[keys.Hash][]byte
	recent *recent

	hostKeys, links, returns, terms func() map[uint32]changes
}

// endingWith returns a chain with the same sources and another newest manifest.
func (c Chain) endingWith(m *Manifest, added [][]byte) *Chain {
	h, opened, firstAdded := m.history.upTo(m.Number), c.opened, m.Number+1-uint64(len(added))
	c.latest, c.horizon, c.added = m, m.Number, added
	c.hostKeys, c.links, c.returns, c.terms = h.hostKeys.bySubject(), h.links.bySubject(), h.returns.bySubject(), h.terms.bySubject()
	newest := m.Number
	c.shelf = func(number uint64) ([]byte, error) {
		switch {
		case number > newest:
			return nil, fmt.Errorf("%w %d", ErrUnknownManifest, number)
		case number >= firstAdded:
			return added[number-firstAdded], nil
		}
		return opened(number)
	}
	return &c
}

// Extend checks the next manifest's file, which may be a difference, and returns the longer chain.
func (c *Chain) Extend(file []byte) (*Chain, error) {
	number, err := NumberOf(file)
	if err != nil {
		return nil, err
	}
	m, p, err := c.admit(file)
	if err != nil {
		return nil, &FileError{number, err}
	}
	c.recent.keep(c.latest, m)
	return c.endingWith(m, append(slices.Clip(c.added), c.shelf.compact(p, m.Number))), nil
}

// admit checks a file that is to come next. Until its signatures hold, it costs about a hash of its bytes.
func (c *Chain) admit(file []byte) (*Manifest, parts, error) {
	h, err := c.shelf.header(file)
	if err != nil {
		return nil, parts{}, err
	}
	if err := c.comesNext(h); err != nil {
		return nil, parts{}, err
	}
	p, err := c.shelf.expand(file, 0)
	if err != nil {
		return nil, parts{}, err
	}
	m, err := h.manifest(c.latest.Suite, p)
	if err != nil {
		return nil, parts{}, err
	}
	return m, p, m.succeed(c.latest)
}

func (c *Chain) comesNext(h *header) error {
	last := c.latest
	switch {
	case h.Number >= 1 && h.Number <= last.Number && h.hash == c.hashOf(h.Number):
		return ErrHeld
	case h.Number >= 1 && h.Number <= last.Number:
		return ErrOtherBranch
	case h.Number != last.Number+1:
		return fmt.Errorf("manifest %d must come next", last.Number+1)
	case h.Network != last.network || h.Previous != last.Hash:
		return fmt.Errorf("it does not follow manifest %d of network %v", last.Number, last.network)
	case last.partial:
		return fmt.Errorf("%w: only an excerpt of manifest %d is held", ErrCannotJudge, last.Number)
	}
	return h.approved(last.Suite, &last.Body)
}

// approved checks the signatures of the operators in office, and of the manifest's own.
// New operators sign too, so that nobody hands the network to keys that no one holds.
func (h *header) approved(suite keys.Suite, inOffice *Body) error {
	for _, holders := range []*Body{inOffice, &h.Body} {
		valid := 0
		for _, operator := range holders.Operators {
			at := slices.IndexFunc(h.Signatures, func(a Approval) bool { return a.Operator == operator })
			if at >= 0 && suite.Verify(operator, h.hash, h.Signatures[at].Signature) {
				valid++
			}
		}
		if valid < max(1, holders.Threshold) {
			return fmt.Errorf("%w: %d of the %d that manifest %d asks for", ErrTooFewSignatures, valid, holders.Threshold, holders.Number)
		}
	}
	return nil
}

// manifest decodes and validates the content of a header that is trusted.
func (h *header) manifest(suite keys.Suite, p parts) (*Manifest, error) {
	d, err := h.decode(p.content)
	if err != nil {
		return nil, err
	}
	m := h.wrap(suite, d)
	m.head, m.size = slices.Clone(p.head), len(p.content)
	if err := m.Validate(); err != nil {
		return nil, err
	}
	m.index()
	return m, nil
}

func (h *header) wrap(suite keys.Suite, d *Draft) *Manifest {
	return &Manifest{Body: d.Body, Hash: h.hash, Suite: suite, network: h.identity(), signatures: d.Signatures}
}

func (h *header) identity() keys.Hash {
	if h.Number == 1 {
		return h.hash
	}
	return h.Network
}

// succeed checks a new manifest against the one before it, which is nil for the first.
func (m *Manifest) succeed(last *Manifest) (err error) {
	m.history, err = m.checkHistory(last)
	if err == nil && last != nil {
		m.share(&last.Body)
	}
	return err
}

// Latest returns the newest manifest.
func (c *Chain) Latest() *Manifest { return c.latest }

func (c *Chain) knows(number uint64) error {
	if number == 0 {
		return fmt.Errorf("%w: there is no manifest 0", ErrInvalid)
	}
	if number > c.horizon {
		return fmt.Errorf("%w %d", ErrUnknownManifest, number)
	}
	return nil
}

func (c *Chain) hashOf(number uint64) keys.Hash {
	if number == c.latest.Number {
		return c.latest.Hash
	}
	return c.latest.history.hashes[number-1]
}

// HashAt returns the hash of the manifest with the given number. It reads no file.
func (c *Chain) HashAt(number uint64) (keys.Hash, error) {
	if err := c.knows(number); err != nil {
		return keys.Hash{}, err
	}
	return c.hashOf(number), nil
}

// At returns the manifest with the given number. Only a number past the newest gives ErrUnknownManifest.
// Rebuilding an old one takes milliseconds, so a number that a peer chose is for KeyAt, LinkedAt or CheckTerm.
func (c *Chain) At(number uint64) (*Manifest, error) {
	if err := c.knows(number); err != nil {
		return nil, err
	}
	if number == c.latest.Number && !c.latest.partial {
		return c.latest, nil
	}
	return c.recent.get(c.hashOf(number), c.latest, func() (*Manifest, error) {
		m, err := c.shelf.manifest(c.latest.Suite, number)
		if err == nil && m.Hash != c.hashOf(number) {
			err = errors.New("its file holds another manifest")
		}
		if err != nil {
			err = c.shelf.blame(c.latest.Suite, number, err)
			c.recent.damaged(err)
			// Damaged bytes can fail in any way, so the cause must not pass for a word on what is being judged.
			return nil, fmt.Errorf("%w: %s", ErrCannotJudge, err.Error())
		}
		m.history = c.latest.history
		m.share(&c.latest.Body)
		return m, nil
	})
}

// MustRebuild reports whether the chain has a manifest of that number, but not in memory.
func (c *Chain) MustRebuild(number uint64) bool {
	return number > 0 && number < c.latest.Number && c.recent.find(c.hashOf(number)) == nil
}

// Kept returns a manifest's file in the form in which it is kept: as a difference, unless it is small or the first.
func (c *Chain) Kept(number uint64) ([]byte, error) {
	if err := c.knows(number); err != nil {
		return nil, err
	}
	file, err := c.shelf(number)
	if err == nil && number+uint64(len(c.added)) <= c.latest.Number {
		err = c.recent.checkOnce(number, file, func() error { return c.check(number, file) })
	}
	if err != nil {
		err = c.shelf.blame(c.latest.Suite, number, err)
		c.recent.damaged(err)
		return nil, err
	}
	return c.shelf.Compact(file), nil
}

// check finds damage in a file from the shelf, for which whoever was given it would blame this host.
func (c *Chain) check(number uint64, file []byte) error {
	if kind, _, _ := open(file); kind == kindExcerpt {
		return nil
	}
	whole, err := c.shelf.Whole(file)
	if err != nil {
		return err
	}
	h, p, err := split(whole)
	if err != nil {
		return err
	}
	if h.hash != c.hashOf(number) {
		return errors.New("its file holds another manifest")
	}
	inOffice := h
	if slices.Contains(c.latest.history.signers, number) {
		if before, err := c.shelf.headerAt(number - 1); err == nil && number > 1 && before.hash == h.Previous {
			inOffice = before
		}
	}
	return errors.Join(h.holds(p.content), h.approved(c.latest.Suite, &inOffice.Body))
}

// Change returns a manifest's file for someone who holds all those before it.
func (c *Chain) Change(number uint64) ([]byte, error) {
	file, err := c.Kept(number)
	if len(file) <= smallBytes || number == 1 {
		return file, err
	}
	p, err := c.shelf.expand(file, 0)
	if err != nil {
		return nil, err
	}
	return c.shelf.differ(p, number, number-1), nil
}

// Files returns every manifest that can be read, in order, as Kept gives it.
func (c *Chain) Files() (files [][]byte) {
	for number := range c.latest.Number {
		if file, err := c.Kept(number + 1); err == nil {
			files = append(files, file)
		}
	}
	return files
}

// Horizon returns the number of the newest manifest, or the one given to AsOf.
func (c *Chain) Horizon() uint64 { return c.horizon }

// AsOf returns a chain in which the manifests after the given one are unknown to At, KeyAt, LinkedAt and Term.
// Latest stays what it is. It reads no file.
func (c *Chain) AsOf(number uint64) (*Chain, error) {
	then := *c
	then.horizon = number
	return &then, c.knows(number)
}
