package manifest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	magic                        = "QMESH-MANIFEST\n"
	purposeManifest keys.Purpose = "manifest"
)

// The byte after the magic says what a file holds.
const (
	kindFirstLayout = 1 + iota
	kindWhole
	kindDifference
	kindExcerpt
	kindSheet
	kindThirdLayout
)

func isWhole(kind byte) bool { return kind <= kindWhole || kind == kindThirdLayout }

// Draft is a manifest that is gathering operators' signatures, or has not been checked yet.
type Draft struct {
	Body
	Signatures []Approval
}

// Approval is one operator's signature on a manifest.
type Approval struct {
	Operator  keys.Public
	Signature keys.Signature
}

// parts is a manifest's file in three pieces. The content is the same whoever has signed it.
// The first layout has no head, and its signatures as the tail. The later ones have them in the head, and no tail.
type parts struct{ head, content, tail []byte }

func (p parts) join() []byte { return slices.Concat(p.head, p.content, p.tail) }

// header is all that must be read of a manifest to check who has signed it. Its Body has no lists.
type header struct {
	Draft
	hash, contentHash, summaryHash keys.Hash
}

func start(kind byte) wire.Writer { return append(wire.Writer(magic), kind) }

// open returns a file's kind, and a reader of what follows it.
func open(file []byte) (byte, *wire.Reader, error) {
	if len(file) > MaxBytes {
		return 0, nil, fmt.Errorf("manifest of %d bytes is over the limit of %d", len(file), MaxBytes)
	}
	if len(file) <= len(magic) || !bytes.HasPrefix(file, []byte(magic)) {
		return 0, nil, fmt.Errorf("%w: not a qmesh manifest", wire.ErrMalformed)
	}
	r := wire.NewReader(file)
	r.Raw(len(magic))
	kind := r.Byte()
	if kind < kindFirstLayout || kind > kindThirdLayout {
		return 0, nil, fmt.Errorf("%w: manifest layout %d", ErrUnknownVersion, kind)
	}
	return kind, r, nil
}

// Hash identifies the manifest, whoever has signed it.
func (b *Body) Hash() keys.Hash {
	_, hash := b.encode(nil)
	return hash
}

// Sign adds an operator's signature, unless it is there already.
func (d *Draft) Sign(operator keys.Signer) {
	d.Attach(Approval{operator.Public(), operator.Sign(d.Hash())})
}

// Attach is Sign for a signature that was made elsewhere.
func (d *Draft) Attach(approval Approval) {
	for i := range d.Signatures {
		if d.Signatures[i].Operator == approval.Operator {
			d.Signatures[i] = approval
			return
		}
	}
	d.Signatures = append(d.Signatures, approval)
}

// Encode returns the manifest's file.
func (d *Draft) Encode() []byte {
	p, _ := d.encode(d.Signatures)
	return p.join()
}

func (b *Body) encode(signatures []Approval) (parts, keys.Hash) {
	if b.FirstLayout {
		content, tail := start(kindFirstLayout), wire.Writer{}
		b.putPreamble(&content)
		b.putLists(&content)
		putApprovals(&tail, signatures)
		return parts{content: content, tail: tail}, b.digest(kindFirstLayout, content[len(magic)+1:])
	}
	var content wire.Writer
	told := b.told()
	b.putLists(&content)
	for i := range b.Authorities {
		putCaps(&content, b.Authorities[i].Caps)
	}
	wire.PutList(&content, b.Archivers, wire.PutID)
	told.put(&content)
	kind := byte(kindWhole)
	if b.thirdLayout() {
		kind = kindThirdLayout
		b.putThird(&content)
	}
	if b.HoldsLines() {
		b.putLines(&content)
	}
	b.putRotations(&content)

	head, contentHash, summaryHash := start(kind), keys.Sum(content), keys.Sum(b.summary(told))
	b.putPreamble(&head)
	wire.PutList(&head, b.OperatorNames, (*wire.Writer).Text)
	wire.PutList(&head, told.signers, (*wire.Writer).Uint)
	head.Raw(contentHash[:])
	head.Raw(summaryHash[:])
	if b.thirdLayout() {
		b.putExtension(&head)
	}
	hash := b.digest(kind, head[len(magic)+1:])
	putApprovals(&head, signatures)
	return parts{head: head, content: content}, hash
}

