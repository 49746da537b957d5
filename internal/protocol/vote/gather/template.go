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

// shorten returns a reply of this host's as an entry. With batch it returns a ballot's leaf, in place of its signature.
func (in *Incoming) shorten(payload []byte, batch bool) (entry Entry, leaf []byte) {
	env, expect := in.g.env, in.latest.Expect
	entry = Entry{Caller: in.Caller, Tag: in.latest.Tag(), Held: in.held, Wide: in.widened, Data: payload}
	s, err := core.DecodeStatement(payload, expect.Purpose)
	rest, fits := bytes.CutPrefix(s.Body, expect.Prefix)
	switch {
	case expect.Purpose == "" || err != nil || !fits:
	case s.Host != env.Self || s.Incarnation != env.Incarnation || s.Manifest != env.Manifest().Number:
	case s.Purpose != core.PurposeBallot:
		entry.Form, entry.Data = Unsigned, rest
	case batch:
		entry.Form, entry.Data, leaf = Batched, rest, s.Leaf(env.Manifest())
	default:
		entry.Form, entry.Data = Signed, slices.Concat(rest, s.Signature[:])
	}
	return entry, leaf
}

// alone returns a reply of this host's for a packet of its own.
func (in *Incoming) alone(payload, hint []byte) []byte {
	l := LoneReply{Manifest: in.g.env.Manifest().Number, Incarnation: in.g.env.Incarnation, Hint: hint}
	l.Entry, _ = in.shorten(payload, false)
	return l.Encode()
}

// split returns an entry's content, and any signature that follows it.
func (e *Entry) split() (content, signature []byte) {
	if at := len(e.Data) - len(keys.Signature{}); e.Form == Signed && at >= 0 {
		return e.Data[:at], e.Data[at:]
	}
	return e.Data, nil
}

// restore returns the payload of an entry that came with a batch.
func (t Template) restore(batch *core.Statement, e *Entry) []byte {
	if e.Form == Whole {
		return e.Data
	}
	content, signature := e.split()
	s := core.Statement{Purpose: t.Purpose, Manifest: batch.Manifest, Host: batch.Host, Incarnation: batch.Incarnation, Body: slices.Concat(t.Prefix, content)}
	if e.Form == Batched {
		s.Batch, signature = batch.Body, batch.Signature[:]
	}
	copy(s.Signature[:], signature)
	return s.Encode()
}
