// Package tally holds what hosts sign in a round, and the checks on it. Every
// check is a plain function of the bytes and the manifests, so a host, an agent
// and an auditor years later all reach the same verdict.
package tally

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// The purposes of the statements in a round. The body of each begins with its Slot.
const (
	PurposeMotion      keys.Purpose = "motion"
	PurposeBallot                   = signing.PurposeBallot
	PurposeTally       keys.Purpose = "tally"
	PurposeSignedShare keys.Purpose = "assent"
)

// ErrInvalid is wrapped by every verdict of "false". Verdicts of "cannot judge" wrap manifest.ErrCannotJudge.
var ErrInvalid = manifest.ErrInvalid

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// Slot names one agreement: an authority, a slot of its time, and the term whose electorate decides it.
type Slot struct {
	Authority manifest.AuthorityID
	Term      uint64
	Number    uint64
}

// Put appends the slot.
func (s Slot) Put(w *wire.Writer) {
	wire.PutID(w, s.Authority)
	w.Uint(s.Term)
	w.Uint(s.Number)
}

// ReadSlot reads what Put wrote.
func ReadSlot(r *wire.Reader) Slot {
	return Slot{Authority: wire.ID[manifest.AuthorityID](r), Term: r.Uint(), Number: r.Uint()}
}

// SlotOf returns the slot of a motion, ballot, tally or signed share, and false for any other statement.
func SlotOf(s *signing.Statement) (Slot, bool) {
	if !slices.Contains([]keys.Purpose{PurposeMotion, PurposeBallot, PurposeTally, PurposeSignedShare}, s.Purpose) {
		return Slot{}, false
	}
	r := wire.NewReader(s.Body)
	slot := ReadSlot(r)
	return slot, r.Err() == nil
}

// Agreement is a slot together with the electorate that decides it. It is safe for concurrent use.
type Agreement struct {
	Slot Slot
	*manifest.Electorate
	// Manifest is the one that began the term.
	Manifest *manifest.Manifest
}

// calendar returns a slot's authority as it is today, whose name and times never change. It reads no old manifest.
func calendar(chain *manifest.Chain, slot Slot) (*manifest.Authority, error) {
	err := chain.CheckTerm(slot.Authority, slot.Term)
	if errors.Is(err, manifest.ErrNoSuchTerm) {
		return nil, invalid("%v", err)
	} else if err != nil {
		return nil, err
	}
	a := &chain.Latest().Authorities[slot.Authority]
	if slot.Number > uint64(math.MaxInt64/a.Period)-2 {
		return nil, invalid("slot %d lies past the end of the calendar", slot.Number)
	}
	return a, nil
}

// Of looks up a slot's electorate.
func Of(chain *manifest.Chain, slot Slot) (Agreement, error) {
	if _, err := calendar(chain, slot); err != nil {
		return Agreement{}, err
	}
	m, err := chain.Term(slot.Authority, slot.Term)
	if err != nil {
		return Agreement{}, err
	}
	return Agreement{slot, m.Electorate(slot.Authority), m}, nil
}

// Start returns when the slot begins.
func (a Agreement) Start() time.Time { return a.SlotStart(a.Slot.Number) }

// End returns when the next slot begins. No round opens in this one afterwards.
func (a Agreement) End() time.Time { return a.Start().Add(a.Period) }

// Agents counts the agents on a set of members, given by their positions in Members.
func (a Agreement) Agents(members wire.Bits) (agents int) {
	for member := range members.All() {
		agents += len(a.Members[member].Agents)
	}
	return agents
}

// Everyone returns the set of all members.
func (a Agreement) Everyone() (members wire.Bits) {
	for member := range a.Members {
		members.Add(member)
	}
	return members
}

// IsQuorum reports whether a set of members is a quorum.
func (a Agreement) IsQuorum(members wire.Bits) bool {
	return members.Within(len(a.Members)) && a.Quorum(members.Count(), a.Agents(members))
}

// IncludesHonest reports whether a set of members is too large for all of them to be faulty.
// Where there are two members or more, it is never one alone.
func (a Agreement) IncludesHonest(members wire.Bits) bool {
	return members.Count() >= min(2, len(a.Members)) && a.holdsThird(members)
}

// holdsThird reports whether a set of members is a third by both counts, which is more than a sound electorate has faulty.
func (a Agreement) holdsThird(members wire.Bits) bool {
	return members.Within(len(a.Members)) && 3*members.Count() >= len(a.Members) && 3*a.Agents(members) >= len(a.Voters)
}

// Holds reports whether key is the one that host has in this term.
func (a Agreement) Holds(host manifest.HostID, key keys.Public) bool {
	return a.Manifest.Active(host) && a.Manifest.Hosts[host].Key == key
}

// digest binds what seats sign to this slot.
func (a Agreement) digest(purpose keys.Purpose, rest func(*wire.Writer)) keys.Hash {
	w := make(wire.Writer, 0, 128)
	a.Slot.Put(&w)
	rest(&w)
	return a.Manifest.Digest(purpose, w)
}

// identify hashes all of a statement but its signature, since two signatures on one content are one statement.
func identify(s *signing.Statement) keys.Hash {
	encoded := s.Encode()
	return keys.Sum(encoded[:len(encoded)-len(s.Signature)])
}

// SameSigner reports whether two statements name one incarnation of one host.
func SameSigner(a, b *signing.Statement) bool {
	return a.Host == b.Host && a.Incarnation == b.Incarnation
}

// ReadBody reads a statement, and its body with read. Errors go to r.
func ReadBody(r *wire.Reader, purpose keys.Purpose, read func(*wire.Reader)) signing.Statement {
	s := signing.ReadStatement(r, purpose)
	if r.Err() == nil {
		body := wire.NewReader(s.Body)
		read(body)
		if err := body.Finish(); err != nil {
			r.Fail("in the %s: %v", purpose, err)
		}
	}
	return s
}

// Encode returns the bytes of any of this package's values.
func Encode(value interface{ Put(*wire.Writer) }) []byte {
	w := make(wire.Writer, 0, 256)
	value.Put(&w)
	return w
}

// Decode reads a value from bytes that hold nothing else.
func Decode[T any](data []byte, read func(*wire.Reader) T) (T, error) {
	r := wire.NewReader(data)
	value := read(r)
	if err := r.Finish(); err != nil {
		var none T
		return none, err
	}
	return value, nil
}

// PutOptional appends a value that may be nil.
func PutOptional[T any, P interface {
	*T
	Put(*wire.Writer)
}](w *wire.Writer, value P) {
	w.Bool(value != nil)
	if value != nil {
		value.Put(w)
	}
}

// ReadOptional reads what PutOptional wrote.
func ReadOptional[T any](r *wire.Reader, read func(*wire.Reader) *T) *T {
	if !r.Bool() {
		return nil
	}
	return read(r)
}

// Sign signs a body as one incarnation. It is core.Env.Sign.
type Sign func(purpose keys.Purpose, body []byte) signing.Statement
