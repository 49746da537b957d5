package manifest

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// ErrMissing marks a manifest that is not among those given.
var ErrMissing = fmt.Errorf("%w: it is not among the manifests given", ErrCannotJudge)

// FileError says which manifest's file is at fault.
type FileError struct {
	Number uint64
	Err    error
}

func (e *FileError) Error() string { return fmt.Sprintf("manifest %d: %v", e.Number, e.Err) }
func (e *FileError) Unwrap() error { return e.Err }

// NewChain checks a network's manifests, as Chain.Files or Chain.Excerpt gives them, or whole.
// The caller must still compare the NetworkID with one that it trusts.
func NewChain(suite keys.Suite, files ...[]byte) (*Chain, error) {
	return NewChainTrusting(suite, nil, files)
}

// NewChainTrusting is NewChain for someone who trusts some manifests. The others must agree with
// them, and later ones must be signed by the operators of the newest trusted one, or their successors.
func NewChainTrusting(suite keys.Suite, trusted, offered [][]byte) (*Chain, error) {
	given := given{files: map[uint64][]byte{}, sheets: map[keys.Hash][]byte{}}
	for _, file := range offered {
		if err := given.offer(file); err != nil {
			return nil, err
		}
	}
	anchor := &header{}
	for _, file := range trusted {
		h, err := given.trust(file)
		if err != nil {
			return nil, err
		}
		if h.Number > anchor.Number {
			anchor = h
		}
	}
	if len(given.files) == 0 {
		return nil, errors.New("no manifest")
	}
	c, err := Shelf(given.read).open(suite, given.newest(), anchor)
	if err != nil {
		return nil, err
	}
	if anchor.Number != 0 && anchor.identity() != c.latest.network {
		return nil, fmt.Errorf("it is of network %v, not the trusted %v", c.latest.network, anchor.identity())
	}
	c.sheets = given.sheets
	return c, given.agreeWith(c)
}

// given is the files that a chain is made from.
type given struct {
	files  map[uint64][]byte
	sheets map[keys.Hash][]byte
}

func (g given) newest() uint64 { return slices.Max(append(slices.Collect(maps.Keys(g.files)), 0)) }

func (g given) read(number uint64) ([]byte, error) {
	if file, ok := g.files[number]; ok {
		return file, nil
	}
	return nil, &FileError{number, ErrMissing}
}

func (g given) offer(file []byte) error {
	number, err := NumberOf(file)
	switch {
	case errors.Is(err, ErrNotWhole):
		g.sheets[keys.Sum(file)] = file
	case err != nil:
		return err
	case number == 0 || g.files[number] != nil:
		return fmt.Errorf("manifest %d is given twice, or out of place", number)
	default:
		g.files[number] = file
	}
	return nil
}

func (g given) trust(file []byte) (*header, error) {
	h, err := Shelf(g.read).header(file)
	if err != nil {
		return nil, fmt.Errorf("trusted manifest: %w", err)
	}
	if offered := g.files[h.Number]; offered != nil {
		if same, err := Shelf(g.read).header(offered); err != nil || same.hash != h.hash {
			return nil, fmt.Errorf("its manifest %d is not the trusted one", h.Number)
		}
	}
	if kind, _, _ := open(file); isWhole(kind) || g.files[h.Number] == nil {
		g.files[h.Number] = file
	}
	return h, nil
}

// agreeWith checks that every file is one that the newest manifest names. A difference's steps are checked when they are used.
func (g given) agreeWith(c *Chain) error {
	for number, file := range g.files {
		d, _ := readDifference(file)
		if c.latest.FirstLayout || number == c.latest.Number || (d != nil && len(d.head) == 0) {
			continue
		}
		h, err := c.shelf.header(file)
		if err == nil && h.hash != c.hashOf(number) {
			err = fmt.Errorf("it is not the one that manifest %d follows", c.latest.Number)
		}
		if err == nil {
			err = h.covers(file)
		}
		if err != nil {
			return &FileError{number, err}
		}
	}
	named := map[keys.Hash]bool{}
	for _, term := range c.latest.history.terms {
		named[term.value] = true
	}
	for hash := range g.sheets {
		if !named[hash] {
			return fmt.Errorf("a term's sheet is not one that manifest %d names", c.latest.Number)
		}
	}
	return nil
}

// covers checks what follows the header in a whole manifest or an excerpt.
func (h *header) covers(file []byte) error {
	if _, p, err := split(file); err == nil {
		return h.holds(p.content)
	}
	kind, r, err := open(file)
	if err != nil || kind != kindExcerpt {
		return err
	}
	r.Bytes(MaxBytes)
	if r.Left() > 0 {
		_, err = h.fromExcerpt(file)
	}
	return err
}

// Open checks the manifests on a shelf, up to the newest. Unless that has the first layout, it reads only
// the newest and the headers that changed the operators. An error about a file is a *FileError.
func (s Shelf) Open(suite keys.Suite, newest uint64) (*Chain, error) {
	return s.open(suite, newest, &header{})
}

