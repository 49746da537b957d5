package tally

import (
	"bytes"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Limits of a motion. They let a whole record travel in one packet, and keep proofs small.
const (
	MinOptions    = 2
	MaxOptions    = 16 // An ordered motion may have more: see Fits.
	MaxOptionName = 64
	// MaxOptionNames bounds the names of all options together.
	MaxOptionNames = 2 << 10
	MaxMotionID    = 128
	MaxPayload     = 8 << 10
	// MaxValidity bounds any record. New rounds keep to the manifest's cap: see Question.Permitted.
	MaxValidity = 366 * 24 * time.Hour

	// maxPayloadAndSums bounds the parts of a record that can be large, but for the sum of the silent. It binds only in large electorates.
	maxPayloadAndSums = 10 << 10
	// shortPayload is what a motion may carry under any setting that a manifest can be drafted with.
	shortPayload = 256
)

// motionVersion is the format version that a motion is signed with. It picks the counting rule.
const motionVersion = 3

// namesProposer is added to the version of a motion that says which agent it came from.
const namesProposer = 128

// ClockAllowance is how long before its opening a tally already counts as in force, since clocks differ.
const ClockAllowance = 5 * time.Second

// Question is what a proposer asks.
type Question struct {
	// ID is the proposer's name for the question, the same in every retry.
	ID      string
	Options []string
	// Ordered makes the options the rising steps of an amount.
	Ordered bool
	Payload []byte
	// ValidFor is how long after the deadline the result may still be acted on.
	ValidFor time.Duration
	// Proposer names the agent that asked, by the opener's word, or is empty. It is no part of what is asked.
	// An id would not do, since another branch of the manifests can give it to another agent.
	Proposer string
}

// Validate names the first limit of the format that the question breaks.
func (q *Question) Validate() error {
	most := MaxOptions
	if q.Ordered {
		most = manifest.MaxSteps
	}
	switch {
	case q.ID == "" || len(q.ID) > MaxMotionID || !utf8.ValidString(q.ID):
		return invalid("a motion's id is 1 to %d bytes of text, not %d", MaxMotionID, len(q.ID))
	case len(q.Options) < MinOptions || len(q.Options) > most:
		return invalid("a motion has %d to %d options, not %d", MinOptions, most, len(q.Options))
	case len(q.Payload) > MaxPayload:
		return invalid("a motion's payload is at most %d bytes, not %d", MaxPayload, len(q.Payload))
	case q.ValidFor < 0 || q.ValidFor > MaxValidity:
		return invalid("a result is valid for at most %v, not %v", MaxValidity, q.ValidFor)
	}
	size := 0
	for i, name := range q.Options {
		if name == "" || len(name) > MaxOptionName || !utf8.ValidString(name) {
			return invalid("option %d: a name is 1 to %d bytes of text", i+1, MaxOptionName)
		}
		if slices.Contains(q.Options[:i], name) {
			return invalid("option %q is listed twice", name)
		}
		size += len(name)
	}
	if size > MaxOptionNames {
		return invalid("the options' names hold at most %d bytes together, not %d", MaxOptionNames, size)
	}
	return nil
}

// Fits is Validate, and also checks the authority's cap on steps, and that the largest tally would fit in a packet.
func (q *Question) Fits(authority *manifest.Authority) error {
	if err := q.Validate(); err != nil {
		return err
	}
	if q.Ordered && len(q.Options) > authority.MaxSteps {
		return invalid("the manifest allows an amount of %q at most %d steps, not %d", authority.Name, authority.MaxSteps, len(q.Options))
	}
	room := payloadRoom(len(q.Options), len(authority.Voters))
	if room < 0 {
		return invalid("with %d voters an amount has at most %d steps, not %d", len(authority.Voters), MostSteps(len(authority.Voters)), len(q.Options))
	}
	if len(q.Payload) > room {
		return invalid("with %d options and %d voters a motion's payload is at most %d bytes, not %d", len(q.Options), len(authority.Voters), room, len(q.Payload))
	}
	return nil
}

func payloadRoom(options, voters int) int {
	return maxPayloadAndSums - maxSums(options)*(voters/8+len(keys.Share{})+4)
}

// MostSteps returns how many steps an amount can have among so many voters, and still say in its payload what it is about.
func MostSteps(voters int) int {
	steps := manifest.MaxSteps
	for steps > MaxOptions && payloadRoom(steps, voters) < shortPayload {
		steps -= MaxOptions
	}
	return steps
}

// Permitted checks the manifest's cap on validity. Openers and voters apply it. A record is not judged by it,
// since one that was saved before there were caps is still true.
func (q *Question) Permitted(authority *manifest.Authority) error {
	if q.ValidFor > authority.MaxValidity {
		return invalid("the manifest lets a result of %q stay valid for at most %v, not %v", authority.Name, authority.MaxValidity, q.ValidFor)
	}
	return nil
}

// Name returns an option's name, or "" for Undecided and for a choice that is no option.
func (q *Question) Name(option int) string {
	if option < 0 {
		return ""
	}
	return q.Options[option]
}

// Same reports whether two questions with one id ask the same thing.
func (q *Question) Same(other *Question) bool {
	return bytes.Equal(q.Payload, other.Payload) && slices.Equal(q.Options, other.Options) && q.Ordered == other.Ordered
}

// Motion opens a round. Its statement holds only the payload's hash, which keeps proofs small.
type Motion struct {
	Slot Slot
	Question
	// Legacy marks a motion of format version 1 or 2, whose tally is counted as those releases counted it.
	// Its record stays true, and its slot can still be closed, but no host votes on it.
	Legacy bool
	Opened time.Time
	// VoteWithin is how long after the opening a host waits for its agents, at the least.
	VoteWithin time.Duration
	// Previous is the last slot before this one that the opener knows to be in use, or 0.
	// It shows a voter that it has missed something.
	Previous uint64

	Statement signing.Statement
	// Hash identifies the motion and the incarnation that opened it.
	Hash keys.Hash

	unknownVersion byte
}

// Sign sets Statement and Hash.
func (m *Motion) Sign(sign Sign) {
	var w wire.Writer
	m.Slot.Put(&w)
	w.Text(m.ID)
	wire.PutList(&w, m.Options, (*wire.Writer).Text)
	payload := keys.Sum(m.Payload)
	w.Raw(payload[:])
	w.Int(int64(m.ValidFor))
	w.Int(m.Opened.UnixNano())
	w.Int(int64(m.VoteWithin))
	w.Uint(m.Previous)
	if m.Ordered || !m.Legacy { // Other motions end before this field.
		m.putRule(&w)
	}
	m.Statement = sign(PurposeMotion, w)
	m.Hash = identify(&m.Statement)
}

// putRule says how the motion is counted. A Legacy motion has no version, and its flag is read as one.
func (m *Motion) putRule(w *wire.Writer) {
	switch {
	case m.Legacy:
	case m.Proposer == "":
		w.Byte(motionVersion)
	default:
		w.Byte(motionVersion + namesProposer)
		w.Text(m.Proposer)
	}
	w.Bool(m.Ordered)
}

func (m *Motion) readRule(r *wire.Reader) {
	switch version := r.Byte(); version {
	case 0, 1:
		m.Legacy, m.Ordered = true, version == 1
	case motionVersion + namesProposer:
		if m.Proposer = r.Text(manifest.MaxName); m.Proposer == "" || !utf8.ValidString(m.Proposer) {
			r.Fail("the motion's proposer has no name")
		}
		fallthrough
	case motionVersion:
		m.Legacy, m.Ordered = false, r.Bool()
	default:
		m.unknownVersion = version
		r.Raw(r.Left())
	}
}

// Put appends the signed motion and its payload.
func (m *Motion) Put(w *wire.Writer) {
	m.Statement.Put(w)
	w.Bytes(m.Payload)
}

// ReadMotion reads what Put wrote.
func ReadMotion(r *wire.Reader) *Motion {
	m := &Motion{}
	var payload keys.Hash
	m.Statement = ReadBody(r, PurposeMotion, func(r *wire.Reader) {
		m.Slot, m.ID = ReadSlot(r), r.Text(MaxMotionID)
		m.Options = wire.List(r, manifest.MaxSteps, func(r *wire.Reader) string { return r.Text(MaxOptionName) })
		r.Fill(payload[:])
		m.ValidFor, m.Opened, m.VoteWithin, m.Previous = time.Duration(r.Int()), time.Unix(0, r.Int()), time.Duration(r.Int()), r.Uint()
		m.Legacy = r.Left() == 0
		if m.Legacy {
			return
		}
		m.readRule(r)
		if m.Legacy && !m.Ordered {
			r.Fail("the motion ends in a field that says nothing")
		}
	})
	m.Payload = r.Bytes(MaxPayload)
	if keys.Sum(m.Payload) != payload {
		r.Fail("the payload is not the one that the motion names")
	}
	m.Hash = identify(&m.Statement)
	return m
}

// Opener returns the host that opened the round.
func (m *Motion) Opener() manifest.HostID { return m.Statement.Host }

// Deadline returns when the round must be final. The motion must have passed Verify.
// If its term's manifest can no longer be read, the round has no time at all.
func (m *Motion) Deadline(chain *manifest.Chain) time.Time {
	term, err := chain.Term(m.Slot.Authority, m.Slot.Term)
	if err != nil {
		return m.Opened
	}
	return m.Opened.Add(term.Authorities[m.Slot.Authority].Deadline)
}

// InForceFrom returns when the round's result may first be acted on.
func (m *Motion) InForceFrom() time.Time { return m.Opened.Add(-ClockAllowance) }

// Verify checks that one of the authority's hosts opened the motion within its slot.
func (m *Motion) Verify(chain *manifest.Chain) error {
	if m.unknownVersion != 0 {
		return fmt.Errorf("%w: the motion has %d, and this build counts by up to %d", manifest.ErrUnknownVersion, m.unknownVersion, motionVersion)
	}
	a, err := Of(chain, m.Slot)
	if err != nil {
		return err
	}
	if err := m.Fits(a.Authority); err != nil {
		return err
	}
	office, err := m.Office(chain)
	if err != nil {
		return err
	}
	switch {
	case !slices.Contains(office.Openers, m.Opener()) || (office.Slot.Term != a.Slot.Term && !office.MayFail()):
		return invalid("host %d may not open rounds of %q", m.Opener(), a.Name)
	case m.Opened.Before(a.Start()) || !m.Opened.Before(a.End()):
		return invalid("the motion was not opened in slot %d", m.Slot.Number)
	case m.VoteWithin < a.Deadline/2 || m.VoteWithin > a.Deadline:
		return invalid("the motion gives agents %v to vote, not between half and all of %v", m.VoteWithin, a.Deadline)
	}
	return office.signedInTerm(chain, &m.Statement)
}

// Office returns the term as one of whose openers the motion's signer speaks. That is the slot's, or a later one under whose
// manifest it signed: while a handover waits, the hosts that are to open may already do so for the term in force.
func (m *Motion) Office(chain *manifest.Chain) (Agreement, error) {
	a, err := Of(chain, m.Slot)
	later := Slot{m.Slot.Authority, m.Statement.Manifest, m.Slot.Number}
	if err != nil || later.Term <= m.Slot.Term {
		return a, err
	}
	key, _, err := chain.KeyAt(later.Term, m.Opener())
	if err != nil || (slices.Contains(a.Openers, m.Opener()) && a.Holds(m.Opener(), key)) {
		return a, err
	}
	return Of(chain, later)
}

// signedInTerm checks a statement's signature, and that it was made with the key that its host has in this term.
func (a Agreement) signedInTerm(chain *manifest.Chain, s *signing.Statement) error {
	key, err := s.Verify(chain)
	if err != nil {
		return fmt.Errorf("the %s: %w", s.Purpose, err)
	}
	if !a.Holds(s.Host, key) {
		return invalid("the %s was signed with a key that host %d does not have in term %d", s.Purpose, s.Host, a.Slot.Term)
	}
	return nil
}
