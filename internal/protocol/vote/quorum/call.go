package quorum

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// CallKind says what a call asks of voters. The numbers are part of the wire format.
type CallKind byte

// The calls. The first four are the four steps of a round; closers repeat the last three of them in later views.
const (
	CallMotion   CallKind = iota + 1 // Asks for ballots.
	CallEndorse                      // Asks for endorsements of Value.
	CallCommit                       // Asks for commitments to a lock.
	CallOutcome                      // Tells a record.
	CallGaveUp                       // Tells why the opener signed no tally.
	CallPoll                         // Asks for view changes, or for answers to Nonces.
	CallOverdue                      // Asks the closer of Turn to close a slot. It goes to that host alone.
	CallStop                         // Asks a term's voters to stop at Slot.
	CallStart                        // Asks a new term's voters to sign the boundaries that follow from Boundaries and Handovers.
	CallTerms                        // Tells where terms begin.
	CallAskTerms                     // Tells the same, and asks for whatever is newer.
	CallMayStop                      // Asks a term's voters to sign that they could stop at Slot, which promises nothing.
	CallMayStart                     // Asks a new term's voters to sign that they are there.
	CallMayVote                      // Asks for the same, of those alone that would vote in that term though a later one waits.
	CallKeep                         // Asks voters to sync a record that nobody calls saved yet.
	numCallKinds
)

// MaxNonces is how many restarted hosts one closer helps at a time.
const MaxNonces = 256

// MaxHandovers is how many of the first release's handovers fit in a call, at up to 200 bytes each.
const MaxHandovers = 128

// Call is a message from an opener or a closer. Each call about a
// round stands alone, so a voter that missed one step can take part in the next.
type Call struct {
	Kind CallKind
	Slot tally.Slot
	// Cession shows that the term before has left this one slot to Slot's.
	Cession *tally.Handover
	// Boundaries is the sender's newest certificate, and Handovers are of later terms. Calls about a round have neither.
	Boundaries *tally.Boundaries
	Handovers  []*tally.Handover
	// Ready is set in a call to stop.
	Ready *tally.Readiness
	// Value is set in all calls about a round.
	Value *tally.Value
	// Rank and Endorsed make Value a lock, if Rank is not 0.
	Rank                uint64
	Endorsed, Committed tally.Certificate

	// View is 0 in the opener's calls, and Turn gives a closer its right to call.
	View, Turn uint64
	// ViewChange is of View in endorse and commit calls, and of the view before it in a poll.
	ViewChange *tally.ViewChange
	// Nonces are those of restarted hosts. With Answers, a poll carries both their
	// sets of answers, the first in ViewChange. Without, it asks for answers.
	Nonces  []uint64
	Answers *tally.ViewChange
	// Holds is the rank of a lock that a polling closer has checked. Voters with one of that rank need not show it.
	Holds uint64
}

// AboutRound reports whether the call is about a round, and not about terms.
func (c *Call) AboutRound() bool { return c.Kind <= CallOverdue || c.Kind == CallKeep }

func (c *Call) carriesRecord() bool { return c.Kind == CallOutcome || c.Kind == CallKeep }

// Carry makes the call carry a lock.
func (c *Call) Carry(lock *tally.Lock) *Call {
	c.Value, c.Rank, c.Endorsed = &lock.Value, lock.Rank(), lock.Endorsed
	return c
}

// Lock returns the lock that the call carries, or nil.
func (c *Call) Lock() *tally.Lock {
	if c.Rank == 0 {
		return nil
	}
	return &tally.Lock{Value: *c.Value, View: c.Rank - 1, Endorsed: c.Endorsed}
}

// Record returns the record of a CallOutcome or a CallKeep.
func (c *Call) Record() *tally.Record { return &tally.Record{Lock: *c.Lock(), Committed: c.Committed} }

// OutcomeCall returns the call that tells a record.
func OutcomeCall(record *tally.Record) *Call {
	return (&Call{Kind: CallOutcome, Slot: record.Slot, Committed: record.Committed}).Carry(&record.Lock)
}

// Starts returns the unsigned boundaries that a CallStart asks for. A forced term may start in any slot from the operator's on.
func (c *Call) Starts(chain *manifest.Chain) (*tally.Boundaries, error) {
	b, err := c.Boundaries.Extend(chain, c.Slot.Authority, c.Slot.Term, c.Handovers)
	if term, unknown := tally.Of(chain, c.Slot); err == nil && unknown == nil && AwaitsStart(term) {
		b.Starts[len(b.Starts)-1].Start = max(term.ForcedFrom, c.Slot.Number)
	}
	if err == nil && b.Slot() != c.Slot {
		return nil, fmt.Errorf("%w: the call is not for the slot at which its term would begin", tally.ErrInvalid)
	}
	return b, err
}

// AsProposal returns what a call to endorse proposes.
func (c *Call) AsProposal() agreement.Proposal {
	return agreement.Proposal{View: c.View, Value: c.Value, Rank: c.Rank, ViewChange: c.ViewChange}
}

