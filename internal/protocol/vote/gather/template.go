package gather

import (
	"bytes"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Template describes the statements that a caller expects as replies: their purpose, and how their
// bodies begin. Only the rest of such a body travels. A ballot keeps a signature, since it may have
// to convict its signer. Any other statement arrives with a blank one: the caller knows who sent it.
type Template struct {
	Purpose keys.Purpose
	Prefix  []byte
}

// shorten returns a reply of this host's as an entry. With batch it leaves a ballot's signature to Bundle.sign.
func (in *Incoming) shorten(payload []byte, batch bool) Entry {
	env, expect := in.g.env, in.latest.Expect
	entry := Entry{Caller: in.Caller, Tag: in.latest.Tag(), Held: in.held, Data: payload}
	s, err := core.DecodeStatement(payload, expect.Purpose)
	rest, fits := bytes.CutPrefix(s.Body, expect.Prefix)
	switch {
	case expect.Purpose == "" || err != nil || !fits:
	case s.Host != env.Self || s.Incarnation != env.Incarnation || s.Manifest != env.Manifest().Number:
	case s.Purpose != core.PurposeBallot:
		entry.Form, entry.Data = Unsigned, rest
	case batch:
		entry.Form, entry.Data = Batched, slices.Concat(rest, s.Leaf(env.Manifest()))
	default:
		entry.Form, entry.Data = Signed, slices.Concat(rest, s.Signature[:])
	}
	return entry
}

// split returns an entry's content, and the signature or leaf that follows it.
func (e *Entry) split() (content, signature []byte) {
	size := [numForms]int{Signed: len(keys.Signature{}), Batched: core.LeafSize}[e.Form]
	at := max(0, len(e.Data)-size)
	return e.Data[:at], e.Data[at:]
}

func (b *Bundle) leaves() (leaves []byte) {
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Form == Batched {
			_, leaf := e.split()
			leaves = append(leaves, leaf...)
		}
	}
	return leaves
}

// sign covers the bundle's ballots with one signature.
func (b *Bundle) sign(env *core.Env) {
	if leaves := b.leaves(); leaves != nil {
		signature := env.Sign(core.PurposeBatch, leaves).Signature
		b.Signature = signature[:]
	}
}

// restore returns the payload of one of a voter's entries.
func (t Template) restore(voter core.HostID, b *Bundle, e *Entry) []byte {
	if e.Form == Whole {
		return e.Data
	}
	content, signature := e.split()
	s := core.Statement{Purpose: t.Purpose, Manifest: b.Manifest, Host: voter, Incarnation: b.Incarnation, Body: slices.Concat(t.Prefix, content)}
	if e.Form == Batched {
		s.Batch, signature = b.leaves(), b.Signature
	}
	copy(s.Signature[:], signature)
	return s.Encode()
}
