// Package signing holds the statement: the envelope of all that a host signs.
package signing

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const maxPurpose = 24

// ErrBadSignature marks a statement that its stated signer did not sign.
var ErrBadSignature = errors.New("bad signature")

// Incarnation is one start of a host's process. Proofs compare statements of one incarnation only.
type Incarnation struct {
	Number uint64 // Rises from start to start, as far as the host can know.
	Nonce  uint64 // Random, so that two starts from one disk differ.
}

// Compare orders a host's incarnations from older to newer.
func (i Incarnation) Compare(other Incarnation) int {
	return cmp.Or(cmp.Compare(i.Number, other.Number), cmp.Compare(i.Nonce, other.Nonce))
}

func (i Incarnation) String() string { return fmt.Sprintf("%d/%016x", i.Number, i.Nonce) }

// Put appends the incarnation.
func (i Incarnation) Put(w *wire.Writer) {
	w.Uint(i.Number)
	w.Fixed64(i.Nonce)
}

// ReadIncarnation reads what Put wrote.
func ReadIncarnation(r *wire.Reader) Incarnation {
	return Incarnation{Number: r.Uint(), Nonce: r.Fixed64()}
}

// Statement is something that one incarnation of a host signed. Its manifest
// gives the signer's key, and the format version by which it is judged.
type Statement struct {
	Purpose     keys.Purpose
	Manifest    uint64
	Host        manifest.HostID
	Incarnation Incarnation
	Body        []byte
	// Batch is nil, unless the statement is a ballot whose signature covers these leaves, its own among them.
	Batch     []byte
	Signature keys.Signature
}

// Author is one incarnation of a host, with the key and the manifest under which it signs at present.
type Author struct {
	Host        manifest.HostID
	Incarnation Incarnation
	Signer      keys.Signer
	Manifest    *manifest.Manifest
}

// Sign makes a statement.
func (a Author) Sign(purpose keys.Purpose, body []byte) Statement {
	s := Statement{Purpose: purpose, Host: a.Host, Incarnation: a.Incarnation, Body: body}
	s.Sign(a.Manifest, a.Signer)
	return s
}

// Sign sets the statement's manifest and signature.
func (s *Statement) Sign(m *manifest.Manifest, signer keys.Signer) {
	s.Manifest, s.Batch = m.Number, nil
	s.Signature = signer.Sign(s.Digest(m))
}

// Digest returns what the signature covers. It identifies the statement, whatever its signature.
func (s *Statement) Digest(m *manifest.Manifest) keys.Hash {
	w := wire.Borrow()
	defer w.Return()
	s.putSigned(w)
	return m.Digest(s.Purpose, *w)
}

// Signed returns the check that Verify would make, for a batch, and the signer's key in it.
func (s *Statement) Signed(chain *manifest.Chain) (keys.Signed, error) {
	key, active, err := chain.KeyAt(s.Manifest, s.Host)
	if err != nil {
		return keys.Signed{}, err
	}
	if !active {
		return keys.Signed{}, fmt.Errorf("%w: manifest %d has no host %d", ErrBadSignature, s.Manifest, s.Host)
	}
	digest := s.digestIn(chain)
	if s.batched() {
		if !s.inBatch(digest) {
			return keys.Signed{}, fmt.Errorf("%w: the ballot is not in its batch", ErrBadSignature)
		}
		batch := Statement{Purpose: PurposeBatch, Manifest: s.Manifest, Host: s.Host, Incarnation: s.Incarnation, Body: s.Batch}
		digest = batch.digestIn(chain)
	}
	return keys.Signed{Key: key, Digest: digest, Signature: s.Signature}, nil
}

func (s *Statement) digestIn(chain *manifest.Chain) keys.Hash {
	w := wire.Borrow()
	defer w.Return()
	s.putSigned(w)
	return chain.DigestAt(s.Manifest, s.Purpose, *w)
}

// Verify returns the key that signed the statement. It may be one that a later
// manifest has replaced or revoked. An error that wraps manifest.ErrCannotJudge blames nobody.
func (s *Statement) Verify(chain *manifest.Chain) (keys.Public, error) {
	signed, err := s.Signed(chain)
	if err != nil {
		return keys.Public{}, err
	}
	if !chain.Latest().Suite.Verify(signed.Key, signed.Digest, signed.Signature) {
		return keys.Public{}, ErrBadSignature
	}
	return signed.Key, nil
}

// SignedCurrent is Signed for live traffic: the key must still be its host's, and the host in the mesh.
func (s *Statement) SignedCurrent(chain *manifest.Chain) (keys.Signed, error) {
	signed, err := s.Signed(chain)
	if err == nil && !chain.Latest().Trusts(s.Host, signed.Key) {
		return keys.Signed{}, fmt.Errorf("%w: host %d no longer has this key", ErrBadSignature, s.Host)
	}
	return signed, err
}

// VerifyCurrent makes the check that SignedCurrent returns.
func (s *Statement) VerifyCurrent(chain *manifest.Chain) error {
	signed, err := s.SignedCurrent(chain)
	if err == nil && !chain.Latest().Suite.Verify(signed.Key, signed.Digest, signed.Signature) {
		return ErrBadSignature
	}
	return err
}

func (s *Statement) putSigned(w *wire.Writer) {
	w.Uint(s.Manifest)
	wire.PutID(w, s.Host)
	s.Incarnation.Put(w)
	w.Bytes(s.Body)
}

// Put appends the statement.
func (s *Statement) Put(w *wire.Writer) {
	if s.batched() {
		w.Text(batchedBallot)
		w.Bytes(s.Batch)
	} else {
		w.Text(string(s.Purpose))
	}
	s.putSigned(w)
	w.Raw(s.Signature[:])
}

// Encode returns the statement's bytes.
func (s *Statement) Encode() []byte {
	w := make(wire.Writer, 0, len(s.Body)+128)
	s.Put(&w)
	return w
}

// ReadStatement reads a statement that must have the given purpose, or any if that is empty.
// It does not check the signature.
func ReadStatement(r *wire.Reader, purpose keys.Purpose) (s Statement) {
	s.Purpose = purpose
	got := r.Bytes(maxPurpose)
	if string(got) == batchedBallot {
		got, s.Batch = []byte(PurposeBallot), r.Bytes(MaxBatch*LeafSize)
		if len(s.Batch) == 0 {
			r.Fail("an empty batch")
		}
	}
	if purpose == "" {
		s.Purpose = keys.Purpose(got)
	} else if string(got) != string(purpose) {
		r.Fail("want a %s statement, got %q", purpose, got)
	}
	s.Manifest, s.Host, s.Incarnation = r.Uint(), wire.ID[manifest.HostID](r), ReadIncarnation(r)
	s.Body = r.Bytes(wire.MaxFrame)
	r.Fill(s.Signature[:])
	return s
}

// DecodeStatement is ReadStatement for bytes that hold nothing else.
func DecodeStatement(data []byte, purpose keys.Purpose) (Statement, error) {
	r := wire.NewReader(data)
	s := ReadStatement(r, purpose)
	return s, r.Finish()
}
