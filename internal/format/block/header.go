// Package block holds the formats of a host's log and of its links: signed,
// hash-chained blocks, the frames that are their slices, and the packets in those.
//
// A block is a Merkle tree whose leaves each say one thing in full, such as "I
// gave host 7 these packets, which came under this inclusion proof". So one signature
// covers a whole flush, and any leaf can be held against its signer on its own.
package block

import (
	"errors"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Purpose marks the signature of a block.
const Purpose keys.Purpose = "block"

// MaxGap is the most blocks from one frame to the next on a connection. It keeps proofs of forks small.
const MaxGap = 64

// The first byte of everything that is hashed into a block or a chain, so that no one thing can pass for another.
const (
	tagHead byte = iota
	tagNode
	tagLink
	tagGroup
	tagReceipt
	tagOwn
	tagForwarded
	tagFloods
	// Only hosts of version 5 wrote these two.
	tagUnproved
	tagUnsigned
	// These two mark runs in a frame. Their leaves are those of floods.
	tagSealed
	tagCovered
)

// Header is the signed summary of a block.
type Header struct {
	Manifest    uint64
	Host        manifest.HostID
	Incarnation signing.Incarnation
	Height      uint64    // From 1 in each incarnation.
	Prev        keys.Hash // The chain's head before this block.
	Root        keys.Hash // The root of the block's tree.
	Signature   keys.Signature
}

// Extend returns a chain's head after blocks with the given roots.
func Extend(head keys.Hash, roots ...keys.Hash) keys.Hash {
	for i := range roots {
		head = hashPair(tagHead, &head, &roots[i])
	}
	return head
}

// Head returns the chain's head after this block.
func (h *Header) Head() keys.Hash { return Extend(h.Prev, h.Root) }

// Statement returns the header as the statement that was signed.
func (h *Header) Statement() signing.Statement {
	body := make(wire.Writer, 0, 10+2*hashSize)
	body.Uint(h.Height)
	body.Raw(h.Prev[:])
	body.Raw(h.Root[:])
	return signing.Statement{
		Purpose: Purpose, Manifest: h.Manifest, Host: h.Host,
		Incarnation: h.Incarnation, Body: body, Signature: h.Signature,
	}
}

// Verify returns the key that signed the header, as signing.Statement.Verify does.
func (h *Header) Verify(chain *manifest.Chain) (keys.Public, error) {
	statement := h.Statement()
	return statement.Verify(chain)
}

// errNotNeighbour marks a header whose signer had no link to the host that cites it.
var errNotNeighbour = errors.New("the signer is not a neighbour")

// addresses checks that the signer and to were neighbours when the header was signed.
func (h *Header) addresses(chain *manifest.Chain, to manifest.HostID) error {
	linked, err := chain.LinkedAt(h.Manifest, h.Host, to)
	if err == nil && !linked {
		return errNotNeighbour
	}
	return err
}

// Put appends the header.
func (h *Header) Put(w *wire.Writer) {
	h.putRootless(w)
	w.Raw(h.Root[:])
}

// ReadHeader reads what Put wrote. It does not check the signature.
func ReadHeader(r *wire.Reader) Header {
	h := readRootless(r)
	r.Fill(h.Root[:])
	return h
}

// putRootless is for places where the reader works out the root from leaves and a path.
func (h *Header) putRootless(w *wire.Writer) {
	w.Uint(h.Manifest)
	wire.PutID(w, h.Host)
	h.Incarnation.Put(w)
	w.Uint(h.Height)
	w.Raw(h.Prev[:])
	w.Raw(h.Signature[:])
}

func readRootless(r *wire.Reader) Header {
	h := Header{Manifest: r.Uint(), Host: readHost(r), Incarnation: signing.ReadIncarnation(r), Height: r.Uint()}
	r.Fill(h.Prev[:])
	r.Fill(h.Signature[:])
	return h
}

func readHost(r *wire.Reader) manifest.HostID { return manifest.HostID(r.Below(manifest.MaxHosts)) }

func putHashes(w *wire.Writer, hashes []keys.Hash) {
	w.Count(len(hashes))
	for i := range hashes {
		w.Raw(hashes[i][:])
	}
}

func readHashes(r *wire.Reader, most int) []keys.Hash {
	return wire.List(r, most, func(r *wire.Reader) (h keys.Hash) {
		r.Fill(h[:])
		return h
	})
}