func (b *Body) digest(layout byte, signed []byte) keys.Hash {
	return keys.Digest(b.Network, layout, purposeManifest, signed)
}

func putApprovals(w *wire.Writer, signatures []Approval) {
	wire.PutList(w, signatures, func(w *wire.Writer, a Approval) {
		w.Raw(a.Operator[:])
		w.Raw(a.Signature[:])
	})
}

func readApprovals(r *wire.Reader) []Approval {
	return wire.List(r, 2*MaxOperators, func(r *wire.Reader) (a Approval) {
		r.Fill(a.Operator[:])
		r.Fill(a.Signature[:])
		return a
	})
}

// split reads the header of a whole manifest. Of a later layout than the first, the head alone will do.
func split(file []byte) (*header, parts, error) {
	kind, r, err := open(file)
	if err != nil {
		return nil, parts{}, err
	}
	if !isWhole(kind) {
		return nil, parts{}, ErrNotWhole
	}
	h, begin := &header{}, r.Offset()
	h.FirstLayout = kind == kindFirstLayout
	h.readPreamble(r)
	if h.FirstLayout {
		skipLists(r)
	} else {
		h.OperatorNames = wire.List(r, MaxOperators, func(r *wire.Reader) string { return r.Text(MaxName) })
		h.history.signers = wire.List(r, maxSignerChanges, (*wire.Reader).Uint)
		h.contentHash, h.summaryHash = readHash(r), readHash(r)
	}
	if h.thirdLayout() != (kind == kindThirdLayout) {
		r.Fail("format %d is not written in layout %d", h.Settings.Version, kind)
	}
	if h.thirdLayout() {
		h.readExtension(r)
	}
	signed, end := r.Since(begin), r.Offset()
	h.Signatures = readApprovals(r)
	p := parts{content: file[:end], tail: file[end:]}
	if !h.FirstLayout {
		p = parts{head: r.Since(0), content: r.Rest()}
	}
	if err := r.Finish(); err != nil {
		return nil, parts{}, fmt.Errorf("manifest: %w", err)
	}
	h.hash = h.digest(kind, signed)
	return h, p, nil
}

// Decode reads a whole manifest's file. It checks the layout only; Chain.Extend checks the rest.
func Decode(file []byte) (*Draft, error) {
	h, p, err := split(file)
	if err != nil {
		return nil, err
	}
	return h.decode(p.content)
}

// holds checks that content is what the header stands for.
func (h *header) holds(content []byte) error {
	if !h.FirstLayout && keys.Sum(content) != h.contentHash {
		return fmt.Errorf("%w: the manifest's content is not what its header says", wire.ErrMalformed)
	}
	return nil
}

func (h *header) decode(content []byte) (*Draft, error) {
	if err := cmp.Or(h.validateVersion(), h.holds(content)); err != nil {
		return nil, err
	}
	d, r := h.Draft, wire.NewReader(content)
	if d.FirstLayout {
		r.Raw(len(magic) + 1)
		d.readPreamble(r)
	}
	d.decoded = true
	d.readLists(r)
	if !d.FirstLayout {
		for i := range d.Authorities {
			d.Authorities[i].Caps = readCaps(r)
		}
		d.Archivers = wire.List(r, MaxArchivers, wire.ID[HostID])
		if d.history.read(r); d.thirdLayout() {
			d.readThird(r)
		}
		if d.HoldsLines() {
			d.readLines(r)
		}
		d.readRotations(r, len(content))
		if uint64(len(d.history.hashes))+1 != d.Number || !d.history.equal(d.told()) || keys.Sum(d.summary(d.history)) != h.summaryHash {
			r.Fail("the content does not fit the header")
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	return &d, nil
}