func (s Shelf) open(suite keys.Suite, newest uint64, anchor *header) (*Chain, error) {
	top, err := s.headerAt(newest)
	if err != nil {
		return nil, s.blame(suite, newest, err)
	}
	empty := Chain{opened: s, recent: &recent{held: map[keys.Hash]*recentManifest{}}}
	if top.FirstLayout || newest == 1 {
		return empty.walk(suite, newest)
	}
	if err := s.traceSigners(suite, anchor, top); err != nil {
		return nil, err
	}
	m, err := s.newest(suite, top)
	if err != nil {
		return nil, s.blame(suite, newest, err)
	}
	return empty.endingWith(m, nil), nil
}

// walk checks each manifest against the one before, since the first layout tells no history.
func (c Chain) walk(suite keys.Suite, newest uint64) (*Chain, error) {
	first, err := c.opened.first(suite)
	if err != nil {
		return nil, &FileError{1, err}
	}
	chain := c.endingWith(first, nil)
	for number := uint64(2); number <= newest; number++ {
		file, err := c.opened(number)
		if err != nil {
			return nil, fmt.Errorf("%w; give every manifest up to %d", err, newest)
		}
		m, _, err := chain.admit(file)
		if err != nil {
			return nil, &FileError{number, err}
		}
		chain = c.endingWith(m, nil)
	}
	return chain, nil
}

func (s Shelf) first(suite keys.Suite) (*Manifest, error) {
	h, err := s.headerAt(1)
	if err == nil {
		err = h.approved(suite, &h.Body)
	}
	if err != nil {
		return nil, err
	}
	m, err := s.newest(suite, h)
	if err != nil || m.partial {
		return m, err
	}
	return m, m.succeed(nil)
}

// traceSigners follows the changes of operators from a trusted header, or else from the first, to the newest.
// Whoever is in office could sign any chain, so the manifests in between would prove nothing more.
func (s Shelf) traceSigners(suite keys.Suite, inOffice, top *header) error {
	for _, number := range slices.Concat([]uint64{1}, top.history.signers, []uint64{top.Number}) {
		if number <= inOffice.Number {
			continue
		}
		h, err := s.headerAt(number)
		if errors.Is(err, ErrMissing) {
			return fmt.Errorf("%w; it named the operators, so trust it or a later manifest in place of the network's identity", err)
		}
		if err == nil && number == 1 {
			inOffice = h
		}
		if err == nil && h.identity() != inOffice.identity() {
			err = fmt.Errorf("it is of network %v, not the trusted %v", h.identity(), inOffice.identity())
		}
		if err == nil {
			err = h.approved(suite, &inOffice.Body)
		}
		if err != nil {
			return s.blame(suite, number, err)
		}
		inOffice = h
	}
	return top.approved(suite, &top.Body)
}

func (s Shelf) headerAt(number uint64) (*header, error) {
	file, err := s(number)
	if err != nil {
		return nil, err
	}
	h, err := s.header(file)
	if err == nil && h.Number != number {
		return nil, fmt.Errorf("its file holds manifest %d", h.Number)
	}
	return h, err
}

// newest returns the manifest of a trusted header, or its outline if the shelf has an excerpt.
func (s Shelf) newest(suite keys.Suite, h *header) (*Manifest, error) {
	file, err := s(h.Number)
	if err != nil {
		return nil, err
	}
	if kind, _, _ := open(file); kind != kindExcerpt {
		return s.manifest(suite, h.Number)
	}
	d, err := h.fromExcerpt(file)
	if err != nil {
		return nil, err
	}
	m := h.wrap(suite, d)
	m.partial = true
	m.index()
	return m, nil
}

// manifest rebuilds a manifest. The caller checks its hash.
func (s Shelf) manifest(suite keys.Suite, number uint64) (*Manifest, error) {
	p, err := s.parts(number, 0)
	if err != nil {
		return nil, err
	}
	file := p.head
	if len(file) == 0 {
		file = p.join()
	}
	h, _, err := split(file)
	if err != nil {
		return nil, err
	}
	return h.manifest(suite, p)
}

// blame returns the error of a manifest that cannot be read, or that of the first damaged one that its difference rests on.
func (s Shelf) blame(suite keys.Suite, number uint64, cause error) error {
	if known := new(FileError); errors.As(cause, &known) {
		return cause
	}
	file, _ := s(number)
	if d, _ := readDifference(file); d != nil && d.base == baseOf(number) {
		m, err := s.manifest(suite, d.base)
		if err == nil {
			err = (&header{Draft: Draft{m.Body, m.signatures}, hash: m.Hash}).approved(suite, &m.Body)
		}
		if err != nil {
			return s.blame(suite, d.base, err)
		}
	}
	return &FileError{number, cause}
}
