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

// expected returns this host's reply as a statement, and the rest of its body, if it fits the call's template.
func (in *Incoming) expected(payload []byte) (s core.Statement, rest []byte, fits bool) {
	env, expect := in.g.env, in.latest.Expect
	s, err := core.DecodeStatement(payload, expect.Purpose)
	rest, fits = bytes.CutPrefix(s.Body, expect.Prefix)
	return s, rest, fits && err == nil && expect.Purpose != "" && s.Host == env.Self && s.Incarnation == env.Incarnation
}

func (in *Incoming) whole(payload []byte) Entry {
	return Entry{Caller: in.Caller, Tag: in.latest.Tag(), Held: in.held, Wide: in.widened, Data: payload}
}

// bundled returns this host's reply as an entry of a bundle, with a ballot's leaf in place of its signature, and says whether it fits the template.
// A reply names its term's manifest, and a bundle the newest. Either binds the voter, so a ballot takes the bundle's unless its key has been rotated since.
func (in *Incoming) bundled() (entry Entry, leaf []byte, fits bool) {
	env, m := in.g.env, in.g.env.Manifest()
	s, rest, fits := in.expected(in.reply)
	if entry = in.whole(in.reply); !fits {
		return entry, nil, false
	}
	if s.Purpose != core.PurposeBallot {
		entry.Form, entry.Data = Unsigned, rest
	} else if key, _, err := env.Chain.KeyAt(s.Manifest, env.Self); err == nil && m.Trusts(env.Self, key) {
		s.Manifest = m.Number
		entry.Form, entry.Data, leaf = Batched, rest, s.Leaf(m)
	}
	return entry, leaf, true
}

// alone returns a reply of this host's for a packet of its own.
func (in *Incoming) alone(payload, hint []byte) []byte {
	l := LoneReply{Manifest: in.g.env.Manifest().Number, Incarnation: in.g.env.Incarnation, Entry: in.whole(payload), Hint: hint}
	switch s, rest, fits := in.expected(payload); {
	case !fits:
	case s.Purpose == core.PurposeBallot:
		l.Manifest, l.Form, l.Data = s.Manifest, Signed, slices.Concat(rest, s.Signature[:])
	default:
		l.Manifest, l.Form, l.Data = s.Manifest, Unsigned, rest
	}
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