// AsAnswers returns the answers that a poll carries.
func (c *Call) AsAnswers() agreement.Answers {
	return agreement.Answers{Nonces: c.Nonces, First: c.ViewChange, Second: c.Answers, Lock: c.Lock()}
}

// Asks returns what replies to a poll must be bound to: zero for view changes.
func (c *Call) Asks() keys.Hash {
	if c.Answers != nil {
		return keys.Hash{}
	}
	return agreement.Asked(c.Nonces)
}

// Put appends the call.
func (c *Call) Put(w *wire.Writer) {
	w.Byte(byte(c.Kind))
	c.Slot.Put(w)
	tally.PutOptional(w, c.Cession)
	if !c.AboutRound() {
		tally.PutOptional(w, c.Boundaries)
		wire.PutList(w, c.Handovers, func(w *wire.Writer, h *tally.Handover) { h.Put(w) })
		tally.PutOptional(w, c.Ready)
		return
	}
	c.Value.Put(w)
	w.Uint(c.Rank)
	if c.Rank > 0 {
		c.Endorsed.Put(w)
	}
	if c.carriesRecord() {
		c.Committed.Put(w)
	}
	w.Uint(c.View)
	w.Uint(c.Turn)
	tally.PutOptional(w, c.ViewChange)
	wire.PutList(w, c.Nonces, (*wire.Writer).Fixed64)
	tally.PutOptional(w, c.Answers)
	w.Uint(c.Holds)
}

// Encode returns the call's bytes.
func (c *Call) Encode() []byte { return tally.Encode(c) }

// DecodeCall reads a call, and checks that its parts fit together. It checks no signature.
func DecodeCall(data []byte) (*Call, error) { return tally.Decode(data, readCall) }

func readCall(r *wire.Reader) *Call {
	c := &Call{Kind: CallKind(r.Below(int(numCallKinds))), Slot: tally.ReadSlot(r), Cession: tally.ReadOptional(r, tally.ReadHandover)}
	if c.AboutRound() {
		c.readRound(r)
	} else {
		c.Boundaries, c.Handovers = tally.ReadOptional(r, tally.ReadBoundaries), wire.List(r, MaxHandovers, tally.ReadHandover)
		c.Ready = tally.ReadOptional(r, tally.ReadReadiness)
	}
	if r.Err() == nil && !c.fits() {
		r.Fail("the parts of a call of kind %d do not fit together", c.Kind)
	}
	return c
}

func (c *Call) readRound(r *wire.Reader) {
	c.Value = tally.ReadValue(r)
	c.Rank = tally.ReadView(r)
	if c.Rank > 0 {
		c.Endorsed = tally.ReadCertificate(r)
	}
	if c.carriesRecord() {
		c.Committed = tally.ReadCertificate(r)
	}
	c.View, c.Turn, c.ViewChange = tally.ReadView(r), r.Uint(), tally.ReadOptional(r, tally.ReadViewChange)
	c.Nonces, c.Answers = wire.List(r, MaxNonces, (*wire.Reader).Fixed64), tally.ReadOptional(r, tally.ReadViewChange)
	c.Holds = tally.ReadView(r)
}

// fits holds the rules that need no signature checked.
func (c *Call) fits() bool {
	if h := c.Cession; h != nil && (h.FirstRelease || h.Slot.Authority != c.Slot.Authority || (h.Only != nil && h.Slot.Number != c.Slot.Number)) {
		return false
	}
	if !c.AboutRound() {
		foreign := func(h *tally.Handover) bool { return h.Only != nil || h.Slot.Authority != c.Slot.Authority }
		return (c.Boundaries == nil || c.Boundaries.Authority == c.Slot.Authority) && !slices.ContainsFunc(c.Handovers, foreign)
	}
	if c.Value.Slot != c.Slot || (c.Rank == 1 && !c.Value.Saved()) {
		return false
	}
	switch c.Kind {
	case CallMotion:
		return c.View == 0 && c.Value.Motion.Slot == c.Slot
	case CallEndorse:
		return c.AsProposal().Justified()
	case CallCommit:
		return c.Rank == c.View+1 && agreement.MayCommit(c.View, c.ViewChange)
	case CallOutcome:
		return c.Rank > 0
	case CallKeep:
		return c.Rank > 0 && c.View == 0 && c.Value.Saved()
	case CallPoll:
		return agreement.MayPoll(c.View, c.ViewChange) && c.Rank <= c.View && (c.Answers == nil || c.AsAnswers().Fit())
	case CallGaveUp, CallOverdue:
		return c.View == 0
	default:
		return false
	}
}

// AwaitsStart reports whether a term was forced, and must still certify its start. In the first release it began at the operator's slot by itself.
func AwaitsStart(term tally.Agreement) bool {
	return term.ForcedFrom != 0 && !term.Manifest.FirstLayout
}

// Stage orders the calls of all closers by how far they have got. That of a first poll is 0.
func (c *Call) Stage() uint64 {
	step := uint64(0)
	switch {
	case c.Kind == CallCommit:
		step = 4
	case c.Kind == CallEndorse:
		step = 3
	case c.Answers != nil:
		step = 2
	case len(c.Nonces) > 0:
		step = 1
	}
	return 8*(c.View-1) + step
}
