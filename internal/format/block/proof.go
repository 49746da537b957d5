package block

import (
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// ErrNoOffence marks evidence that shows nothing which an honest host could not have signed.
var ErrNoOffence = errors.New("the evidence shows no offence")

// maxLeaf is enough for the largest leaf: a link's skipped roots, or a full group and its inclusion proof.
const maxLeaf = 2304

// citation shows that a block has a leaf.
type citation struct {
	header Header
	leaf   []byte
	path   path
}

func (c *citation) put(w *wire.Writer) {
	c.header.putRootless(w)
	w.Bytes(c.leaf)
	c.path.put(w)
}

func readCitation(r *wire.Reader) citation {
	c := citation{readRootless(r), r.Bytes(maxLeaf), readPath(r, maxLeafPath)}
	c.header.Root = c.path.climb(keys.Sum(c.leaf))
	return c
}

func (c *citation) proof(kind blame.ProofKind) *blame.Proof {
	var evidence wire.Writer
	c.put(&evidence)
	return &blame.Proof{Kind: kind, Evidence: evidence}
}

// convict checks the header's signature, and only then asks for the offence.
func convict(chain *manifest.Chain, h *Header, offence func() string) blame.Verdict {
	key, err := h.Verify(chain)
	if err != nil {
		return blame.Failed(fmt.Errorf("block %d of host %d: %w", h.Height, h.Host, err))
	}
	deed := offence()
	if deed == "" {
		return blame.Refuted(ErrNoOffence)
	}
	return blame.Proved(blame.Finding{Host: h.Host, Key: key, Offence: fmt.Sprintf("%s, in block %d of its incarnation %v", deed, h.Height, h.Incarnation)})
}

// convictPair is convict for an offence that takes an earlier header of the same key and incarnation.
func convictPair(chain *manifest.Chain, earlier, later *Header, deed string) blame.Verdict {
	if earlier.Host != later.Host || earlier.Incarnation != later.Incarnation {
		return blame.Refuted(fmt.Errorf("%w: the blocks are not of one incarnation", ErrNoOffence))
	}
	verdict := convict(chain, later, func() string { return deed })
	finding, err := verdict.Result()
	if err != nil {
		return verdict
	}
	key, err := earlier.Verify(chain)
	if err != nil {
		return blame.Failed(fmt.Errorf("block %d of host %d: %w", earlier.Height, earlier.Host, err))
	}
	if key != finding.Key {
		return blame.Refuted(fmt.Errorf("%w: two keys signed the blocks", ErrNoOffence))
	}
	return verdict
}

// CheckForgedRelay checks that a host signed for packets that it had changed or invented.
func CheckForgedRelay(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	cited := readCitation(r)
	inner := wire.NewReader(cited.leaf)
	leaf := readSentLeaf(inner)
	offence := func() string { return leaf.offence(chain, nil, &cited.header) }
	if leaf.tag == tagFloods {
		envelope := readEnvelope(r)
		offence = func() string { return leaf.floodOffence(chain, &cited.header, &envelope) }
	}
	if err := errors.Join(r.Finish(), inner.Finish()); err != nil {
		return blame.Refuted(err)
	}
	return convict(chain, &cited.header, offence)
}

// CheckFalsifiedLog checks that a host logged a frame which no neighbour sent it.
func CheckFalsifiedLog(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	cited := readCitation(r)
	inner := wire.NewReader(cited.leaf)
	leaf := readReceiptLeaf(inner)
	if err := errors.Join(r.Finish(), inner.Finish()); err != nil {
		return blame.Refuted(err)
	}
	return convict(chain, &cited.header, func() string { return leaf.offence(chain, nil, &cited.header) })
}

// CheckBrokenLog checks that a block does not follow from an earlier one by the steps that it lists itself.
func CheckBrokenLog(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	earlier, cited := ReadHeader(r), readCitation(r)
	inner := wire.NewReader(cited.leaf)
	if inner.Byte() != tagLink {
		inner.Fail("not a link between blocks")
	}
	skipped := readHashes(inner, MaxGap-1)
	if err := errors.Join(r.Finish(), inner.Finish()); err != nil {
		return blame.Refuted(err)
	}
	later := &cited.header
	if !spans(&earlier, later, len(skipped)+1) || Extend(earlier.Head(), skipped...) == later.Prev {
		return blame.Refuted(ErrNoOffence)
	}
	return convictPair(chain, &earlier, later, fmt.Sprintf("broke its log, with a chain that does not lead on from block %d", earlier.Height))
}

func spans(earlier, later *Header, blocks int) bool {
	return later.Height >= earlier.Height && later.Height-earlier.Height == uint64(blocks)
}

// ForkProof shows that the chain under later had another head at the height of earlier.
// That head is given, with the at most MaxGap roots that lead from it to later's, whose own root is the last.
func ForkProof(earlier, later *Header, head keys.Hash, roots []keys.Hash) blame.Proof {
	var w wire.Writer
	earlier.Put(&w)
	later.Put(&w)
	w.Raw(head[:])
	putHashes(&w, roots)
	return blame.Proof{Kind: blame.ProofForkedLog, Evidence: w}
}

// CheckForkedLog checks that one incarnation signed two histories.
func CheckForkedLog(chain *manifest.Chain, evidence []byte) blame.Verdict {
	r := wire.NewReader(evidence)
	earlier, later := ReadHeader(r), ReadHeader(r)
	var head keys.Hash
	r.Fill(head[:])
	roots := readHashes(r, MaxGap)
	if err := r.Finish(); err != nil {
		return blame.Refuted(err)
	}
	if !spans(&earlier, &later, len(roots)) || head == earlier.Head() || Extend(head, roots...) != later.Head() {
		return blame.Refuted(ErrNoOffence)
	}
	return convictPair(chain, &earlier, &later, fmt.Sprintf("forked its log, with a history other than the one that it signed at block %d", earlier.Height))
}
