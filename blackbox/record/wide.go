package record

import (
	"time"

	"github.com/quarantine-mesh/qmesh/client"
)

// Publication is a manifest as one host took it from the operator.
type Publication struct {
	Manifest         uint64
	Host             int
	Signed, Answered time.Duration
}

// Archive is what the operator's archive held at the end.
type Archive struct {
	Outcomes []int  // places in Record.Evidence
	Below    uint64 // the first slot that it does not cover
}

// Order is what the package actuator handed to a program.
type Order struct {
	Round
	Host                    int
	Begun, At, Until        time.Duration // when its line in the log had been written, when the program had it, and when its context ends
	Subject, Winner         string
	Superseded, Interrupted bool
	Failed                  bool // the program returned an error
}

// Misuse is a call that the manual forbids, and that a host answered.
type Misuse struct {
	Host     int
	At       time.Duration
	What     string
	Accepted bool
}

// Habit is how a sender on the plain API numbers its messages.
type Habit uint8

// The habits of a sender.
const (
	Sessionless  Habit = iota // The host numbers the messages, and the sender never repeats one.
	ManySessions              // Each message has a session of its own.
	OneSession
)

// Pair is the messages from one agent to another over the plain API.
type Pair struct {
	From, To int
	Habit    Habit
	NoCursor bool // the receiver confirms most messages, and remembers none
	Letters  []*Letter
	Arrivals []Arrival
	Absences []Interval // when the receiver did not ask for messages
}

// Letter is one message, and all that its sender did and heard about it.
type Letter struct {
	Session, Number uint64 // 0 if the host was to choose them, and gave no answer
	Checksum        uint32
	Expiry          time.Duration
	Called          time.Duration // when it was first sent
	Tries           int
	Taken           []time.Duration // when each Send of it was answered with a receipt
	Forgotten       []time.Duration // when GetReceipts left it out after that

	Acknowledged   bool
	Final          client.MessageState // the first final state, or 0
	FinalAt        time.Duration
	MayHaveArrived bool
}

// Arrival is a message or a gap. A message's payload gives its place in the pair's letters.
type Arrival struct {
	Delivery
	Letter    int // -1 for a gap, or for a message that names no letter of this sender
	MayRepeat bool
}

// Interval is a stretch of time.
type Interval struct{ From, To time.Duration }
