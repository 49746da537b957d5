// Package record holds all that agents sent and got back during a run, and the faults that were made.
// Times are offsets from the record's start, on the agents' one clock. Hosts are places in the site.
package record

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Record is one run. Each list is in the order in which the agents saw its entries.
type Record struct {
	Start     time.Time
	Following time.Duration // by when all followers were attached
	LoadEnded time.Duration

	Proposals []Proposal
	Motions   []Motion
	Votes     []Vote
	Results   []Result
	Gaps      []Gap
	Alarms    []Alarm
	Evidence  []Evidence
	Streams   []*Stream
	Views     []View

	// The rest is only in the record of a wide site.
	Polled    []Motion   // as hosts gave them to agents on the plain API
	Repeats   []Proposal // of ids that were known to be saved
	Published []Publication
	Prunes    []Interval // each is one round of the hosts by the operator
	Archive   Archive
	Orders    []Order
	Pairs     []*Pair
	Misuses   []Misuse

	// Errors are refusals of calls that the manual says are served.
	Errors []string
}

// IdleFrom is when the last proposal has had time to open, so that no later slot has a round.
func (r *Record) IdleFrom() time.Time {
	last := r.LoadEnded
	for _, p := range r.Proposals {
		last = max(last, p.Answered)
	}
	return r.Start.Add(last + time.Second)
}

// Slot is one slot of one authority.
type Slot struct {
	Authority string
	Number    uint64
}

func (s Slot) String() string { return fmt.Sprint(s.Authority, "/", s.Number) }

// Round is a motion in a slot. Rivals share a slot, and retries share an id.
type Round struct {
	Slot
	ID string
}

func (r Round) String() string { return fmt.Sprint(r.Slot, " ", r.ID) }

// Proposal is one call of Propose. Its slot's number is 0 unless the host said that it opened.
type Proposal struct {
	Round
	Host             int
	Body             string
	Called, Answered time.Duration
	Deadline         time.Duration // by the host's clock
	ValidFor         time.Duration // 0 for the default
	Chosen           uint64        // the slot that it asked for, if any
	Error            string
	Ordered, Urgent  bool
	Abandoned        bool // its caller gave up at once
	Again            bool // its id was known to be saved
	Repeated         bool // the host said so
}

// Motion is a motion as a host gave it to its first agent.
type Motion struct {
	Round
	Host         int
	Body, Opener string
	Options      []string
	At, Deadline time.Duration
}

// Vote is one call of Vote, or of Abstain if Option is empty. A call that got no answer has no status.
type Vote struct {
	Round
	Agent, Option string
	Status        qmeshv1.VoteStatus
}

// Source says how a result was asked for.
type Source uint8

// The sources of a result.
const (
	Followed Source = iota
	Read            // under load, of a slot that some host had already called saved
	Listed          // after the faults
	Scanned         // under load, among the latest slots by the host's own clock
	Roamed          // by a follower that moves from host to host
)

// Result is what a host said of a slot. A read that got no answer has no state.
type Result struct {
	Round
	Host       int
	Source     Source
	Called, At time.Duration
	State      qmeshv1.State
	Late       bool
	Verdict    qmeshv1.Verdict
	Winner     string
	Votes      []uint32
	Reason     string
	Evidence   int // a place in Record.Evidence, counted from 1; 0 for none
}

// Gap is a host's word to a follower that it may have missed the outcomes of some slots.
type Gap struct {
	Host  int
	At    time.Duration
	First uint64
	Last  Slot
	// The host gave as the cause that they were pruned, or that rounds failed there after the cursor had passed.
	Pruned, LateFailures bool
}

// Alarm is a proof or a twin alarm as a host reported it.
type Alarm struct {
	Host     int
	At       time.Duration
	Accused  string
	Twin     bool
	Evidence int
}

// Evidence is signed bytes, and what the package verify made of them.
type Evidence struct {
	Bytes   []byte
	Outcome *verify.Outcome
	Alarm   *verify.Alarm
	Error   string
}

// Stream is the messages from the first agent of one host to that of another.
type Stream struct {
	From, To   int
	Session    uint64
	Expiry     time.Duration
	Sent       []Sent // message n is at n-1
	Receipts   []Receipt
	Deliveries []Delivery
}

// Sent is a message that the library took.
type Sent struct {
	At       time.Duration
	Checksum uint32
}

// Receipt is what a sender was told.
type Receipt struct {
	client.Receipt
	At time.Duration
}

// Delivery is a message, or a gap that ends at Number, as its receiver got it.
type Delivery struct {
	At                   time.Duration
	Session, Number, Gap uint64
	Checksum             uint32
}

// View is what a host said of itself and the others after the faults.
type View struct {
	Host        int
	NotReady    string // empty if it can vote
	Quarantined []string
	Confined    []string // some of those
	Retired     []string
	Manifest    uint64
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // Only a bad level fails.
	return errors.Join(gob.NewEncoder(zipped).Encode(r), zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	zipped, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(zipped).Decode(r)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s is no record: %w", path, err)
	}
	return r, nil
}
